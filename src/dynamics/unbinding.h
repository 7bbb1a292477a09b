// Finds the part of a set of particles that its own gravity holds together, such as what is left of a satellite.
#pragma once

#include <cmath>
#include <functional>
#include <optional>

#include "world/physics.h"

namespace driftwell {

struct BoundSystem {
  Particles members;  // In their first order. There are none if too few stay to be a system.
  double mass = 0;
  // The mean position and velocity of the particles of the deepest nucleus.
  Vector centre{NAN, NAN, NAN};
  Vector velocity{NAN, NAN, NAN};
};

// Runs one round, which costs about a force calculation for that many particles.
using RoundRunner = std::function<void(size_t particles, const std::function<void()>& round)>;

// Each round computes the potential of the remaining particles alone, with the run's own method. It then removes those
// with positive energy. If none goes, it removes the clumps that only pass by.
//
// What has gone never returns, so in a wrong frame the loss runs away. Debris misleads the centre of mass, and in a
// merger a nucleus moves against its own halo. So this unbinds in both frames, and keeps the heavier system.
// The result has the same bits on every machine, provided that the particles come in the same order.
//
// Debris or a host may lie deeper than the system that is wanted. With an `anchor`, the first frame is that of the
// particles nearest to it, until all that is not bound in that frame has gone.
BoundSystem unbind(const Physics& physics, const Particles& particles, const std::optional<Vector>& anchor,
                   const RoundRunner& run);

double mass_of(const Particles& particles);

// That of the centre of mass. The particles must have some mass.
Vector bulk_velocity(const Grid& grid, const Particles& particles);

}  // namespace driftwell
