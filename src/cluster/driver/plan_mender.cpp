#include "cluster/driver/plan_mender.h"

#include <algorithm>
#include <functional>
#include <unordered_map>

#include "base/errors.h"

namespace driftwell {
namespace {

class SliceIndex {
 public:
  explicit SliceIndex(const Plan& plan) {
    for (const SlicePlan& slice : plan.slices) slices_[slice.id] = &slice;
  }
  const SlicePlan* find(SliceId id) const { return slices_.contains(id) ? slices_.at(id) : nullptr; }

 private:
  std::unordered_map<SliceId, const SlicePlan*> slices_;
};

// The owner comes first.
std::vector<ServerId> holders_of(const SlicePlan& slice) {
  std::vector<ServerId> holders{slice.owner};
  holders.insert(holders.end(), slice.backups.begin(), slice.backups.end());
  return holders;
}

// The servers with which this one exchanges records already.
std::set<ServerId> partners_of(ServerId server, const Plan& plan) {
  std::set<ServerId> partners;
  for (const SlicePlan& slice : plan.slices) {
    if (slice.owner == server) partners.insert(slice.backups.begin(), slice.backups.end());
    if (holds(slice, server)) partners.insert(slice.owner);
  }
  return partners;
}

}  // namespace

PlanMender::PlanMender(std::set<ServerId> dropped, const WorkerSet& worker_set)
    : dropped_(std::move(dropped)), copies_(worker_set.copies) {
  for (const ServerTraits& server : worker_set.servers) {
    if (!is_dropped(server.id)) traits_[server.id] = server;
  }
}

PlanMender PlanMender::with(const PlanMender& earlier) const {
  PlanMender both = *this;
  for (const ServerId server : earlier.dropped_) {
    both.dropped_.insert(server);
    both.traits_.erase(server);
  }
  return both;
}

bool PlanMender::has_lost_a_holder(const SlicePlan& slice) const {
  return std::ranges::any_of(holders_of(slice), std::bind_front(&PlanMender::is_dropped, this));
}

// One child takes a dropped relay's place, so that nobody gets more children than the relay had.
void PlanMender::mend_tree(Plan& plan, const Plan& before) const {
  for (const ServerId gone : dropped_) {
    const auto place = plan.parents.extract(gone);
    if (!place) continue;
    std::vector<ServerId> children;
    std::set<ServerId> relays;
    for (const auto& [server, parent] : plan.parents) {
      if (parent == gone) children.push_back(server);
      relays.insert(parent);
    }
    if (children.empty()) continue;
    const ServerId successor = std::ranges::max(children, {}, [&](ServerId child) {
      const ServerTraits traits = traits_.contains(child) ? traits_.at(child) : ServerTraits{.draining = true};
      return std::tuple(before.parents.contains(child), !traits.draining, !relays.contains(child), traits.force_speed);
    });
    for (const ServerId child : children) plan.parents[child] = successor;
    plan.parents[successor] = place.mapped();
  }
}

bool PlanMender::shares_a_machine(const SlicePlan& slice, ServerId server) const {
  return std::ranges::any_of(holders_of(slice), [&](ServerId holder) {
    return holder != server && traits_.contains(holder) && traits_.at(holder).machine == traits_.at(server).machine;
  });
}

// Takes the dropped holders out. If the owner is one, the first of the candidates that can do so follows it.
void PlanMender::choose_heir(SlicePlan& slice, const std::vector<ServerId>& candidates, const Plan& plan) const {
  std::erase_if(slice.backups, std::bind_front(&PlanMender::is_dropped, this));
  if (!is_dropped(slice.owner)) return;
  const auto heir = std::ranges::find_if(candidates, [&](ServerId server) {
    return traits_.contains(server) && !traits_.at(server).is_distrusted && plan.parents.contains(server) &&
           !shares_a_machine(slice, server);
  });
  if (heir == candidates.end()) throw Error("nobody can take over slice {}", slice.id);
  slice.owner = *heir;
  std::erase(slice.backups, *heir);
}

// `neighbour` is the same slice one step earlier or later, or null. Each of its holders saves a whole copy.
void PlanMender::add_backups(SlicePlan& slice, size_t copies, const SlicePlan* neighbour, const Plan& plan) {
  const auto any_holder = [&](const auto& test) {
    return std::ranges::any_of(holders_of(slice),
                               [&](ServerId id) { return traits_.contains(id) && test(traits_.at(id)); });
  };
  const auto is_permanent = [](const ServerTraits& server) { return !server.is_guest; };
  const std::set<ServerId> partners = partners_of(slice.owner, plan);
  const auto shares_a_lab = [&](const ServerTraits& server) {
    return any_holder([&](const ServerTraits& holder) { return holder.lab == server.lab; });
  };
  for (;;) {
    const bool is_short = 1 + slice.backups.size() < std::min(copies, copies_) || !any_holder(is_permanent);
    const auto is_elsewhere = [&](const ServerTraits& holder) {
      return any_holder([&](const ServerTraits& other) { return other.lab != holder.lab; });
    };
    if (!is_short && any_holder(is_elsewhere)) return;
    std::vector<ServerId> candidates;
    for (const auto& [id, server] : traits_) {
      const bool may_hold = plan.parents.contains(id) && !holds(slice, id) && !shares_a_machine(slice, id);
      const bool helps =
          is_short ? !server.is_guest || any_holder(is_permanent) : !server.draining && !shares_a_lab(server);
      if (may_hold && helps) candidates.push_back(id);
    }
    if (candidates.empty() && !is_short) return;
    if (candidates.empty()) throw Error("no further machine can back up slice {}", slice.id);
    const ServerId backup = std::ranges::min(candidates, {}, [&](ServerId id) {
      const ServerTraits& server = traits_.at(id);
      return std::tuple(server.draining, shares_a_lab(server), !neighbour || !holds(*neighbour, id),
                        server.is_guest || server.store_limit_bytes > 0, !partners.contains(id), backups_added_[id]);
    });
    if (!neighbour || !holds(*neighbour, backup)) ++backups_added_[backup];
    slice.backups.push_back(backup);
  }
}

Plan PlanMender::mend_earlier(Plan plan) const {
  mend_tree(plan, plan);
  for (SlicePlan& slice : plan.slices) {
    if (has_lost_a_holder(slice)) choose_heir(slice, holders_of(slice), plan);
  }
  validate(plan);
  return plan;
}

Plan PlanMender::mend_stored(Plan plan, const Plan& as_stored, const Plan& next) {
  mend_tree(plan, plan);
  const SliceIndex stored(as_stored);
  const SliceIndex later(next);
  for (SlicePlan& slice : plan.slices) {
    if (!has_lost_a_holder(slice)) continue;
    const SlicePlan* in_next = later.find(slice.id);
    std::vector<ServerId> sure = holders_of(slice);
    const size_t copies = sure.size();
    std::erase_if(sure, [&](ServerId holder) { return !holds(*stored.find(slice.id), holder); });
    std::stable_partition(sure.begin(), sure.end(),
                          [&](ServerId holder) { return in_next && in_next->owner == holder; });
    choose_heir(slice, sure, plan);
    add_backups(slice, copies, in_next, plan);
  }
  validate(plan);
  return plan;
}

Plan PlanMender::mend_later(Plan plan, const Plan& before) {
  mend_tree(plan, before);
  const SliceIndex earlier(before);
  for (SlicePlan& slice : plan.slices) {
    if (!has_lost_a_holder(slice)) continue;
    const SlicePlan* in_before = earlier.find(slice.id);
    const size_t copies = 1 + slice.backups.size();
    std::vector<ServerId> candidates = holders_of(in_before ? *in_before : slice);  // A new slice starts empty.
    std::stable_partition(candidates.begin(), candidates.end(), [&](ServerId server) { return holds(slice, server); });
    choose_heir(slice, candidates, plan);
    add_backups(slice, copies, in_before, plan);
  }
  validate_transition(before, plan);
  return plan;
}

}  // namespace driftwell
