#include "balance/replicas/backups.h"

#include <cmath>
#include <numeric>

namespace driftwell::balance {
namespace {

// These only rank the faults of a backup. Each outweighs all that follow, and all penalties of params.h.
constexpr double kOnlyGuests = 1e7;
constexpr double kLeaving = 1e6;
constexpr double kFull = 1e5;
constexpr double kSameLab = 1e4;
constexpr double kOverItsShare = 3e3;  // That is only an estimate. A server whose disk is truly full is draining.
constexpr double kTooSlow = 1e3;

class Matcher {
 public:
  Matcher(Draft& draft, std::mt19937_64& random)
      : draft_(draft),
        random_(random),
        backups_of_(draft.workers.size()),
        borrowed_(draft.workers.size()),
        ideal_s_(draft.ideal_s()),
        is_turbulent_(draft.is_turbulent()) {
    double speed = 0;
    double count = 0;
    for (const Worker& worker : draft.workers) {
      speed += worker.may_own() ? worker.lasting_speed : 0;
      count += std::max(worker.owned, kMinSliceCount);  // Fewer particles are not worth sharing out more fairly.
    }
    fair_count_per_speed_ = count * (draft.copies - 1) / speed;
    for (const DraftSlice& slice : draft.slices) {
      for (const WorkerIndex backup : slice.backups) note(slice, backup, 1);
    }
    everyone_.resize(draft.workers.size());
    std::iota(everyone_.begin(), everyone_.end(), 0);
  }

  void complete() {
    // The order is random, or the last owners would be left with the last free backups.
    std::vector<DraftSlice*> wanting;
    for (DraftSlice& slice : draft_.slices) {
      while (slice.backups.size() > backups_needed(slice)) drop(slice, worst_backup(slice).worker);
      if (has_only_guests(slice, kNobody)) {  // Any of them may be on the machine of the server that is needed.
        while (!slice.backups.empty()) drop(slice, slice.backups.back());
        slice.next_owner = kNobody;
      }
      if (slice.backups.size() < backups_needed(slice)) wanting.push_back(&slice);
    }
    for (size_t i = wanting.size(); i > 1; --i) std::swap(wanting[i - 1], wanting[random_() % i]);
    for (DraftSlice* slice : wanting) {
      while (slice->backups.size() < backups_needed(*slice)) {
        Choice choice = best_of(likely_candidates(*slice), *slice, kNobody);
        if (choice.penalty >= kTooSlow) choice = best_of(everyone_, *slice, kNobody);
        if (choice.worker == kNobody) break;
        add(*slice, choice.worker);
      }
    }
  }

  void improve(Replace replace) {
    // Unsafe backups do not wait for the budget, unless there are very many, as when a second lab joins.
    size_t urgent_copies = std::max(draft_.workers.size(), 2 * kSlicesPerServer);
    // A guest has only seconds to leave, so other copies must not take all of an owner's budget in plan after plan.
    std::vector<bool> has_relieved_a_guest(draft_.workers.size());
    for (DraftSlice& slice : draft_.slices) {
      const Choice worst = worst_backup(slice);
      const bool unsafe = std::fmod(worst.penalty, kLeaving) >= kOverItsShare;
      const bool settled = replace == Replace::poor_backups && slice.next_owner == kNobody && !slice.fresh;
      if (worst.worker == kNobody || !(unsafe || settled)) continue;
      const Choice best = best_of(likely_candidates(slice), slice, worst.worker);
      const double worth = is_turbulent_ ? kWorthACopyIfTurbulent : kWorthACopy;
      if (best.penalty + worth > worst.penalty) continue;
      const bool speeds_up_commits = draft_.workers[worst.worker].slow_disk && best.penalty < kTooSlow;
      const bool relieves_a_guest = draft_.workers[worst.worker].is_guest && draft_.workers[worst.worker].draining;
      const bool is_due = speeds_up_commits || (relieves_a_guest && !has_relieved_a_guest[slice.owner]);
      if (unsafe && best.penalty + kTooSlow < worst.penalty && urgent_copies > 0) {
        --urgent_copies;
      } else if (!settled || !(is_due || draft_.can_copy(slice, best.worker))) {
        continue;
      }
      if (relieves_a_guest) has_relieved_a_guest[slice.owner] = true;
      drop(slice, worst.worker);
      add(slice, best.worker);
    }
  }

 private:
  struct Choice {
    WorkerIndex worker = kNobody;
    double penalty = HUGE_VAL;
  };

  size_t backups_needed(const DraftSlice& slice) const { return draft_.copies - (slice.next_owner == kNobody ? 1 : 0); }

  bool has_only_guests(const DraftSlice& slice, WorkerIndex replaced) const {
    const auto may_vanish = [&](WorkerIndex holder) { return holder == replaced || draft_.workers[holder].is_guest; };
    return may_vanish(slice.owner) && std::ranges::all_of(slice.backups, may_vanish);
  }

