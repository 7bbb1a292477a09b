// Tells which systems are bound to each other, by the energy of their centres of mass in their true mutual potential.
#pragma once

#include "dynamics/systems/bodies.h"

namespace driftwell {

// A system's mass, in a few hundred equal parts at most.
struct Outline {
  Outline() = default;
  // The bodies must have mass.
  explicit Outline(std::span<const Body> bodies);

  double mass = 0;
  Phase middle;       // Its centre of mass.
  double radius = 0;  // It holds nine tenths of the parts.
  std::vector<Body> parts;
};

bool are_bound(double G, const Outline& a, const Outline& b);

// The indices of the heaviest set of systems that are bound to each other, rising. It is empty only if there are none.
std::vector<size_t> heaviest_family(double G, std::span<const Outline> systems);

}  // namespace driftwell
