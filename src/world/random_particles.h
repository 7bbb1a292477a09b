// Particles for tests and benchmarks, with no physical meaning.
#pragma once

#include <random>

#include "world/physics.h"

namespace driftwell {

// A cloud around the grid's centre, up to 2^position_bits from it, with three types, each with its own mass.
inline Particles random_particles(size_t count, uint64_t seed, int position_bits = 30, int velocity_bits = 30) {
  std::mt19937_64 random(seed);
  Particles particles;
  particles.reserve(count);
  for (size_t i = 0; i < count; ++i) {
    Particle particle{.id = i + 1, .type = static_cast<uint8_t>(1 + random() % 3)};
    particle.mass = 0.3 * particle.type / static_cast<double>(count);
    for (int axis = 0; axis < 3; ++axis) {
      particle.position[axis] = Grid::kPositionCentre + (static_cast<int64_t>(random()) >> (63 - position_bits));
      particle.velocity[axis] = static_cast<int64_t>(random()) >> (63 - velocity_bits);
    }
    particles.push_back(particle);
  }
  return particles;
}

}  // namespace driftwell
