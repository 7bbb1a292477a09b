#include "cluster/driver/leadership.h"

#include <algorithm>

namespace driftwell {
namespace {

bool makes_new_steps(const StepCoordinator* coordinator) {
  return coordinator && coordinator->wants_more_steps() && !coordinator->replaying() && !coordinator->held();
}

}  // namespace

const pb::ClusterConfig& Leadership::config() const {
  return leader_epoch_ && leader_epoch_->replicator ? leader_epoch_->replicator->config() : *metadata_.config();
}

StepCoordinator* Leadership::coordinator_of(RunId run) const {
  return leader_epoch_->stints.contains(run) ? leader_epoch_->stints.at(run).coordinator.get() : nullptr;
}

const Stint* Leadership::find_stint(uint32_t number) const {
  for (const auto& [run, stint] : leader_epoch_->stints) {
    if (stint.number == number && stint.coordinator) return &stint;
  }
  return nullptr;
}

bool Leadership::is_in_a_stint(ServerId server) const {
  return std::ranges::any_of(leader_epoch_->stints,
                             [&](const auto& entry) { return entry.second.servers.contains(server); });
}

bool Leadership::has_side_work(ServerId server) const {
  return std::ranges::any_of(leader_epoch_->stints, [&](const auto& entry) {
    return entry.first != leader_epoch_->run && entry.second.coordinator &&
           entry.second.coordinator->has_slices_for(server);
  });
}

const pb::NodeStatus* Leadership::participant(ServerId server) const {
  const auto found = leader_epoch_->participants.find(server);
  return found == leader_epoch_->participants.end() ? nullptr : &found->second;
}

bool Leadership::stepping() const { return makes_new_steps(coordinator()) && !leader_epoch_->winding_down; }

bool Leadership::sets_the_pace(const Stint& stint) const {
  return makes_new_steps(stint.coordinator.get()) && !leader_epoch_->winding_down &&
         (stint.number == 0U || !steps_under_way());
}

bool Leadership::has_a_pace() const {
  return std::ranges::any_of(leader_epoch_->stints, [&](const auto& entry) { return sets_the_pace(entry.second); });
}

bool Leadership::is_very_slow(ServerId server) const {
  return std::ranges::any_of(leader_epoch_->stints, [&](const auto& entry) {
    const Stint& stint = entry.second;
    return stint.coordinator && (stint.number == 0U || sets_the_pace(stint)) &&
           stint.coordinator->latest().very_slow.contains(server);
  });
}

bool Leadership::steps_under_way() const {
  const StepCoordinator* coordinator = this->coordinator();
  return coordinator && !coordinator->failing() && (coordinator->wants_more_steps() || !coordinator->quiet());
}

Step Leadership::last_step_begun() const {
  const Step end = metadata_.history().end();
  const StepCoordinator* coordinator = leader_epoch_ ? this->coordinator() : nullptr;
  return coordinator ? std::max(coordinator->planned() + 1, end) : end + kRunAheadSteps;
}

}  // namespace driftwell
