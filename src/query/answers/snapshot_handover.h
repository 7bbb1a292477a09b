// Each file of a scheduled snapshot is copied to a server in another lab, which becomes the *heir* of its giver. A
// server that departs also waits until the servers that stay have those copies of its files. A file never
// changes, so a copy with its receipt is as good as the original, and no step is computed again. The cluster
// configuration lists the heirs, because the receipts name only the servers that wrote the files.
#pragma once

#include "cluster/consensus/handover.h"
#include "query/answers/snapshot_listing.h"
#include "query/answers/snapshot_survey.h"

namespace driftwell {

// How long the leader waits for a server to write or fetch that much, before it asks another. A folder may hang.
constexpr std::chrono::minutes kLongestStoring(10);
Duration time_to_store(uint64_t bytes);

// Each pair is a server and one of its heirs.
using Heirs = std::set<std::pair<ServerId, ServerId>>;
Heirs heirs_in(const pb::ClusterConfig& config);
// These servers, and all whose files may be on none but them. Files pass on only from an heir that has gone.
std::set<ServerId> with_their_givers(const std::set<ServerId>& servers, const Heirs& heirs,
                                     const std::set<ServerId>& members);

// The members that are being drained or removed, or have been drained and are not back.
// With all guests, which may depart at any moment.
std::set<ServerId> departing_members(const pb::ClusterConfig& config);

struct WantedCopy {
  ListedFile source;
  Places places_that_have_it;
};
// Of the files that are listed for one step, the sound ones on the `sources` that are in fewer than `wanted` places of
// the servers that stay.
std::vector<WantedCopy> wanted_copies(std::span<const ListedFile> files, const std::set<ServerId>& sources,
                                      const Places& staying, size_t wanted);

// Fetches a file of that run from `file.server()`. Throws Error, before the last piece, unless it arrives whole.
void fetch_snapshot_file(EngineClient& engine, RunId run, const ListedFile& file, const BodySink& sink);
// Has `fill` write a file through the sink that it is given. Throws DiskError.
void write_from_pieces(const std::filesystem::path& path, const std::function<void(const BodySink&)>& fill);
// The part of the server that has the file.
Bytes read_snapshot_piece(const std::filesystem::path& path, uint64_t offset);

// The leader's part.
class SnapshotHandover {
 public:
  SnapshotHandover(const PoolAccess& pool, SnapshotSurvey& survey) : pool_(pool), survey_(survey) {}

  // Any thread. Cheap.
  void notice(const PoolView& view);
  // Any thread. See NodeOptions::handover. The copying begins with the first call.
  Handover verdict(const Leaver& leaver);
  // Has one batch of files copied for each departing server. It blocks, and only one thread may call it.
  void advance();
  struct Copying {
    bool has_copied = false;
    bool has_more = false;  // It is worth calling again with the rest.
  };
  // Has a second copy made of these files, as far as one batch for each heir goes. If no other lab takes a file,
  // another machine of its own lab does. `listings` has their runs. For the same thread.
  Copying add_copies(const std::map<RunId, SnapshotListing>& listings, std::span<const ListedFile> files);
  // Whether the other labs have refused any file since the last call. For the same thread.
  bool take_refusals() { return std::exchange(has_refused_files_, false); }

 private:
  struct Progress {
    Leaver leaver;
    std::vector<WantedCopy> to_copy;
    std::map<ServerId, int> failures;  // Of each heir that was tried.
    int silences = 0;
    Instant next_try{};
    // These two are guarded by the mutex. Only `advance` uses the rest.
    Handover verdict;
    uint64_t roll = 0;  // The `roll_of_servers` of the verdict's inventory.
    // A server that has gone or started again may have lost the copies.
    bool is_outdated(const PoolView& view) const;
  };
  enum class Fault { of_the_heir, of_a_source };
  using Givers = std::map<ServerId, std::shared_ptr<Progress>>;

  void take_inventory(Progress& progress);
  void copy_batch(Progress& progress);
  // Returns the heirs that have failed, and whose fault that was.
  std::map<ServerId, Fault> order_copies(const std::map<ServerId, pb::SnapshotTask>& batches);
  void note_heirs(const Heirs& heirs);
  void finish(Progress& progress, const PoolView& view, Handover verdict);

  const PoolAccess pool_;
  SnapshotSurvey& survey_;
  std::mutex mutex_;
  Givers givers_;
  std::map<ServerId, Instant> resting_until_;  // Of the heirs that have lately taken no second copies.
  bool has_refused_files_ = false;
};

}  // namespace driftwell
