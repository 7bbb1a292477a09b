// What the leader remembers of its looks at the snapshots. A listing cannot show what a silent server has, so only an
// earlier one can tell whether a copy is away or lost.
#pragma once

#include "cluster/catalog/view.h"
#include "query/answers/snapshot_sets.h"

namespace driftwell {

// A summary of all runs' snapshots. The cluster configuration keeps it, so that later leaders know it too.
struct SnapshotCensus {
  // How many of each run's are whole, have been taken away, or can be written again. Deleted runs share the ID 0.
  std::map<RunId, uint64_t> snapshots;
  uint64_t taken_away = 0;   // A checksum of which ones have been taken away.
  bool is_complete = false;  // Every member has once been counted, so no snapshot of version 0.6 is left out.

  static SnapshotCensus noted_in(const pb::ClusterConfig& config);
  std::string note() const;
  // Counts those of the selected run.
  void add(const PoolView& view, const SnapshotListing& listing);
  // Raises each count to that in `earlier`. Returns whether any was lower.
  bool add_those_missed(const SnapshotCensus& earlier);

  bool operator==(const SnapshotCensus&) const = default;
};

// Which servers had each file of a run when it was last seen with all its copies.
class LastSeenCopies {
 public:
  // `short_of_a_copy` has those of the listed files that are in only one lab. Removes each from it whose other copies
  // were last seen on the `expected` servers. All the rest have lost a copy, or may have.
  void keep_only_lost(const SnapshotListing& listing, const std::set<ServerId>& expected,
                      std::vector<ListedFile>& short_of_a_copy);

 private:
  std::map<std::string, std::set<ServerId>> holders_;
};

}  // namespace driftwell
