// The partial result of a reduction. Adding two is exact, so neither the slices nor the servers can show in the bits.
#pragma once

#include <cstdint>
#include <vector>

#include "dynamics/reproducible_sum.h"

namespace driftwell {

constexpr size_t kMaxMomentsInAllCells = 1 << 18;  // They take 16 MiB.

struct Sums {
  std::vector<uint64_t> words;  // Counts and fixed-point masses. Runs of zeros cost nothing to send.
  std::vector<ReproducibleSum> moments;
  uint8_t greatest_of = 0;  // If not 0, the last of every so many words is the greatest value, and no sum.

  Bytes encode() const;
  // Adds encoded sums, growing to their size. Throws DataError on bad bytes.
  void add(ByteView encoded);
};

// Particles that each add the same words to their cell, because they have the same mass. Their counts take far fewer
// bytes than those words' sums.
struct EqualParticles {
  std::vector<uint64_t> words;  // What one of them adds.
  Bytes counts;                 // As in cell_counts.h.
};

// The same as Sums::encode, when all the words outside [first, end) are known to be zero. `counted` adds to the words.
// `words` may end at `end`, and `word_count` is their whole number.
Bytes encode_sums(size_t word_count, std::span<const uint64_t> words, size_t first, size_t end,
                  std::span<const ReproducibleSum> moments, std::span<const EqualParticles> counted,
                  uint8_t greatest_of = 0);

// Adds up encoded sums, without decoding the counts in them. Throws DataError on bad bytes.
Bytes merge_sums(std::span<const ByteView> encoded);

}  // namespace driftwell
