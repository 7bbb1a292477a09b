// Sets how long the pool waits for a silent server. A short wait makes failures cheap, and false alarms frequent. So
// the leader keeps the timeout as short as it can while false alarms stay within a budget of about 0.7% of the time.
#pragma once

#include "cluster/health/params.h"

namespace driftwell {

// `unit` is Timing::suspicion.
Duration least_suspicion_timeout(Duration unit, size_t pool_size);

class TimeoutController {
 public:
  TimeoutController(Duration unit, Instant now) : unit_(unit), ticked_(now) {}

  // Both return the timeout that is to follow `current`.
  Duration after_false_alarm(Duration current);
  Duration after_tick(Duration current, size_t pool_size, Instant now, Duration usual_step = {});

 private:
  const Duration unit_;
  Instant ticked_;
  double allowed_alarms_ = health::kFalseAlarmBurst;
};

}  // namespace driftwell
