// Takes a slice forward by the changes that SliceStepper::finish gave. It needs no forces, so any holder can do it.
#pragma once

#include <span>

#include "world/particles.h"
#include "world/physics.h"

namespace driftwell {

// The first field of a change is the slice's size before it, with these flags in its highest bits.
constexpr uint64_t kKicksAreCoded = uint64_t{1} << 63;      // By kick_codec.h. Otherwise they are plain words.
constexpr uint64_t kKicksArePredicted = uint64_t{1} << 62;  // They are coded against the last kicks, not against zeros.

// The changes are those of consecutive steps. Several at once cost far less than one at a time, since the slice then
// passes through the cache only once. `last_kicks` are those of SliceStepper, and go forward with the slice. Throws
// DataError on bad bytes, and may then have spoilt both.
void apply_changes(const Physics& physics, std::span<const ByteView> changes, Particles& slice, Bytes& last_kicks);

inline void apply_change(const Physics& physics, ByteView change, Particles& slice, Bytes& last_kicks) {
  apply_changes(physics, {&change, 1}, slice, last_kicks);
}

}  // namespace driftwell
