// Questions about the replays in a cluster configuration. A replay recomputes a past step on request. It is a hidden
// run that starts from a copy of the nearest stored step, and whose last step has the number and the particles of the
// step that was asked for. To go back in time it negates the time step, and starts at a correspondingly lower number.
#pragma once

#include "cluster/state/runs.h"

namespace driftwell {

// In these functions `run` is the run that first computed the step (`run_with_step`).

// The replay of that step, at whatever stage, or null.
const pb::Run* find_replay(const pb::ClusterConfig& config, RunId run, Step step);
// The run in whose slices the step can be read: its finished replay if there is one, and otherwise `run` itself.
const pb::Run& run_storing(const pb::ClusterConfig& config, const pb::Run& run, Step step);
// The branches that began with an unchanged copy of one of the run's steps. Each holds that step as its own first.
std::vector<const pb::Run*> branches_with_copies(const pb::ClusterConfig& config, const pb::Run& run);
// The steps that finished replays hold.
std::vector<Step> replayed_steps(const pb::ClusterConfig& config, RunId run);

inline uint64_t steps_to_replay(const pb::Run& replay) { return replay.last_step() - replay.first_step(); }
uint64_t steps_left(const pb::Run& replay, const Histories& histories);
// How long the pool would need for them if it did nothing else.
double seconds_left(const pb::Run& replay, const Histories& histories);

// While both have work, ordinary runs get this many times as much of the pool's time as replays do.
constexpr uint64_t kRunTimePerReplayTime = 2;

}  // namespace driftwell
