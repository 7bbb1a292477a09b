#include "cluster/driver/epoch_review.h"

#include <algorithm>

#include "cluster/catalog/capacity.h"
#include "cluster/catalog/run_queue.h"

namespace driftwell {

void EpochReview::review_epoch() {
  LeaderEpoch& leader_epoch = *lead_.epoch();
  StepCoordinator* coordinator = lead_.coordinator();
  if (!lead_.is_running() || !leader_epoch.replicator->committed_plan()) return;
  if (leader_epoch.replicator->is_settled() &&
      active_run(lead_.config()).id() != leader_epoch.replicator->opening_run()) {
    return lead_.reopen("there is a new run");
  }
  review_runs();
  if (!lead_.in_epoch()) return;
  const auto has_room_again = [&](const auto& entry) {
    return entry.second.disk().refuses_writes() && !disks_.full_servers().contains(entry.first);
  };
  if (!coordinator && std::ranges::any_of(leader_epoch.participants, has_room_again))
    return lead_.reopen("a disk has room again");
  // A server hands its particles over by way of steps. If the rest lack the memory, the next epoch takes none.
  if (leader_epoch.recovery_point.lacks_memory && !workers_.lacks_memory())
    return lead_.reopen("there is enough memory again");
  if (coordinator && coordinator->wants_more_steps() && workers_.lacks_memory()) {
    return lead_.reopen("the servers that may own particles lack the memory for them");
  }
  if (leader_epoch.holders_awaited_until && context_.now() > *leader_epoch.holders_awaited_until) {
    return lead_.reopen("the holders of lost slices have not returned");
  }
  const auto is_waited_for = [&](const pb::MemberEntry& member) {
    return !member.failed_audit().empty() && leader_epoch.participants.contains(id_of(member.server()));
  };
  leader_epoch.winding_down |= coordinator && std::ranges::any_of(lead_.config().members(), is_waited_for);
  if (lead_.stepping()) return;

  const Plan& plan = coordinator ? *coordinator->latest().plan : *leader_epoch.replicator->committed_plan();
  const bool settling_in = context_.now() - leader_epoch.opened < context_.repeat_every();  // Lets newcomers gather.
  leader_epoch.winding_down |=
      !settling_in && (!joins_.pending().empty() || plan.parents.size() != leader_epoch.participants.size());
  for (const auto& entry : departures_.all()) {
    const ServerId id = entry.first;
    leader_epoch.winding_down |= !settling_in && entry.second.is_free && id != context_.self &&
                                 plan.parents.contains(id) &&
                                 are_enough(lead_.config(), leader_epoch.participants, {id});
  }
  if (!leader_epoch.winding_down) return;
  if (coordinator) coordinator->hold();
  const bool failed = active_run(lead_.config()).state() == pb::Run::FAILED;
  if (leader_epoch.replicator->is_settled() && (!coordinator || coordinator->quiet() || failed))
    lead_.reopen("servers come or go");
}

// Turns to another run when the active one has ended, or has long been unable to go on.
void EpochReview::review_runs() {
  LogReplicator& replicator = lead_.replicator();
  StepCoordinator* coordinator = lead_.coordinator();
  const pb::Run& active = active_run(lead_.config());
  if (active.id() != replicator.opening_run()) return;
  // A change of run would throw away what has been recomputed so far. That is worth it only if the run is not to go on.
  const bool is_recomputing = coordinator && coordinator->replaying() && coordinator->wants_more_steps();
  if (is_recomputing && wants_steps(active, metadata_.history())) return;
  const Duration waited = context_.now() - lead_.epoch()->opened;
  const bool has_waited =
      !lead_.epoch()->recovery_point.replays_after && waited > context_.options.timing.wait_for_holders;
  const RunId next = runs_.borrow_memory() ? 0
                                           : choose_run(lead_.config(), metadata_.histories(),
                                                        !coordinator && has_waited, runs_.lack_memory());
  if (next == active.id()) return;
  // The steps under way are committed first, unless they never can be.
  lead_.epoch()->winding_down |= coordinator && coordinator->wants_more_steps();
  if (!replicator.is_settled() || (coordinator && !coordinator->quiet() && !coordinator->failing())) return;
  context_.event("another run is activated");
  activate_run(replicator.amend(), metadata_.histories(), next);
}

}  // namespace driftwell
