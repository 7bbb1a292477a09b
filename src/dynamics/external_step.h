// The time step that a run's external potentials demand of a built-in model, estimated before it has any particles.
#pragma once

#include "world/physics.h"

namespace driftwell {

// What a body's first velocities balance.
enum class Support : uint8_t { none, own_gravity, all_gravity };

// One component of a model, at the start.
struct ExtendedBody {
  Vector centre{};
  Vector motion{};
  double radius = 0;  // Nearly all of its particles are within this.
  uint8_t type = 0;
  double half_mass_radius = 0;
  double mass = 0;
  std::array<double, 32> radii{};  // The middles of shells of equal mass.
  Support support = Support::own_gravity;
};

// Whether its centre stays in the external potentials.
bool is_bound(const Physics& physics, const ExtendedBody& body);

// The advised step where the body comes nearest to the potentials' centre. Infinite if there are no potentials.
// A bound body comes back to its pericentre again and again, so that counts. An unbound one may never get there within
// its run, and is judged where it starts.
double external_time_step(const Physics& physics, const ExtendedBody& body);

}  // namespace driftwell
