// Takes a slice forward by the changes that SliceStepper::finish gave. It needs no forces, so any holder can do it.
#pragma once

#include <span>

#include "world/particles.h"
#include "world/physics.h"

namespace driftwell {

// The changes are those of consecutive steps. Several at once cost far less than one at a time, since the slice then
// passes through the cache only once. Throws DataError on bad bytes, and may then have spoilt the slice.
void apply_changes(const Physics& physics, std::span<const ByteView> changes, Particles& slice);

inline void apply_change(const Physics& physics, ByteView change, Particles& slice) {
  apply_changes(physics, {&change, 1}, slice);
}

}  // namespace driftwell
