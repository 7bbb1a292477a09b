// Many seeds, each in a process of its own, so that one that crashes or hangs is reported like any other failure.
#pragma once

#include "tests/sim/simulation.h"

namespace driftwell::sim {

struct Campaign {
  uint64_t first_seed = 1;
  uint64_t last_seed = 1;
  size_t jobs = 1;
  size_t most_failures = SIZE_MAX;  // No seed is started after so many.
  bool twice = false;               // Each seed must also repeat itself exactly.
  size_t cpu_factor = 1;            // Of the usual limit on a seed's CPU time.
};

// Prints each failure, and then how often each path was reached. Returns the number of failures.
size_t run_campaign(const Campaign& campaign, const Options& options);

}  // namespace driftwell::sim
