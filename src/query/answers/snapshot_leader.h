// The leader's part of scheduled snapshots. It has each one written when it is due, looks for files that lack a copy or
// are lost, and has those copied or written again.
#pragma once

#include <atomic>

#include "query/answers/snapshot_folder.h"
#include "query/answers/snapshot_handover.h"
#include "query/digests/digest_log.h"

namespace driftwell {

class SnapshotLeader {
 public:
  SnapshotLeader(const PoolAccess& pool, const SnapshotFolder& own_files, SnapshotHandover& handover)
      : pool_(pool), own_files_(own_files), handover_(handover) {}

  // Works whenever this server leads, until the watch stops. Only one thread may call it.
  void lead();
  // Has it look for lost files without the usual rest. Any thread.
  void look_soon() { is_asked_to_look_ = true; }

 private:
  // What the leader knows of one run's snapshots that have lost a file.
  struct Mending {
    std::set<Step> steps;
    std::string obstacle;  // Why the last try failed.
    Instant next_try{};
    int failures_in_a_row = 0;
    Step turn;  // Those before it have been tried, so one that cannot be written holds up no other.

    bool is_under_way() const { return !steps.empty() && obstacle.empty(); }
  };
  // How the writing of one run's due snapshots has lately gone.
  struct Writing {
    int failures_in_a_row = 0;
    bool lacks_room = false;         // The last snapshot did not fit, so none is worth a replay.
    std::optional<Step> last_frame;  // Nobody repairs a stretch, so each step is read from one only once.
  };

  void pin_due_steps(const PoolView& view);
  void write_due(const PoolView& view, const pb::Run& run);
  void correct_note(const PoolView& view, const pb::Run& run);
  void move_note(const PoolView& view, const pb::Run& run, Step end);
  bool awaits_stretch(const PoolView& view, Step due);
  std::optional<std::string> ask_to_replay(const pb::Run& run, Step due, std::optional<Step> first_frame = {});
  std::optional<std::string> ask_to_restore(const PoolView& view, const pb::Run& run, Step due);
  void await_replay(RunId run, Step step);
  std::string withdraw_replacements(const pb::ClusterConfig& config, RunId writer);
  void report_skipped(const pb::Run& run, Step step, const std::string& why);
  void write_step(const StepKey& step, StepReader::Purpose purpose, bool is_mending, int& failures_in_a_row);
  SnapshotListing copy_step(RunId run, Step step);
  void look_for_losses(const PoolView& view);
  std::vector<ListedFile> look_at_run(const PoolView& view, const SnapshotListing& listing);
  void mend_next(const PoolView& view, const pb::Run& run, Mending& mending);
  void report_losses(const PoolView& view);
  void report_final_losses(const PoolView& view, const SnapshotLook& look);
  void write_note(const char* key, const std::string& value);

  const PoolAccess pool_;
  const SnapshotFolder& own_files_;
  SnapshotHandover& handover_;
  std::map<RunId, Writing> writing_;
  RunId last_served_ = 0;
  std::map<ServerId, Instant> stalled_at_;  // Of the writers that have lately run out of time.
  std::map<RunId, Mending> mending_;
  std::map<RunId, LastSeenCopies> last_seen_;
  Instant next_look_{};
  std::atomic<bool> is_asked_to_look_ = false;
  std::set<ServerId> members_at_last_look_;
};

}  // namespace driftwell
