// Reads single blocks out of the result of `pack`. The functions throw DataError on bad bytes.
#pragma once

#include <functional>

#include "world/particles.h"

namespace driftwell {

// Only the last block may be shorter.
constexpr size_t kPackedBlockParticles = 512;

// For bytes from outside, each of which can stand for a whole particle. It takes no memory for more than `most`.
Particles unpack_at_most(ByteView packed, uint64_t most);

// Gives each block's bytes and its particles, in order.
void for_packed_blocks(ByteView packed, const std::function<void(ByteView, const Particles&)>& visit);
// `particles` must have the block's size.
void unpack_block(ByteView block, Particles& particles);

}  // namespace driftwell
