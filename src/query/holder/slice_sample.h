// A fixed sample of a slice, which stays in memory. It has the particles that `sample=kFixedSampleShare` selects.
// Samples by the hash of the ID are nested, so it also holds every smaller sample, and a scan for one reads nothing
// else.
#pragma once

#include <cmath>
#include <vector>

#include "store/id_table.h"
#include "world/particles.h"

namespace driftwell {

class ServedSlice;

// Packed, it takes half a byte of memory for each particle of the slice. journal/decisions/cheap-wide-queries.md
// compares it with summaries.
constexpr double kFixedSampleShare = 1.0 / 64;

// The salt differs between sets of particles, but not between the steps of a run or its branches. Without it, a run
// that began from a sample would have only the IDs that every sample prefers.
constexpr uint64_t sample_hash(uint64_t id, uint64_t salt) { return scatter_id(id ^ salt); }

// A particle is in a sample of that share, which is below 1, if its sample_hash is below this.
inline uint64_t hash_limit_of(double share) { return static_cast<uint64_t>(std::ldexp(share, 64)); }

struct SliceSample {
  // Reads all of the slice. Blocks, and throws as ServedSlice does.
  static SliceSample draw(const ServedSlice& slice, uint64_t salt);

  // Adds those of the next block's particles that belong.
  void take_from(uint8_t number, const Particles& members);

  uint64_t salt = 0;
  Particles particles;          // Block by block,
  std::vector<uint8_t> blocks;  // with the number of each one's block.
};

}  // namespace driftwell
