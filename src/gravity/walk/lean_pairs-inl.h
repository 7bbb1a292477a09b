// The pair kernel of large runs from physics version 13 on, for sources whose single pulls are far below the field.
// It has as few operations as we know of: see journal/decisions/a-leaner-force-pass.md.
//
// With o a target and s a source, both from the centre of the target's leaf, the squared distance is
// o.o + s.s - 2 o.s, which takes four operations. With w = 1 / distance^3, the pull is o sum(w m) - sum(w m s). So a
// source leaf is first staged as s, s.s, m and m s, and then no pair needs its separation or a product with its mass.
#if defined(DRIFTWELL_GRAVITY_LEAN_PAIRS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_LEAN_PAIRS_INL_H
#undef DRIFTWELL_GRAVITY_LEAN_PAIRS_INL_H
#else
#define DRIFTWELL_GRAVITY_LEAN_PAIRS_INL_H
#endif

#include "gravity/walk/pairs-inl.h"
#include "gravity/walk/sources-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

// Turns a squared distance x into a depth, which stands for x^(-1/2), and a weight, which stands for x^(-3/2). Each
// lacks a constant factor, which makes its mean error zero over any octave of distances. Inside the spline the law is
// given a larger x, and the *overlap* times kDeepening makes up for the potential on average. Those constants were
// fitted together with the law's own errors, for a spline whose reach is kReach.
//
// The force is good to 0.2% rms, and to 0.9% at worst inside the spline. The error is taken to be a source's *load*
// over a squared distance, times kErrorInSpline for the spline's reach, or kErrorOutside for the nearest pair. If all
// pairs have about one distance, it may be the *bias* times their pull.
struct LeanLaw {
  static constexpr float kDepthUnit = 1.120011F, kWeightUnit = -2.608215F;
  static constexpr float kReach = 1.223398F, kDeepening = 0.298785F;
  static constexpr float kErrorInSpline = 5e-4F, kErrorOutside = 2e-4F, kBiasInSpline = 0.012F, kBiasOutside = 6e-3F;

  static HWY_INLINE Floats depth(Floats square) { return guess_inverse_root(square); }
  static HWY_INLINE Floats weight(Floats square, Floats depth) {
    const Floats inverse = depth * depth;
    return depth * inverse * fma(square, inverse, -1.337097F);
  }
  static HWY_INLINE Floats soften(Floats square, Floats& overlap) {
    overlap = hn::Max(fma(square, -0.497771F, 0.554529F), all(0));
    return fma(overlap, overlap, square);
  }
};

// The errors of single pairs mostly cancel, so a heavy particle counts for more than as much mass in light ones.
constexpr float kWeightOfHeaviest = 10.7F;
HWY_INLINE float load_of(const Cell& source) { return source.mass + kWeightOfHeaviest * source.heaviest; }

// A source leaf in the frame and the units of a target.
struct alignas(64) StagedLeaf {
  std::array<Lanes<float>, 3> place, moment;
  Lanes<float> square, mass;

  HWY_INLINE void stage(const Leaf& leaf, const std::array<float, 4>& centre, Floats scale, const Float3& shift) {
    DW_UNROLL for (int lane = 0; lane < kLanes; lane += kWidth) {
      const Floats masses = load(&leaf.mass[lane]);
      Floats3 s = load(leaf.offset, lane);
      DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
        s[axis] = fma(s[axis] + all(centre[axis]), scale, shift[axis]);
        store(s[axis], &place[axis][lane]);
        store(s[axis] * masses, &moment[axis][lane]);
      }
      store(dot(s, s), &square[lane]);
      store(masses, &mass[lane]);
    }
  }
};

using LeafPulls = std::array<Pull, kLanes / kWidth>;

