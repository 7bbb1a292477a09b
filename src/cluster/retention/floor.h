// What a server keeps of a run, whatever the holds say. The leader writes the holds, and may be hostile. The floor
// follows from the run's signed settings, and from the checkpoints that this server has itself seen completed.
#pragma once

#include <set>

#include "cluster/consensus/history.h"
#include "env/runtime.h"
#include "proto/cluster.pb.h"
#include "store/store.h"

namespace driftwell {

// Takes note of the checkpoints in a committed configuration, and returns whether anything has changed. It keeps the
// newest of each run, one that is older than an hour, one that is older than a day, and those that will become so. An
// hour and a day are 6 and 144 times `checkpoint_every`.
bool note_checkpoints(pb::Floor& floor, const pb::ClusterConfig& committed, const Histories& histories,
                      Duration checkpoint_every);
std::set<Step> floor_checkpoints(const pb::Floor& floor, RunId run);

// For each run with a floor, the first step whose commit a leader may still replace or take back.
std::map<RunId, Step> fixed_ends(const pb::Floor& floor, const pb::ClusterConfig& config);

// Gives the store's retention the floor of every run that is not deleted, and of its ancestors.
void add_floors(Retention& retention, const pb::Floor& floor, const pb::ClusterConfig& committed,
                const Histories& histories);

// Thins the history. It keeps the commits of the steps that are held or leased, and those that a floor may need:
// of the kept steps, and of `checkpoints`.
void thin_history(History& history, const pb::ClusterConfig& config, RunId run, const std::set<Step>& checkpoints = {});
// The steps whose commits that keeps in any case.
History::StepFilter steps_that_may_be_stored(const pb::ClusterConfig& config, RunId run, std::set<Step> checkpoints);
// False for a run that has long rested, and has been thinned since.
bool may_need_thinning(const History& history, const pb::ClusterConfig& config, const pb::Run& run);

}  // namespace driftwell
