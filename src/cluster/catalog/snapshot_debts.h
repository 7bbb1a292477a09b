// What departures have left unsettled about scheduled snapshots. The leader commits each of these notes before it gives
// the verdict that relies on it, so later commands and later leaders know of it.
#pragma once

#include <set>
#include <string>

#include "cluster/catalog/runs.h"

namespace driftwell {

// The runs of which a departure was allowed only because a snapshot can be written again. Their deletion would end
// that.
constexpr const char* kOwingRunsNote = "snapshot_owing_runs";
// The servers that may have gone without handing over their files of deleted runs.
constexpr const char* kUnsettledServersNote = "snapshot_unsettled_servers";
// How many snapshots the pool should have, which shows whether a silent server hides any. See SnapshotCensus.
constexpr const char* kSnapshotCensusNote = "snapshot_census";

// Each of the first two notes has one ID on a line.
std::set<uint64_t> ids_in_note(const pb::ClusterConfig& config, const char* key);
std::string note_of_ids(const std::set<uint64_t>& ids);

// Whether the run, or a hidden ancestor that may go with it, is in kOwingRunsNote.
bool departure_relies_on(const pb::ClusterConfig& config, const pb::Run& run);
// Whether a lost snapshot of one of those is being written again.
bool mending_relies_on(const pb::ClusterConfig& config, const pb::Run& run);

}  // namespace driftwell
