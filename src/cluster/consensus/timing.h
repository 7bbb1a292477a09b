// The waits that the simulator and the tests may shorten.
#pragma once

#include "env/runtime.h"

namespace driftwell {

struct Timing {
  Duration tick = std::chrono::milliseconds(50);
  Duration suspicion = std::chrono::milliseconds(900);  // The least; it grows while suspicions turn out wrong.
  Duration retention = std::chrono::seconds(45);
  Duration checkpoint_every = std::chrono::minutes(10);
  uint64_t checkpoint_every_steps = 2000;
  Duration wait_for_holders = std::chrono::seconds(20);  // Before lost slices are recomputed from the checkpoint.
  Duration inventory_every = std::chrono::seconds(30);
};

inline Duration times(double factor, Duration duration) {
  return std::chrono::duration_cast<Duration>(factor * duration);
}

}  // namespace driftwell
