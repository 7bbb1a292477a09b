// Moves particles from one grid to another.
#pragma once

#include "world/particles.h"
#include "world/physics.h"

namespace driftwell {

// Gives the same bits as exporting the particles and reading that file for the new grid, which is how a branch on
// another grid got its first step. Throws DataError if a particle is off the new grid.
void change_grid(Particles& particles, const Grid& from, const Grid& to);

}  // namespace driftwell
