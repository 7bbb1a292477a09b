#include "balance/partition/resize.h"

#include <cmath>
#include <span>

#include "balance/keys.h"
#include "balance/partition/cuts.h"

namespace driftwell::balance {
namespace {

using Bounds = std::vector<size_t>;

constexpr double kNoTolerance = 1e6;

std::vector<double> places_of(const std::vector<double>& sums, const Bounds& bounds) {
  std::vector<double> places;
  for (const size_t bound : bounds) places.push_back(sums[bound]);
  return places;
}

// The bounds nearest to `places`. A bound that is as near as any other stays where it was.
Bounds bounds_at(const std::vector<double>& sums, const std::vector<double>& places, Bounds bounds) {
  const double* first = &sums[bounds.front()];
  const double* last = &sums[bounds.back()];
  for (size_t i = 1; i + 1 < bounds.size(); ++i) {
    const double* near = std::lower_bound(first, last, places[i]);
    if (near > first && places[i] - near[-1] < *near - places[i]) --near;
    if (*near != sums[bounds[i]]) bounds[i] = static_cast<size_t>(near - sums.data());
    bounds[i] = std::max(bounds[i], bounds[i - 1]);
  }
  return bounds;
}

// What a server can take on in its domain.
struct Capacity {
  WorkerIndex worker = kNobody;  // Nobody, for a domain that is to be emptied.
  double speed = 0;
  double other_work = 0;  // Its overhead, and the slices that it has borrowed.
  double max_count = 0;
  double max_work = 0;    // What `max_count` allows, at the present work a particle.
  double borrowed = 0;    // The part of `other_work` that is on loan.
  double error = 0;       // Of its lasting speed.
  bool may_grow = false;  // If not, it is idle only until it may take its slices back.

  // Whether a domain of `work` is too small beyond doubt, if `share` would be right.
  bool is_idle(double work, double share) const {
    return may_grow && work + borrowed < kIdleShare * std::exp(-2 * error) * (share + borrowed);
  }
  double work_by(double time_s) const { return std::clamp(time_s * speed - other_work, 0.0, max_work); }
};

struct Option {
  Bounds bounds;
  std::vector<WorkerIndex> assignees;  // For each bin.
  bool ends_loans = false;
  double cost_s = 0;  // The steps up to the horizon, and the move.
};

// Whether a loan of this age ends when the domains are cut afresh. A young one waits for a lender that is absent or has
// a slow disk, since such faults are soon over.
bool can_end(const Draft& draft, const DraftSlice& slice, int age) {
  return age >= kYoungLoanSteps || (slice.home != kNobody && draft.workers[slice.home].may_take_over());
}

// Finds new bounds for the domains, either around all loans or with the old ones ended. The bins that stay lent, and
// the hot ones, are "fixed": they keep their assignee and count for no domain.
class Resizer {
 public:
  Resizer(const Draft& draft, const Partition& partition, bool ends_loans)
      : draft_(draft),
        ends_loans_(ends_loans),
        horizon_steps_(partition.horizon_steps),
        present_(bounds_of(partition.domains, draft)) {
    for (const Worker& worker : draft.workers) others_.push_back({worker.overhead(), 0});
    for (const DraftSlice& slice : draft.slices) {
      const auto loan = partition.loans.find(slice.id);
      const bool stays_lent = loan != partition.loans.end() && !(ends_loans && can_end(draft, slice, loan->second));
      add_slice(slice, stays_lent && !is_returning(slice, partition));
      const double calm = std::max(1 - draft.workers[slice.owner].wander / kWanderWithoutOutlook, 0.0);
      if (stays_lent) loan_steps_ += calm * kLoanOutlook * loan->second;
    }
    for (size_t i = 0; i < partition.domains.size(); ++i) add_capacity(i, worker_of(partition.domains[i], draft));
  }

  // The least move after which no server is later than the tolerance allows, and idle servers have more to do.
  Option within(double tolerance, bool creeps = false) const {
    Option option{.bounds = present_, .ends_loans = ends_loans_};
    // The domain of an absent server stays in place while it has slices on loan, so that the server can return to it.
    // The domains between two such share their work among themselves.
    for (size_t begin = 0, end = 0; begin < capacities_.size(); begin = ++end) {
      while (end < capacities_.size() && !stays_in_place(end)) ++end;
      const Bounds row(&present_[begin], &present_[end] + 1);
      const auto caps = std::span(capacities_).subspan(begin, end - begin);
      Bounds b = resized(caps, row, tolerance);
      if (creeps && b == row) b = crept(caps, row);
      std::ranges::copy(b, &option.bounds[begin]);
    }
    for (size_t i = 0; i < capacities_.size(); ++i) {
      for (size_t b = option.bounds[i]; b < option.bounds[i + 1]; ++b) {
        const WorkerIndex worker = capacities_[i].worker;
        option.assignees.push_back(fixed_[b] || worker == kNobody ? draft_.bins[b].assignee : worker);
      }
    }
    option.cost_s = horizon_steps_ * step_s(option.assignees) + move_s(option.assignees) +
                    loan_steps_ * kLoanOverhead * draft_.ideal_s() / static_cast<double>(draft_.workers.size());
    return option;
  }

