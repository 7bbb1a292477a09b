// A recheck settles the standing of a run's steps (catalog/standing.h). Replays compute them again, forward from the
// last stored step that is sound, and the leader compares the digests and energies with the run's commits. Steps that
// agree become sound. A step is found wrong only if two replays agree with each other against the run, which is then
// paused. No server computes for both (driver/panel.h).
//
// These are pure functions on the leader's draft of the cluster configuration. All of a recheck's state is in there, so
// it needs no client and outlasts any leader.
#pragma once

#include "cluster/repair/replay_list.h"

namespace driftwell {

constexpr const char* kNoRoomToRecheck = "the pool's disks have no room for a replay";

// Repeating either of these changes nothing. What has been found when a recheck is called off still stands.
pb::Reply begin_recheck(pb::ClusterConfig& config, const RetentionInputs& inputs, RunId id);
// After a failed audit, the leader begins one by itself in a while.
void schedule_recheck(pb::Run& run, uint64_t clock_ms);
// A recheck that has been scheduled then waits no longer than one that is scheduled now.
void limit_wait_for_recheck(pb::Run& run, uint64_t clock_ms);
pb::Reply call_off_recheck(pb::ClusterConfig& config, RunId id);

// Moves every recheck along, and returns the alerts to raise. `review_replays` ends the replays that it is done with.
std::vector<pb::Alert> review_rechecks(const Amend& amend, const RetentionInputs& inputs);

// The key of the alert that says why the run's last recheck has not made all of its steps sound.
std::string recheck_alert(RunId run);

}  // namespace driftwell
