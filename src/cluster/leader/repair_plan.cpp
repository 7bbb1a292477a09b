#include "cluster/leader/repair_plan.h"

#include <algorithm>

#include "cluster/state/holds.h"
#include "cluster/state/storage_params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

struct StoredSlice {
  uint64_t count = 0;
  uint32_t digest = 0;
  std::vector<ServerId> holders;
};
using StoredVersion = std::map<SliceId, StoredSlice>;

std::map<Version, StoredVersion> gather_versions(const Inventory& inventory) {
  std::map<Version, StoredVersion> versions;
  for (const auto& [server, entry] : inventory) {
    for (const pb::Holding& holding : entry.holdings) {
      StoredVersion& version = versions[from_wire(holding.version())];
      for (int i = 0; i < std::min({holding.slices_size(), holding.counts_size(), holding.digests_size()}); ++i) {
        StoredSlice& slice = version[holding.slices(i)];
        slice.count = holding.counts(i);
        slice.digest = holding.digests(i);
        slice.holders.push_back(server);
      }
    }
  }
  return versions;
}

bool is_whole(const StoredVersion& version, const WantedStep& wanted) {
  uint64_t count = 0;
  uint32_t digest = 0;
  for (const auto& entry : version) {
    count += entry.second.count;
    digest += entry.second.digest;
  }
  return count == wanted.count && digest == wanted.digest;
}

class RepairPlanner {
 public:
  explicit RepairPlanner(const Inventory& inventory) : inventory_(inventory), versions_(gather_versions(inventory)) {
    std::vector<ServerId> everyone;
    for (const auto& entry : inventory) everyone.push_back(entry.first);
    available_ = spread_of(everyone);
  }

  void review(const RunStep& step, const WantedStep& wanted) {
    // Of several whole versions only the safest is repaired. Without a whole one every slice is, as the rest may
    // return.
    std::vector<const Entry*> partial;
    const Entry* safest = nullptr;
    const auto& [run, number] = step;
    const auto end = versions_.upper_bound({run, number, Epoch{UINT64_MAX}});
    for (auto version = versions_.lower_bound({run, number, Epoch{}}); version != end; ++version) {
      if (!is_whole(version->second, wanted)) {
        partial.push_back(&*version);
      } else if (!safest || copies_of(version->second) >= copies_of(safest->second)) {
        safest = &*version;
      }
    }
    bool complete = safest != nullptr;
    for (const Entry* version : safest ? std::vector{safest} : partial) {
      for (const auto& [id, slice] : version->second) complete &= review(version->first, id, slice, wanted);
    }
    if (safest) {
      plan_.copies[step] = copies_of(safest->second);
      for (const RunStep& branch : wanted.branches) order_branch(*safest, branch);
    } else {
      plan_.unreadable.insert(step);
    }
    if (complete) plan_.complete.insert(step);
    if (!safest || plan_.copies[step] < wanted.copies) plan_.shortfall.set_steps(plan_.shortfall.steps() + 1);
  }

  RepairPlan finish() {
    std::ranges::stable_sort(orders_, {}, &Order::urgency);
    for (Order& order : orders_) *plan_.orders[order.server].add_orders() = std::move(order.wire);
    plan_.shortfall.set_unreadable_steps(plan_.unreadable.size());
    return std::move(plan_);
  }

 private:
  using Entry = std::pair<const Version, StoredVersion>;
  struct Spread {
    std::set<std::string_view> labs;
    std::set<std::string_view> machines;
  };
  struct Order {
    std::pair<size_t, int> urgency;  // The copies that are left, and the step's rank.
    ServerId server;
    pb::RepairOrders::Order wire;
  };

  Spread spread_of(const std::vector<ServerId>& holders, ServerId without = 0) const {
    Spread spread;
    for (const ServerId holder : holders) {
      const InventoryEntry& entry = inventory_.at(holder);
      if (entry.leaving || holder == without) continue;
      spread.labs.insert(entry.lab);
      spread.machines.insert(entry.machine);
    }
    return spread;
  }

  size_t copies_of(const StoredVersion& version) const {
    size_t copies = available_.machines.size();
    for (const auto& entry : version) copies = std::min(copies, spread_of(entry.second.holders).machines.size());
    return copies;
  }

