#include "run/walk_gauge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/errors.h"

namespace driftwell {

void WalkGauge::add_turn(const std::vector<SliceId>& slices, const ForcePass::Progress& progress, double busy_s) {
  if (progress.ranges.empty()) return;  // This server has no particles.
  DW_CHECK(slices.size() == progress.ranges.size());
  const bool is_first_turn = slices_.empty();
  slices_.clear();
  cost_ = count_ = 0;
  double work = kCostOfACellByte * progress.message_bytes;
  for (size_t i = 0; i < slices.size(); ++i) {
    const auto [count, done] = progress.ranges[i];
    const auto known = costs_of_one_.find(slices[i]);
    slices_.push_back({slices[i], count, count * (known == costs_of_one_.end() ? mean_cost_of_one_ : known->second),
                       done, static_cast<double>(arrivals_[slices[i]])});
    cost_ += slices_.back().cost;
    count_ += count;
    work += done;
  }
  rest_ = kCostBetweenWalks * count_;
  // That turn only plants the top of the tree, which has no cost by which to judge it.
  if (is_first_turn) {
    work_ = busy_s_ = 0;
    recent_work_ *= kWeightOfTheLastWalk;
    recent_s_ *= kWeightOfTheLastWalk;
    return;
  }
  const double memory_s = kShareOfWalkRemembered * cost_ * outlook().pace_s;
  const double kept = memory_s > 0 ? std::max(std::exp(-busy_s / memory_s), kLeastPaceKept) : 1;
  recent_work_ = kept * recent_work_ + work - std::exchange(work_, work);
  recent_s_ = kept * recent_s_ + busy_s;
  busy_s_ += busy_s;
}

void WalkGauge::end_walk(const std::vector<double>& costs) {
  if (slices_.empty()) return;
  DW_CHECK(costs.size() == slices_.size());
  costs_of_one_.clear();
  cost_ = 0;
  for (size_t i = 0; i < costs.size(); ++i) {
    cost_ += costs[i];
    if (slices_[i].count > 0) costs_of_one_[slices_[i].id] = costs[i] / slices_[i].count;
    if (work_ > 0) spared_s_ += busy_s_ / work_ * std::max(costs[i] - slices_[i].done, 0.0);
  }
  if (count_ > 0) mean_cost_of_one_ = cost_ / count_;
  slices_.clear();
}

double WalkGauge::left() const {
  double left = 0;
  for (const Slice& slice : slices_) left += slice.left();
  return left;
}

Outlook WalkGauge::outlook() const {
  const double pace_s = recent_work_ > 0 ? recent_s_ / recent_work_ : 0;
  return {pace_s, pace_s * (left() + rest_), pace_s * (cost_ + kCostBetweenWalks * count_)};
}

double WalkGauge::take_spared_s() { return std::exchange(spared_s_, 0); }

}  // namespace driftwell
