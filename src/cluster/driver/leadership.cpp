#include "cluster/driver/leadership.h"

namespace driftwell {

const pb::ClusterConfig& Leadership::config() const {
  return leader_epoch_ && leader_epoch_->replicator ? leader_epoch_->replicator->config() : *metadata_.config();
}

const pb::NodeStatus* Leadership::participant(ServerId server) const {
  if (const auto found = leader_epoch_->participants.find(server); found != leader_epoch_->participants.end())
    return &found->second;
  const auto released = leader_epoch_->released.find(server);
  if (released == leader_epoch_->released.end()) return nullptr;
  const std::optional<Version>& committed = leader_epoch_->replicator->committed_version();
  return committed && committed->step > released->second.second ? nullptr : &released->second.first;
}

bool Leadership::stepping() const {
  const StepCoordinator* coordinator = leader_epoch_->coordinator.get();
  return coordinator && coordinator->wants_more_steps() && !coordinator->replaying() && !coordinator->held() &&
         !leader_epoch_->winding_down;
}

bool Leadership::steps_under_way() const {
  const StepCoordinator* coordinator = leader_epoch_->coordinator.get();
  return coordinator && !coordinator->failing() && (coordinator->wants_more_steps() || !coordinator->quiet());
}

Step Leadership::last_step_begun() const {
  const Step end = metadata_.history().end();
  const StepCoordinator* coordinator = leader_epoch_ ? leader_epoch_->coordinator.get() : nullptr;
  return coordinator ? std::max(coordinator->planned() + 1, end) : end + kRunAheadSteps;
}

}  // namespace driftwell
