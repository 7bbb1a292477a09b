// Scheduled snapshots: multi-file GADGET HDF5, written while the run goes on. The leader says when, and each server
// writes the slices that it serves as one file in its own folder. A server in another lab then copies that file.
// The leader also looks for snapshots that have lost a file, and has them written again.
#pragma once

#include <filesystem>
#include <future>
#include <list>
#include <mutex>
#include <thread>

#include "env/disk_quota.h"
#include "query/answers/snapshot_handover.h"
#include "query/answers/snapshot_sets.h"
#include "query/answers/step_reader.h"
#include "query/digests/digest_log.h"

namespace driftwell {

// The note of the cluster configuration that has a line "RUN ALERT" for each run of which a snapshot was skipped.
constexpr const char* kSkippedSnapshotsNote = "snapshot_skipped";

// Whether a committed step is due to be written: of the selected run or its ancestors, and of any run.
bool snapshots_pending(const PoolView& view);
bool any_snapshots_pending(const PoolView& view);

// What the operator must know of each run that still exists, and of which a snapshot has been skipped or has lost a
// file.
std::vector<std::string> snapshot_alerts(const pb::ClusterConfig& config);
// Only those about skipped snapshots.
std::vector<std::string> skipped_snapshot_alerts(const pb::ClusterConfig& config);

// For a run whose period has just been changed. No step that was dealt with before is owed a snapshot by the new one.
void begin_new_snapshot_period(pb::ClusterConfig& config, const pb::Run& before, pb::Run& run);
// For a branch that has taken over its parent's settings. Its period applies to all of its own steps.
void forget_earlier_snapshot_periods(pb::Run& branch);
void forget_skipped_snapshots(pb::ClusterConfig& config, RunId run);

// Any thread.
class Snapshots {
 public:
  // Serves METHOD_SNAPSHOT. `quota` may be null.
  Snapshots(const PoolAccess& pool, DigestLog& digests, net::TreeReduce& tree, std::filesystem::path folder,
            DiskQuota* quota);
  // Only once the watch has stopped.
  void join();

  // Starts the leader's part when it is first needed. Cheap.
  void notice(const PoolView& view);
  // See NodeOptions::snapshot_handover.
  std::optional<std::string> handover_of(ServerId server) const;

  // Both are about the selected run, with the snapshots that it shares with its ancestors.
  HttpResponse answer_list(const PoolView& view, const HttpRequest& request);
  HttpResponse answer_file(const PoolView& view, const HttpRequest& request);

 private:
  using Listing = SnapshotListing;
  enum class Purpose {
    answer,
    look,  // A server that seems to be down is hardly waited for.
    tidy,  // The servers first remove the files that have been replaced.
  };

  // What the leader knows of one run's snapshots that have lost a file.
  struct Mending {
    std::set<Step> steps;
    std::string obstacle;  // Why the last try failed.
    Instant next_try{};
    int failures_in_a_row = 0;
  };

  Listing ask_for_files(const PoolView& view, Audience audience, std::optional<Step> only_step,
                        Purpose purpose = Purpose::answer);
  Listing list_for_client(const PoolView& view);
  void take_task(const net::TreeTask& request, const net::Responder& responder);
  pb::SnapshotFiles list_files(const pb::SnapshotTask& task);
  void remove_replaced_files(RunId run, Step step);
  bool is_to_be_mended(RunId run, Step step, uint64_t new_layout);
  bool is_finished(RunId run, Step step) const;
  bool is_to_be_written(RunId run, Step step) const;
  void write_file(const pb::SnapshotTask& task);
  DiskQuota::Reservation reserve_room(const std::filesystem::path& folder, uint64_t bytes);
  void inherit(RunId run, const ListedFile& file);
  Bytes give_piece(const pb::SnapshotTask& task);
  void lead();
  void pin_due_steps(const PoolView& view);
  void write_due(const PoolView& view, const pb::Run& run);
  void correct_note(const PoolView& view, const pb::Run& run);
  void move_note(const PoolView& view, const pb::Run& run, Step end);
  std::optional<std::string> ask_to_replay(const pb::Run& run, Step due);
  std::optional<std::string> ask_to_restore(const PoolView& view, const pb::Run& run, Step due);
  void report_skipped(const pb::Run& run, Step step, const std::string& why);
  void write_step(const StepKey& step, bool is_mending, int& failures_in_a_row);
  void look_for_losses(const PoolView& view);
  void mend_next(const PoolView& view, const pb::Run& run, Mending& mending);
  void report_losses(const PoolView& view);
  std::filesystem::path folder_of(RunId run) const;

  const PoolAccess pool_;
  DigestLog& digests_;
  const std::filesystem::path folder_;
  DiskQuota* const quota_;
  std::mutex mutex_;
  std::thread leading_;
  SnapshotChecker checker_;
  SnapshotHandover handover_;
  std::mutex publishing_mutex_;  // Keeps a file and its receipt together.
  mutable std::mutex finished_mutex_;
  std::map<RunId, Step> finished_end_;  // Each run's snapshots before this step have been seen to be dealt with.
  std::list<std::future<void>> tasks_;  // Each blocks on a thread of its own. Used on the loop.
  int failures_in_a_row_ = 0;           // Used by the leading thread alone, as are all below.
  bool lacks_room_ = false;             // The last snapshot did not fit, so none is worth a replay.
  RunId last_served_ = 0;
  std::map<RunId, Mending> mending_;
  Instant next_look_{};
  std::set<ServerId> members_at_last_look_;
};

}  // namespace driftwell
