#include "cluster/repair/repair_plan.h"

#include <algorithm>

#include "cluster/catalog/holds.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/standing.h"
#include "cluster/repair/store_worker.h"
#include "cluster/retention/storage_params.h"
#include "store/whole_version.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// All that the servers say of one version. An inventory leaves out the tallies' `identity`, which the digest covers.
struct StoredVersion {
  std::vector<Listing> listings;
  std::set<std::pair<SliceId, ServerId>> holders;  // Whatever digest they state.
  std::set<std::pair<SliceId, ServerId>> unchecked;
};

std::map<Version, StoredVersion> gather_versions(const Inventory& inventory) {
  std::map<Version, StoredVersion> versions;
  for (const auto& [server, entry] : inventory) {
    for (const pb::Holding& holding : entry.holdings) {
      const Version version = from_wire(holding.version());
      StoredVersion& stored = versions[version];
      const int size = std::min({holding.slices_size(), holding.counts_size(), holding.digests_low_size(),
                                 holding.digests_high_size(), holding.copied_in_size(), holding.has_base_size()});
      for (int i = 0; i < size; ++i) {
        const SliceInfo info{.slice = holding.slices(i),
                             .version = version,
                             .tally = {holding.counts(i), {holding.digests_low(i), holding.digests_high(i)}},
                             .copied_in = {holding.copied_in(i)}};
        if (stored.holders.emplace(info.slice, server).second) stored.listings.push_back({server, info});
        if (!holding.has_base(i)) stored.unchecked.emplace(info.slice, server);
      }
    }
  }
  return versions;
}

// Whether absent servers could have what these slices lack. If not, some holder's word is false.
bool could_be_completed(const HeldSlices& slices, const WantedStep& wanted) {
  uint64_t missing = wanted.count;
  for (const auto& [id, slice] : slices) {
    if (slice.info.tally.count >= missing) return false;
    missing -= slice.info.tally.count;
  }
  return true;
}

uint64_t bytes_of(const HeldSlice& slice) { return slice.info.tally.count * kPackedBytesPerParticle; }

// With its header, and in whole blocks. That is most of what a small slice takes.
uint64_t bytes_on_disk(const HeldSlice& slice) { return Disk::kBlockBytes + Disk::padded(bytes_of(slice)); }

class RepairPlanner {
 public:
  RepairPlanner(const Inventory& inventory, bool awaits_returns)
      : inventory_(inventory), awaits_returns_(awaits_returns), versions_(gather_versions(inventory)) {
    std::vector<ServerId> everyone;
    for (const auto& entry : inventory) everyone.push_back(entry.first);
    available_ = spread_of(everyone);
  }

  void review(const RunStep& step, const WantedStep& wanted) {
    // Of several whole versions only the safest is repaired. Without a whole one every slice is, as the rest may
    // return.
    std::vector<HeldSlices> partial;
    std::optional<HeldSlices> safest;
    const auto& [run, number] = step;
    const auto end = versions_.upper_bound({run, number, Epoch{UINT64_MAX}});
    for (auto version = versions_.lower_bound({run, number, Epoch{}}); version != end; ++version) {
      std::optional<HeldSlices> whole = whole_slices(version->second.listings, {wanted.count, wanted.digest});
      if (!whole) {
        partial.push_back(listed_slices(version->second.listings));
      } else if (!safest || copies_of(*whole) >= copies_of(*safest)) {
        safest = std::move(whole);
      }
    }
    bool complete = safest.has_value();
    if (safest) {
      for (const auto& [id, slice] : *safest) complete &= review(slice, wanted, true);
      plan_.copies[step] = copies_of(*safest);
      if (is_on_two_machines(*safest)) plan_.on_two_machines.insert(step);
      if (!plan_.being_copied.contains(step) && !being_checked_.contains(step)) plan_.settled.insert(step);
      for (const RunStep& branch : wanted.branches) order_branch(*safest, branch);
    } else {
      const bool is_credible =
          std::ranges::all_of(partial, [&](const HeldSlices& slices) { return could_be_completed(slices, wanted); });
      for (const HeldSlices& slices : partial) {
        for (const auto& [id, slice] : slices) review(slice, wanted, is_credible);
      }
      if (!is_credible) plan_.disputed.insert(step);
      plan_.unreadable.insert(step);
      plan_.short_of_copies.insert(step);
    }
    if (complete) plan_.complete.insert(step);
    if (complete && wanted.may_drop_spares) {
      for (const HeldSlices& slices : partial) drop_from_tight_disks(slices);
    }
    const bool is_short = !safest || plan_.copies[step] < wanted.copies;
    if (is_short && wanted.rank != Rank::served) plan_.lacking_bytes.try_emplace(step);
  }

