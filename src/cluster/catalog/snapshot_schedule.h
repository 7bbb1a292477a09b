// Which run writes which scheduled snapshot. query/answers/snapshot_leader.h does the writing.
#pragma once

#include "cluster/catalog/runs.h"

namespace driftwell {

// The label of a run whose every k-th step is to be written as a snapshot, with k as its value.
constexpr const char* kSnapshotEveryLabel = "snapshot_every";
// That k, or 0.
uint64_t snapshot_period(const pb::Run& run);

// Whether the run has a period, or has had one.
bool has_snapshots(const pb::Run& run);

// The multiples of `period` from `first` to before `end`.
struct SnapshotSteps {
  Step first;
  Step end;
  uint64_t period = 1;
};
// The steps that the run's earlier periods and its present one cover. They rise, and do not overlap. Versions up to 0.6
// did not note earlier periods.
std::vector<SnapshotSteps> snapshot_periods(const pb::Run& run);
// 0 if there is none.
uint64_t shortest_snapshot_period(const pb::Run& run);
// The run's snapshots before this step had another period.
uint64_t start_of_period(const pb::Run& run);
// For a run whose period has just been changed. The snapshots of committed steps that are due by the old period stay
// due, and the new one begins after them.
void close_snapshot_period(const pb::ClusterConfig& config, const History& history, const pb::Run& before,
                           pb::Run& run);
// For a branch that has taken over its parent's settings. Its period applies to all of its own steps.
void forget_earlier_snapshot_periods(pb::Run& branch);

// Has a line "RUN STEP" for each run, which says that all snapshots before that step have been dealt with.
constexpr const char* kNextSnapshotNote = "snapshot_next";
// That step.
uint64_t noted_end(const pb::ClusterConfig& config, const pb::Run& run);
// Both give a step that no run reaches if no further snapshot is scheduled.
Step first_due_from(const pb::Run& run, uint64_t step);
Step next_due(const pb::ClusterConfig& config, const pb::Run& run);

}  // namespace driftwell
