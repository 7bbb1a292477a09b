// Changes the pool's list of runs: submitting, deleting, and choosing the run to work on. These are pure functions on
// the leader's draft of the cluster configuration.
//
// Deleting a run and replacing it follow one rule. The run is hidden, which takes its name away. Once it is no longer
// active, so that no step under way loses its data, `sweep_runs` ends its holds on the steps that no branch shares
// (`shared_ends`). It stays in the list with its commits and its model for as long as it has a branch that is not
// deleted, or is recoverable (`is_recoverable`).
#pragma once

#include <functional>

#include "cluster/retention/retention_policy.h"

namespace driftwell {

pb::Reply accept(std::string message = "");
pb::Reply refuse(std::string why);

// A command that is repeated has no further effect. The replies say what is kept and what is deleted.
pb::Reply submit_run(pb::ClusterConfig& config, const RetentionInputs& inputs, const pb::Command& command);
pb::Reply delete_run(pb::ClusterConfig& config, const Histories& histories, RunId run,
                     const pb::Command::SignedRequest& order = {});
// Lists a recoverable run again. Its kept steps and its newest are then recomputed like lost ones.
void recover_run(pb::ClusterConfig& config, const RetentionInputs& inputs, pb::Run& run);

// Tells the operator what becomes of the run that `failed` was to replace. Empty if there is none.
std::string describe_failed_replacement(const pb::ClusterConfig& config, const pb::Run& failed);

// Whether `sweep_runs` would change anything.
bool has_runs_to_sweep(const pb::ClusterConfig& config, const Histories& histories);
// Hides each run whose replacement has advanced (`has_advanced`), unless the operator has set the run's state since
// that was submitted. Removes what hidden runs no longer need.
using IsReversible = std::function<bool(const pb::Command::SignedRequest& submission)>;
void sweep_runs(pb::ClusterConfig& config, const Histories& histories, const IsReversible& is_reversible = {});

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

// Notes that a server which is not a member is about to get work, or that a member is being removed.
void note_newcomer(pb::ClusterConfig& config, const Histories& histories, ServerId server);
void note_removal(pb::ClusterConfig& config, ServerId server);
// A server was caught computing wrongly. For each run that it may have worked on, this notes the steps in doubt,
// holds the last stored step before them, and returns an alert.
std::vector<pb::Alert> doubt_steps(pb::ClusterConfig& config, const Histories& histories, const pb::MemberEntry& faulty,
                                   Step last_begun);

// Whether the operator has shown that the run which this one was to replace is still wanted.
bool is_replacement_withdrawn(const pb::ClusterConfig& config, const pb::Run& run);

}  // namespace driftwell
