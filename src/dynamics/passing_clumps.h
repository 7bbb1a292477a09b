// A clump's own gravity holds its particles in any frame that is not much faster than they are. So unbinding single
// particles leaves a second system in the first, however far away it is. Here each clump is judged as one body.
#pragma once

#include "world/physics.h"

namespace driftwell {

// Leaves out the clumps that are not bound to the one which holds the particle `inner`. That particle must have mass.
// The others keep their order, and the result has the same bits on every machine.
Particles without_passing_clumps(const Physics& physics, const Particles& particles, size_t inner);

}  // namespace driftwell
