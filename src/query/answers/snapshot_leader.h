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
  SnapshotLeader(const PoolAccess& pool, const SnapshotFolder& own_files, SnapshotSurvey& survey,
                 SnapshotHandover& handover)
      : pool_(pool), own_files_(own_files), survey_(survey), handover_(handover) {}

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
  SnapshotListing copy_step(RunId run, Step step, SnapshotListing listing);
  void look_for_losses(const PoolView& view);
  bool is_time_to_look(const PoolView& view);
  void plan_mending(SnapshotCatalogue& found);
  void mend_next(const PoolView& view, const pb::Run& run, Mending& mending);
  void write_note(const char* key, const std::string& value);

  const PoolAccess pool_;
  const SnapshotFolder& own_files_;
  SnapshotSurvey& survey_;
  SnapshotHandover& handover_;
  std::map<RunId, Writing> writing_;
  RunId last_served_ = 0;
  std::map<ServerId, Instant> stalled_at_;  // Of the writers that have lately run out of time.
  std::map<RunId, Mending> mending_;
  std::map<RunId, LastSeenCopies> last_seen_;
  Instant next_look_{};
  Instant earliest_look_{};  // For a change of the servers, of which there may be many.
  std::atomic<bool> is_asked_to_look_ = false;
};

}  // namespace driftwell
