// A lossless code for the kicks of a slice. A particle's kick differs little from its last one, so only the difference
// is stored, in as few bits as it needs. docs/formats.md has the layout.
//
// Kicks here are those of Motion with 16-bit words: the words for x, then for y, then for z. These are pure functions,
// whose results do not depend on the CPU or on the number of threads.
#pragma once

#include "base/bytes.h"
#include "dynamics/migration.h"

namespace driftwell {

constexpr size_t kCodedKickBytes = 6;

// The predictions for a slice of `count` particles from which those at `holes` have left, and to which others have
// come: each particle's last kick, or zero for an arrival. If `last_kicks` is empty, all predictions are zero.
Bytes predict_kicks(ByteView last_kicks, const Indices& holes, size_t count);

// Appends the code of the kicks to `out`. There is one prediction for each.
void encode_kicks(ByteView kicks, ByteView predictions, Bytes& out);

// Turns the predictions into the kicks. Throws DataError unless `code` holds exactly that many.
void decode_kicks(ByteView code, Bytes& predictions);

}  // namespace driftwell