  // What speaks against the candidate as a backup of the slice, once `replaced` is no longer one.
  double penalty(const DraftSlice& slice, WorkerIndex candidate, WorkerIndex replaced) const {
    const Worker& worker = draft_.workers[candidate];
    const bool is_backup = candidate == replaced;
    const double backed_up = worker.backed_up + (is_backup ? 0 : slice.count);
    const auto repeats = std::ranges::count(backups_of_[slice.owner], candidate) - (is_backup ? 1 : 0);
    const double takeover_s = slice.work / worker.lasting_speed - ideal_s_ / kSlicesPerServer;
    double sum = (backed_up + borrowed_[candidate]) / (worker.lasting_speed * fair_count_per_speed_) +
                 kRepeatPenalty * static_cast<double>(repeats) +
                 kTakeoverPenalty * std::max(takeover_s, 0.0) / ideal_s_;
    if (!draft_.are_partners(slice.owner, candidate)) sum += kStrangerPenalty;
    // A lender that stays a backup can take its slice back without a copy.
    const bool is_lender = slice.lent && candidate == slice.home;
    sum = is_lender ? 0 : std::min(sum, kTooSlow / 2);

    const auto same_lab = [&](WorkerIndex other) {
      return other != replaced && draft_.workers[other].lab == worker.lab;
    };
    // Whatever a guest stores of a lasting step has to be copied again.
    if (worker.fitness != Fitness::fit || worker.slow_disk || (worker.is_guest && !is_lender)) sum += kTooSlow;
    if (worker.is_guest && has_only_guests(slice, replaced)) sum += kOnlyGuests;
    if (draft_.labs > 1 && (same_lab(slice.owner) || std::ranges::any_of(slice.backups, same_lab))) sum += kSameLab;
    if (worker.owned + backed_up > (is_backup ? 1 : kFullness) * worker.max_held)
      sum += worker.draining ? kFull : kOverItsShare;
    return worker.draining ? sum + kLeaving : sum;
  }

  Choice worst_backup(const DraftSlice& slice) const {
    Choice worst{.penalty = -1};
    for (const WorkerIndex backup : slice.backups) {
      const double against = penalty(slice, backup, backup);
      if (backup != slice.next_owner && against > worst.penalty) worst = {backup, against};
    }
    return worst;
  }

  Choice best_of(const std::vector<WorkerIndex>& candidates, const DraftSlice& slice, WorkerIndex replaced) const {
    Choice best;
    for (const WorkerIndex candidate : candidates) {
      if (draft_.shares_machine(slice, candidate, replaced)) continue;
      if (std::ranges::count(slice.unable, draft_.workers[candidate].id) > 0) continue;
      const double against = penalty(slice, candidate, replaced);
      if (against < best.penalty) best = {candidate, against};
    }
    return best;
  }

  std::vector<WorkerIndex> likely_candidates(const DraftSlice& slice) {
    if (draft_.workers.size() <= kRandomCandidates) return everyone_;
    std::vector<WorkerIndex> candidates = draft_.workers[slice.owner].partners;
    for (size_t i = 0; i < kRandomCandidates; ++i) candidates.push_back(random_() % draft_.workers.size());
    return candidates;
  }

  // A loan only swaps the roles of a slice's holders, and in a turbulent pool it is soon undone. So there it counts as
  // if it had not been made, or else every loan would set off copies of other slices.
  void note(const DraftSlice& slice, WorkerIndex backup, double sign) {
    WorkerIndex owner = slice.owner;
    if (is_turbulent_ && slice.lent && backup == slice.home) {
      borrowed_[owner] += sign * slice.count;
      borrowed_[backup] -= sign * slice.count;
      std::swap(owner, backup);
    }
    std::vector<WorkerIndex>& backups = backups_of_[owner];
    if (sign > 0) return backups.push_back(backup);
    backups.erase(std::ranges::find(backups, backup));
  }

  void add(DraftSlice& slice, WorkerIndex backup) {
    draft_.add_backup(slice, backup);
    note(slice, backup, 1);
  }

  void drop(DraftSlice& slice, WorkerIndex backup) {
    draft_.drop_backup(slice, backup);
    note(slice, backup, -1);
  }

  Draft& draft_;
  std::mt19937_64& random_;
  std::vector<std::vector<WorkerIndex>> backups_of_;  // For each owner, with one entry for each slice.
  std::vector<double> borrowed_;  // For each worker, the particles that it has borrowed, less those that it has lent.
  std::vector<WorkerIndex> everyone_;
  double ideal_s_;
  bool is_turbulent_;
  double fair_count_per_speed_ = 0;
};

}  // namespace

void place_backups(Draft& draft, Replace replace, std::mt19937_64& random) {
  Matcher matcher(draft, random);
  matcher.complete();
  matcher.improve(replace);
}

}  // namespace driftwell::balance