 private:
  struct Load {
    double work = 0;
    double count = 0;
  };

  bool is_returning(const DraftSlice& slice, const Partition& partition) const {
    const size_t middle = (slice.begin + slice.end) / 2;
    const auto domain = static_cast<size_t>(std::ranges::upper_bound(present_, middle) - present_.begin() - 1);
    return draft_.bins[middle].assignee == worker_of(partition.domains[domain], draft_);
  }

  void add_slice(const DraftSlice& slice, bool lent) {
    if (lent && slice.home != kNobody && draft_.workers[slice.home].may_take_over()) lent_[slice.home] += slice.work;
    if (lent) others_[draft_.bins[slice.begin].assignee].work += kLoanOverhead * draft_.mean_work;
    for (size_t b = slice.begin; b < slice.end; ++b) {
      const DraftBin& bin = draft_.bins[b];
      const bool fixed = lent || bin.hot;
      fixed_.push_back(fixed);
      work_.push_back(work_.back() + (fixed ? 0 : bin.work));
      count_.push_back(count_.back() + (fixed ? 0 : bin.count));
      others_[bin.assignee].work += lent && !bin.hot ? bin.work : 0;
      others_[bin.assignee].count += fixed ? bin.count : 0;
    }
  }

  void add_capacity(size_t domain, WorkerIndex index) {
    Capacity& capacity = capacities_.emplace_back(Capacity{index});
    if (index == kNobody) return;
    const double count = count_[present_[domain + 1]] - count_[present_[domain]];
    const double work = work_[present_[domain + 1]] - work_[present_[domain]];
    const double density = count >= 1 ? work / count : work_.back() / std::max(count_.back(), 1.0);
    // Loans make up for the present swings of the speeds, so domains around them must allow for those too.
    capacity.speed = ends_loans_ ? draft_.workers[index].lasting_speed : draft_.workers[index].speed;
    capacity.other_work = others_[index].work;
    capacity.borrowed = others_[index].work - draft_.workers[index].overhead();
    capacity.may_grow = draft_.workers[index].may_take_over();
    capacity.error = draft_.workers[index].lasting_error();
    capacity.max_count = std::max(draft_.workers[index].max_owned - others_[index].count, 0.0);
    // A server that is nearly full is left alone until it is over its limit.
    capacity.max_work = std::max(kFullness * capacity.max_count * std::max(density, kOwnerWork),
                                 count <= capacity.max_count ? work : 0);
  }

  bool stays_in_place(size_t domain) const {
    const size_t middle = (present_[domain] + present_[domain + 1]) / 2;
    return capacities_[domain].worker == kNobody && middle < present_[domain + 1] && fixed_[middle] &&
           !draft_.bins[middle].hot;
  }

  Bounds resized(std::span<const Capacity> row, Bounds bounds, double tolerance) const {
    std::vector<double> places = places_of(work_, bounds);
    const double total = places.back() - places.front();
    const auto done_by = [&](double time_s) {
      double work = 0;
      for (const Capacity& capacity : row) work += capacity.work_by(time_s);
      return work;
    };
    if (row.empty() || done_by(kNoTolerance) < total) return bounds;
    const double even_s = time_to_do(total, done_by);
    const double limit_s = (1 + tolerance) * even_s;
    std::vector<double> least;
    std::vector<double> most;
    for (size_t i = 0; i < row.size(); ++i) {
      const double work = places[i + 1] - places[i];
      const double share = row[i].work_by(even_s);
      const double growth = row[i].is_idle(work, share) ? kIdleGrowth * draft_.mean_work : 0;
      least.push_back(std::min(work + growth, (1 + kIdleShare) / 2 * share));
      most.push_back(std::min(row[i].work_by(limit_s), total));
    }
    places = with_gaps_at_most(with_gaps_at_least(places, least), most);
    return one_bin_each(row, within_limits(row, bounds_at(work_, places, bounds)));
  }