  RepairPlan finish() {
    for (const auto& [server, slices] : movable_) order_moves(server, slices);
    std::ranges::stable_sort(orders_, {}, &Order::urgency);
    for (Order& order : orders_) *plan_.orders[order.server].add_orders() = std::move(order.wire);
    return std::move(plan_);
  }

 private:
  struct Spread {
    std::set<std::string_view> labs;
    std::set<std::string_view> machines;
  };
  struct Order {
    std::pair<size_t, Rank> urgency;  // The copies that are left, and the step's rank.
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

  size_t copies_of(const HeldSlices& version) const {
    size_t copies = available_.machines.size();
    for (const auto& entry : version) copies = std::min(copies, spread_of(entry.second.holders).machines.size());
    return copies;
  }

  // As for a run's new steps, a leaving server stands in while those that stay share one machine.
  bool takes_new_steps(ServerId server) const {
    return !inventory_.at(server).leaving || available_.machines.size() < 2;
  }

  bool is_on_two_machines(const HeldSlices& version) const {
    return std::ranges::all_of(version, [&](const auto& entry) {
      std::set<std::string_view> machines;
      for (const ServerId holder : entry.second.holders) {
        if (takes_new_steps(holder)) machines.insert(inventory_.at(holder).machine);
      }
      return machines.size() >= 2;
    });
  }

  pb::RepairOrders::Order& add_order(std::pair<size_t, Rank> urgency, ServerId server, const SliceInfo& info) {
    pb::RepairOrders::Order& order = orders_.emplace_back(Order{urgency, server}).wire;
    *order.mutable_version() = to_wire(info.version);
    order.set_slice(info.slice);
    return order;
  }

  // The share of its disk that the server will have used once it has fetched what was ordered, and so much more.
  double planned_share(ServerId server, uint64_t more_bytes = 0) const {
    const InventoryEntry& entry = inventory_.at(server);
    const uint64_t bytes = more_bytes + (ordered_bytes_.contains(server) ? ordered_bytes_.at(server) : 0);
    return entry.used_share +
           (entry.usable_bytes == 0 ? 0 : static_cast<double>(bytes) / static_cast<double>(entry.usable_bytes));
  }

  // The first suitable server after the source, so that each sends to few others and each gets about as much.
  ServerId choose_target(const HeldSlice& slice, ServerId source, const Spread& spread, bool in_another_lab,
                         double most_used = kCrowdedShare) const {
    ServerId slow = 0;
    auto target = inventory_.find(source);
    for (size_t tried = 1; tried < inventory_.size(); ++tried) {
      if (++target == inventory_.end()) target = inventory_.begin();
      const InventoryEntry& entry = target->second;
      if (entry.leaving || !entry.has_room || spread.machines.contains(entry.machine)) continue;
      if (std::ranges::count(slice.unable, target->first) > 0) continue;
      if (in_another_lab && spread.labs.contains(entry.lab)) continue;
      if (planned_share(target->first) > most_used || planned_share(target->first, bytes_on_disk(slice)) > kFullShare)
        continue;
      if (!entry.is_slow) return target->first;
      slow = target->first;
    }
    return slow;
  }

  // The holders in the order in which they are asked, in case one fails or sends false particles. Those that leave come
  // last, since they may be switched off while a copy is on its way.
  std::vector<ServerId> sources_of(const HeldSlice& slice) const {
    std::vector<ServerId> sources = slice.holders;
    const auto first = sources.begin() + static_cast<ptrdiff_t>(slice.info.slice % sources.size());
    std::rotate(sources.begin(), first, sources.end());
    std::stable_partition(sources.begin(), sources.end(),
                          [&](ServerId holder) { return !inventory_.at(holder).leaving; });
    return sources;
  }

  void order_fetch(std::pair<size_t, Rank> urgency, const HeldSlice& slice, const std::vector<ServerId>& sources,
                   ServerId target) {
    pb::RepairOrders::Fetch& fetch = *add_order(urgency, target, slice.info).mutable_fetch();
    *fetch.mutable_tally() = to_wire(slice.info.tally);
    fetch.mutable_sources()->Add(sources.begin(), sources.end());
    ordered_bytes_[target] += bytes_on_disk(slice);
  }

