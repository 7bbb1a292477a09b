// Staged situations (staging.h) in which the active run is paused, and only a run with a share advances. The pool must
// deal with a slow lab or server as it does for the active run. Each needs at least eight members, and particles
// for all of them.
#pragma once

#include "tests/sim/staging.h"

namespace driftwell::sim {

// A lab's links turn slow, but never fall silent. The lab must be left out as a whole, and the run regain its pace.
void lag_a_lab_under_a_side_run(const Actors& actors);

// A worker loses nearly all of its CPU time. Its step must be taken from it.
void slow_a_worker_under_a_side_run(const Actors& actors);

// The leader loses most of its CPU time. It must step down, if the pool has 16 members or more.
void slow_the_leader_under_a_side_run(const Actors& actors);

}  // namespace driftwell::sim
