// The rule about progress. Heartbeats go on while a thread or a disk hangs, and the others cannot tell waiting for this
// server from a long step. So each server watches all the work of its own for which the pool may wait. If any of that
// is overdue, the server gives up its part and says why (DiskFitness).
//
// Waiting and computing are timed apart. A thread that runs, or waits only for a core, is at work, so a slow or crowded
// machine raises no alarm. Each limit grows if giving up did not help the pool, so work that is merely long does end.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/consensus/metadata_log.h"

namespace driftwell {

// Used on the loop.
class ProgressWatch {
 public:
  ProgressWatch(Context& context, const MetadataLog& metadata);

  // `elapsed` leaves out any time for which the whole process stood still. Loading slices is one job of any length,
  // which does not count as a spin while `pieces_loaded` changes.
  void tick(Duration elapsed, uint64_t pieces_loaded);
  // An append has been committed with this server, so it now knows what the pool did in its absence.
  void rejoined();

  // How long a job for which the steps wait has been blocked, or the disk beneath it.
  Duration longest_block() const;
  // How long such a job has computed, if that is far longer than any before it.
  Duration longest_spin() const;
  // The leader will wait no longer. Whatever of those has lasted for so long is overdue from now until it ends.
  void call_overdue(Duration blocked);

  // What is overdue at this moment, in words that follow "because", or nothing.
  const std::string& why_stuck() const { return why_stuck_; }

 private:
  // How long one kind of delay may last.
  struct Patience {
    Duration usual;
    Duration limit = usual;
    Duration longest_overdue{};  // Since this server last rejoined.
    // A raised limit lasts until both of these have passed.
    Instant raised_until{};
    uint64_t raised_until_advance = 0;
  };
  struct Delay {
    uint64_t subject = 0;  // Names the job or the operation that is being timed.
    Duration length{};
    bool is_overdue = false;
  };
  struct WatchedQueue {
    Queue queue;
    const char* name;
    // If not, it gives way to other work, so a job may take any time as long as it never stands still for long.
    bool is_urgent = true;
    uint64_t effort = 0;
    Delay blocked{};
    Delay running{};
    Duration computed{};          // The part of `running` in which it had a core.
    Duration longest_computed{};  // Of recent jobs.

    Duration spin() const;
  };

  // `cpu_time` is what the whole process has used in the `elapsed` time.
  void watch(WatchedQueue& watched, Duration elapsed, Duration cpu_time);
  // Adds `elapsed` to the delay of `subject`, which is 0 if nothing is under way. Returns whether that is overdue.
  bool measure(Delay& delay, uint64_t subject, Duration elapsed, Patience& patience);
  void raise(Patience& patience, Duration limit);
  void note_advance();

  Context& context_;
  const MetadataLog& metadata_;
  Patience for_waiting_;
  Patience for_computing_;
  std::vector<WatchedQueue> queues_;
  Delay disk_;
  Duration process_cpu_time_{};
  uint64_t pieces_loaded_ = 0;
  std::string why_stuck_;

  std::pair<RunId, Step> newest_{};
  uint64_t advances_ = 0;  // How often `newest_` has changed.
  std::optional<uint64_t> gave_up_at_advance_;
};

}  // namespace driftwell
