// Moves particles and finds those that have left their range of the curve, in one pass through memory.
#pragma once

#include <functional>

#include "world/curve.h"

namespace driftwell {

// Moves the particles in [begin, end), which are one chunk (chunks.h). Several threads may call it at once.
using MoveChunk = std::function<void(size_t begin, size_t end)>;

// The same as Cuts::strays after `move` has been called for every chunk.
std::vector<Cuts::Stray> strays_after(const MoveChunk& move, const Cuts& cuts, const Particles& particles, size_t home);

}  // namespace driftwell
