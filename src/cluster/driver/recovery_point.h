// Decides what a run starts from, given who answered the prepare round of an epoch or the poll of a stint.
#pragma once

#include "cluster/consensus/context.h"
#include "cluster/repair/holdings.h"

namespace driftwell {

struct RecoveryPoint {
  bool steps = false;                     // Otherwise the epoch only holds the pool together.
  std::optional<WholeVersion> found;      // Without it, step 0 is made from the run's model.
  bool replays = false;                   // It starts before the newest commit, and must recompute up to there.
  std::optional<Duration> replays_after;  // It waits for holders to return, but only for so long in all.
  BlockedReason blocked_reason;
  uint64_t particles = 0;  // Of the run. It is 0 if the run is blocked whatever memory there is.
  bool lacks_memory = false;
  std::vector<pb::Commit> adopted;  // The uncommitted steps up to `found`. They are committed once that is stored.

  uint64_t particles_in_memory() const { return steps ? particles : 0; }
};

// `previous` is the last plan known. The holders of lost slices get as long to return as recomputing would take, but at
// most `longest_wait`, of which `waited` has passed.
RecoveryPoint choose_recovery_point(const pb::ClusterConfig& config, const pb::Run& run, const History& history,
                                    const Participants& present, const std::set<ServerId>& draining,
                                    const Plan& previous, Duration waited, Duration longest_wait);

// Moves a recovery point that is at the newest commit forward, over the `finished` steps that follow it. A step is
// committed only when it is on two machines. So each one that is passed over must be on two already, and the last needs
// only one, since an epoch begins by making the missing copies of the step from which it starts. A step that was
// under way when a server failed an audit is never adopted.
void adopt_finished_steps(RecoveryPoint& recovery_point, const pb::Run& run, History history,
                          const std::vector<pb::Commit>& finished, const Participants& present);

}  // namespace driftwell
