#include "balance/partition/partition.h"

#include <cmath>
#include <utility>

#include "balance/keys.h"
#include "balance/partition/loans.h"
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

// Assigns every bin to its domain's server, unless it is hot or lent.
void assign_homes(Draft& draft, const Partition& partition) {
  const std::vector<WorkerIndex> homes = homes_of(draft, partition.domains);
  for (DraftSlice& slice : draft.slices) {
    slice.home = homes[(slice.begin + slice.end) / 2];
    slice.lent = slice.home == kNobody || (partition.loans.contains(slice.id) && slice.home != slice.owner);
    for (size_t b = slice.begin; b < slice.end && !slice.lent; ++b) {
      if (!draft.bins[b].hot && homes[b] != kNobody) draft.assign(draft.bins[b], homes[b]);
    }
  }
}

// Whether the domains seem to fit the speeds, and no large move is under way. The slices that such a move
// has not reached yet look like loans, but their homes do not back them up.
bool is_settled(const Draft& draft) {
  const double ideal_s = draft.ideal_s();
  const auto is_on_time = [&](const Worker& worker) {
    return worker.may_own() && std::abs(std::log(worker.finish_s() / ideal_s)) < kRoughBalance;
  };
  const auto is_stray = [](const DraftSlice& slice) {
    return slice.lent && slice.home != kNobody && std::ranges::count(slice.backups, slice.home) == 0;
  };
  const ptrdiff_t owners = std::ranges::count_if(draft.workers, &Worker::may_own);
  // Many loans show that the last leader knew the speeds, and that they wander too much for one step to prove it wrong.
  const bool has_many_loans =
      2 * std::ranges::count_if(draft.slices, &DraftSlice::lent) > owners + 2 * ptrdiff_t{kSlicesPerServer};
  return (has_many_loans || 2 * std::ranges::count_if(draft.workers, is_on_time) > owners) &&
         2 * std::ranges::count_if(draft.slices, is_stray) < owners;
}

void age_loans(const Draft& draft, Partition& partition) {
  // A partition that may be wrong is not worth waiting for, so its loans are never young.
  const int min_age = partition.basis == Basis::measured ? 0 : kYoungLoanSteps;
  std::map<SliceId, int> loans;
  for (const DraftSlice& slice : draft.slices) {
    const Worker& owner = draft.workers[slice.owner];
    const bool is_for_good = owner.is_guest && owner.draining;  // A guest that leaves does not return.
    if (slice.lent) loans[slice.id] = std::max(partition.loans[slice.id] + 1, is_for_good ? kYoungLoanSteps : min_age);
  }
  // A server that has just taken its slices back has no backups yet, and only seems to have time for more.
  if (loans.empty() && !partition.loans.empty() && min_age == 0) partition.horizon_steps = kMinHorizonSteps;
  partition.loans = std::move(loans);
}

// For each server in `owners`, the first index of its longest run, and the index after that run.
std::map<ServerId, std::pair<size_t, size_t>> longest_runs(const std::vector<ServerId>& owners) {
  std::map<ServerId, std::pair<size_t, size_t>> runs;
  for (size_t begin = 0, end = 0; begin < owners.size(); begin = end) {
    while (end < owners.size() && owners[end] == owners[begin]) ++end;
    auto& run = runs[owners[begin]];
    if (end - begin > run.second - run.first) run = {begin, end};
  }
  return runs;
}

// Who would own each slice without loans. A slice that lies apart from its owner's longest run, and beside a slice of
// one of its backups, was most likely lent by that backup.
std::vector<ServerId> likely_homes(const Plan& plan) {
  std::vector<ServerId> homes;
  for (const SlicePlan& slice : plan.slices) homes.push_back(slice.owner);
  const auto runs = longest_runs(homes);
  const auto follow = [&](size_t i, size_t neighbour) {
    const auto [begin, end] = runs.at(plan.slices[i].owner);
    const bool is_apart = i < begin || i >= end;
    if (is_apart && std::ranges::count(plan.slices[i].backups, homes[neighbour]) > 0) homes[i] = homes[neighbour];
  };
  for (size_t i = 1; i < homes.size(); ++i) follow(i, i - 1);
  for (size_t i = homes.size() - 1; i > 0; --i) follow(i - 1, i);
  return homes;
}

// If many servers lie apart from their labs, all change places so that each lab is together. An absent one, whose lab
// is unknown, follows its neighbour.
void gather_labs(const Draft& draft, std::vector<Domain>& domains) {
  std::map<uint32_t, size_t> lab_ranks;
  std::multimap<size_t, ServerId> by_lab;
  size_t rank = 0;
  double strays = 0;
  for (const Domain& domain : domains) {
    if (const WorkerIndex worker = draft.find(domain.server); worker != kNobody) {
      const auto [lab, is_new] = lab_ranks.try_emplace(draft.workers[worker].lab, lab_ranks.size());
      if (std::exchange(rank, lab->second) != lab->second && !is_new) ++strays;
    }
    by_lab.emplace(rank, domain.server);
  }
  if (strays <= kMaxStrayDomains * static_cast<double>(domains.size())) return;
  auto next = by_lab.begin();
  for (Domain& domain : domains) domain.server = (next++)->second;
}

}  // namespace

Partition partition_of(const Plan& plan, const Draft& draft) {
  Partition partition;
  // `assign_homes` forgets those that are at home.
  for (const SlicePlan& slice : plan.slices) partition.loans[slice.id] = kYoungLoanSteps;
  std::vector<Domain>& domains = partition.domains;
  for (const auto& [server, run] : longest_runs(likely_homes(plan)))
    domains.push_back({server, plan.slices[run.first].from});
  std::ranges::sort(domains, {}, &Domain::from);
  domains.front().from = Key{};
  gather_labs(draft, domains);
  return partition;
}

bool assign_bins(Draft& draft, Partition& partition, Freedom freedom) {
  update_members(draft, partition.domains);
  assign_homes(draft, partition);
  evacuate(draft);
  if (freedom.trades == Trades::all && partition.basis == Basis::inherited && is_settled(draft)) {
    partition.basis = Basis::measured;
    // Young loans keep the cuts nearly still, until this leader has seen which differences in speed last.
    for (auto& [slice, age] : partition.loans) age = 0;
  }
  if (partition.basis == Basis::measured) {
    trade_slices(draft, freedom.trades);
  } else if (partition.basis == Basis::inherited && freedom.trades != Trades::old_loans) {
    trade_slices(draft, Trades::stalled);  // More loans would only stand in for the new cuts that are needed.
  }
  age_loans(draft, partition);
  if (!freedom.resize) return false;
  partition.is_wary = partition.basis != Basis::guessed && draft.is_turbulent();
  partition.basis = Basis::measured;
  return resize_domains(draft, partition);
}

}  // namespace driftwell::balance
