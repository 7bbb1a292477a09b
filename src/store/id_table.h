// Says in which blocks of a series of particles an ID may be.
//
// IDs are scattered over all slices, so every slice is asked about every ID of a query, and nearly always lacks it. The
// table never misses an ID that is there, but sometimes names a block in vain.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace driftwell {

// Spreads IDs evenly, whatever pattern they have (the finaliser of SplitMix64).
constexpr uint64_t scatter_id(uint64_t id) {
  id += 0x9e3779b97f4a7c15;
  id = (id ^ id >> 30) * 0xbf58476d1ce4e5b9;
  id = (id ^ id >> 27) * 0x94d049bb133111eb;
  return id ^ id >> 31;
}

class IdTable {
 public:
  struct Hit {
    uint32_t block;
    uint64_t id;

    auto operator<=>(const Hit&) const = default;
  };

  // With 256 blocks, a small table takes 3.25 bytes an ID and errs once in 4,000 lookups. A precise one takes a byte
  // more, and errs once in a million.
  enum class Kind { small, precise };

  // Each block but the last has that many of the IDs, in their order.
  explicit IdTable(std::span<const uint64_t> ids = {}, size_t block_particles = 1, Kind kind = Kind::precise);

  // Sorted by block, and without repeats.
  std::vector<Hit> find(std::span<const uint64_t> ids) const;
  size_t bytes() const { return starts_.size() * sizeof(uint32_t) + marks_.size() * sizeof(uint16_t) + tails_.size(); }

 private:
  uint32_t block_mask_ = 0;
  size_t tail_bytes_ = 0;
  std::vector<uint32_t> starts_;  // Of each bucket's entries, and then their end.
  std::vector<uint16_t> marks_;   // Of each entry: the lowest bits of its hash.
  std::vector<uint8_t> tails_;    // Of each entry: its block's number, below as many more bits of the hash as fit.
};

}  // namespace driftwell
