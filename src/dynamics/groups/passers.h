// A compact system that passes a little too fast to be bound has some particles that are, for a moment, slow in its
// host's frame. By their energy they are the host's, and may even be its deepest. But they leave with the passer.
#pragma once

#include "dynamics/unbinding.h"

namespace driftwell {

// The same members, with the centre and velocity that they have without those particles. The two systems must have
// members, and share none. The result has the same bits on every machine.
BoundSystem with_own_nucleus(const Physics& physics, BoundSystem host, const BoundSystem& passer,
                             const RoundRunner& run);

}  // namespace driftwell
