#include "balance/backups.h"

#include <cmath>
#include <numeric>

namespace driftwell::balance {
namespace {

// What speaks against a backup, in units of one fair share of following.
constexpr double kLeavingPenalty = 1e6;
constexpr double kFullPenalty = 1e5;
constexpr double kSameLabPenalty = 1e4;
constexpr double kBenchedPenalty = 1e3;
constexpr double kRepeatPenalty = 0.9;    // For each other slice of the same owner that it follows.
constexpr double kStrangerPenalty = 0.6;  // If it is no partner of the owner yet: one more peer for both.
constexpr double kWorthACopy = 0.35;

constexpr double kMinFairCount = 1e4;  // Sharing out fewer particles more fairly is not worth any change.

// Looking at a few servers at random does nearly as well as looking at all of a large pool.
constexpr size_t kRandomCandidates = 32;
constexpr size_t kIdleCandidates = 8;

class Matcher {
 public:
  Matcher(Draft& draft, std::mt19937_64& random) : draft_(draft), random_(random), backups_of_(draft.workers.size()) {
    double speed = 0;
    double count = 0;
    for (const Worker& worker : draft.workers) {
      speed += worker.may_own() ? worker.speed : 0;
      count += worker.owned;
    }

    fair_count_per_speed_ =
        std::max(count, kMinFairCount * static_cast<double>(draft.workers.size())) * (draft.copies - 1) / speed;
    for (const DraftSlice& slice : draft.slices) {
      for (const WorkerIndex backup : slice.backups) backups_of_[slice.owner].push_back(backup);
    }
  }

  void complete() {
    // In a random order, or the last owners would be left with the last free backups.
    std::vector<DraftSlice*> wanting;
    for (DraftSlice& slice : draft_.slices) {
      while (slice.backups.size() > backups_needed(slice)) drop(slice, worst_backup(slice).worker);
      if (slice.backups.size() < backups_needed(slice)) wanting.push_back(&slice);
    }
    for (size_t i = wanting.size(); i > 1; --i) std::swap(wanting[i - 1], wanting[random_() % i]);
    for (DraftSlice* slice : wanting) {
      while (slice->backups.size() < backups_needed(*slice)) {
        Choice choice = best_of(likely_candidates(*slice), *slice, kNobody);
        if (choice.penalty >= (draft_.labs >= draft_.copies ? kBenchedPenalty : kFullPenalty)) {
          choice = best_of(everyone(), *slice, kNobody);
        }
        if (choice.worker == kNobody) break;
        add(*slice, choice.worker);
      }
    }
    scatter();
  }

  void improve() {
    find_idle();
    const double least_penalty = draft_.labs > 1 ? 0 : kSameLabPenalty;
    const double least_load = load(idle_.front(), 0);
    for (DraftSlice& slice : draft_.slices) {
      if (slice.heir != kNobody || slice.fresh || slice.backups.empty()) continue;
      const Choice worst = worst_backup(slice);
      if (worst.penalty < least_penalty + least_load + kWorthACopy) continue;
      const Choice best = best_of(likely_candidates(slice), slice, worst.worker);
      if (best.penalty + kWorthACopy > worst.penalty || !draft_.can_copy(slice, best.worker)) continue;
      drop(slice, worst.worker);
      add(slice, best.worker);
    }
  }

 private:
  struct Choice {
    WorkerIndex worker = kNobody;
    double penalty = HUGE_VAL;
  };

  size_t backups_needed(const DraftSlice& slice) const { return draft_.copies - (slice.heir == kNobody ? 1 : 0); }

  // A slice that one lab holds alone is lost to the rest if that lab is cut off, so its new copy does not wait its
  // turn. But when a second lab joins, all slices are such, and they are left to `improve`.
  void scatter() {
    std::vector<DraftSlice*> confined;
    for (DraftSlice& slice : draft_.slices) {
      const auto is_near = [&](WorkerIndex other) {
        return draft_.workers[other].lab == draft_.workers[slice.owner].lab;
      };
      if (std::all_of(slice.backups.begin(), slice.backups.end(), is_near)) confined.push_back(&slice);
    }
    if (draft_.labs < 2 || confined.size() > draft_.workers.size()) return;
    for (DraftSlice* slice : confined) {
      const WorkerIndex worst = worst_backup(*slice).worker;
      const Choice best = best_of(everyone(), *slice, worst);
      if (worst == kNobody || best.penalty >= kSameLabPenalty) continue;
      drop(*slice, worst);
      add(*slice, best.worker);
    }
  }

