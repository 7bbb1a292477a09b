// A fixed sample of a slice, unpacked and in memory. It has the particles that `sample=kFixedSampleShare` selects.
// Samples by the hash of the ID are nested, so it also holds every smaller sample, and a scan for one reads nothing
// else.
#pragma once

#include <cmath>
#include <vector>

#include "world/particles.h"

namespace driftwell {

class ServedSlice;

// It takes under a byte of memory for each particle of the slice. journal/cheap-wide-queries.md compares it with
// summaries.
constexpr double kFixedSampleShare = 1.0 / 64;

// A particle is in a sample of that share, which is below 1, if scatter_id of its ID is below this.
inline uint64_t hash_limit_of(double share) { return static_cast<uint64_t>(std::ldexp(share, 64)); }

struct SliceSample {
  // Reads all of the slice. Blocks, and throws as ServedSlice does.
  static SliceSample draw(const ServedSlice& slice);

  size_t bytes() const;

  Particles particles;          // Block by block,
  std::vector<uint8_t> blocks;  // with the number of each one's block.
};

}  // namespace driftwell
