// Grants or refuses the requests for replays. These are pure functions on the leader's draft of the cluster
// configuration.
#pragma once

#include "cluster/retention/inputs.h"

namespace driftwell {

// Begins a replay, or joins the one under way. A step that is held is simply pinned, and restored if it cannot be read.
// A request without an owner is the pool's own, for a scheduled snapshot. Repeating it changes nothing.
pb::Reply request_replay(pb::ClusterConfig& config, const RetentionInputs& inputs, const pb::Command& command);

// Most requests for an evicted step only renew its lease, which leaves the list of runs as it is. This answers those,
// and returns nothing for all that need `request_replay`.
std::optional<pb::Reply> wait_for_evicted_step(pb::Retention& retention, const RetentionInputs& inputs,
                                               const pb::Command& command);

// Whether the command is about a replay that is still computing, and for which its owner waits.
bool waits_for_replay(const pb::ClusterConfig& config, const pb::Command& unpin);

// The owner no longer waits. A replay for which nobody waits is given up.
void stop_waiting_for_replay(pb::ClusterConfig& config, const pb::Command& unpin);

// For a configuration that a hostile leader may have written. Every replay ends, unless it has finished and is needed.
// Those for which clients wait begin again, as if they had just been asked for. `config` is `inputs.config`.
void restart_replays(pb::ClusterConfig& config, const RetentionInputs& inputs);

}  // namespace driftwell