  Bounds crept(std::span<const Capacity> row, const Bounds& bounds) const {
    const std::vector<double> places = places_of(work_, bounds);
    const size_t n = row.size();
    if (n < 2) return bounds;
    std::vector<double> load(n), speed(n), flow(n + 1);  // flow[i]: place i moves up.
    for (size_t i = 0; i < n; ++i) {
      if (row[i].worker == kNobody || !row[i].may_grow) continue;
      const Worker& w = draft_.workers[row[i].worker];
      speed[i] = w.lasting_speed * std::pow(w.speed / w.lasting_speed, K("SW", 0.5));
      load[i] = places[i + 1] - places[i] + row[i].other_work + K("HM", 1) * (lent_[row[i].worker] - row[i].borrowed);
    }
    const double ideal = draft_.ideal_s();
    for (int sweep = 0; sweep < 60; ++sweep) {
      for (size_t i = 1; i < n; ++i) {
        if (speed[i - 1] == 0 || speed[i] == 0) continue;
        const double a = (load[i - 1] - flow[i - 1]) / speed[i - 1], b = (load[i] + flow[i + 1]) / speed[i];
        const double r = 1 / speed[i - 1] + 1 / speed[i];
        const double d = b - a;
        const double pull = std::copysign(std::max(std::abs(d) - K("DB", 0.05) * ideal, 0.0), d);
        flow[i] = pull / (r * (1 + K("LAM", 0.1)));
      }
    }
    std::vector<double> to = places;
    for (size_t i = 1; i < n; ++i) {
      const double cap = K("CAP", 0.02) * ideal * std::min(speed[i - 1], speed[i]);
      double f = std::clamp(K("G", 0.3) * flow[i], -cap, cap);
      const size_t taker = f > 0 ? i - 1 : i;
      if (places[taker + 1] - places[taker] + 2 * cap > row[taker].max_work) f = 0;
      to[i] += f;
    }
    return one_bin_each(row, within_limits(row, bounds_at(work_, to, bounds)));
  }

  // Limits are on particles, and a domain that has moved may hold more of them for the same work.
  Bounds within_limits(std::span<const Capacity> row, const Bounds& bounds) const {
    const std::vector<double> places = places_of(count_, bounds);
    const double total = places.back() - places.front();
    std::vector<double> most;
    bool fits = true;
    double room = 0;
    for (size_t i = 0; i < row.size(); ++i) {
      fits = fits && places[i + 1] - places[i] <= row[i].max_count;
      room += most.emplace_back(std::min(kFullness * row[i].max_count, total));
    }
    return fits || room < total ? bounds : bounds_at(count_, with_gaps_at_most(places, most), bounds);
  }

  // Leaves no server without a bin, if there are enough.
  static Bounds one_bin_each(std::span<const Capacity> row, Bounds bounds) {
    if (bounds.back() - bounds.front() < row.size()) return bounds;
    const auto gap = [&](size_t i) -> size_t { return row[i].worker == kNobody ? 0 : 1; };
    for (size_t i = 1; i < row.size(); ++i) bounds[i] = std::max(bounds[i], bounds[i - 1] + gap(i - 1));
    for (size_t i = row.size() - 1; i > 0; --i) bounds[i] = std::min(bounds[i], bounds[i + 1] - gap(i));
    return bounds;
  }

  // A step waits for the unluckiest server, so every server that is nearly the latest counts. This smooth maximum is
  // the usual estimate of the largest of many normal variables with different means.
  double step_s(const std::vector<WorkerIndex>& assignees) const {
    // Half a bin is only rounding, and no large move should be made for the luck of it.
    std::vector<double> times(draft_.workers.size(), -work_.back() / static_cast<double>(fixed_.size()) / 2);
    for (size_t b = 0; b < assignees.size(); ++b) times[assignees[b]] += work_[b + 1] - work_[b];
    const auto servers = static_cast<double>(times.size());
    for (size_t i = 0; i < times.size(); ++i) {
      const Worker& worker = draft_.workers[i];
      times[i] = worker.may_own() ? (std::max(times[i], 0.0) + others_[i].work) / worker.speed : 0;
    }
    const double sharpness = draft_.sharpness();
    const double latest_s = std::ranges::max(times);
    double sum = 0;
    for (const double time_s : times) sum += std::pow(time_s / latest_s, sharpness);
    return latest_s * std::pow(sum / servers, 1 / sharpness);
  }

