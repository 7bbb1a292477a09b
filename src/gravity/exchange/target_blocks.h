// The test of CellSelector, with neighbouring targets in the SIMD lanes. It only predicts, so its rounding may differ
// between CPUs.
#pragma once

#include <span>
#include <vector>

#include "gravity/rules.h"

namespace driftwell::fmm {

struct TargetTolerance {
  Lanes<float> value, error_factor;
};

struct alignas(64) TargetBlock {
  std::array<Lanes<float>, 3> centre, centre_remainder;  // See TargetBlocks::from_origin.
  std::array<Lanes<float>, 3> low, high;
  Lanes<float> radius;
  TargetTolerance as_lane, of_lanes, of_leaves;  // Its own, that of the lanes inside it, and that of its leaves.
  Lanes<float> leaf_radius;
  Lanes<float> gap;           // From its box to the nearest particle.
  Lanes<float> largest_lane;  // Inside it. Negative if only the target itself counts.
  Lanes<float> opening_ratio, angle_squared;
};

struct TargetBlocks {
  const Rules& rules;
  GridVector origin{};
  std::vector<TargetBlock> blocks;

  // A float, and what its rounding has lost.
  std::pair<float, float> from_origin(const GridVector& position, int axis) const {
    const double offset = static_cast<double>((position[axis] >> 1) - (origin[axis] >> 1)) * (2.0 * kGridStep);
    const auto rounded = static_cast<float>(offset);
    return {rounded, static_cast<float>(offset - rounded)};
  }
};

struct LiveBlock {
  uint32_t block;
  uint32_t lanes;
};

// Writes those of the candidates that would open the cell, and returns how many blocks that took.
size_t keep_openers(const TargetBlocks& targets, const Cell& cell, std::span<const LiveBlock> candidates,
                    LiveBlock* openers);
// The same for both children of a cell. Each test waits long for its result, so two take little more time than one.
std::array<size_t, 2> keep_openers_of_children(const TargetBlocks& targets, const Cell& cell,
                                               std::span<const LiveBlock> candidates,
                                               std::array<LiveBlock*, 2> openers);

}  // namespace driftwell::fmm
