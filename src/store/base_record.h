// The payload of a base: a slice's particles, packed or indexed, and then their last kicks.
//
// The next change is coded against those kicks, so they are part of the slice's state. Every base of a slice that has
// been loaded or stepped must be made here, or the changes that follow it could not be read.
#pragma once

#include "store/store.h"

namespace driftwell {

// `particles` come from `pack` or `pack_indexed`. Without any kicks they stay as they are.
Bytes base_payload(Bytes particles, ByteView last_kicks);

// With packed particles.
inline Bytes base_payload(const SliceState& slice) { return base_payload(pack(slice.particles), slice.last_kicks); }

struct BaseParts {
  ByteView particles;
  ByteView last_kicks;
};
// The parts point into the payload. Throws DataError on bad bytes.
BaseParts split_base_payload(ByteView payload);

// Sets the slice's particles and last kicks. Throws DataError on bad bytes.
void read_base_payload(ByteView payload, SliceState& slice);

// Throws DataError unless the payload has packed particles with the tally and the box that `info` states. An indexed
// payload is refused, since queries believe its directory, which no digest covers. Runs on the calling thread alone.
void check_base_payload(ByteView payload, const SliceInfo& info);

}  // namespace driftwell
