// Says in which blocks of a series of particles an ID may be.
//
// IDs are scattered over all slices, so every slice is asked about every ID of a query, and nearly always lacks it. The
// table takes 4.5 bytes an ID, and names a wrong block about once in a million lookups. It never misses an ID that is
// there.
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

  // Each block but the last has that many of the IDs, in their order.
  explicit IdTable(std::span<const uint64_t> ids = {}, size_t block_particles = 1);

  // Sorted by block, and without repeats.
  std::vector<Hit> find(std::span<const uint64_t> ids) const;
  size_t bytes() const { return (starts_.size() + entries_.size()) * sizeof(uint32_t); }

 private:
  size_t bucket_of(uint64_t hash) const { return (hash >> 32) * (starts_.size() - 1) >> 32; }

  uint32_t block_mask_ = 0;
  std::vector<uint32_t> starts_;   // Of each bucket's entries, and then their end.
  std::vector<uint32_t> entries_;  // The low half of a hash, with the block's number in its lowest bits.
};

}  // namespace driftwell
