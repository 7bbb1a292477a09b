// Takes the place of the force calculation in driftwell_day: the linker leaves out the product's definitions, since
// modelled_gravity.cpp has its own. All forces are zero. But a pass has the real one's stages, writes to about as many
// peers, and charges its server's Core for what it would cost with many times more particles.
#pragma once

#include <functional>

#include "gravity/force_pass.h"

namespace driftwell::sim {

// For each particle, as measured on one-core virtual machines.
constexpr double kWholeBytes = 33, kChangeBytes = 3;

// There is one, and it must be filled in before any server starts.
struct ModelledWorld {
  std::vector<Key> keys;  // Of all particles, sorted. They never move.
  size_t servers = 0;
  double force_cost = 1;
  double particle_weight = 1;
  // A server's job has applied the forces of a step.
  std::function<void(ServerId)> on_kick;

  // How many particles are in [from, to), each counted with its weight. `to` is null for the end of the curve.
  double count_between(const Key& from, const Key* to) const;
};
ModelledWorld& modelled_world();

// The size that a cell message or some summaries stand for.
double modelled_bytes(ByteView bytes);

}  // namespace driftwell::sim
