// The one queue of replays. It says which of them advance, and on what share of the cores. These are pure functions.
#pragma once

#include "cluster/catalog/runs.h"

namespace driftwell {

// Each purpose has places of its own, so that none can keep another waiting.
enum class ReplayPurpose {
  lost_step,
  request,  // Of a client, a series, a query for an evicted step, or a scheduled snapshot.
  recheck,
};
ReplayPurpose purpose_of(const pb::Run& replay);
constexpr size_t kMaxAdvancingReplays = 6;  // Two for each purpose.

// Whether the run or replay wants steps, and is not waiting for the step from which it would go on.
bool can_work(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run);

struct ClaimOnCores {
  const pb::Run* run;
  double share;
  bool only_goes_on = false;  // It is neither urgent nor old, so it gets only memory that nothing else wants.
};
// The replays that should advance now, in the order of their purposes. The `blocked` take no place. Up to
// `spare_places` more restoring replays advance too.
std::vector<ClaimOnCores> choose_replays(const pb::ClusterConfig& config, const Histories& histories,
                                         const std::set<RunId>& blocked, size_t spare_places);

// The share of the cores that the replays with this one's purpose have between them while a run advances. They also get
// the time in which the run waits.
double share_of_its_kind(const pb::Run& replay);
// How much longer than in the run a replay's steps are expected to take meanwhile.
double slowdown_beside_a_run(ReplayPurpose purpose);

}  // namespace driftwell
