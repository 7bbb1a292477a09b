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

// Whether fewer than `most` replays of lost steps are under way, and those that have failed leave room for another.
bool may_begin_restoring(const pb::ClusterConfig& config, int most);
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
// A replay for readers must fit in the room that a run claims for it. So it keeps no copy of its start, and begins
// again if it loses its newest step. With an empty name, this does nothing.
void make_replay_for_reader(pb::ClusterConfig& config, pb::Run& replay, const std::string& reader);

}  // namespace driftwell
