#include "gravity/exchange/target_blocks.h"

#include "gravity/simd.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "gravity/exchange/target_blocks.cpp"
#include <hwy/foreach_target.h>

#include "gravity/walk/sources-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {
namespace {

constexpr float kLaneInset = 0.5F;  // A lane's centre is at least this many of its radii inside its bucket.

constexpr float kLeavesInALane = 2;  // The radius of the smallest lanes that are no leaves, over that of a leaf.

struct Tolerance {
  Floats value, error_factor;
};

// The walk's own test, in units of about the cell's size so that nothing that matters overflows.
class OpeningTest {
 public:
  HWY_INLINE OpeningTest(const TargetBlocks& targets, const Cell& cell) {
    const Rules& rules = targets.rules;
    const float core = rules.core * rules.kernel_size[cell.finest];
    unit_ = rough_inverse(std::max(cell.radius, core));
    is_bounded_ = rules.bounds_errors;
    core_ = core * unit_;
    radius_ = cell.radius * unit_;
    inner_radius_ = radius_ * static_cast<float>(!cell.is_leaf);  // Only particles open a leaf.
    spread_ = cell.spread * unit_;
    weight_ = cell.mass * unit_ * unit_;
    error_size_ = cell.error_size * unit_ * unit_;
    upper_angle_squared_ = rules.upper.angle * rules.upper.angle;
    if (cell.finest != cell.widest) unmixed_from_ = rules.clearance * rules.kernel_size[cell.widest] * unit_ + radius_;
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) centre_[axis] = targets.from_origin(cell.centre, axis);
  }

  HWY_INLINE uint32_t lanes_that_open(const TargetBlock& block, int first) const {
    const Floats unit = all(unit_), zero = all(0);
    const auto tolerance_of = [first](const TargetTolerance& all_lanes) DW_STAGE {
      return Tolerance{load(&all_lanes.value[first]), load(&all_lanes.error_factor[first])};
    };
    const Floats leaf = load(&block.leaf_radius[first]) * unit;
    const auto refuses = [&](Floats lane, Floats distance2, Floats angle_squared, Tolerance tolerance) DW_STAGE {
      const Floats radii = lane + all(radius_), extent = lane + all(spread_), extent2 = extent * extent;
      Floats gap = distance2, error_size = all(error_size_);
      if (is_bounded_) {
        gap -= radii * radii;
        const Floats per_radius = hn::ApproximateReciprocal(fma(hn::Max(lane, leaf), kRatioOfSharedErrors, 0x1p-60F));
        error_size *= sharing(all(radius_) * per_radius);
      }
      return hn::Or(hn::Or(angle_squared * distance2 <= radii * radii, tolerance.error_factor * gap < error_size),
                    (tolerance.value * gap) * gap * gap < all(weight_) * extent2 * extent2);
    };
    Floats to_centre2 = zero, to_box2 = zero;
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
      const Floats d = (all(centre_[axis].first) - load(&block.centre[axis][first])) +
                       (all(centre_[axis].second) - load(&block.centre_remainder[axis][first]));
      const Floats nearest = hn::Min(hn::Max(d, load(&block.low[axis][first])), load(&block.high[axis][first]));
      const Floats outside = (d - nearest) * unit;
      to_centre2 = hn::MulAdd(d * unit, d * unit, to_centre2);
      to_box2 = hn::MulAdd(outside, outside, to_box2);
    }
    const Floats own = load(&block.radius[first]) * unit;
    const Mask as_lane = hn::And(
        own < all(kOpeningRatio * inner_radius_),
        refuses(own, hn::Max(to_centre2, all(core_ * core_)), all(upper_angle_squared_), tolerance_of(block.as_lane)));
    // The largest lane inside the target that would rather open this cell than be opened.
    const Floats lane =
        hn::Min(load(&block.opening_ratio[first]) * all(inner_radius_), load(&block.largest_lane[first]) * unit);
    const Floats inset = hn::MulAdd(all(kLaneInset), lane, load(&block.gap[first]) * unit);
    const Floats distance = hn::Max(hn::Sqrt(to_box2) + inset, all(core_));
    const Tolerance wide = tolerance_of(block.of_leaves), narrow = tolerance_of(block.of_lanes);
    const Mask by_leaves = hn::Max(lane, all(radius_ / kRatioOfWideLeaves)) < leaf * all(kLeavesInALane);
    const Tolerance inner{hn::IfThenElse(by_leaves, wide.value, narrow.value),
                          hn::IfThenElse(by_leaves, wide.error_factor, narrow.error_factor)};
    const Mask within = hn::Or(distance < all(unmixed_from_) + lane,
                               refuses(lane, distance * distance, load(&block.angle_squared[first]), inner));
    return bits_of(hn::Or(as_lane, hn::And(zero <= lane, within))) << first;
  }

 private:
  // A power of two, which takes no division.
  static float rough_inverse(float size) {
    constexpr uint32_t kExponent = 0x7f800000, kTwiceTheBias = 0x7f000000;
    return std::bit_cast<float>(kTwiceTheBias - (std::bit_cast<uint32_t>(size) & kExponent));
  }

  std::array<std::pair<float, float>, 3> centre_;
  float unit_, core_, radius_, inner_radius_, spread_, weight_, error_size_, upper_angle_squared_;
  float unmixed_from_ = -INFINITY;
  bool is_bounded_;
};

