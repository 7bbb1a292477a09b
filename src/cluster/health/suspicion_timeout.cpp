#include "cluster/health/suspicion_timeout.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/consensus/params.h"
#include "cluster/consensus/timing.h"

namespace driftwell {

Duration least_suspicion_timeout(Duration unit, size_t pool_size) {
  const auto servers = static_cast<double>(std::min(pool_size, health::kServersForFullTimeout));
  return times(1 + servers / health::kServersPerTimeoutUnit, unit);
}

Duration TimeoutController::after_false_alarm(Duration current) {
  if (allowed_alarms_ >= 1) {
    --allowed_alarms_;
    return current;
  }
  allowed_alarms_ = 0;
  return std::min(times(health::kTimeoutGrowth, current), election::kMaxTimeoutUnits * unit_);
}

// The timeout shrinks by one growth step in each period of the budget.
// After a spell of overload it shrinks faster, in proportion to how far it has grown.
Duration TimeoutController::after_tick(Duration current, size_t pool_size, Instant now, Duration usual_step) {
  const double periods = seconds(now - std::exchange(ticked_, now)) / seconds(health::kFalseAlarmEvery);
  allowed_alarms_ = std::min(allowed_alarms_ + periods, health::kFalseAlarmBurst);
  const Duration least = std::max(least_suspicion_timeout(unit_, pool_size),
                                  std::min(usual_step, times(health::kMostUnitsForAStep, unit_)));
  const double haste = std::max(seconds(current) / (2 * seconds(least)), 1.0);
  return std::max(least, times(std::pow(health::kTimeoutGrowth, -periods * haste * haste), current));
}

}  // namespace driftwell
