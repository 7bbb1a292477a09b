// The forces of whole leaves on single particles of a target leaf: on those that refuse the source's multipole. Here
// the lanes hold sources. Each target particle has 16 partial sums, whatever the width of a vector, and they are added
// in one fixed order at the end.
#if defined(DRIFTWELL_GRAVITY_SINGLE_PAIRS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_SINGLE_PAIRS_INL_H
#undef DRIFTWELL_GRAVITY_SINGLE_PAIRS_INL_H
#else
#define DRIFTWELL_GRAVITY_SINGLE_PAIRS_INL_H
#endif

#include "gravity/walk/pairs-inl.h"
#include "gravity/walk/sources-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

class SinglePairs {
 public:
  HWY_INLINE SinglePairs(const Rules& rules, const Cell& target) : rules_(rules), target_(target) {}

  // Adds the single list, for the particles in `sources.far`. Returns whether all pairs were clear of the blur.
  HWY_INLINE bool add(const Sources& sources) {
    for (size_t i = 0; i < sums_.size(); i += kWidth) store(all(0), &sums_[i]);
    bool is_clear = true;
    for (std::span<const int32_t> rest = sources.single_list; !rest.empty();) {
      const Batch batch = take_batch(sources, rest);
      is_clear &= add_batch(batch);
    }
    fold<kAllSums / 2>(sums_.data(), offsets_[0].data());
    fold<kAllSums / 4>(offsets_[0].data(), sums_.data());
    fold<kAllSums / 8>(sums_.data(), offsets_[0].data());
    fold<kAllSums / 16>(offsets_[0].data(), sums_.data());
    return is_clear;
  }

  // After `add`, in units of kInverseRootCubedUnit.
  HWY_INLINE Pull total(int lane) const { return load_pull(&sums_[lane], kLanes); }

 private:
  static constexpr int kMostInBatch = 32;
  static constexpr int kStride = kLanes * kLanes, kAllSums = 4 * kStride;
  // In a leaf of fewer kernel sizes than this, so many pairs need the spline that it is quicker to give it to all.
  static constexpr float kDenseRadius = 3;

  // Sources whose pairs have one kernel.
  struct Batch {
    int softening;
    int meetings = 0;
    float blur = 0;  // The greatest `clear_of_blur`.
  };

  static HWY_INLINE Pull load_pull(const float* from, int stride) {
    return {load(from), {load(from + stride), load(from + 2 * stride), load(from + 3 * stride)}};
  }

  template <int kCount>
  static HWY_INLINE void fold(const float* HWY_RESTRICT from, float* HWY_RESTRICT to) {
    DW_VECTOR_LOOP for (int i = 0; i < kCount; ++i) to[i] = from[2 * i] + from[2 * i + 1];
  }

  HWY_INLINE Batch take_batch(const Sources sources, std::span<const int32_t>& rest) {
    const auto softening_of = [&](int32_t i) { return std::max(target_.widest, sources.cell[i]->widest); };
    Batch batch{softening_of(rest[0])};
    const int most = std::min(kMostInBatch, static_cast<int>(rest.size()));
    const bool mixed = rules_.mixed;
    const Leaf& own = *target_.leaf;
    float radius = 0;
    int taken = 0;
    for (; taken < most && (!mixed || softening_of(rest[taken]) == batch.softening); ++taken) {
      const int32_t i = rest[taken];
      const uint32_t refusing = sources.far[i];
      leaves_[taken] = sources.cell[i]->leaf;
      radius = std::max(radius, sources.cell[i]->radius);
      DW_UNROLL for (int lane = 0; lane < kLanes; lane += kWidth) {
        const int place = taken * kLanes + lane;
        const Floats3 d = sources.separation(i, load(own.offset, lane), kGridStep);
        DW_UNROLL for (int axis = 0; axis < 3; ++axis) store(d[axis], &offsets_[axis][place]);
        batch.meetings +=
            append(counting_from(place), hn::RebindMask(kInts, mask_of(refusing >> lane)), &meetings_[batch.meetings]);
      }
    }
    batch.blur = clear_of_blur(target_.radius + radius);
    rest = rest.subspan(taken);
    return batch;
  }

  HWY_NOINLINE bool add_batch(const Batch batch) {
    const float size = rules_.kernel_size[batch.softening];
    const FastKernel kernel(rules_, size);
    const Floats close = all(!rules_.plummer && target_.radius < kDenseRadius * size ? INFINITY : batch.blur);
    Floats nearest = all(INFINITY);
    for (const uint32_t place : std::span(meetings_).first(batch.meetings)) {
      const Leaf& leaf = *leaves_[place / kLanes];
      const Floats3 offset{all(offsets_[0][place]), all(offsets_[1][place]), all(offsets_[2][place])};
      DW_UNROLL for (int lane = 0; lane < kLanes; lane += kWidth) {
        float* sums = &sums_[place % kLanes * kLanes] + lane;
        Pull pull = load_pull(sums, kStride);
        kernel.add_to_one(leaf, lane, offset, close, nearest, pull);
        store(pull.psi, sums);
        DW_UNROLL for (int axis = 0; axis < 3; ++axis) store(pull.outward[axis], sums + (axis + 1) * kStride);
      }
    }
    return hn::AllFalse(kFloats, kernel.is_within(nearest, all(batch.blur)));
  }

  const Rules& rules_;
  const Cell& target_;
  alignas(64) std::array<float, kAllSums> sums_;  // By the part of a Pull, the target particle and the source's lane.
  // A meeting is of one source and one particle, and is named by its place here. Also room for `fold`.
  std::array<std::array<float, kMostInBatch * kLanes>, 3> offsets_;
  static_assert(kMostInBatch * kLanes >= kAllSums / 2);
  std::array<int32_t, kMostInBatch * kLanes> meetings_;
  std::array<const Leaf*, kMostInBatch> leaves_;
};

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