  // Returns whether every holder that stays has checked its copy already.
  bool order_checks(std::pair<size_t, Rank> urgency, const HeldSlice& slice) {
    bool all_checked = true;
    for (const ServerId holder : slice.holders) {
      const bool is_unchecked = versions_.at(slice.info.version).unchecked.contains({slice.info.slice, holder});
      if (!is_unchecked || inventory_.at(holder).leaving) continue;
      add_order(urgency, holder, slice.info).set_check(true);
      all_checked = false;
    }
    return all_checked;
  }

  // Returns whether the slice has all the copies that it can get.
  bool review(const HeldSlice& slice, const WantedStep& wanted, bool may_copy) {
    const size_t machines = std::min<size_t>(wanted.copies, available_.machines.size());
    const size_t labs = std::min<size_t>(wanted.copies, available_.labs.size());
    const Spread spread = spread_of(slice.holders);
    const bool too_few = spread.machines.size() < machines;
    // A served step comes after all others, however few copies it has.
    const std::pair urgency(wanted.rank == Rank::served ? SIZE_MAX : spread.machines.size(), wanted.rank);
    const std::vector<ServerId> sources = sources_of(slice);
    const ServerId source = sources.front();
    const bool lacks_a_lab = spread.labs.size() < labs;
    const bool is_served = wanted.rank == Rank::served;
    ServerId target = lacks_a_lab && is_served ? choose_target(slice, source, spread, true, kTightShare) : 0;
    if (target == 0 && lacks_a_lab) target = choose_target(slice, source, spread, true);
    if (target == 0 && too_few) target = choose_target(slice, source, spread, false);
    const RunStep step{slice.info.version.run, slice.info.version.step};
    const bool has_a_copy = !spread.machines.empty();
    const bool can_wait = awaits_returns_ && has_a_copy && !wanted.is_awaited;
    const bool is_copied = target != 0 && may_copy && !can_wait && !wanted.is_put_off;
    plan_.puts_copies_off |= target != 0 && may_copy && can_wait;
    if (is_copied) {
      order_fetch(urgency, slice, sources, target);
      plan_.being_copied.insert(step);
    }
    for (const ServerId holder : slice.holders) {
      if (has_a_copy && inventory_.at(holder).is_needed_only_as_last_holder) continue;
      const InventoryEntry& entry = inventory_.at(holder);
      const bool is_second_lab = lacks_a_lab && spread.labs.size() < 2 && !spread.labs.contains(entry.lab);
      if ((too_few || is_copied || is_second_lab) && entry.leaving) plan_.still_needed.emplace(holder, step);
    }
    const bool is_checked = !wanted.needs_checked_copies || order_checks(urgency, slice);
    if (!is_checked) being_checked_.insert(step);

    if ((too_few || lacks_a_lab) && !is_served) {
      plan_.lacking_bytes[step] += (too_few ? machines - spread.machines.size() : 1) * bytes_of(slice);
    }
    if (too_few) {
      plan_.short_of_copies.insert(step);
    } else if (target == 0 && wanted.may_drop_spares) {
      const ServerId fullest = *std::ranges::max_element(
          slice.holders, {}, [&](ServerId holder) { return inventory_.at(holder).used_share; });
      const Spread rest = spread_of(slice.holders, fullest);
      if (inventory_.at(fullest).used_share > kTightShare && rest.machines.size() >= wanted.copies &&
          rest.labs.size() >= labs) {
        add_order({}, fullest, slice.info).set_drop(true);
      } else if (may_copy && inventory_.at(fullest).used_share > (is_served ? kReadersShare : kCrowdedShare) &&
                 could_drop(slice.info, fullest)) {
        movable_[fullest].push_back(slice);
      }
    }
    return !too_few && target == 0 && is_checked;
  }

  // Whether the holder has the slice as a base from which no later step is rebuilt.
  bool could_drop(const SliceInfo& info, ServerId holder) const {
    const auto is_log = [&](const StoredVersion& stored) { return stored.unchecked.contains({info.slice, holder}); };
    const auto next = versions_.upper_bound({info.version.run, info.version.step, Epoch{UINT64_MAX}});
    return next != versions_.end() && next->first.run == info.version.run && !is_log(next->second) &&
           !is_log(versions_.at(info.version));
  }

