// How many particles are in each cell of a picture or a histogram, in a form that is small to send and quick to add.
//
// The cells are taken in chunks of 64, and empty chunks are left out. A chunk is stored as bit planes: the first has
// the lowest bit of each of its 64 counts, and so on up to the highest bit that is set. A plane with few bits is stored
// as a list of them. So a pixel with a few particles takes about three bits, and two chunks are added with a few
// logical operations, without unpacking them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace driftwell {

// Counts the particles of one scan. It takes a byte for each cell, so that a large picture stays in the CPU's cache.
class CellCounter {
 public:
  explicit CellCounter(size_t cells);

  // Counts particle i in cell `cells[i]` of `counters[which[i]]`, unless that cell is negative.
  static void add_each(std::span<CellCounter> counters, const uint8_t* which, std::span<const int32_t> cells);
  void add(uint32_t cell, uint32_t count);

  // Empty if nothing has been counted. All cells outside [first, end) must be empty.
  Bytes encode(size_t first, size_t end);

 private:
  std::vector<uint8_t> low_bytes_;
  std::vector<uint32_t> carries_;  // A cell is listed once for each 256 of its particles.
};

// Both throw DataError on bad bytes.
//
// The sum of several encoded counts, encoded in the same way.
Bytes merge_counts(std::span<const ByteView> encoded);
// `words` has as many words for each cell as `per_particle` has. This adds `per_particle` times the cell's count.
void add_counts(ByteView encoded, std::span<const uint64_t> per_particle, std::span<uint64_t> words);

}  // namespace driftwell
