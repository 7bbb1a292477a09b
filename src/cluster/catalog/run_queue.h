// Decides which runs advance. Ordinary runs have the pool one after another, as the active run. Side runs, which are
// the replays, submitters' runs and those that were submitted with a share, advance beside it. These are pure
// functions.
#pragma once

#include <functional>

#include "cluster/consensus/history.h"
#include "env/runtime.h"

namespace driftwell {

// How many side runs may advance at once, apart from the replays.
size_t places_for_shared_runs(const pb::ClusterConfig& config);

// The run that should be active, or 0 for none. The active run stays so while it wants steps, unless it is `blocked`.
// Then the others follow in the order of their submission. With `frees_memory`, no run stays active without work.
RunId choose_run(const pb::ClusterConfig& config, const Histories& histories, bool blocked, bool frees_memory = false);
// No step of the active run may be under way.
void activate_run(pb::ClusterConfig& config, const Histories& histories, RunId run);

struct SideChoice {
  std::map<RunId, double> shares;            // Of the side runs that should advance now.
  std::map<RunId, std::string> crowded_out;  // Those that should too, with what they lack.
  std::set<RunId> too_large;                 // Among those, a replay of each run that does not even fit by itself.
  bool lacks_memory = false;
  bool has_replay = false;          // One that fits in the memory by itself has work,
  bool crowds_out_replays = false;  // but none fits beside the runs.
};
// `lack_of_memory` says why so many particles do not fit, or nothing. The `blocked` have found no step to start from.
// They keep trying, but take nobody's place. If the active run is among them, it takes nobody's memory.
SideChoice choose_side_runs(const pb::ClusterConfig& config, const Histories& histories, const std::set<RunId>& blocked,
                            const std::function<std::string(uint64_t particles)>& lack_of_memory,
                            bool replays_go_first = false);

// The side run's CPU time over that of the active run, while both have work (Executor::set_weight). The runs of a
// suite or of a submitter divide their share on each server, among those for which `has_work_here` holds.
double weight_of(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run,
                 const std::function<bool(RunId)>& has_work_here = {});

// Why a side run that wants steps is suspended, if no alert says so.
std::string why_queued(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run);

// The key of the alert that says why a side run does not advance.
std::string waiting_alert(RunId run);

}  // namespace driftwell