  double load(WorkerIndex worker, double more) const {
    return (draft_.workers[worker].followed + more) / (draft_.workers[worker].speed * fair_count_per_speed_);
  }

  // As one of the slice's backups, once `leaving` is no longer among them.
  double penalty(const DraftSlice& slice, WorkerIndex candidate, WorkerIndex leaving) const {
    const Worker& worker = draft_.workers[candidate];
    const bool follows = candidate == leaving;
    const double more = follows ? 0 : slice.count;
    const auto same_lab = [&](WorkerIndex other) {
      return other != leaving && draft_.workers[other].lab == worker.lab;
    };
    const std::vector<WorkerIndex>& backups = backups_of_[slice.owner];
    const auto repeats = std::count(backups.begin(), backups.end(), candidate) - (follows ? 1 : 0);
    double sum = load(candidate, more) + kRepeatPenalty * static_cast<double>(repeats);
    if (!draft_.are_partners(slice.owner, candidate)) sum += kStrangerPenalty;
    if (worker.benched || (worker.faltering() && !follows)) sum += kBenchedPenalty;
    if (same_lab(slice.owner) || std::any_of(slice.backups.begin(), slice.backups.end(), same_lab)) {
      sum += kSameLabPenalty;
    }
    if (worker.owned + worker.followed + more > worker.most_held) sum += kFullPenalty;
    return worker.draining ? sum + kLeavingPenalty : sum;
  }

  Choice worst_backup(const DraftSlice& slice) const {
    Choice worst{.penalty = -1};
    for (const WorkerIndex backup : slice.backups) {
      const double against = penalty(slice, backup, backup);
      if (backup != slice.heir && against > worst.penalty) worst = {backup, against};
    }
    return worst;
  }

  Choice best_of(const std::vector<WorkerIndex>& candidates, const DraftSlice& slice, WorkerIndex leaving) const {
    Choice best;
    for (const WorkerIndex candidate : candidates) {
      if (draft_.shares_machine(slice, candidate, leaving)) continue;
      const double against = penalty(slice, candidate, leaving);
      if (against < best.penalty) best = {candidate, against};
    }
    return best;
  }

  std::vector<WorkerIndex> everyone() const {
    std::vector<WorkerIndex> workers(draft_.workers.size());
    std::iota(workers.begin(), workers.end(), 0);
    return workers;
  }

  std::vector<WorkerIndex> likely_candidates(const DraftSlice& slice) {
    if (draft_.workers.size() <= 2 * kRandomCandidates) return everyone();
    std::vector<WorkerIndex> candidates = draft_.workers[slice.owner].partners;
    candidates.insert(candidates.end(), idle_.begin(), idle_.end());
    for (size_t i = 0; i < kRandomCandidates; ++i) candidates.push_back(random_() % draft_.workers.size());
    return candidates;
  }

  void find_idle() {
    idle_ = everyone();
    std::erase_if(idle_, [&](WorkerIndex worker) { return !draft_.workers[worker].may_own(); });
    std::stable_sort(idle_.begin(), idle_.end(), [&](WorkerIndex a, WorkerIndex b) { return load(a, 0) < load(b, 0); });
    idle_.resize(std::min(idle_.size(), kIdleCandidates));
  }

  void add(DraftSlice& slice, WorkerIndex backup) {
    draft_.add_backup(slice, backup);
    backups_of_[slice.owner].push_back(backup);
  }

  void drop(DraftSlice& slice, WorkerIndex backup) {
    draft_.drop_backup(slice, backup);
    std::vector<WorkerIndex>& backups = backups_of_[slice.owner];
    backups.erase(std::find(backups.begin(), backups.end(), backup));
  }

  Draft& draft_;
  std::mt19937_64& random_;
  std::vector<std::vector<WorkerIndex>> backups_of_;  // For each worker, with one entry a slice.
  std::vector<WorkerIndex> idle_;                     // Those that follow least, for their speed.
  double fair_count_per_speed_ = 0;
};

}  // namespace

void complete_backups(Draft& draft, std::mt19937_64& random) { Matcher(draft, random).complete(); }

void improve_backups(Draft& draft, std::mt19937_64& random) {
  Matcher matcher(draft, random);
  matcher.complete();
  matcher.improve();
}

}  // namespace driftwell::balance
