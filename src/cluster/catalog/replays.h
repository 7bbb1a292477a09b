// Questions about the replays in a cluster configuration. A replay recomputes past steps. It is a hidden run that
// starts from a copy of the nearest stored step. To go back in time it negates the time step, and starts at a lower
// number.
//
// A client's replay is for one step that is no longer held. Its last step has the number and the particles of that
// step, and clients read it there. A restoring replay is for steps that are lost or evicted. No client reads from it:
// each of its steps is stored again in the run that lost it as soon as it has been reached. It ends with the last of
// them. The replay of a recheck (repair/recheck.h) is only compared with the run.
#pragma once

#include <functional>
#include <optional>

#include "cluster/catalog/runs.h"

namespace driftwell {

inline bool is_restoring(const pb::Run& run) { return run.replay().restores() != 0; }
// Whether it only brings back evicted steps.
inline bool is_for_readers(const pb::Run& run) { return !run.replay().reader().empty(); }
inline bool is_for_recheck(const pb::Run& run) { return run.replay().rechecks() != 0; }
// A replay computes with two copies, but a step that clients rely on gets as many as the replayed run asks for.
uint32_t copies_for_clients(const pb::ClusterConfig& config, const pb::Run& holder);
// Whether this token waits for the replay. The empty name stands for the pool itself.
bool is_awaited_by(const pb::Replay& replay, const std::string& owner);
void erase_awaited_pins(pb::Replay& replay, const std::function<bool(const pb::Replay::AwaitedPin&)>& goes);
// Whether a client or an operator has asked for this replay itself, and still waits for it.
bool is_asked_for(const pb::Run& run);
// The replay that is to store this step in the run `holder` again, at whatever stage, or null.
const pb::Run* find_restoring_replay(const pb::ClusterConfig& config, RunId holder, Step step);
// Whether there is such a replay, and it has not failed.
bool is_being_restored(const pb::ClusterConfig& config, RunId holder, Step step);
// Whether the pool has tried to recompute the run's newest step, and has found that it cannot come out as committed.
bool is_refuted(const pb::ClusterConfig& config, const pb::Run& run, Step newest);
// Whether a branch, or the run itself, cannot go on without the step.
bool is_awaited(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run, Step step);
// If the replay recomputes the holder's first step in an ancestor: the branches that have rounded it to a new grid on
// its way from there, in order. The holder may be the last of them.
std::vector<const pb::Run*> changes_of_grid(const pb::ClusterConfig& config, const pb::Run& replay,
                                            const pb::Run& holder, Step step);

inline uint64_t steps_between(Step a, Step b) { return std::max(a, b).value - std::min(a, b).value; }
// The number that a step of the original run has in the replay.
inline Step step_in_replay(const pb::Run& replay, Step step) {
  return {replay.first_step() + steps_between({replay.replay().from_step()}, step)};
}

// How many steps the replay must still compute to reach that step of the original run.
uint64_t steps_to_reach(const pb::Run& replay, const Histories& histories, Step step);
// Whether the replay has committed that step of the original run.
bool has_reached(const pb::Run& replay, const Histories& histories, Step step);
// What the restoring replay must find at a step on its list. Null if the step is no longer held.
const pb::Tally* expected_tally(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& replay,
                                Step step);
// Whether it has found that, so that the step may be stored again.
bool has_recomputed(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& replay, Step step);

// In these functions `run` is the run that first computed the step (`run_with_step`).

// The client's replay of that step, at whatever stage, or null.
const pb::Run* find_replay(const pb::ClusterConfig& config, RunId run, Step step);
// The newest stretch (pb::Replay::first_frame) that keeps this step or will reach it, or null. Nobody has checked its
// digest.
const pb::Run* find_stretch(const pb::ClusterConfig& config, RunId run, Step step);
// The run in whose slices the step can be read: its finished replay if there is one, and otherwise `run` itself.
const pb::Run& run_storing(const pb::ClusterConfig& config, const pb::Run& run, Step step);
// The branches that began with an unchanged copy of one of the run's steps. Each holds that step as its own first.
std::vector<const pb::Run*> branches_with_copies(const pb::ClusterConfig& config, const pb::Run& run);
// The steps that finished replays hold.
std::vector<Step> replayed_steps(const pb::ClusterConfig& config, RunId run);

// What a step usually takes.
double seconds_a_step(const History& history);
inline uint64_t steps_to_replay(const pb::Run& replay) { return replay.last_step() - replay.first_step(); }
uint64_t steps_left(const pb::Run& replay, const Histories& histories);
// How long the pool would need for them if it did nothing else.
double seconds_left(const pb::Run& replay, const Histories& histories);
double seconds_for_steps(const pb::Run& replay, const Histories& histories, uint64_t steps);
// Whether the replay had better begin again, if a new one would have only that many steps to compute.
bool is_worth_starting_again(const pb::Run& replay, const Histories& histories, uint64_t length);
// For a replay that is not restoring: the last of the lost steps on its way, if it is worth starting again from there.
std::optional<Step> better_start(const pb::Run& replay, const Histories& histories,
                                 const std::set<std::pair<RunId, Step>>& lost);
// Those of the lost steps on which a client has a pin, or from which a branch or a replay would like to start.
std::set<std::pair<RunId, Step>> steps_in_demand(const pb::ClusterConfig& config, const Histories& histories,
                                                 const std::set<std::pair<RunId, Step>>& lost);

// About what the inventories and the loading cost, which another replay would need.
constexpr std::chrono::seconds kTimeToBeginAReplay(3);

}  // namespace driftwell
