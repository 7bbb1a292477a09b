// The force of a run's external potentials. It is the second term of the force model, and the particles' own gravity is
// the first. It depends on a particle's position alone and is computed in double precision from IEEE basic operations,
// so every CPU gets the same bits. It is therefore never stored: whoever replays a step computes it again.
#pragma once

#include <array>

#include "world/physics.h"

namespace driftwell {

// An external potential is smooth on the scale of the distance from its centre, however small the softening is. With
// this fraction of that distance in place of the softening, the criterion gives 200 steps to a circular orbit.
constexpr double kExternalLengthOverRadius = 0.02;

// In the user's units, with G included.
struct ExternalForce {
  Vector acceleration{};
  double potential = 0;
};

ExternalForce external_force(const Physics& physics, const Vector& position);
ExternalForce external_force(const Physics& physics, const Particles& particles, size_t index);

// The potentials are not softened. One whose own core is smaller than a particle's softening is judged by that core.
double core_of(const ExternalPotential& term);
// If so, its distance then counts as no less than v^2 / a, the radius to which it bends the particle's path. That is
// the same on a circular orbit, and far more beside a small mass. But every orbit crosses a disc.
inline bool can_be_flown_past(const ExternalPotential& term) {
  return term.kind != ExternalPotential::Kind::miyamoto_nagai;
}
// A cusp's pull turns round at its centre, so each passage errs in proportion to the step, whatever the softening is.
// A particle that has fallen in may therefore move no farther in a step than on a circle, whose radius is its distance
// plus the cusp's scale.
inline bool has_cusp(const ExternalPotential& term) {
  return term.kind == ExternalPotential::Kind::nfw || term.kind == ExternalPotential::Kind::hernquist;
}
Physics with_only(Physics physics, const ExternalPotential& term);

// The same values for the particles in [begin, end), which must be at most kMaxParticles long. Element 0 of each array
// belongs to particle `begin`.
struct ExternalField {
  static constexpr size_t kMaxParticles = 512;
  using Column = std::array<double, kMaxParticles>;

  ExternalField(const Physics& physics, const Particles& particles, size_t begin, size_t end);

  std::array<Column, 3> position;
  std::array<Column, 3> acceleration;
  Column potential;
};

// An upper limit on the speed that a particle gains by falling into the external potentials. It is 0 if there are none.
// The fall ends at the distance `closest` from their centre.
double external_fall_speed(const Physics& physics, double closest = 0);

}  // namespace driftwell
