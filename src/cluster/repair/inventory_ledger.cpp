#include "cluster/repair/inventory_ledger.h"

#include <algorithm>

#include "cluster/retention/storage_params.h"

namespace driftwell {

bool InventoryLedger::note_servers(std::map<ServerId, Circumstances> servers,
                                   const std::function<WantedSteps()>& wanted) {
  if (servers == servers_) return false;
  const bool has_only_work_changed = std::ranges::equal(servers, servers_, [](const auto& now, const auto& before) {
    return now.first == before.first && now.second.incarnation == before.second.incarnation &&
           now.second.is_leaving == before.second.is_leaving;
  });
  servers_ = std::move(servers);
  track(wanted());
  // Work takes no copy away. It makes new steps, or steps that could not be read, and those may then need the server.
  for (auto& [step, finding] : findings_) finding.is_unchecked |= !has_only_work_changed || finding.is_unreadable;
  begin_sweep();
  return true;
}

void InventoryLedger::track(const WantedSteps& wanted) {
  std::erase_if(findings_, [&](const auto& entry) { return !wanted.contains(entry.first); });
  for (const auto& entry : wanted) findings_.try_emplace(entry.first);
}

size_t InventoryLedger::steps_at_once() const {
  // A large pool rests long between inventories, so it asks about more, or a sweep would take too long.
  const size_t for_slow_links = kServerStepsOfAnInventory / std::max<size_t>(servers_.size(), 1);
  const size_t most = std::max({for_slow_links, 4 * kMinStepsOfAnInventory, count_steps() / kInventoriesOfALongSweep});
  return std::max(most >> halvings_, kMinStepsOfAnInventory);
}

void InventoryLedger::note_duration(Duration taken, Duration allowed) {
  if (taken > allowed && steps_at_once() > kMinStepsOfAnInventory) ++halvings_;
  if (taken < allowed / 2 && halvings_ > 0) --halvings_;
}

WantedSteps InventoryLedger::choose(WantedSteps wanted) {
  track(wanted);
  const size_t room = steps_at_once();
  if (wanted.size() <= room) return wanted;

  // The lowest goes first.
  using Place = std::tuple<uint64_t, Rank, uint64_t, RunStep>;
  std::vector<Place> being_copied;
  std::vector<Place> unreadable;
  std::vector<Place> all;
  WantedSteps chosen;
  for (const auto& [step, finding] : findings_) {
    const WantedStep& what = wanted.at(step);
    if (what.is_awaited) {
      chosen.insert(wanted.extract(step));
      continue;
    }
    const uint64_t urgency = what.rank == Rank::served ? UINT64_MAX : finding.copies;
    if (finding.is_being_copied) being_copied.emplace_back(urgency, what.rank, 0, step);
    if (finding.is_unreadable) unreadable.emplace_back(finding.inventory, what.rank, 0, step);
    all.emplace_back(finding.is_unchecked ? 0 : 1 + finding.inventory, what.rank, finding.inventory, step);
  }
  const std::array queues{&being_copied, &unreadable, &all};
  for (std::vector<Place>* queue : queues) {
    std::ranges::partial_sort(*queue, queue->begin() + static_cast<ptrdiff_t>(std::min(room, queue->size())));
  }
  const size_t most = chosen.size() + room;
  for (size_t i = 0; i < room && chosen.size() < most; ++i) {
    for (const std::vector<Place>* queue : queues) {
      if (i < queue->size()) chosen.insert(wanted.extract(std::get<RunStep>((*queue)[i])));
    }
  }
  return chosen;
}

void InventoryLedger::put_off_visited_steps(WantedSteps& asked, Instant now, Duration wait) {
  std::erase_if(visited_short_since_, [&](const auto& entry) {
    return !findings_.contains(entry.first) || !findings_.at(entry.first).is_short;
  });
  for (auto& [step, what] : asked) {
    if (what.rank == Rank::served)
      what.is_put_off = now - visited_short_since_.try_emplace(step, now).first->second < wait;
  }
}

void InventoryLedger::record(const WantedSteps& asked, const RepairPlan& plan) {
  ++inventories_;
  for (const auto& entry : asked) {
    const RunStep& step = entry.first;
    const auto lacking = plan.lacking_bytes.find(step);
    findings_[step] = {
        .inventory = inventories_,
        .copies = plan.copies.contains(step) ? plan.copies.at(step) : 0,
        .lacking_bytes = lacking == plan.lacking_bytes.end() ? std::nullopt : std::optional(lacking->second),
        .is_unreadable = plan.unreadable.contains(step),
        .is_disputed = plan.disputed.contains(step),
        .is_short = plan.short_of_copies.contains(step),
        .is_being_copied = plan.being_copied.contains(step)};
  }
  for (const auto& [server, step] : plan.still_needed) findings_[step].needed_servers.push_back(server);
}

void InventoryLedger::record(const WantedSteps& asked, const LossSurvey& survey) {
  const auto silent = std::make_shared<const std::vector<std::string>>(survey.silent);
  for (const auto& entry : asked) {
    findings_[entry.first].missing_but_for = survey.missing.contains(entry.first) ? silent : nullptr;
  }
}

RepairPlan InventoryLedger::summary() const {
  RepairPlan all;
  for (const auto& [step, finding] : findings_) {
    if (finding.lacking_bytes) all.lacking_bytes[step] = *finding.lacking_bytes;  // Old news is the best estimate.
    if (finding.is_unchecked) continue;
    if (finding.is_unreadable) all.unreadable.insert(step);
    if (finding.is_disputed) all.disputed.insert(step);
    if (finding.is_short) all.short_of_copies.insert(step);
    if (finding.is_being_copied) all.being_copied.insert(step);
    for (const ServerId server : finding.needed_servers) all.still_needed.emplace(server, step);
  }
  return all;
}

LossSurvey InventoryLedger::losses() const {
  LossSurvey survey;
  std::set<const std::vector<std::string>*> seen;
  for (const auto& [step, finding] : findings_) {
    if (finding.is_unchecked || !finding.missing_but_for) continue;
    survey.missing.insert(step);
    if (!seen.insert(finding.missing_but_for.get()).second) continue;
    for (const std::string& name : *finding.missing_but_for) {
      if (std::ranges::count(survey.silent, name) == 0) survey.silent.push_back(name);
    }
  }
  return survey;
}

uint64_t InventoryLedger::unchecked_steps() const {
  return std::ranges::count_if(findings_, [](const auto& entry) { return entry.second.is_unchecked; });
}

bool InventoryLedger::knows_all() const {
  return std::ranges::none_of(
      findings_, [](const auto& entry) { return entry.second.is_unchecked || entry.second.inventory == 0; });
}

void InventoryLedger::note_shortage(bool has_copies_to_make, Instant now) {
  if (has_copies_to_make && !short_since_) short_since_ = now;
  if (!has_copies_to_make && !is_sweeping()) short_since_.reset();
}

bool InventoryLedger::is_sweeping() const {
  return std::ranges::any_of(findings_, [&](const auto& entry) { return entry.second.inventory <= sweep_began_; });
}

}  // namespace driftwell
