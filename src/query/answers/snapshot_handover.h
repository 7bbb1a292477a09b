// A server that departs first has its files of scheduled snapshots copied to one that stays, which becomes its *heir*.
// A file never changes, so a copy with its receipt is as good as the original, and no step is computed again.
// The cluster configuration lists the heirs, because the receipts name only the servers that wrote the files.
#pragma once

#include <functional>

#include "query/answers/snapshot_sets.h"
#include "query/answers/step_reader.h"

namespace driftwell {

// Each pair is a server and one of its heirs.
using Heirs = std::set<std::pair<ServerId, ServerId>>;
Heirs heirs_in(const pb::ClusterConfig& config);
// These servers, and all whose files may have come to one of them.
std::set<ServerId> with_their_givers(std::set<ServerId> servers, const Heirs& heirs);

// The members that are being drained or removed, or have been drained and are not back.
std::set<ServerId> departing_members(const pb::ClusterConfig& config);
// Of the files that are listed for one step, the giver's sound ones of which no server that stays has a sound copy.
std::vector<ListedFile> sole_files(std::span<const ListedFile> files, ServerId giver,
                                   const std::set<ServerId>& departing);

// The heir's part. Fetches a file of that run from `file.server()` into `draft`. Throws Error unless it arrives whole.
void fetch_snapshot_file(EngineClient& engine, RunId run, const ListedFile& file, const std::filesystem::path& draft);
// The giver's part.
Bytes read_snapshot_piece(const std::filesystem::path& path, uint64_t offset);

// The leader's part.
class SnapshotHandover {
 public:
  // `list` asks all members for the files of the view's selected run.
  SnapshotHandover(const PoolAccess& pool, std::function<SnapshotListing(const PoolView&)> list)
      : pool_(pool), list_(std::move(list)) {}

  // Any thread. Cheap.
  void notice(const PoolView& view);
  // Any thread. See NodeOptions::snapshot_handover.
  std::optional<std::string> outcome(ServerId server) const;
  // Has one batch of files copied for each departing server. It blocks, and only one thread may call it.
  void advance();

 private:
  struct Progress {
    std::map<RunId, std::vector<ListedFile>> to_copy;  // No list is empty.
    std::map<ServerId, int> failures;                  // Of each heir that was tried.
    int silences = 0;
    Instant next_try{};
    std::optional<std::string> outcome;  // Guarded by the mutex. Only `advance` uses the rest.
  };
  using Givers = std::map<ServerId, std::shared_ptr<Progress>>;

  void take_inventory(Givers givers);
  void copy_batch(ServerId giver, Progress& progress);
  void note_heir(ServerId giver, ServerId heir);
  void finish(Progress& progress, std::string failure);

  const PoolAccess pool_;
  const std::function<SnapshotListing(const PoolView&)> list_;
  mutable std::mutex mutex_;
  Givers givers_;
};

}  // namespace driftwell
