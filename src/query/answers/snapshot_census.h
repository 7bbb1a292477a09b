// What the leader remembers of its looks at the snapshots. A listing cannot show what a silent server has, so only an
// earlier one can tell whether a copy is away or lost.
#pragma once

#include "cluster/catalog/view.h"
#include "query/answers/snapshot_sets.h"

namespace driftwell {

// A *mark* stands for a set of files. It is the exclusive or of their checksums, so in that of several servers' marks,
// a file that two of them have cancels out.
using Marks = std::map<ServerId, uint64_t>;

// A summary of all runs' snapshots. The cluster configuration keeps it, so that later leaders know it too.
struct SnapshotCensus {
  // How many of each run's are whole, have been taken away, or can be written again. Deleted runs share the ID 0.
  std::map<RunId, uint64_t> snapshots;
  bool is_complete = false;  // No snapshot of version 0.6 is left out.
  Marks files;               // Of those that have at most two copies.
  // These two cover only files of which no silent server can have had a copy.
  uint64_t taken_away = 0;  // The mark of all files that have been taken away.
  Marks receipts;           // Of those among them that have left at most two receipts.

  static SnapshotCensus noted_in(const pb::ClusterConfig& config);
  std::string note() const;
  void add_files(RunId run, const SnapshotListing& listing);
  // Raises each count to that in `earlier`. Returns whether any was lower.
  bool add_those_missed(const SnapshotCensus& earlier);

  bool operator==(const SnapshotCensus&) const = default;
};

// Whether the configuration alone shows which snapshots there are.
bool needs_no_listing_to_count(const PoolView& view);

// What one look at all runs has found, beside the census that was noted before it.
class SnapshotLook {
 public:
  explicit SnapshotLook(SnapshotCensus noted) : noted_(std::move(noted)) {}

  // Counts the snapshots of the selected run.
  void add(const PoolView& view, const SnapshotListing& listing);

  // The rest are for when all runs have been added.
  bool has_missed_a_snapshot() const;
  // Whether a deleted run has *remains*: files of a snapshot that is not whole, and has not been taken away.
  bool has_remains() const { return has_remains_; }
  // If deleted runs have fewer snapshots than the census says, the run and step of remains that no silent server can
  // complete. Other remains may never have been whole.
  std::optional<std::pair<RunId, Step>> new_final_loss() const;
  // Whether the files of which one copy is listed are exactly those whose other copies these servers had.
  bool are_other_copies_on(const std::set<ServerId>& absent) const;
  // A file with one listed receipt may have been taken away, or its other copy may be on a silent server. Returns the
  // run and step of such a file, unless the census shows that all of them were taken away.
  std::optional<std::pair<RunId, Step>> doubted_receipt() const;
  // The census to be noted. The `unlisted` servers may have what this look has missed.
  SnapshotCensus census(const PoolView& view, const std::set<ServerId>& unlisted) const;

 private:
  const SnapshotCensus noted_;
  SnapshotCensus seen_;
  bool has_remains_ = false;
  std::optional<std::pair<RunId, Step>> hopeless_remains_;
  bool has_lone_receipt_ = false;
  std::optional<std::pair<RunId, Step>> lone_receipt_;  // Of a snapshot that will not be written again.
  std::set<ServerId> silent_;
};

// Which servers had each file of a run when it was last seen with all its copies.
class LastSeenCopies {
 public:
  // `short_of_a_copy` has those of the listed files that are in only one lab. Removes each from it whose other copies
  // were last seen on the `expected` servers. All the rest have lost a copy, or may have.
  void keep_only_lost(const SnapshotListing& listing, const std::set<ServerId>& expected,
                      std::vector<ListedFile>& short_of_a_copy);
  // Also removes those of which one copy is listed, since the census has shown that the others are on those servers.
  void excuse_lone_copies(const SnapshotListing& listing, const std::set<ServerId>& expected,
                          std::vector<ListedFile>& short_of_a_copy);

 private:
  std::map<std::string, std::set<ServerId>> holders_;
};

}  // namespace driftwell
