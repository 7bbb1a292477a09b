// Questions about the runs in a cluster configuration. A pool holds many runs, and works on the active run and on
// some side runs (run_queue.h). The others are suspended: they wait or have ended, and go on answering queries.
#pragma once

#include <string_view>

#include "cluster/consensus/config.h"
#include "cluster/consensus/history.h"

namespace driftwell {

// How many machines must store each slice of a step.
inline uint32_t copies_of(const pb::Run& run) { return std::max(run.copies(), 2U); }

// A side run that has no share of its own, since it is a submitter's or in a suite.
inline bool is_one_of_many(const pb::Run& run) {
  return is_side_run(run) && !(run.submitter().empty() && run.suite().empty());
}

// A run that is deleted or replaced stays in the list, hidden, for as long as something needs its steps.
inline bool is_deleted(const pb::Run& run) { return run.hidden() && !run.has_replay(); }
// Only a leader says that a replacement has computed a step, and it may lie. So the old run keeps what it takes to
// bring it back: its orders, its commits, and its first step if no model can make that. A later order that sets its
// state brings it back, and a signed deletion ends it for good.
inline bool is_recoverable(const pb::Run& run) { return run.hidden() && run.replaced_by() != 0; }

// These return null if there is no such run. Hidden runs have no name.
const pb::Run* find_run(const pb::ClusterConfig& config, std::string_view name);
// Finds a run that is not hidden, by what a user calls it: its name, or its ID as `run_id_text` writes it.
const pb::Run* find_run_by_name_or_id(const pb::ClusterConfig& config, std::string_view text);
std::string run_id_text(RunId id);
bool is_run_id_text(std::string_view text);
// Why a run cannot have this name, or nothing.
std::string flaw_of_name(std::string_view name);

// The run that a client means if it names none: the last submitted one that has committed a step, or else the last.
// Submitters' runs do not count. Its ID is 0 if there is none.
const pb::Run& default_run(const pb::ClusterConfig& config, const Histories& histories);
// The run whose slices and commits stand for this step of `run`. That is `run` itself, unless the step lies before the
// start of a branch.
const pb::Run& run_with_step(const pb::ClusterConfig& config, const pb::Run& run, Step step);

// The run and its ancestors, deleted or not, the oldest first.
std::vector<const pb::Run*> lineage_of(const pb::ClusterConfig& config, const pb::Run& run);

// What the runs that are not deleted need of their ancestors. The map has each ancestor of such a run, through any
// number of generations, with the first of its steps that no such descendant shares. The run `without` counts as
// deleted.
std::map<RunId, Step> shared_ends(const pb::ClusterConfig& config, RunId without = 0);
// The same, with the recoverable runs and their ancestors. They need no step but a first one that no model can make.
std::map<RunId, Step> needed_ends(const pb::ClusterConfig& config);
// The same, with the runs that are not deleted, whose use has no end.
std::map<RunId, Step> ends_of_use(const pb::ClusterConfig& config);
// Whether the pool still answers for this step of the run: the run is not deleted, or a branch shares the step.
bool is_in_use(const pb::ClusterConfig& config, const pb::Run& run, Step step);

// Whether the run has computed and committed a step beyond its first. From then on, the run that it replaces may go.
inline bool has_advanced(const pb::Run& run, const History& history) {
  return history.end() > Step{run.first_step() + 1};
}

// The run's commits from `from` on, with those that it shares with its ancestors. Rising.
std::vector<const pb::Commit*> commits_since(const pb::ClusterConfig& config, const pb::Run& run,
                                             const Histories& histories, Step from);

std::vector<std::string> alert_texts(const pb::ClusterConfig& config);

// Whether the operator wants the run to commit more steps than it has. Even a paused run commits its first.
bool wants_steps(const pb::Run& run, const History& history);

// Whether the run's newest step, or its first if it has committed none, can neither be read nor be recomputed.
bool is_blocked(const pb::ClusterConfig& config, RunId run);

// What the step's slices must add up to: by its commit, or by the submission if it is the run's first. Null if unknown.
const pb::Tally* tally_of(const pb::Run& run, const History& history, Step step);

// Throws InputError if the model is senseless.
uint64_t particles_of_model(const std::string& model);
// How many particles the run has, even if it has not begun. 0 if that is not known.
uint64_t particles_of(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run);

// The run's newest committed step, or else its first.
inline Step newest_or_first(const pb::Run& run, const History& history) {
  return history.empty() ? Step{run.first_step()} : history.end() - 1;
}

}  // namespace driftwell