template <size_t kCells>
HWY_INLINE std::array<size_t, kCells> keep_openers_of(const TargetBlocks& targets,
                                                      const std::array<OpeningTest, kCells>& tests,
                                                      std::span<const LiveBlock> candidates,
                                                      std::array<LiveBlock*, kCells> openers) {
  const TargetBlock* blocks = targets.blocks.data();
  std::array<size_t, kCells> counts{};
  for (const LiveBlock candidate : candidates) {
    DW_UNROLL for (size_t k = 0; k < kCells; ++k) {
      uint32_t lanes = 0;
      for (int first = 0; first < kLanes; first += kWidth)
        lanes |= tests[k].lanes_that_open(blocks[candidate.block], first);
      lanes &= candidate.lanes;
      openers[k][counts[k]] = {candidate.block, lanes};
      counts[k] += lanes != 0 ? 1 : 0;
    }
  }
  return counts;
}

}  // namespace

size_t keep_openers_here(const TargetBlocks& targets, const Cell& cell, std::span<const LiveBlock> candidates,
                         LiveBlock* openers) {
  return keep_openers_of<1>(targets, {OpeningTest(targets, cell)}, candidates, {openers})[0];
}

std::array<size_t, 2> keep_openers_of_children_here(const TargetBlocks& targets, const Cell& cell,
                                                    std::span<const LiveBlock> candidates,
                                                    std::array<LiveBlock*, 2> openers) {
  const std::array tests{OpeningTest(targets, cell.children[0]), OpeningTest(targets, cell.children[1])};
  const std::array<size_t, 2> counts = keep_openers_of<2>(targets, tests, candidates, openers);
  return {cell.children[0].mass > 0 ? counts[0] : 0, cell.children[1].mass > 0 ? counts[1] : 0};
}

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace driftwell::fmm {

HWY_EXPORT(keep_openers_here);
HWY_EXPORT(keep_openers_of_children_here);

size_t keep_openers(const TargetBlocks& targets, const Cell& cell, std::span<const LiveBlock> candidates,
                    LiveBlock* openers) {
  if (candidates.empty() || !(cell.mass > 0)) return 0;
  return HWY_DYNAMIC_DISPATCH(keep_openers_here)(targets, cell, candidates, openers);
}

std::array<size_t, 2> keep_openers_of_children(const TargetBlocks& targets, const Cell& cell,
                                               std::span<const LiveBlock> candidates,
                                               std::array<LiveBlock*, 2> openers) {
  return HWY_DYNAMIC_DISPATCH(keep_openers_of_children_here)(targets, cell, candidates, openers);
}

}  // namespace driftwell::fmm
#endif