  pb::RepairOrders::Order& add_order(std::pair<size_t, int> urgency, ServerId server, const Version& version,
                                     SliceId id) {
    pb::RepairOrders::Order& order = orders_.emplace_back(Order{urgency, server}).wire;
    *order.mutable_version() = to_wire(version);
    order.set_slice(id);
    return order;
  }

  // The first suitable server after the source, so that each sends to few others and each gets about as much.
  ServerId choose_target(ServerId source, const Spread& spread, bool in_another_lab) const {
    ServerId slow = 0;
    auto target = inventory_.find(source);
    for (size_t tried = 1; tried < inventory_.size(); ++tried) {
      if (++target == inventory_.end()) target = inventory_.begin();
      const InventoryEntry& entry = target->second;
      if (entry.leaving || !entry.has_room || spread.machines.contains(entry.machine)) continue;
      if (in_another_lab && spread.labs.contains(entry.lab)) continue;
      if (!entry.is_slow) return target->first;
      slow = target->first;
    }
    return slow;
  }

  // Returns whether the slice has all the copies that it can get.
  bool review(const Version& version, SliceId id, const StoredSlice& slice, const WantedStep& wanted) {
    const size_t machines = std::min<size_t>(wanted.copies, available_.machines.size());
    const size_t labs = std::min<size_t>(wanted.copies, available_.labs.size());
    const Spread spread = spread_of(slice.holders);
    const bool too_few = spread.machines.size() < machines;
    const ServerId source = slice.holders[id % slice.holders.size()];
    ServerId target = spread.labs.size() < labs ? choose_target(source, spread, true) : 0;
    if (target == 0 && too_few) target = choose_target(source, spread, false);
    if (target != 0) add_order({spread.machines.size(), wanted.rank}, source, version, id).set_copy_to(target);

    if (too_few) {
      const uint64_t missing_bytes = (machines - spread.machines.size()) * slice.count * kPackedBytesPerParticle;
      plan_.shortfall.set_bytes(plan_.shortfall.bytes() + missing_bytes);
      for (const ServerId holder : slice.holders) {
        if (inventory_.at(holder).leaving) plan_.still_needed.insert(holder);
      }
    } else if (target == 0 && wanted.may_drop_spares) {
      const ServerId fullest = *std::ranges::max_element(
          slice.holders, {}, [&](ServerId holder) { return inventory_.at(holder).used_share; });
      const Spread rest = spread_of(slice.holders, fullest);
      if (inventory_.at(fullest).used_share > kTightShare && rest.machines.size() >= wanted.copies &&
          rest.labs.size() >= labs) {
        add_order({}, fullest, version, id).set_drop(true);
      }
    }
    return !too_few && target == 0;
  }

  // Each holder stores its own slices again, so nothing crosses the network.
  void order_branch(const Entry& source, const RunStep& branch) {
    StoredVersion& made = versions_[{branch.first, branch.second, source.first.epoch}];
    for (const auto& [id, slice] : source.second) {
      for (const ServerId holder : slice.holders) {
        if (made.contains(id) && std::ranges::count(made.at(id).holders, holder) > 0) continue;
        pb::RepairOrders::Order& order = add_order({1, 0}, holder, source.first, id);
        order.set_branch_run(branch.first);
        order.set_branch_step(branch.second.value);
      }
    }
  }

  const Inventory& inventory_;
  std::map<Version, StoredVersion> versions_;
  Spread available_;
  std::vector<Order> orders_;
  RepairPlan plan_;
};

}  // namespace

RepairPlan plan_repairs(const std::map<RunStep, WantedStep>& wanted, const Inventory& inventory) {
  RepairPlanner planner(inventory);
  for (const auto& [step, what] : wanted) planner.review(step, what);
  return planner.finish();
}

void list_holdings(const Store& store, const google::protobuf::RepeatedPtrField<pb::Hold>& holds,
                   pb::NodeStatus& status) {
  Retention asked;
  for (const pb::Hold& hold : holds) asked.runs[hold.run()].held.push_back(range_of(hold));
  for (const auto& run : asked.runs) {
    for (const Version& version : store.versions(run.first)) {
      if (!asked.holds(version.run, version.step)) continue;
      pb::Holding& holding = *status.add_holdings();
      *holding.mutable_version() = to_wire(version);
      for (const SliceInfo& info : store.slices(version)) {
        holding.add_slices(info.slice);
        holding.add_counts(info.tally.count);
        holding.add_digests(static_cast<uint32_t>(to_wire(info.tally).state_low()));
      }
    }
  }
}

}  // namespace driftwell
