#include "run/layout.h"

#include <algorithm>

#include "run/shared_plans.h"

namespace driftwell {
namespace {

// The children of `self` with any of `servers` at or under them, and `self` if it is one of them.
std::vector<ServerId> branches_with(const Plan& plan, ServerId self, const std::set<ServerId>& servers) {
  std::set<ServerId> branches;
  for (ServerId server : servers) {
    if (!plan.parents.contains(server)) throw DataError("a server with work is not in the relay tree");
    while (server != 0 && server != self && plan.parents.at(server) != self) server = plan.parents.at(server);
    if (server != 0) branches.insert(server);
  }
  return {branches.begin(), branches.end()};
}

}  // namespace

Layout::Layout(std::shared_ptr<const Plan> whole, ServerId self, const std::set<ServerId>& drained_owners)
    : plan(std::move(whole)), has_drained_owners(!drained_owners.empty()) {
  if (!plan->parents.contains(self)) throw DataError("a plan came to a server that it leaves out");
  parent = plan->parents.at(self);
  for (const auto& [server, its_parent] : plan->parents) {
    if (its_parent == self) children.push_back(server);
    if (its_parent == self || server == self) everyone_.push_back(server);
  }

  std::vector<Key> starts;
  std::vector<ServerId> owners;
  for (const SlicePlan& slice : plan->slices) {
    if (slice.owner == self) owned.push_back(starts.size());
    if (holds(slice, self)) {
      held.push_back(slice.id);
      index_[slice.id] = starts.size();
    }
    starts.push_back(slice.from);
    owners.push_back(slice.owner);
  }

  std::set<ServerId> servers(owners.begin(), owners.end());
  owning_ = branches_with(*plan, self, servers);
  servers.insert(drained_owners.begin(), drained_owners.end());
  workers.assign(servers.begin(), servers.end());
  is_worker = servers.contains(self);
  if (!starts.empty()) decomposition = share_decomposition({Cuts(std::move(starts)), std::move(owners)});
}

const std::vector<ServerId>& Layout::senders(pb::Report::KindCase kind) const {
  return kind == pb::Report::kLoads ? owning_ : everyone_;
}

const SlicePlan* Layout::find_anywhere(SliceId slice) const {
  const auto has_id = [&](const SlicePlan& each) { return each.id == slice; };
  const auto found = std::find_if(plan->slices.begin(), plan->slices.end(), has_id);
  return found == plan->slices.end() ? nullptr : &*found;
}

const SlicePlan* Layout::find(SliceId slice) const {
  const auto found = index_.find(slice);
  return found == index_.end() ? nullptr : &plan->slices[found->second];
}

bool Layout::borders_on(ServerId other) const {
  const auto is_others = [&](size_t range) {
    return range < plan->slices.size() && plan->slices[range].owner == other;
  };
  return std::any_of(owned.begin(), owned.end(),
                     [&](size_t range) { return (range > 0 && is_others(range - 1)) || is_others(range + 1); });
}

std::optional<ServerId> Layout::auditor(uint64_t draw) const {
  if (owned.empty()) return std::nullopt;
  const SlicePlan& slice = plan->slices[owned[draw % owned.size()]];
  return slice.backups.empty() ? std::nullopt : std::optional(slice.backups[0]);
}

std::set<ServerId> drained_owners_between(const Plan& before, const Plan& after) {
  std::set<SliceId> lasting;
  for (const SlicePlan& slice : after.slices) lasting.insert(slice.id);
  std::set<ServerId> drained_owners;
  for (const SlicePlan& slice : before.slices) {
    if (!lasting.contains(slice.id)) drained_owners.insert(slice.owner);
  }
  return drained_owners;
}

}  // namespace driftwell
