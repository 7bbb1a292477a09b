// One seed from start to end: found a pool, storm it with faults, heal it, and check that it goes on.
#pragma once

#include <string>

#include "tests/sim/scenario.h"

namespace driftwell::sim {

struct Outcome {
  std::string violation;  // Empty if every promise held.
  uint64_t fingerprint = 0;
  Counts counts;
  uint64_t events = 0;  // Only a campaign counts them.
};

Outcome simulate(uint64_t seed, const Options& options);

}  // namespace driftwell::sim
