#include "cosmology/schedule.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"

namespace driftwell {

Schedule::Schedule(std::span<const Leg> legs) : count_(legs.size()) {
  const auto is_broken = [](const Leg& before, const Leg& leg) {
    const double length = leg.stride * static_cast<double>(leg.last_step - before.last_step);
    return !(leg.last_step > before.last_step && leg.end > before.end && leg.end < 2 * kLongestLeg * before.end &&
             std::abs(before.end + length - leg.end) < 1e-12 * leg.end);
  };
  if (legs.empty() || legs.size() > kMaxLegs || !(legs[0].end > 0) ||
      std::ranges::adjacent_find(legs, is_broken) != legs.end()) {
    throw DataError("its schedule of steps is damaged");
  }
  std::ranges::copy(legs, legs_.begin());
}

double Schedule::scale_factor(uint64_t step) const {
  if (step == last_step()) return legs().back().end;
  const Leg &leg = leg_after(step), &before = (&leg)[-1];
  return before.end + static_cast<double>(step - before.last_step) * leg.stride;
}

void Schedule::extend(double stop, double stride) {
  const Leg before = legs().back();
  DW_CHECK(stop > before.end && stride > 0);
  // A leg that is a whole number of strides must not gain or lose a step through rounding.
  constexpr double kRounding = 1e-9;
  const double farthest = before.end * kLongestLeg;
  const double strides = std::max(1.0, std::floor((farthest - before.end) / stride + kRounding));
  const double end = stop <= farthest ? stop : std::min(farthest, before.end + strides * stride);
  const double steps = end == stop ? std::max(1.0, std::ceil((end - before.end) / stride - kRounding)) : strides;
  DW_CHECK(steps < 0x1p53);
  if (count_ == kMaxLegs) std::shift_left(legs_.begin(), legs_.begin() + count_--, 1);
  legs_[count_++] = {before.last_step + static_cast<uint64_t>(steps), end, (end - before.end) / steps};
}

double Schedule::cut_after(uint64_t step) {
  const size_t index = &leg_after(step) - legs_.data();
  const double stride = legs_[index].stride;
  legs_[index] = {step, scale_factor(step), stride};
  count_ = legs_[index - 1].last_step == step ? index : index + 1;
  return stride;
}

const Schedule::Leg& Schedule::leg_after(uint64_t step) const {
  DW_CHECK(first_step() <= step && step < last_step());
  return *std::ranges::upper_bound(legs(), step, {}, &Leg::last_step);
}

bool Schedule::operator==(const Schedule& other) const { return std::ranges::equal(legs(), other.legs()); }

}  // namespace driftwell
