// Moves particles and finds those that have left their range of the curve, in one pass through memory.
#pragma once

#include <functional>

#include "world/curve.h"

namespace driftwell {

struct Drift {
  // Moves the particles in [begin, end), which are one chunk (chunks.h). Several threads may call it at once.
  std::function<void(size_t begin, size_t end)> move;
  double scale = 0;  // From a velocity to about how far that moves its particle. It affects only the speed.
};

// The same as Cuts::strays after every chunk has been moved.
std::vector<Cuts::Stray> strays_after(const Drift& drift, const Cuts& cuts, const Particles& particles, size_t home);

}  // namespace driftwell
