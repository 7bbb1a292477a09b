// The operator's part in the fate of a replaced run, which stays recoverable (cluster/catalog/runs.h) until an operator
// deletes it for good or brings it back.
#pragma once

#include "cli/admin/remote_pool.h"

namespace driftwell {

// Whether the pool can serve the whole step now.
bool can_be_read(RemotePool& pool, RunId run, Step step);

// The recoverable run with this ID, if there is one. Its name is not enough, since that may have passed to another run.
std::optional<pb::Run> find_recoverable_run(RemotePool& pool, const std::string& id);
// Lists it again, as stopped.
void bring_back(RemotePool& pool, const pb::Run& run);
// Returns what the leader says. With `replaced_by`, it throws InputError if the run has been brought back meanwhile.
std::string delete_for_good(RemotePool& pool, RunId run, RunId replaced_by = 0, bool force = false);

// An operator who replaces a run has seen it in the place of the one that it replaced. These are the recoverable runs
// that may therefore go with it, and those behind them. There are none if no step of its own can be read.
std::vector<RunId> runs_superseded_by(RemotePool& pool, const ListedRun& run);
// Deletes those of them that still wait behind `run`.
void delete_superseded_runs(RemotePool& pool, const std::vector<RunId>& runs, RunId run);
// Returns whether `replacement` takes the place of `run` within moments. It waits only while the pool works on it.
bool await_replacement(RemotePool& pool, RunId run, RunId replacement);

// Says that the run is back, and what its name means now.
void tell_of_recovery(const pb::ClusterConfig& config, const pb::Run& run);

}  // namespace driftwell
