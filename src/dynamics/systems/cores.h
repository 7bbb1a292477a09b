// The core of a system is its most bound particles. They stay together for as long as the system lives, so they locate
// it in other steps, and two systems have merged once their cores coincide (HBT+; Han et al. 2018).
#pragma once

#include "dynamics/systems/well.h"

namespace driftwell {

struct Core {
  Phase middle;
  // The median distance and speed of its particles from there.
  double radius = 0;
  double speed = 0;
  size_t count = 0;
};

// The indices of the bodies that make the core of a system with that well.
std::vector<size_t> most_bound(const Well& well, std::span<const Body> bodies);

// There must be a body.
Core core_of(std::span<const Body> bodies);
// The mean of the part which has stayed together, if some of them have been stripped since they were chosen.
Phase middle_of_remaining(std::vector<Body> bodies);

// Whether the two are at one place with one velocity, as far as the sharper of them can tell.
bool coincide(const Core& a, const Core& b);
// Whether the core has that velocity, as far as its particles can tell.
bool moves_with(const Core& core, const Vector& velocity);

}  // namespace driftwell
