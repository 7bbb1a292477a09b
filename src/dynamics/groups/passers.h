// A compact system that passes a little too fast to be bound has some particles that are, for a moment, slow in its
// host's frame. By their energy they are the host's, and may even be its deepest. But they leave with the passer.
// If it is compact enough, its own gravity keeps nearly all of them bound in that frame.
#pragma once

#include "dynamics/unbinding.h"

namespace driftwell {

// The same members, with the centre and velocity that they have without those particles. The two systems must have
// members, and share none. The result has the same bits on every machine.
BoundSystem with_own_nucleus(const Physics& physics, BoundSystem host, const BoundSystem& passer,
                             const RoundRunner& run);

struct PassingPair {
  BoundSystem heavier;
  BoundSystem lighter;
};

// Looks for two self-bound parts of the system that, as bodies, are not bound to each other. Unlike the clumps of
// dynamics/passing_clumps.h, one may lie within the other. `sample` is that in which the system was found.
// The result has the same bits on every machine.
std::optional<PassingPair> find_passing_pair(const Physics& physics, const BoundSystem& system, const Particles& sample,
                                             const RoundRunner& run);

// In the same order.
Particles without_members(const Particles& particles, const BoundSystem& system);

}  // namespace driftwell
