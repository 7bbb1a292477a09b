// Tells in which blocks of a slice an ID may be.
//
// IDs are scattered over all slices, so every slice is asked about every ID of a query, and nearly always lacks it.
// The index answers that from one cache line, and takes under four bytes a particle. It keeps only 16 bits of each
// ID's hash, so it names a wrong block for about one absent ID in 4,000. It never misses an ID that is there.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace driftwell {

class IdIndex {
 public:
  struct Hit {
    uint8_t block;
    uint64_t id;

    auto operator<=>(const Hit&) const = default;
  };

  explicit IdIndex(size_t particles);

  // The calls must add no more IDs in all than the constructor was told.
  void add(std::span<const uint64_t> ids, uint8_t block);
  // Sorted by block.
  std::vector<Hit> find(std::span<const uint64_t> ids) const;
  size_t bytes() const { return buckets_.size() * sizeof(Bucket); }

 private:
  // IDs that find their bucket full go on to the next.
  struct alignas(64) Bucket {
    static constexpr size_t kSlots = 21;

    std::array<uint16_t, kSlots> fingerprints;
    std::array<uint8_t, kSlots> blocks;
    uint8_t used;
  };

  size_t home(uint64_t hash) const { return static_cast<__uint128_t>(hash) * buckets_.size() >> 64; }
  size_t after(size_t bucket) const { return bucket + 1 == buckets_.size() ? 0 : bucket + 1; }

  std::vector<Bucket> buckets_;
};

// Spreads IDs evenly, whatever pattern they have (the finaliser of SplitMix64).
constexpr uint64_t scatter_id(uint64_t id) {
  id += 0x9e3779b97f4a7c15;
  id = (id ^ id >> 30) * 0xbf58476d1ce4e5b9;
  id = (id ^ id >> 27) * 0x94d049bb133111eb;
  return id ^ id >> 31;
}

}  // namespace driftwell
