// Applies the definitions of a system's place (spheres.h) and velocity (velocity.h) to particles that are at hand.
#pragma once

#include "dynamics/systems/spheres.h"
#include "dynamics/systems/velocity.h"

namespace driftwell {

struct Peak {
  Sphere nucleus;
  Shells shells;  // About that.
};

// Each particle has the mass of as many as it stands for.
std::vector<Point> points_of(const Physics& physics, const Particles& particles, std::span<const double> stands_for);
// No sphere about these particles is smaller. There must be one.
double least_radius_for(const Physics& physics, const Particles& particles);

// The particles must have mass.
Peak peak_near(const Physics& physics, const Particles& particles, std::span<const double> stands_for,
               const Vector& start);

}  // namespace driftwell