  // Visitors lose their steps when the fullest disks have no room, however much the others have, and a run cannot fall
  // back on such a disk. So those disks get spare copies made elsewhere, and then drop their own. The newest steps go
  // first, as they will stay longest.
  void order_moves(ServerId from, const std::vector<HeldSlice>& slices) {
    size_t moves = 0;
    for (auto slice = slices.rbegin(); slice != slices.rend() && moves < kMovesOfAnInventory; ++slice) {
      const std::vector<ServerId> sources = sources_of(*slice);
      const ServerId target =
          choose_target(*slice, sources.front(), spread_of(slice->holders, from), true, kTightShare);
      if (target == 0 || inventory_.at(target).is_slow) continue;
      order_fetch({SIZE_MAX, Rank::served}, *slice, sources, target);
      ++moves;
    }
  }

  void drop_from_tight_disks(const HeldSlices& partial) {
    for (const auto& [id, slice] : partial) {
      for (const ServerId holder : slice.holders) {
        if (inventory_.at(holder).used_share <= kTightShare) continue;
        pb::RepairOrders::Order& order = *plan_.tidying[holder].add_orders();
        *order.mutable_version() = to_wire(slice.info.version);
        order.set_slice(id);
        order.set_drop(true);
      }
    }
  }

  // Each holder stores its own slices again, so nothing crosses the network. A leaving server is spared: it would have
  // to outlast one more recent step, so a stream of replays could keep it for ever.
  void order_branch(const HeldSlices& source, const RunStep& branch) {
    for (const auto& [id, slice] : source) {
      const auto made = versions_.find(version_of_copy(slice.info.version, branch.first, branch.second));
      for (const ServerId holder : slice.holders) {
        if (!takes_new_steps(holder)) continue;
        if (made != versions_.end() && made->second.holders.contains({id, holder})) continue;
        pb::RepairOrders::Order& order = add_order({1, Rank::recovery}, holder, slice.info);
        order.set_branch_run(branch.first);
        order.set_branch_step(branch.second.value);
      }
    }
  }

  const Inventory& inventory_;
  const bool awaits_returns_;
  const std::map<Version, StoredVersion> versions_;
  Spread available_;
  std::vector<Order> orders_;
  std::map<ServerId, uint64_t> ordered_bytes_;
  std::map<ServerId, std::vector<HeldSlice>> movable_;  // By rising step.
  std::set<RunStep> being_checked_;
  RepairPlan plan_;
};

}  // namespace

RepairPlan plan_repairs(const std::map<RunStep, WantedStep>& wanted, const Inventory& inventory, bool awaits_returns) {
  RepairPlanner planner(inventory, awaits_returns);
  // The disks may have room for only some copies.
  std::vector<const std::pair<const RunStep, WantedStep>*> by_rank;
  for (const auto& entry : wanted) by_rank.push_back(&entry);
  std::ranges::stable_sort(by_rank, {},
                           [](const auto* entry) { return std::pair(!entry->second.is_awaited, entry->second.rank); });
  for (const auto* entry : by_rank) planner.review(entry->first, entry->second);
  return planner.finish();
}

void list_holdings(const Store& store, const google::protobuf::RepeatedPtrField<pb::Hold>& holds,
                   pb::NodeStatus& status) {
  std::set<Version> asked;
  for (const pb::Hold& hold : holds) {
    const StepRange range = range_of(hold);
    for (const Version& version : store.versions(hold.run(), range.first, range.last)) {
      if (range.contains(version.step)) asked.insert(version);
    }
  }
  for (const Version& version : asked) {
    pb::Holding& holding = *status.add_holdings();
    *holding.mutable_version() = to_wire(version);
    for (const SliceInfo& info : store.slices(version)) {
      holding.add_slices(info.slice);
      holding.add_counts(info.tally.count);
      holding.add_digests_low(info.tally.state.low);
      holding.add_digests_high(info.tally.state.high);
      holding.add_copied_in(info.copied_in.value);
      holding.add_has_base(store.has_base(info.slice, version));
    }
  }
}

void list_newest_steps(const Store& store, const pb::ClusterConfig& config, pb::NodeStatus& status) {
  for (const pb::Run& run : config.runs()) {
    const std::vector<Version> versions = store.versions(run.id());
    if (!versions.empty()) (*status.mutable_newest_stored())[run.id()] = versions.back().step.value;
  }
}

}  // namespace driftwell