  // The pool waits for the server that moves most. Every byte moved is also sent and written again by the others.
  double move_s(const std::vector<WorkerIndex>& assignees) const {
    std::vector<double> times(draft_.workers.size());
    for (size_t b = 0; b < assignees.size(); ++b) {
      const DraftBin& bin = draft_.bins[b];
      if (assignees[b] == bin.assignee) continue;
      for (const WorkerIndex i : {assignees[b], bin.assignee})
        times[i] += bin.count * kMovedWork / draft_.workers[i].speed;
    }
    double mean_s = 0;
    for (const double time_s : times) mean_s += time_s / static_cast<double>(times.size());
    return std::ranges::max(times) + mean_s;
  }

  const Draft& draft_;
  bool ends_loans_;
  double horizon_steps_;
  double loan_steps_ = 0;  // For how long the remaining loans are expected to last beyond the horizon, in all.
  Bounds present_;
  std::vector<double> lent_ = std::vector<double>(draft_.workers.size());
  std::vector<bool> fixed_;      // For each bin.
  std::vector<double> work_{0};  // Running sums over the bins that are not fixed.
  std::vector<double> count_{0};
  std::vector<Load> others_;          // For each worker, what it has apart from its domain.
  std::vector<Capacity> capacities_;  // For each domain.
};

// The share of a step that a move must gain. Errors and passing swings in the speeds look like an imbalance, but
// mending that gains nothing.
double min_gain(const Draft& draft) {
  const auto servers = static_cast<double>(draft.workers.size());
  double feigned = 0;
  for (const Worker& worker : draft.workers) {
    feigned += std::pow(worker.lasting_error(), 2) / std::max(worker.noise, kMinNoise) / servers;
  }
  return K("MG", 0) + kMinGain + kDoubtWeight * std::sqrt(2 * std::log(servers + 1)) * feigned;
}

}  // namespace

bool resize_domains(Draft& draft, Partition& partition) {
  const auto is_old = [](const auto& loan) { return loan.second >= kYoungLoanSteps; };
  const bool any_old = std::ranges::any_of(partition.loans, is_old);
  const double min_tolerance = any_old || partition.loans.empty() ? 0 : kYoungLoanTolerance;

  partition.horizon_steps = std::min(partition.horizon_steps + 1, kMaxHorizonSteps);
  Option best;
  for (const bool ends_loans : {false, true}) {
    if (ends_loans && !any_old) break;
    const Resizer resizer(draft, partition, ends_loans);
    if (!ends_loans) {
      best = resizer.within(kNoTolerance);
      if (K("CREEP", 0) > 0) { double c = best.cost_s; best = resizer.within(kNoTolerance, true); best.cost_s = c; }
      best.cost_s -= partition.horizon_steps * (min_gain(draft) * draft.ideal_s() + kNegligibleS);
    }
    for (const double tolerance : kTolerances) {
      if (tolerance < min_tolerance) continue;
      if (Option option = resizer.within(tolerance); option.cost_s < best.cost_s) best = std::move(option);
    }
  }
  double moved = 0;
  for (size_t b = 0; b < draft.bins.size(); ++b)
    moved += draft.bins[b].assignee == best.assignees[b] ? 0 : draft.bins[b].count;
  const bool is_large = moved > kLargeMove * draft.mean_owned * static_cast<double>(draft.workers.size());
  if (is_large && partition.is_wary && ++partition.large_moves_put_off < kPlansForALargeMove) return false;
  partition.large_moves_put_off = 0;
  if (!best.ends_loans && best.bounds == bounds_of(partition.domains, draft)) return false;

  for (size_t i = 0; i < partition.domains.size(); ++i) {
    partition.domains[i].from = best.bounds[i] < draft.bins.size() ? draft.bins[best.bounds[i]].from : kLastKey;
  }
  for (const DraftSlice& slice : draft.slices) {
    if (best.ends_loans && slice.lent && can_end(draft, slice, partition.loans.at(slice.id)))
      partition.loans.erase(slice.id);
  }
  for (DraftSlice& slice : draft.slices) slice.lent = partition.loans.contains(slice.id);
  for (size_t b = 0; b < draft.bins.size(); ++b) draft.assign(draft.bins[b], best.assignees[b]);
  if (is_large) partition.horizon_steps = kMinHorizonSteps;
  return true;
}

WorkerIndex worker_of(const Domain& domain, const Draft& draft) {
  const WorkerIndex worker = draft.find(domain.server);
  return worker != kNobody && draft.workers[worker].may_own() ? worker : kNobody;
}

std::vector<size_t> bounds_of(const std::vector<Domain>& domains, const Draft& draft) {
  std::vector<size_t> bounds;
  for (const Domain& domain : domains) {
    bounds.push_back(std::ranges::lower_bound(draft.bins, domain.from, {}, &Bin::from) - draft.bins.begin());
  }
  bounds.push_back(draft.bins.size());
  return bounds;
}

}  // namespace driftwell::balance
