// Begins and ends replays (state/replays.h). These are pure functions on the leader's draft of the cluster
// configuration. run_list.h gives replays their turns, and removes those that have ended.
//
// No client can read a replay's step before its digest has been compared with the one that the run recorded.
#pragma once

#include "cluster/leader/retention_policy.h"

namespace driftwell {

// Begins a replay, or joins the one under way. A step that can be read is simply pinned. Repeating it changes nothing.
pb::Reply request_replay(pb::ClusterConfig& config, const RetentionInputs& known, const pb::Command& command);

// Whether the command is about a replay that is still computing, and for which its owner waits.
bool waits_for_replay(const pb::ClusterConfig& config, const pb::Command& unpin);
// The owner no longer waits. A replay for which nobody waits is given up.
void stop_waiting_for_replay(pb::ClusterConfig& config, const pb::Command& unpin);

// Whether `review_replays` would change anything.
bool has_replays_to_review(const RetentionInputs& inputs);
// Checks and pins the steps that have been reached, and ends the replays that have failed or are no longer wanted.
// `config` is `inputs.config`.
void review_replays(pb::ClusterConfig& config, const RetentionInputs& inputs);

}  // namespace driftwell
