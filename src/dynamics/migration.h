// Taking particles out of a slice and putting others in, at a cost that goes with their number and not the slice's.
// Everyone who holds the slice does this in the same way, so all keep it in the same order.
#pragma once

#include <span>
#include <vector>

#include "world/particles.h"

namespace driftwell {

using Indices = std::vector<uint32_t>;

Particles gather(const Particles& particles, const Indices& indices);

// For each of the rising `holes` that lies before the slice's new end, the particle from beyond that end that fills it.
Indices fillers(size_t old_size, const Indices& holes);
// Removes the particles at `holes`, which rise, and fills the gaps from the end.
void remove_particles(Particles& slice, const Indices& holes);
// The same, but leaves the first `body` particles alone, and returns those that belong in the holes among them. No
// more than stay may be in the body.
Particles remove_particles_after(size_t body, Particles& slice, const Indices& holes);
// The inverse of `remove_particles`, given what was removed.
void restore_particles(Particles& slice, const Indices& holes, const Particles& removed);
// Appends, and keeps the slice's spare memory small.
void admit_particles(Particles& slice, const Particles& arrivals);

// Rising indices in about a byte each. Decoding throws DataError unless all are below `limit`.
Bytes encode_holes(const Indices& holes);
Indices decode_holes(ByteView bytes, size_t limit);
size_t count_holes(ByteView bytes);

}  // namespace driftwell
