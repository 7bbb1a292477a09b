// Decides which particles and slices a pb::Selection takes. Its tests are on the very doubles that an export holds.
#pragma once

#include <functional>
#include <span>

#include "proto/query_tasks.pb.h"
#include "query/slice_cache.h"

namespace driftwell {

using IndexSpan = std::span<const uint32_t>;

// Small enough for a few columns of this length to stay in the cache.
constexpr size_t kSelectionBlock = 2048;

class Selector {
 public:
  // Keeps both references. Throws DataError on nonsense.
  Selector(const pb::Selection& selection, const Grid& grid);

  // Calls `visit` with the selected particles, at most kSelectionBlock at a time.
  void scan(const CachedSlice& slice, const std::function<void(IndexSpan)>& visit) const;

 private:
  // Each keeps those of `indices` that pass at its front, and returns them.
  std::span<uint32_t> refine(const Particles& particles, std::span<uint32_t> indices) const;
  std::span<uint32_t> within_bounds(const Particles& particles, std::span<uint32_t> indices) const;
  size_t coarse_scan(const Particles& particles, size_t begin, size_t end, uint32_t* out) const;

  const pb::Selection& selection_;
  const Grid& grid_;
  std::optional<GridBox> bounds_;  // Exactly the box, and a little more than the sphere.
};

// False only if the slice certainly has none of the selected particles.
bool may_touch(const pb::Selection& selection, const pb::StepMap::Slice& slice);

Particles take_particles(const Particles& particles, IndexSpan indices);

}  // namespace driftwell
