// What departures and failed writings have left unsettled about scheduled snapshots. The leader commits each of these
// notes before the step that relies on it, so later commands and later leaders know of it.
#pragma once

#include <set>
#include <string>

#include "cluster/catalog/runs.h"

namespace driftwell {

// The runs that lack a snapshot which the pool has undertaken to write again, because a departure counted on that, or
// because a mending has ended without it. Their deletion would make the loss final.
constexpr const char* kOwingRunsNote = "snapshot_owing_runs";
// The servers that may have gone without handing over their files of deleted runs.
constexpr const char* kUnsettledServersNote = "snapshot_unsettled_servers";
// The runs that may no longer replace their old ones, since a snapshot for which they waited has been skipped.
constexpr const char* kWithdrawnReplacementsNote = "snapshot_withdrawn_replacements";
// How many snapshots the pool should have, which shows whether a silent server hides any. See SnapshotCensus.
constexpr const char* kSnapshotCensusNote = "snapshot_census";

// Each of the first three notes has one ID on a line.
std::set<uint64_t> ids_in_note(const pb::ClusterConfig& config, const char* key);
std::string note_of_ids(const std::set<uint64_t>& ids);

// Whether the run, or a hidden ancestor that may go with it, is in kOwingRunsNote.
bool has_snapshot_debt(const pb::ClusterConfig& config, const pb::Run& run);
// Whether a lost snapshot of one of those is being written again.
bool mending_relies_on(const pb::ClusterConfig& config, const pb::Run& run);

}  // namespace driftwell
