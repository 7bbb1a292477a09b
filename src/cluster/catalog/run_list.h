// Takes runs off the pool's list. These are pure functions on the leader's draft of the cluster configuration.
//
// Deleting a run and replacing it follow one rule. The run is hidden, which takes its name away. Once it is no longer
// active, so that no step under way loses its data, `sweep_runs` ends its holds on the steps that no branch shares
// (`shared_ends`). It stays in the list with its commits and its model for as long as it has a branch that is not
// deleted, or is recoverable (`is_recoverable`).
#pragma once

#include <functional>

#include "cluster/catalog/snapshot_debts.h"

namespace driftwell {

std::vector<const pb::Run*> visible_runs(const pb::ClusterConfig& config);

// A command that is repeated has no further effect. The reply says what is kept and what is deleted.
pb::Reply delete_run(pb::ClusterConfig& config, const Histories& histories, RunId run,
                     const pb::Command::SignedRequest& order = {});

// Tells the operator what will become of the run that this one replaces.
std::string describe_replacement(pb::ClusterConfig config, const Histories& histories, RunId replacement);
// Tells the operator what becomes of the run that `failed` was to replace. Empty if there is none.
std::string describe_failed_replacement(const pb::ClusterConfig& config, const pb::Run& failed);

// For runs whose replacements have advanced, what a listing has found since.
using Listings = std::map<RunId, ListedSnapshots>;
// The runs that would be replaced now, if a listing showed that their snapshots are whole.
std::vector<RunId> runs_to_list(const pb::ClusterConfig& config, const Histories& histories);
// Whether `sweep_runs` would change anything.
bool has_runs_to_sweep(const pb::ClusterConfig& config, const Histories& histories, const Listings& listings = {});
// Hides each run whose replacement has advanced (`has_advanced`), unless it owes snapshots (`debt_of`), or the operator
// has set its state since that was submitted. Removes what hidden runs no longer need.
using IsReversible = std::function<bool(const pb::Command::SignedRequest& submission)>;
void sweep_runs(pb::ClusterConfig& config, const Histories& histories, const IsReversible& is_reversible = {},
                const Listings& listings = {});

// Whether the operator has shown that the run which this one was to replace is still wanted, or that run has
// since skipped a snapshot.
bool is_replacement_withdrawn(const pb::ClusterConfig& config, const pb::Run& run);

}  // namespace driftwell
