// The alerts that a pool shows, and the words for a run's accuracy marks (cluster/catalog/accuracy_marks.h).
#pragma once

#include <string>
#include <vector>

#include "cluster/catalog/view.h"
#include "cluster/consensus/history.h"

namespace driftwell {

// Why forces can be inexact, and what helps. It is a clause without a full stop.
extern const char* const kInexactForcesWarning;

// One sentence for each mark of the run, or of the steps that it shares with its ancestors. The runs of earlier
// releases have no marks, so the run's commits from `since` on are judged too.
std::vector<std::string> accuracy_warnings(const pb::ClusterConfig& config, const pb::Run& run, const History& history,
                                           Step since);

// For a run that `is_paused_for_dt`: why, and how to go on.
std::string describe_dt_pause(const pb::Run& run);

// All but those that the operator has signed.
// The accuracy of a submitter's run is mentioned only if that run is `selected`.
std::vector<std::string> pool_alerts(const pb::ClusterConfig& config, const Histories& histories, RunId selected = 0);
// For a live pool, which also knows who is absent.
std::vector<std::string> pool_alerts(const PoolView& view);

}  // namespace driftwell
