// Finds the time step that a model needs in external potentials by trying it on a few orbits. It knows no kind of
// potential, so it holds for any cusp, sheet or sum of terms. The result has the same bits on every CPU.
#pragma once

#include <span>

#include "dynamics/external_step.h"

namespace driftwell {

// `step`, halved until orbits like those of each body keep their energy for about ten passages. That takes a few
// milliseconds for each body in a smooth potential, and a few seconds at most.
double step_that_keeps_energy(const Physics& physics, std::span<const ExtendedBody> bodies, double step);

}  // namespace driftwell