// Sums the pulls of whole leaves on one leaf. Without `kInSpline` the law is Newton's or Plummer's.
template <bool kInSpline>
class LeanSum {
 public:
  // `centre` is that of the target, in the frame of the sources.
  HWY_INLINE LeanSum(const Rules& rules, const Cell& target, const Float3& centre) : target_(target) {
    const float size = rules.kernel_size[target.widest];
    scale_ = kInSpline ? LeanLaw::kReach / size : 1 / std::max(size, target.radius);
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) shift_[axis] = -centre[axis] * scale_;
    const float plummer_length = rules.plummer ? size * scale_ : 0;
    DW_UNROLL for (int part = 0; part < kParts; ++part) {
      const Floats3 place = scaled(load(target.leaf->offset, part * kWidth), all(scale_));
      DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
        parts_[part].slope[axis] = place[axis] * all(-2);
        parts_[part].moment[axis] = all(0);
      }
      parts_[part].square = square_of(place, all(plummer_length * plummer_length));
      parts_[part].depth = parts_[part].weight = all(0);
    }
  }

  // Adds these sources, of which there is at least one. Without the spline, a source is left out for the lanes whose
  // squared distance from one of its particles is at most `least_square(source)`, and `refuse(i, lanes)` is called.
  template <class LeastSquare, class Refuse>
  HWY_INLINE void add(const Sources& sources, List leaves, const LeastSquare& least_square, const Refuse& refuse) {
    StagedLeaf staged[2];
    const auto stage = [&](int k) DW_STAGE {
      staged[k % 2].stage(*sources.cell[leaves.items[k]]->leaf, sources.place[leaves.items[k]], all(scale_), shift_);
    };
    stage(0);
    for (unsigned k = 0; k < static_cast<unsigned>(leaves.size); ++k) {
      if (k + 1 < static_cast<unsigned>(leaves.size)) stage(k + 1);
      const Cell& source = *sources.cell[leaves.items[k]];
      const Floats factor = all(kInSpline ? source.mass * kDeepening : least_square(source) * scale_ * scale_);
      uint32_t refused = 0;
      _Pragma("GCC unroll 1") for (int part = 0; part < kParts; ++part) refused |=
          add(staged[k % 2], factor, parts_[part]) << part * kWidth;
      if (refused != 0) [[unlikely]]
        refuse(leaves.items[k], refused);
    }
  }

  // The leaf must have been one of its own sources. Takes out what each particle has added to its own potential.
  HWY_INLINE void forget_own_depths() {
    Floats overlap;
    const Floats depth = LeanLaw::depth(LeanLaw::soften(all(0), overlap));
    DW_UNROLL for (int lane = 0; lane < kLanes; lane += kWidth) {
      const Floats deepening = hn::IfThenElseZero(mask_of(kSampled >> lane), overlap * all(target_.mass * kDeepening));
      parts_[lane / kWidth].depth -= fma(depth, load(&target_.leaf->mass[lane]), deepening);
    }
  }

  HWY_INLINE void add_to(LeafPulls& pulls) const {
    DW_UNROLL for (int part = 0; part < kParts; ++part) {
      const Part& sums = parts_[part];
      pulls[part].psi = fma(sums.depth * all(LeanLaw::kDepthUnit), scale_, pulls[part].psi);
      DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
        const Floats inward = fma(sums.slope[axis], sums.weight * all(0.5F), sums.moment[axis]);
        pulls[part].outward[axis] =
            fma(inward * all(-LeanLaw::kWeightUnit), scale_ * scale_, pulls[part].outward[axis]);
      }
    }
  }

 private:
  static constexpr int kParts = kLanes / kWidth;
  // The overlap only corrects the potential, so every fourth particle stands for four. A leaf's order is random.
  static constexpr uint32_t kSampled = 0x1111;
  static constexpr float kDeepening = LeanLaw::kDeepening / std::popcount(kSampled) / LeanLaw::kDepthUnit;

  // One vector of targets, and its sums.
  struct Part {
    Floats3 slope;  // -2 o.
    Floats square;
    Floats depth, weight;
    Floats3 moment;
  };

  // `factor` multiplies the overlap, or is the least squared distance. Returns the lanes that are left out.
  static HWY_INLINE uint32_t add(const StagedLeaf& leaf, Floats factor, Part& part) {
    const Floats own = part.square, x = part.slope[0], y = part.slope[1], z = part.slope[2];
    Floats depths = part.depth, weights = part.weight, mx = part.moment[0], my = part.moment[1], mz = part.moment[2];
    Floats square[kLanes], depth[kLanes], weight[kLanes], overlaps = all(0), nearest = all(INFINITY);
    for_particles_in_stages<kWidth == kLanes ? 2 : 1>(
        [&](int j) DW_STAGE {
          square[j] =
              fma(x, leaf.place[0][j], fma(y, leaf.place[1][j], fma(z, leaf.place[2][j], own + all(leaf.square[j]))));
          compute_now(square[j]);
        },
        [&](int j) DW_STAGE {
          if constexpr (kInSpline) {
            Floats overlap;
            square[j] = LeanLaw::soften(square[j], overlap);
            if (kSampled >> j & 1) overlaps = j == 0 ? overlap : overlaps + overlap;
            compute_now(overlaps);
          } else {
            nearest = j == 0 ? square[j] : hn::Min(nearest, square[j]);
            compute_now(nearest);
          }
          depth[j] = LeanLaw::depth(square[j]);
          compute_now(depth[j]);
        },
        [&](int j) DW_STAGE {
          weight[j] = LeanLaw::weight(square[j], depth[j]);
          depths = fma(depth[j], leaf.mass[j], depths);
          compute_now(depths, weight[j]);
        },
        [&](int j) DW_STAGE {
          weights = fma(weight[j], leaf.mass[j], weights);
          mx = fma(weight[j], leaf.moment[0][j], mx);
          my = fma(weight[j], leaf.moment[1][j], my);
          mz = fma(weight[j], leaf.moment[2][j], mz);
          compute_now(weights, mx, my, mz);
        });
    if (kInSpline) depths = fma(overlaps, factor, depths);
    const Mask is_close = nearest <= factor;
    const uint32_t refused = kInSpline ? 0 : bits_of(is_close);
    if (refused != 0) [[unlikely]] {
      depths = hn::IfThenElse(is_close, part.depth, depths);
      weights = hn::IfThenElse(is_close, part.weight, weights);
      mx = hn::IfThenElse(is_close, part.moment[0], mx);
      my = hn::IfThenElse(is_close, part.moment[1], my);
      mz = hn::IfThenElse(is_close, part.moment[2], mz);
    }
    part.depth = depths;
    part.weight = weights;
    part.moment[0] = mx;
    part.moment[1] = my;
    part.moment[2] = mz;
    return refused;
  }

  const Cell& target_;
  float scale_;  // Of all lengths.
  Float3 shift_;
  Part parts_[kParts];
};

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
