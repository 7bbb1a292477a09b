// Scheduled snapshots: multi-file GADGET HDF5, written while the run goes on. The leader says when, and each server
// writes the slices that it serves as one file in its own folder. A server in another lab then copies that file.
// The leader also looks for snapshots that have lost a file, and has them written again.
#pragma once

#include <deque>
#include <filesystem>

#include "cluster/consensus/listed_snapshots.h"
#include "query/answers/answers.h"
#include "query/answers/snapshot_leader.h"
#include "query/answers/snapshot_notes.h"

namespace driftwell {

// Any thread.
class Snapshots {
 public:
  // Serves METHOD_SNAPSHOT. `quota` may be null. With an empty `folder`, the server does nothing for snapshots.
  Snapshots(const PoolAccess& pool, net::TreeReduce& tree, const std::filesystem::path& folder,
            const std::filesystem::path& scratch_folder, DiskQuota* quota);
  // Starts the threads, which run until the watch stops.
  void start();
  // Only once the watch has stopped.
  void join();

  // Cheap.
  void notice(const PoolView& view);
  // See NodeOptions::handover.
  Handover handover(const Leaver& leaver);
  // See NodeOptions::list_snapshots. Call it on the loop. It calls back on another thread.
  void list_for_deletion(RunId run, std::function<void(ListedSnapshots)> done);

  // Both are about the selected run, with the snapshots that it shares with its ancestors. A server passes on a file
  // that it does not have, since clients cannot reach every lab.
  HttpResponse answer_list(const PoolView& view, const HttpRequest& request);
  HttpResponse answer_file(const PoolView& view, const Room& room, const HttpRequest& request);

 private:
  struct Source {
    uint64_t bytes = 0;
    std::function<void(const BodySink&)> read;
    bool is_marked = false;
  };

  void take_listings_in_turn();
  ListedSnapshots judge_for_deletion(const PoolView& view);
  SnapshotListing list_for_client(const PoolView& view);
  std::optional<Source> own_file(const PoolView& view, const HttpRequest& request, const std::filesystem::path& path);
  Source other_servers_file(const PoolView& view, const HttpRequest& request);

  const PoolAccess pool_;
  const bool has_folder_;
  SnapshotFolder own_files_;
  SnapshotSurvey survey_;
  SnapshotHandover handover_;
  SnapshotLeader leader_;
  Threads::Handle leading_;
  Threads::Handle scrubbing_;

  // Deletions have a thread of their own, since the leader's can spend minutes on another run's snapshot.
  std::mutex mutex_;
  std::deque<std::pair<RunId, std::function<void(ListedSnapshots)>>> to_list_;
  bool is_listing_ = false;
  Threads::Handle listing_;
};

}  // namespace driftwell
