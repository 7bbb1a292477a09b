// A slice in memory, with two aids to finding particles in it. Each is made when it is first needed.
#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "store/store.h"

namespace driftwell {

// Any thread.
class CachedSlice {
 public:
  static constexpr size_t kBlock = 2048;  // Small enough for a few columns of this length to stay in the cache.

  explicit CachedSlice(SliceState state) : state_(std::move(state)) {}

  const Particles& particles() const { return state_.particles; }
  // The indices of those of `ids` that are here, in the order of `ids`.
  std::vector<uint32_t> find(std::span<const uint64_t> ids) const;
  // Writes to `out` the indices of those of the kBlock particles from `begin` on that lie in `box`. Returns how many.
  size_t find(const GridBox& box, size_t begin, uint32_t* out) const;

  // Makes now those aids that `other` has needed.
  void make_aids_like(const CachedSlice& other) const;

 private:
  friend class SliceCache;

  // Positions cut to 16 bits within the slice's box. A scan is bound by memory, and these are a quarter of the bytes.
  struct Sketch {
    uint16_t cell(int64_t position) const { return (static_cast<uint64_t>(position) - low) >> shift; }

    uint64_t low = 0;
    int shift = 0;
    std::vector<uint16_t> cells;
  };

  void index() const;
  const Sketch& sketch(int axis) const;

  SliceState state_;
  mutable std::once_flag indexed_;
  mutable std::vector<uint32_t> table_;
  mutable std::array<std::once_flag, 3> sketched_;
  mutable std::array<Sketch, 3> sketches_;
  mutable std::atomic<bool> searched_by_id_ = false;
  mutable std::atomic<bool> searched_by_place_ = false;
};

bool is_within(const GridBox& box, const Particles& particles, size_t index);

}  // namespace driftwell
