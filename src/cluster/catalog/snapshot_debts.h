// Which scheduled snapshots the pool still owes, and would lose with a run. The leader commits its
// catalogue before a departure relies on it, so later commands and later leaders know of that.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "cluster/catalog/runs.h"
#include "cluster/consensus/listed_snapshots.h"

namespace driftwell {

// The runs that may no longer replace their old ones, since a snapshot for which they waited has been skipped.
constexpr const char* kWithdrawnReplacementsNote = "snapshot_withdrawn_replacements";

// That note has one ID on a line.
std::set<uint64_t> ids_in_note(const pb::ClusterConfig& config, const char* key);
std::string note_of_ids(const std::set<uint64_t>& ids);

// The run and its hidden ancestors, if they have had a schedule. Their snapshots may be written only while it exists.
std::vector<const pb::Run*> writers_that_go_with(const pb::ClusterConfig& config, const pb::Run& run);

enum class SnapshotDebt {
  none,
  unknown,  // Only a listing can tell.
  due,      // The pool is about to write a snapshot, or to write it again.
  stuck,    // A snapshot is not whole, and waiting may not help.
};
// What would become impossible to write if the run were deleted or replaced. No change may hide a run unless this gives
// `none`, or the operator has given the snapshots up. `listed` must come from a listing that began after the change was
// asked for, since the catalogue knows only of the losses that the leader has noticed.
SnapshotDebt debt_of(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run,
                     std::optional<ListedSnapshots> listed);
// Is part of the refusal of a deletion whose debt is `due`, by which `driftwell delete` knows to wait.
constexpr const char* kSnapshotsAreDue = "has scheduled snapshots that are still due";

}  // namespace driftwell
