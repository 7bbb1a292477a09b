// Begins and ends replays (catalog/replays.h). These are pure functions on the leader's draft of the cluster
// configuration. catalog/run_queue.h says which of them advance, and catalog/run_list.h removes those that have ended.
#pragma once

#include <functional>

#include "cluster/repair/repair_plan.h"
#include "cluster/repair/replay_source.h"

namespace driftwell {

// Gives `inputs.config` for changing. Each call has the whole configuration sent to every server.
using Amend = std::function<pb::ClusterConfig&()>;

// Begins a replay, to which the caller gives its purpose.
pb::Run& begin_plain_replay(pb::ClusterConfig& config, const RetentionInputs& inputs, const ReplayRoute& route);

// Whether fewer than `most` restoring replays are under way, and those that have failed leave room for another.
// Replays that wait for memory have as many places of their own, so that they keep out none that could advance.
bool may_begin_restoring(const RetentionInputs& inputs, const pb::Run& replayed, int most);
// Whether a replay of that run would not even fit by itself.
bool waits_for_memory(const RetentionInputs& inputs, const pb::Run& replayed);
// Begins a replay whose steps will be stored again in the run `holder`.
pb::Run& begin_restoring(pb::ClusterConfig& config, const RetentionInputs& inputs, const ReplayRoute& route,
                         RunId holder);
// Puts the step on the list of the restoring replay `id`, which has not passed it yet, and goes that far if need be.
void add_lost_step(pb::ClusterConfig& config, RunId id, Step step);
// Takes the step off the list of the restoring replay `id`, which goes on only as far as its other steps.
void forget_lost_step(pb::ClusterConfig& config, RunId id, Step step);

// The simulator must repeat itself exactly, so the numbers depend only on the epoch and the time.
RunId unused_run_id(const pb::ClusterConfig& config, uint64_t clock_ms);
pb::Run& begin_replay(pb::ClusterConfig& config, const RetentionInputs& inputs, const ReplayRoute& route, RunId id);
// What is left is an ordinary hidden run, which `sweep_runs` removes.
void end_replay(pb::ClusterConfig& config, pb::Run& replay);
// A deleted run's step is of use only to the branches that share it, that are being copied from it, or that part from
// the run there and list its snapshot.
bool is_wanted(const pb::ClusterConfig& config, RunId id, Step step);
// The replay of an owed step must fit in the least room that `submit` leaves. If it loses its newest step, it begins
// again.
void keep_no_copy_of_start(pb::ClusterConfig& config, const pb::Run& replay);
void make_replay_of_owed_step(pb::ClusterConfig& config, pb::Run& replay, const std::string& owed_to);

}  // namespace driftwell
