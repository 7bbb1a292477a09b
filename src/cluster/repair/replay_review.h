// Moves the replays along: it checks, restarts and ends them. No client can read a replay's step, and no run gets it
// back, before its digest has been compared with the one that the run recorded. These are pure functions.
#pragma once

#include "cluster/repair/replay_list.h"

namespace driftwell {

// Whether `review_replays` would change anything.
bool has_replays_to_review(const RetentionInputs& inputs);
// Checks and pins the steps that have been reached, and ends the replays that have failed or are no longer wanted.
// `config` is `inputs.config`.
void review_replays(pb::ClusterConfig& config, const RetentionInputs& inputs);
// Acts on an inventory, which found the steps of `copies` whole. Restoring replays let go of the steps that are back. A
// replay begins again from another step if it has lost its own start, or if a much nearer step has appeared.
void review_replays_after_inventory(const Amend& amend, const RetentionInputs& inputs,
                                    const std::map<RunStep, size_t>& copies);

}  // namespace driftwell
