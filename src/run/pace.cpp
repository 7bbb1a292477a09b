#include "run/pace.h"

#include <algorithm>

#include "run/params.h"

namespace driftwell {

void Pace::begin_walk(Instant now, uint64_t particles) { walk_ = {now, static_cast<double>(particles)}; }

void Pace::walked(double cost, double busy_s) {
  walk_.cost += cost;
  walk_.busy_s += busy_s;
}

void Pace::end_walk() { cost_of_a_particle_ = walk_.cost / std::max(walk_.particles, 1.0); }

bool Pace::is_late(Instant now) const {
  const double expected_cost = cost_of_a_particle_ * walk_.particles;
  if (!mean_ || !(expected_cost > 0)) return false;
  const double done = kShareOfAWalkWithoutCost + (1 - kShareOfAWalkWithoutCost) * walk_.cost / expected_cost;
  const bool is_behind = walk_.busy_s > kLateOverTheMean * mean_->walk_s * done;
  return is_behind || seconds(now - walk_.began) > kLateOverTheMean * mean_->busy_s;
}

}  // namespace driftwell
