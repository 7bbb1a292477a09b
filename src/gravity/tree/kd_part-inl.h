// The particles of one k-d cell as columns of 32-bit integers, and the SIMD loops that measure and split them.
#if defined(DRIFTWELL_GRAVITY_KD_PART_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_KD_PART_INL_H
#undef DRIFTWELL_GRAVITY_KD_PART_INL_H
#else
#define DRIFTWELL_GRAVITY_KD_PART_INL_H
#endif

#include <optional>
#include <utility>

#include "gravity/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

// Each column has room for 16 more.
struct Part {
  std::array<int32_t*, 4> columns;  // x, y, z and the index in the bucket.
  int count;
  int shift;    // The low bits that the coordinates have lost.
  float width;  // No less than the real one.
  int level;    // The first of KdMemory::levels that is free.

  const int32_t* index() const { return columns[3]; }
};

struct Interval {
  int32_t low;
  int32_t high;
};

// Keys below the pivot go left.
struct Split {
  const int32_t* keys;
  int32_t pivot;
};

HWY_INLINE int longest_axis(const Part& part, Interval& range) {
  const int last = (part.count - 1) / kWidth * kWidth;
  const auto in_last = hn::FirstN(kInts, part.count - last);
  Interval ranges[3];
  DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
    const int32_t* column = part.columns[axis];
    Ints low = hn::IfThenElse(in_last, load(column + last), all_ints(column[0])), high = low;
    for (int i = 0; i < last; i += kWidth) {
      low = hn::Min(low, load(column + i));
      high = hn::Max(high, load(column + i));
    }
    ranges[axis] = {hn::GetLane(hn::MinOfLanes(kInts, low)), hn::GetLane(hn::MaxOfLanes(kInts, high))};
  }
  const int32_t x = ranges[0].high - ranges[0].low, y = ranges[1].high - ranges[1].low;
  const int longest = ranges[2].high - ranges[2].low > std::max(x, y) ? 2 : y > x;
  range = ranges[longest];
  return longest;
}

HWY_INLINE Ints one_more_if(hn::Mask<decltype(kInts)> chosen, Ints counts) {
  return kWidth == kLanes ? hn::IfThenElse(chosen, counts + all_ints(1), counts)
                          : counts - hn::VecFromMask(kInts, chosen);
}

HWY_INLINE int count_below(const int32_t* keys, int count, int32_t pivot) {
  size_t below = 0;
  for (int i = 0; i < count; i += kWidth) below += hn::CountTrue(kInts, load(keys + i) < all_ints(pivot));
  return static_cast<int>(below);
}

// The least of 32 keys that has 16 or more below it. Ranking them all takes no branch, and less time than a search.
HWY_INLINE int32_t pivot_between_two_leaves(const int32_t* keys) {
  constexpr int kVectors = 2 * kLanes / kWidth;
  Ints below[kVectors], least = all_ints(INT32_MAX);
  DW_UNROLL for (Ints& count : below) count = all_ints(0);
  _Pragma("GCC unroll 4") for (int j = 0; j < 2 * kLanes; ++j) {
    DW_UNROLL for (int i = 0; i < kVectors; ++i) below[i] =
        one_more_if(all_ints(keys[j]) < load(keys + i * kWidth), below[i]);
  }
  DW_UNROLL for (int i = 0; i < kVectors; ++i) least =
      hn::IfThenElse(below[i] < all_ints(kLanes), least, hn::Min(least, load(keys + i * kWidth)));
  return hn::GetLane(hn::MinOfLanes(kInts, least));
}

inline std::optional<Split> split_at_gap(const int32_t* keys, int count, Interval range) {
  const int32_t half = (range.high - range.low) / 2, middle = range.low + half;
  int32_t below = range.low, above = range.high;
  for (int i = 0; i < count; ++i) {
    below = std::max(below, keys[i] <= middle ? keys[i] : range.low);
    above = std::min(above, keys[i] > middle ? keys[i] : range.high);
  }
  return above - below > half ? std::optional(Split{keys, above}) : std::nullopt;
}

// Leaves the left side in `part`, and returns the right side in the memory of `right`.
HWY_INLINE Part partition(Part& part, const Split split, Part right) {
  const std::array<int32_t*, 4> from = part.columns, to = right.columns;
  int left_count = 0;
  for (int i = 0, count = part.count; i < count; i += kWidth) {
    const auto goes_left = load(split.keys + i) < all_ints(split.pivot);
    const int before = std::exchange(left_count, left_count + static_cast<int>(hn::CountTrue(kInts, goes_left)));
    Ints values[4];  // Loaded first, so that no load waits to learn where a store went.
    DW_UNROLL for (int column = 0; column < 4; ++column) values[column] = load(from[column] + i);
    DW_UNROLL for (int column = 0; column < 4; ++column) append(values[column], goes_left, from[column] + before);
    DW_UNROLL for (int column = 0; column < 4; ++column)
        append(values[column], hn::Not(goes_left), to[column] + (i - before));
  }
  right.count = part.count - left_count;
  right.shift = part.shift;
  right.width = part.width;
  part.count = left_count;
  part.level = right.level;
  return right;
}

HWY_INLINE Ints scrambled(const int32_t* values, uint32_t odd_factor) {
  const hn::RebindToUnsigned<decltype(kInts)> unsigned_lanes;
  return hn::BitCast(kInts, hn::BitCast(unsigned_lanes, load(values)) * hn::Set(unsigned_lanes, odd_factor));
}

// For each of at most 16 particles, how many have a lower hash of their coordinates.
HWY_INLINE Lanes<int32_t> ranks_by_hash(const Part& part) {
  Lanes<int32_t> hash, rank;
  for (int i = 0; i < kLanes; i += kWidth) {
    const Ints sum = load(part.columns[0] + i) ^ scrambled(part.columns[1] + i, 0x2545f491) ^
                     scrambled(part.columns[2] + i, 0x9e3779b1);
    store(hn::IfThenElse(counting_from(i) < all_ints(part.count), sum, all_ints(INT32_MAX)), &hash[i]);
  }
  for (int i = 0; i < kLanes; i += kWidth) {
    Ints below = all_ints(0);
    DW_UNROLL for (const int32_t other : hash) below = one_more_if(all_ints(other) < load(&hash[i]), below);
    store(below, &rank[i]);
  }
  return rank;
}

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
