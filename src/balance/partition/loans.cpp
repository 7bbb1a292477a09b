#include "balance/partition/loans.h"

#include <cmath>
#include <numeric>
#include <queue>
#include <utility>

namespace driftwell::balance {
namespace {

// The allowed candidate that would finish first if it took the slice, or kNobody. One without room is a last resort.
WorkerIndex best_taker(const Draft& draft, const DraftSlice& slice, const std::vector<WorkerIndex>& candidates,
                       bool (Worker::*is_allowed)() const) {
  const auto drawback = [&](WorkerIndex i) {
    return std::pair(!draft.workers[i].has_room_for(slice.count), draft.workers[i].finish_s(slice.work));
  };
  WorkerIndex best = kNobody;
  for (const WorkerIndex i : candidates) {
    if ((draft.workers[i].*is_allowed)() && (best == kNobody || drawback(i) < drawback(best))) best = i;
  }
  return best;
}

// A local search. A trade gives one slice to another worker, and must lower the sum of all delays and prices. Both are
// in units of the mean server's step.
class Trader {
 public:
  Trader(Draft& draft, Trades trades)
      : draft_(draft),
        trades_(trades),
        ideal_s_(draft.ideal_s()),
        sharpness_(std::min(kTradeSharpness * draft.sharpness(), kMaxTradeSharpness)),
        slices_(draft.workers.size()) {
    for (const Worker& worker : draft.workers) {
      const double limit = kLendAbove + worker.error - kLendForWander * worker.wander;
      const bool is_late = worker.finish_s() > limit * ideal_s_ + kNegligibleS;
      may_lend_.push_back(trades != Trades::old_loans && (is_late || !worker.has_room_for(0)));
    }
    for (DraftSlice& slice : draft.slices) {
      const WorkerIndex assignee = draft.assignee_of(slice);
      if (slice.lent || slice.home == slice.owner) slices_[assignee].push_back(&slice);
    }
  }

  // The latest server trades first, one slice at a time, so that it gets the best takers.
  void run() {
    for (WorkerIndex i = 0; i < draft_.workers.size(); ++i) enqueue(i);
    // Only rounding errors could make the trades go on for ever.
    for (size_t trades = 0; !latest_.empty() && trades < 2 * draft_.slices.size();) {
      const WorkerIndex from = latest_.top().second;
      latest_.pop();
      const auto [slice, to] = best_trade(from);
      if (slice == nullptr) continue;
      ++trades;
      std::erase(slices_[from], slice);
      slices_[to].push_back(slice);
      slice->lent = to != slice->home || to != slice->owner;
      draft_.assign(*slice, to);
      enqueue(from);
      enqueue(to);
    }
  }

 private:
  void enqueue(WorkerIndex i) {
    const Worker& worker = draft_.workers[i];
    const bool can_wait = trades_ == Trades::stalled ||
                          (trades_ == Trades::urgent && worker.finish_s() < kUrgentLateness * ideal_s_ + kNegligibleS);
    if (can_wait && !worker.has_stalled && worker.has_room_for(0)) return;
    latest_.emplace(worker.has_room_for(0) ? worker.finish_s() : HUGE_VAL, i);
  }

  // What the worker adds to the expected step if it gets this much more work. See Draft::sharpness.
  double delay(WorkerIndex i, double more) const {
    constexpr double kMaxLateness = 1e6;  // Its power must stay finite.
    const double lateness = draft_.workers[i].finish_s(more) / (kUsualLateness * ideal_s_ + kNegligibleS);
    return std::pow(std::clamp(lateness, 0.0, kMaxLateness), sharpness_) / sharpness_;
  }

  static double price(const DraftSlice& slice, WorkerIndex assignee) {
    return (assignee == slice.home ? 0 : kLoanPrice) + (assignee == slice.owner ? 0 : kTakeoverPrice);
  }

  bool can_take(WorkerIndex i, const DraftSlice& slice) const {
    const Worker& worker = draft_.workers[i];
    return (i == slice.owner ? worker.may_own() : worker.may_take_over()) &&
           worker.has_room_for(slice.count / kFullness);
  }

  // Returns no slice if no trade gains anything.
  std::pair<DraftSlice*, WorkerIndex> best_trade(WorkerIndex from) const {
    std::pair<DraftSlice*, WorkerIndex> best{nullptr, kNobody};
    double best_gain = draft_.workers[from].has_room_for(0) ? 0 : -HUGE_VAL;
    for (DraftSlice* slice : slices_[from]) {
      if (slice->home == from && !may_lend_[from]) continue;
      const double relief = delay(from, 0) - delay(from, -slice->work) + price(*slice, from);
      const auto consider = [&](WorkerIndex to) {
        if (to == from || to == kNobody || !can_take(to, *slice)) return;
        const double work = slice->work + (to == slice->home ? 0 : kLoanOverhead * draft_.mean_work);
        const double gain = relief - (delay(to, work) - delay(to, 0) + price(*slice, to));
        if (gain <= best_gain) return;
        best_gain = gain;
        best = {slice, to};
      };
      consider(slice->owner);
      consider(slice->home);
      for (const WorkerIndex backup : slice->backups) consider(backup);
    }
    return best;
  }

  Draft& draft_;
  Trades trades_;
  double ideal_s_;
  double sharpness_;
  std::vector<bool> may_lend_;                    // For each worker, whether it may give away slices of its domain.
  std::vector<std::vector<DraftSlice*>> slices_;  // For each worker, those that it could give away.
  std::priority_queue<std::pair<double, WorkerIndex>> latest_;
};

}  // namespace

void evacuate(Draft& draft) {
  std::vector<WorkerIndex> everyone(draft.workers.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  for (DraftSlice& slice : draft.slices) {
    if (draft.workers[slice.owner].may_own()) continue;
    WorkerIndex taker = best_taker(draft, slice, slice.backups, &Worker::may_take_over);
    if (taker == kNobody) taker = best_taker(draft, slice, everyone, &Worker::may_take_over);
    if (taker == kNobody) taker = best_taker(draft, slice, everyone, &Worker::may_own);
    slice.lent = true;
    draft.assign(slice, taker);
  }
}

void trade_slices(Draft& draft, Trades trades) { Trader(draft, trades).run(); }

}  // namespace driftwell::balance
