// Each file of a scheduled snapshot is copied to a server in another lab, which becomes the *heir* of its giver. A
// server that departs also waits until the servers that stay have those copies of its files. A file never
// changes, so a copy with its receipt is as good as the original, and no step is computed again. The cluster
// configuration lists the heirs, because the receipts name only the servers that wrote the files.
#pragma once

#include "cluster/consensus/handover.h"
#include "query/answers/snapshot_census.h"
#include "query/answers/snapshot_listing.h"
#include "query/answers/snapshot_sets.h"
#include "query/answers/step_reader.h"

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
// Two copies are safe from one outage if their servers have different places: labs, or machines if there is one lab.
using Places = std::map<ServerId, std::string_view>;

struct WantedCopy {
  ListedFile source;
  std::set<std::string> places_that_have_it;
};
// Of the files that are listed for one step, the sound ones on the `sources` that are in fewer than `wanted` places of
// the servers that stay.
std::vector<WantedCopy> wanted_copies(std::span<const ListedFile> files, const std::set<ServerId>& sources,
                                      const Places& staying, size_t wanted);
// Of the files that are listed for one step, one copy of each that is in only one lab, if they make a whole snapshot.
// In a pool of one lab, machines stand for labs.
std::vector<ListedFile> files_in_one_lab(std::span<const ListedFile> files, const pb::ClusterConfig& config);

// Fetches a file of that run from `file.server()`. Throws Error, before the last piece, unless it arrives whole.
void fetch_snapshot_file(EngineClient& engine, RunId run, const ListedFile& file, const BodySink& sink);
// Has `fill` write a file through the sink that it is given. Throws DiskError.
void write_from_pieces(const std::filesystem::path& path, const std::function<void(const BodySink&)>& fill);
// The part of the server that has the file.
Bytes read_snapshot_piece(const std::filesystem::path& path, uint64_t offset);

// The leader's part.
class SnapshotHandover {
 public:
  explicit SnapshotHandover(const PoolAccess& pool) : pool_(pool) {}

  // Any thread. Cheap.
  void notice(const PoolView& view);
  // Any thread. See NodeOptions::handover. The copying begins with the first call.
  Handover verdict(const Leaver& leaver);
  // Has one batch of files copied for each departing server. It blocks, and only one thread may call it.
  void advance();
  // Has a second copy made of these files of that run, as far as one batch for each heir goes. Returns whether it is
  // worth calling again with the rest. If no other lab takes a file, another machine of its own lab does. The new
  // copies are added to the listing. For the same thread.
  bool add_copies(RunId run, SnapshotListing& listing, std::span<const ListedFile> files);
  // Whether the other labs have refused any file since the last call. For the same thread.
  bool take_refusals() { return std::exchange(has_refused_files_, false); }
  // Those of these servers that have not been silent for long. For the same thread.
  std::set<ServerId> expected_back(std::set<ServerId> silent) const;
  // Commits it, unless the configuration has it already. For the same thread.
  void note_census(const SnapshotCensus& census);
  // The servers that have not answered a whole look. For the same thread.
  void note_silent(const std::set<ServerId>& silent);
  // Ends what departures have left unsettled, as far as a look that began with this view allows. `lacking` has the runs
  // of which it missed a snapshot, and `left_unmended` those of them that the leader is about to stop mending. For the
  // same thread.
  void settle(const PoolView& view, const std::set<ServerId>& silent, const std::set<RunId>& lacking,
              const std::set<RunId>& left_unmended);

 private:
  struct Progress {
    Leaver leaver;
    std::map<RunId, std::vector<WantedCopy>> to_copy;  // No list is empty.
    std::map<ServerId, int> failures;                  // Of each heir that was tried.
    int silences = 0;
    Instant next_try{};
    Handover verdict;  // Guarded by the mutex. Only `advance` uses the rest.
  };
  enum class Fault { of_the_heir, of_a_source };
  using Givers = std::map<ServerId, std::shared_ptr<Progress>>;

  void take_inventory(Progress& progress);
  void copy_batch(Progress& progress);
  // Returns the heirs that have failed, and whose fault that was.
  std::map<ServerId, Fault> order_copies(RunId run, const std::map<ServerId, pb::SnapshotTask>& batches);
  void note_taken_away(const std::map<RunId, std::set<Step>>& steps);
  void note_heirs(const Heirs& heirs);
  // Returns whether the note had all of these IDs already.
  bool add_to_note(const char* key, const std::set<uint64_t>& ids);
  void commit_note(const char* key, const std::string& value);
  void finish(Progress& progress, Handover verdict);

  const PoolAccess pool_;
  std::mutex mutex_;
  Givers givers_;
  std::map<ServerId, Instant> resting_until_;  // Of the heirs that have lately taken no second copies.
  std::map<ServerId, Instant> silent_since_;
  bool has_refused_files_ = false;
};

}  // namespace driftwell
