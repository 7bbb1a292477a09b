// Which run writes which scheduled snapshot. query/answers/snapshots.h does the writing.
#pragma once

#include "cluster/catalog/runs.h"

namespace driftwell {

// The label of a run whose every k-th step is to be written as a snapshot, with k as its value.
constexpr const char* kSnapshotEveryLabel = "snapshot_every";
// That k, or 0.
uint64_t snapshot_period(const pb::Run& run);

// If the period has been changed, this label says whether the earlier one covered the run's first step: "yes" or "no".
constexpr const char* kFirstStepLabel = "snapshot_of_first_step";
bool writes_first_step(const pb::Run& run);

// The run that wrote a snapshot of the run `listing`. A branch and its parent both have the step at which they part,
// but they split it into different files, so only one of them may count.
const pb::Run& writer_of(const pb::ClusterConfig& config, const pb::Run& listing, Step step);
// Whether `run` is that writer for any run that is not hidden.
bool is_writer_for_a_living_run(const pb::ClusterConfig& config, const pb::Run& run, Step step);

}  // namespace driftwell
