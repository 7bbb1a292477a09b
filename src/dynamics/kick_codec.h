// A lossless code for the kicks of a slice. A particle's kick differs little from its last one, so only the difference
// is stored, in as few bits as it needs. docs/reference/formats.md has the layout.
//
// Kicks here are those of Motion with 16-bit words: the words for x, then for y, then for z. These are pure functions,
// whose results do not depend on the CPU or on the number of threads.
#pragma once

#include <array>
#include <type_traits>

#include "base/bytes.h"
#include "dynamics/migration.h"

namespace driftwell {

constexpr size_t kCodedKickBytes = 6;

// One particle's kick: the words for x, y and z, from the low end. The highest word means nothing.
using KickWords = uint64_t;

// What the writer shares with kick_reader.h.
namespace kick_code {

// A word is a mantissa above two bits of the exponent. If the exponent is the predicted one, the differences of the
// mantissas wrap around to at most 14 bits. Otherwise the differences of the whole words are stored, in 16.
constexpr unsigned kExponentBits = 2;
constexpr unsigned kFullWidth = 16;

// A word among bytes, at any address.
struct [[gnu::packed, gnu::may_alias]] LooseWord {
  uint16_t word;
};

template <class Byte>
auto columns_of(Byte* kicks, size_t count, size_t first) {
  auto* words = reinterpret_cast<std::conditional_t<std::is_const_v<Byte>, const LooseWord, LooseWord>*>(kicks);
  return std::array{words + first, words + count + first, words + 2 * count + first};
}

}  // namespace kick_code

// Appends the code of a slice's kicks to `out`. Since `last_kicks`, the particles at `holes` have left it, and others
// have come. Each particle's prediction is its last kick, or zero for an arrival or if `last_kicks` is empty.
void encode_kicks(ByteView kicks, ByteView last_kicks, const Indices& holes, Bytes& out);

// Turns the predictions into the kicks. Throws DataError unless `code` holds exactly that many.
void decode_kicks(ByteView code, Bytes& predictions);

}  // namespace driftwell
