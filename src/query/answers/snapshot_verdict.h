// The one rule that says of a scheduled snapshot, of a run in any state, whether it has its copies, can be written
// again, or is lost. The status, the metrics, the alerts, repair, deletions and departures all go by it. Pure.
#pragma once

#include "cluster/catalog/snapshot_catalogue.h"
#include "cluster/catalog/view.h"
#include "query/answers/snapshot_sets.h"

namespace driftwell {

struct SnapshotVerdict : SnapshotRecord {
  // The pool would write it again if it had lost a file, and nothing is known to stand in the way of that.
  bool can_be_written_again = false;
  // No server that answers has one of its files, and a silent one may have it.
  bool may_need_a_silent_server = false;
  // Some files or receipts of its step are of no use, since it is whole without them.
  bool has_leftovers = false;
  // One copy of each of its files that should get another in a second lab, or on a second machine.
  std::vector<ListedFile> files_to_copy;
  // It is whole or partly so, and a file has fewer copies than the servers that answer could give it.
  bool is_short_of_copies = false;
};

// Has every snapshot that the selected run has written itself and the pool still answers for. That run may have been
// replaced or deleted. The listing must be of all steps, unless `only_step` is given.
std::map<Step, SnapshotVerdict> judge_snapshots(const PoolView& view, const SnapshotListing& listing,
                                                const SnapshotCatalogue& noted, std::optional<Step> only_step = {});
// For a snapshot that has just been written, and has yet to be confirmed.
SnapshotVerdict judge_new_snapshot(const PoolView& view, const SnapshotListing& listing, Step step);
// As `judge_snapshots`, with the snapshots that the selected run shares with its ancestors.
std::map<Step, SnapshotVerdict> judge_lineage(const PoolView& view, const SnapshotListing& listing);

// For a receipt without its file, beside a whole snapshot: whether it is of another writing, or its file has all its
// copies again. It must then go, or a later loss of that file would pass for a taking away.
bool is_stale_receipt(const ListedFile& left, std::span<const ListedFile> files,
                      const std::map<std::string, ListedFile>& whole);
// Whether the selected run still writes its snapshot of that step, if that is due or lost.
bool is_still_written(const PoolView& view, Step step);

// Two copies are safe from one outage if their servers differ in both lab and machine. Where the pool has only one lab
// or only one machine, the other name stands in for it.
struct CopyPlace {
  std::string lab;
  std::string machine;
  bool is_apart_from(const CopyPlace& other) const { return lab != other.lab && machine != other.machine; }
};
using Places = std::map<ServerId, CopyPlace>;
Places places_of(const pb::ClusterConfig& config, const std::function<bool(const pb::MemberEntry&)>& counts);
Places places_of_members(const pb::ClusterConfig& config);
Places machines_of_members(const pb::ClusterConfig& config);
size_t count_labs(const Places& places);
// The fewer of their labs and their machines. It is over 1 just if two of them are apart.
size_t count_places(const Places& places);
// Of the files that are listed for one step, one copy of each that counts and is in only one of these places.
std::vector<ListedFile> files_in_one_place(std::span<const ListedFile> files, const Places& places);

}  // namespace driftwell
