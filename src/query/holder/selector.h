// Decides which particles and slices a pb::Selection takes. Its tests are on the very doubles that an export holds.
#pragma once

#include <functional>
#include <span>

#include "proto/query_tasks.pb.h"
#include "query/holder/cached_slice.h"

namespace driftwell {

using IndexSpan = std::span<const uint32_t>;

constexpr size_t kSelectionBlock = CachedSlice::kBlock;

class Selector {
 public:
  // Keeps both references. Throws DataError on nonsense.
  Selector(const pb::Selection& selection, const Grid& grid);

  // Calls `visit` with the selected particles in their order, at most kSelectionBlock at a time.
  void scan(const CachedSlice& slice, const std::function<void(IndexSpan)>& visit) const;

 private:
  // Keeps those of `indices` that pass at its front, and returns them.
  std::span<uint32_t> refine(const Particles& particles, std::span<uint32_t> indices) const;

  const pb::Selection& selection_;
  const Grid& grid_;
  GridBox bounds_;  // Exactly the box, and a little more than the sphere.
};

// False only if the slice certainly has none of the selected particles.
bool may_touch(const pb::Selection& selection, const pb::StepMap::Slice& slice);

// Zeroes positions or velocities that nobody needs, so that they pack into nothing.
void blank(std::array<std::vector<int64_t>, 3>& columns);

}  // namespace driftwell
