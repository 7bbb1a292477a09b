// The pool works on one run at a time. These pure functions on the leader's draft of the cluster configuration decide
// which, and for how long.
#pragma once

#include <chrono>

#include "cluster/consensus/history.h"

namespace driftwell {

// The longest that a client's replay keeps another run waiting. A change of runs costs about as much as a few steps.
constexpr std::chrono::seconds kLongestReplayTurn(15);
// A replay that the pool has begun by itself pauses the run for two steps and this long, which includes the changes of
// run. It leaves a margin to the two steps and 2 s that a worker's fault may cost.
constexpr std::chrono::milliseconds kPauseForAShortTurn(1700);

// The run that the pool should work on, or 0 for none. The active run keeps the pool while it wants steps, unless it is
// `blocked`. After that the others have their turns in the order of their submission. A replay interrupts them for a
// short turn, and the interrupted run is then owed a longer one before the next replay.
RunId choose_run(const pb::ClusterConfig& config, const Histories& histories, bool blocked, uint64_t clock_ms);
// Whether the active run is a replay that nobody has asked for, and must let a waiting run go on within two seconds.
bool is_short_turn(const pb::ClusterConfig& config, const Histories& histories);
// Whether the active run must leave this step to its next turn: in a short turn, or between those of restoring replays.
bool is_beyond_the_turn(const pb::ClusterConfig& config, const Histories& histories, Step step, uint64_t clock_ms);
// No step of the active run may be under way.
void activate_run(pb::ClusterConfig& config, const Histories& histories, RunId run, uint64_t clock_ms);

}  // namespace driftwell
