// Begins and ends replays (catalog/replays.h). These are pure functions on the leader's draft of the cluster
// configuration. catalog/turns.h gives replays their turns, and catalog/run_list.h removes those that have ended.
//
// No client can read a replay's step, and no run gets it back, before its digest has been compared with the one that
// the run recorded.
#pragma once

#include <functional>

#include "cluster/repair/repair_plan.h"
#include "cluster/repair/replay_source.h"

namespace driftwell {

// Gives `inputs.config` for changing. Each call has the whole configuration sent to every server.
using Amend = std::function<pb::ClusterConfig&()>;

// Begins a replay, or joins the one under way. A step that is held is simply pinned, and restored if it cannot be read.
// A request without an owner is the pool's own, for a scheduled snapshot. Repeating it changes nothing.
pb::Reply request_replay(pb::ClusterConfig& config, const RetentionInputs& inputs, const pb::Command& command);

// Begins a replay, to which the caller gives its purpose.
pb::Run& begin_plain_replay(pb::ClusterConfig& config, const RetentionInputs& inputs, const ReplayRoute& route);

// Whether fewer than `most` restoring replays are under way, and those that have failed leave room for another.
bool may_begin_restoring(const pb::ClusterConfig& config, int most);
// Begins a replay whose steps will be stored again in the run `holder`.
pb::Run& begin_restoring(pb::ClusterConfig& config, const RetentionInputs& inputs, const ReplayRoute& route,
                         RunId holder);
// Puts the step on the list of the restoring replay `id`, which has not passed it yet, and goes that far if need be.
void add_lost_step(pb::ClusterConfig& config, RunId id, Step step);
// Takes the step off the list of the restoring replay `id`, which goes on only as far as its other steps.
void forget_lost_step(pb::ClusterConfig& config, RunId id, Step step);

// Whether the command is about a replay that is still computing, and for which its owner waits.
bool waits_for_replay(const pb::ClusterConfig& config, const pb::Command& unpin);
// The owner no longer waits. A replay for which nobody waits is given up.
void stop_waiting_for_replay(pb::ClusterConfig& config, const pb::Command& unpin);

// Whether `review_replays` would change anything.
bool has_replays_to_review(const RetentionInputs& inputs);
// Checks and pins the steps that have been reached, and ends the replays that have failed or are no longer wanted.
// `config` is `inputs.config`.
void review_replays(pb::ClusterConfig& config, const RetentionInputs& inputs);

// For a configuration that a hostile leader may have written. Every replay ends, unless it has finished and is needed.
// Those for which clients wait begin again, as if they had just been asked for. `config` is `inputs.config`.
void restart_replays(pb::ClusterConfig& config, const RetentionInputs& inputs);

// Acts on an inventory, which found the steps of `copies` whole. Restoring replays let go of the steps that are back. A
// replay begins again from another step if it has lost its own start, or if a much nearer step has appeared.
void review_replays_after_inventory(const Amend& amend, const RetentionInputs& inputs,
                                    const std::map<RunStep, size_t>& copies);

}  // namespace driftwell
