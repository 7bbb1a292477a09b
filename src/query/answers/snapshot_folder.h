// One server's files of scheduled snapshots. It writes, copies, lists and tidies them when a member asks, after it has
// seen for itself that this is right. A run's folder outlasts the run, and so do these duties.
#pragma once

#include <filesystem>
#include <mutex>
#include "env/disk_quota.h"
#include "query/answers/snapshot_sets.h"
#include "query/answers/step_reader.h"
#include "query/background.h"

namespace driftwell {

// The pool's own name, which no token can have. Its brief pins are limited as a token's are, so `latest` keeps its
// room.
constexpr const char* kSnapshotUser = "@pool";
constexpr uint64_t kSnapshotBytesPerParticle = 80;

// Any thread.
class SnapshotFolder {
 public:
  // Serves METHOD_SNAPSHOT. `quota` may be null.
  SnapshotFolder(const PoolAccess& pool, net::TreeReduce& tree, std::filesystem::path folder,
                 std::filesystem::path scratch_folder, DiskQuota* quota);
  // Only once the watch has stopped.
  void join() { tasks_.join(); }

  // Cheap.
  void notice(const PoolView& view);
  // Reads all files again and again until the watch stops, so that listings show rot that no client has met.
  void scrub();

  // This server has seen the run's snapshots before this step being dealt with.
  std::optional<Step> finished_end(RunId run) const;
  std::filesystem::path folder_of(RunId run) const;
  SnapshotChecker& checker() { return checker_; }

 private:
  std::vector<RunId> runs_with_folders() const;
  void remove_old_drafts(RunId run) const;
  void scrub_file(RunId run, const std::filesystem::path& path);
  void take_task(const net::TreeTask& request, const net::Responder& responder);
  pb::SnapshotFiles list_files(const pb::SnapshotTask& task);
  void list_folder(const PoolView& view, const pb::Run* writer, std::optional<Step> only_step,
                   SnapshotChecker::Time deadline, pb::SnapshotFiles& files);
  std::filesystem::path make_folder_of(RunId run) const;
  void remove_replaced_files(RunId run, Step step);
  bool is_left_over(const PoolView& view, const ListedFile& own, const ListedFile& offered);
  bool is_to_be_mended(RunId run, Step step);
  bool is_finished(RunId run, Step step) const;
  bool is_to_be_written(RunId run, Step step) const;
  void write_file(const pb::SnapshotTask& task);
  std::optional<DiskQuota::Reservation> reserve_scratch(uint64_t bytes);
  DiskQuota::Reservation reserve_room(const std::filesystem::path& folder, uint64_t bytes);
  void inherit_all(const pb::SnapshotTask& task);
  void inherit(RunId run, const ListedFile& file);
  Bytes give_piece(const pb::SnapshotTask& task);

  const PoolAccess pool_;
  const std::filesystem::path folder_;
  const std::filesystem::path scratch_folder_;
  DiskQuota* const quota_;
  SnapshotChecker checker_;
  std::mutex publishing_mutex_;  // Keeps a file and its receipt together.
  mutable std::mutex finished_mutex_;
  std::map<RunId, Step> finished_end_;  // Each run's snapshots before this step have been seen to be dealt with.
  BackgroundCalls tasks_{pool_.watch.threads(), SIZE_MAX};
};

}  // namespace driftwell
