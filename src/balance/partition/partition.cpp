#include "balance/partition/partition.h"

#include <cmath>
#include <queue>

#include "balance/keys.h"
#include "balance/partition/resize.h"

namespace driftwell::balance {
namespace {

// Gives each newcomer an empty domain beside those of its lab, and removes empty domains whose server cannot work.
void update_members(const Draft& draft, std::vector<Domain>& domains) {
  std::vector<bool> has_domain(draft.workers.size());
  std::vector<Domain> kept;
  for (size_t i = 0; i < domains.size(); ++i) {
    const WorkerIndex worker = worker_of(domains[i], draft);
    const Key& end = i + 1 < domains.size() ? domains[i + 1].from : kLastKey;
    if (worker != kNobody) has_domain[worker] = true;
    if (worker != kNobody || domains[i].from < end) kept.push_back(domains[i]);
  }
  domains = std::move(kept);
  for (WorkerIndex i = 0; i < draft.workers.size(); ++i) {
    const Worker& newcomer = draft.workers[i];
    if (has_domain[i] || !newcomer.may_own()) continue;
    // Its own lab is best, and otherwise the next one by name.
    const auto labs_ahead = [&](const Domain& domain) {
      const WorkerIndex other = draft.find(domain.server);
      return other == kNobody ? draft.labs : (draft.workers[other].lab + draft.labs - newcomer.lab) % draft.labs;
    };
    const auto place = std::ranges::min_element(domains, {}, labs_ahead);
    domains.insert(place, {newcomer.id, place == domains.end() ? Key{} : place->from});
  }
}

// For each bin, the worker in whose domain it lies, or kNobody if that one cannot work.
std::vector<WorkerIndex> homes_of(const Draft& draft, const std::vector<Domain>& domains) {
  const std::vector<size_t> bounds = bounds_of(domains, draft);
  std::vector<WorkerIndex> homes;
  for (size_t i = 0; i < domains.size(); ++i) homes.resize(bounds[i + 1], worker_of(domains[i], draft));
  return homes;
}

// Assigns every bin to its domain's server, unless it is hot or lent. A loan returns if that server has time for it.
void assign_homes(Draft& draft, const Partition& partition) {
  const std::vector<WorkerIndex> homes = homes_of(draft, partition.domains);
  const auto home_of = [&](const DraftSlice& slice) { return homes[(slice.begin + slice.end) / 2]; };
  const auto send_home = [&](const DraftSlice& slice) {
    for (size_t b = slice.begin; b < slice.end; ++b) {
      if (!draft.bins[b].hot && homes[b] != kNobody) draft.assign(draft.bins[b], homes[b]);
    }
  };
  for (DraftSlice& slice : draft.slices) {
    slice.lent = home_of(slice) == kNobody || (partition.loans.contains(slice.id) && home_of(slice) != slice.owner);
    if (!slice.lent) send_home(slice);
  }
  const double limit_s = kLendUntil * draft.ideal_s() + kNegligibleS;
  for (const DraftSlice& slice : draft.slices) {
    if (!slice.lent || home_of(slice) == kNobody || partition.provisional) continue;
    const Worker& home = draft.workers[home_of(slice)];
    if (home.finish_s(slice.work) <= limit_s && home.has_room_for(slice.count / kFullness)) send_home(slice);
  }
}

// When the worker would finish if it took the slice. One that has no room for it is a last resort.
std::pair<bool, double> finish_with(const Draft& draft, WorkerIndex taker, const DraftSlice& slice) {
  const Worker& worker = draft.workers[taker];
  return {!worker.has_room_for(slice.count), worker.may_own() ? worker.finish_s(slice.work) : HUGE_VAL};
}

// The backup that would finish first if it owned the slice, or kNobody.
WorkerIndex best_borrower(const Draft& draft, const DraftSlice& slice) {
  WorkerIndex best = kNobody;
  for (const WorkerIndex backup : slice.backups) {
    if (!draft.workers[backup].may_own()) continue;
    if (best == kNobody || finish_with(draft, backup, slice) < finish_with(draft, best, slice)) best = backup;
  }
  return best;
}

// Lends the one of the worker's slices that most shortens the later of the two finishing times, if any does.
bool lend_one(Draft& draft, WorkerIndex lender, const std::vector<DraftSlice*>& slices) {
  const Worker& late = draft.workers[lender];
  double best_s = late.has_room_for(0) ? late.finish_s() - kNegligibleS : HUGE_VAL;
  DraftSlice* best = nullptr;
  for (DraftSlice* slice : slices) {
    const WorkerIndex borrower = best_borrower(draft, *slice);
    if (!stays_with_owner(draft, *slice) || borrower == kNobody) continue;
    const auto [overfull, borrower_s] = finish_with(draft, borrower, *slice);
    const double finish_s = std::max(late.finish_s(-slice->work), borrower_s + kLoanOverhead * late.finish_s());
    if (overfull || finish_s >= best_s) continue;
    best_s = finish_s;
    best = slice;
  }
  if (best == nullptr) return false;
  best->lent = true;
  draft.assign(*best, best_borrower(draft, *best));
  return true;
}

// The latest server lends first, one slice at a time, so that it gets the best borrowers.
void lend_from_late_servers(Draft& draft) {
  const double ideal_s = draft.ideal_s();
  std::vector<std::vector<DraftSlice*>> slices(draft.workers.size());
  for (DraftSlice& slice : draft.slices) slices[slice.owner].push_back(&slice);
  std::priority_queue<std::pair<double, WorkerIndex>> latest;
  const auto queue_if_later = [&](WorkerIndex i, double limit) {
    const Worker& worker = draft.workers[i];
    const double finish_s = worker.has_room_for(0) ? worker.finish_s() : HUGE_VAL;
    if (finish_s > limit * ideal_s + kNegligibleS) latest.emplace(finish_s, i);
  };
  for (WorkerIndex i = 0; i < draft.workers.size(); ++i) queue_if_later(i, kLendAbove + draft.workers[i].error);
  while (!latest.empty()) {
    const WorkerIndex lender = latest.top().second;
    latest.pop();
    if (lend_one(draft, lender, slices[lender])) queue_if_later(lender, kLendUntil);
  }
}

void age_loans(const Draft& draft, Partition& partition) {
  std::map<SliceId, int> loans;
  for (const DraftSlice& slice : draft.slices) {
    // A provisional partition is not worth waiting for, so its loans are never young.
    if (slice.lent)
      loans[slice.id] = std::max(partition.loans[slice.id] + 1, partition.provisional ? kYoungLoanSteps : 0);
  }
  partition.loans = std::move(loans);
}

}  // namespace

Partition partition_of(const Plan& plan, const Draft& draft) {
  Partition partition;
  std::map<ServerId, std::pair<size_t, Key>> longest;
  for (size_t begin = 0, end = 0; begin < plan.slices.size(); begin = end) {
    const SlicePlan& first = plan.slices[begin];
    for (; end < plan.slices.size() && plan.slices[end].owner == first.owner; ++end) {
      partition.loans[plan.slices[end].id] = kYoungLoanSteps;  // `assign_homes` forgets those that are at home.
    }
    if (end - begin > longest[first.owner].first) longest[first.owner] = {end - begin, first.from};
  }
  std::vector<Domain>& domains = partition.domains;
  for (const auto& [server, run] : longest) domains.push_back({server, run.second});
  std::ranges::sort(domains, {}, &Domain::from);
  domains.front().from = Key{};

  // The servers change places so that each lab is together. An absent one, whose lab is unknown, follows its neighbour.
  std::map<uint32_t, size_t> lab_ranks;
  std::multimap<size_t, ServerId> by_lab;
  size_t rank = 0;
  for (const Domain& domain : domains) {
    const WorkerIndex worker = draft.find(domain.server);
    if (worker != kNobody) rank = lab_ranks.try_emplace(draft.workers[worker].lab, lab_ranks.size()).first->second;
    by_lab.emplace(rank, domain.server);
  }
  auto next = by_lab.begin();
  for (Domain& domain : domains) domain.server = (next++)->second;
  return partition;
}

void evacuate(Draft& draft) {
  for (DraftSlice& slice : draft.slices) {
    if (draft.workers[slice.owner].may_own()) continue;
    WorkerIndex taker = best_borrower(draft, slice);
    const bool has_backup = taker != kNobody;
    for (WorkerIndex other = 0; other < draft.workers.size() && !has_backup; ++other) {
      if (!draft.workers[other].may_own()) continue;
      if (taker == kNobody || finish_with(draft, other, slice) < finish_with(draft, taker, slice)) taker = other;
    }
    slice.lent = true;
    draft.assign(slice, taker);
  }
}

bool assign_bins(Draft& draft, Partition& partition, Freedom freedom) {
  update_members(draft, partition.domains);
  assign_homes(draft, partition);
  evacuate(draft);
  if (freedom.lend && !partition.provisional) lend_from_late_servers(draft);
  age_loans(draft, partition);
  if (!freedom.resize) return false;
  partition.provisional = false;
  return resize_domains(draft, partition);
}

}  // namespace driftwell::balance
