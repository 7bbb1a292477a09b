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

  Bytes encode() const;
  // Adds encoded sums, growing to their size. Throws DataError on bad bytes.
  void add(ByteView encoded);
};

// The same as Sums::encode, when all the words outside [first, end) are known to be zero.
Bytes encode_sums(std::span<const uint64_t> words, size_t first, size_t end, std::span<const ReproducibleSum> moments);

}  // namespace driftwell
