// Pair kernels for a source leaf whose single pulls are far below the field, so that each may err by a percent.
// Multiplications limit a kernel's speed. These need 11 or 13 for a pair, where the fast kernel needs 13 or 22.
// Only physics versions 10 to 12 have them. Later ones have that of lean_pairs-inl.h.
#if defined(DRIFTWELL_GRAVITY_ROUGH_PAIRS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_ROUGH_PAIRS_INL_H
#undef DRIFTWELL_GRAVITY_ROUGH_PAIRS_INL_H
#else
#define DRIFTWELL_GRAVITY_ROUGH_PAIRS_INL_H
#endif

#include "gravity/walk/pairs-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

// Sums Newtonian pairs, each with a force that is good to 0.54% and a potential that is good to 4%. Over any octave of
// distances, both errors have a mean of zero.
class RoughSum {
 public:
  HWY_INLINE RoughSum() : psi_(all(0)), inward_{all(0), all(0), all(0)} {}

  // `offset` is from the centre of the source. Each squared distance is `soften` of the true one plus `least_square`.
  // The pulls are weights times separations. Summing the weights and the weighted places apart keeps no separation.
  template <class Soften>
  HWY_INLINE void add(const Leaf& leaf, const Floats3& offset, Floats least_square, const Soften& soften) {
    Floats square[kLanes], guess[kLanes], weight[kLanes], weights = all(0);
    for_particles_in_stages(
        [&](int j) DW_STAGE {
          square[j] = square_of(from_particle(leaf, j, offset), least_square);
          compute_now(square[j]);
        },
        [&](int j) DW_STAGE {
          square[j] = soften(square[j]);
          guess[j] = guess_inverse_root(square[j]);
          compute_now(guess[j]);
        },
        [&](int j) DW_STAGE {
          const Floats inverse = guess[j] * guess[j], depth = guess[j] * all(leaf.mass[j]);
          weight[j] = depth * inverse * fma(square[j], inverse, -1.337097F);
          psi_ += depth;
          compute_now(psi_, weight[j]);
        },
        [&](int j) DW_STAGE {
          weights -= weight[j];
          DW_UNROLL for (int axis = 0; axis < 3; ++axis) inward_[axis] =
              fma(weight[j], leaf.offset[axis][j], inward_[axis]);
          compute_now(weights, inward_[0], inward_[1], inward_[2]);
        });
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) inward_[axis] = fma(weights, offset[axis], inward_[axis]);
  }

  HWY_INLINE void deepen(Floats amount, float factor) { psi_ = fma(amount, factor, psi_); }

  // In the units of the fast kernel.
  HWY_INLINE Pull total() const { return {psi_ * all(kPotentialUnit), scaled(inward_, all(kForceUnit))}; }

  static constexpr float kPotentialUnit = 1.1200113F / kInverseRootCubedUnit;

 private:
  static constexpr float kForceUnit = 2.6082046F / kInverseRootCubedUnit;

  Floats psi_;
  Floats3 inward_;
};

// For pairs outside the spline, and for Plummer's kernel.
class RoughNewton {
 public:
  HWY_INLINE RoughNewton(const Rules& rules, float size, float tolerance)
      : plummer_square_(rules.plummer ? size * size : 0),
        spline_square_(rules.plummer ? 0 : size * size),
        square_per_mass_(kError / tolerance) {}

  // `offset` is from the centre of the source. The result is void in the lanes that come `too_close` to a particle.
  HWY_INLINE Pull pull_of(const Cell& source, const Floats3& offset, float blur_square, Mask& too_close) const {
    RoughSum sum;
    Floats nearest = all(INFINITY);
    sum.add(*source.leaf, offset, all(plummer_square_), [&](Floats square) DW_STAGE {
      nearest = hn::Min(nearest, square);
      compute_now(nearest);
      return square;
    });
    too_close = nearest <= all(std::max({spline_square_, blur_square, source.mass * square_per_mass_}));
    return sum.total();
  }

 private:
  static constexpr float kError =
      1.25e-3F;  // Over the pull of the whole leaf from the distance of its nearest particle.

  float plummer_square_;
  float spline_square_;
  float square_per_mass_;
};

// The spline's force is within 3% of Newton's at the squared distance r^2 + t^2, with t = max(0, kEdge - kSlope r^2) in
// units of its reach.
class RoughSpline {
 public:
  // In kernel sizes. The errors cancel only over a whole kernel, and a smaller leaf meets just its inside as pairs.
  static constexpr float kLeastRadius = 0.6F;

  HWY_INLINE RoughSpline(float size, float tolerance)
      : edge_(kEdge * size),
        slope_(-kSlope / size),
        deepening_(kDeepening / kLanes / (size * size)),
        most_mass_(tolerance * size * size / kError),
        most_radii_(size / kBlur) {}

  HWY_INLINE bool suits(const Cell& target, const Cell& source) const {
    return source.mass < most_mass_ && source.widest <= target.widest && target.radius + source.radius < most_radii_;
  }

  // `offset` is from the centre of the source.
  HWY_INLINE void add(const Cell& source, const Floats3& offset, RoughSum& sum) const {
    Floats overlap = all(0);
    sum.add(*source.leaf, offset, all(0), [&](Floats square) DW_STAGE {
      const Floats t = hn::Max(fma(square, slope_, edge_), all(0));
      overlap += t;
      compute_now(overlap);
      return fma(t, t, square);
    });
    sum.deepen(overlap, source.mass * deepening_);
  }

  // What a leaf that acts on itself gives its particles of their own potential, in the units of the fast kernel.
  HWY_INLINE Floats own_psi(const Cell& cell, int lane) const {
    const Floats depth = guess_inverse_root(all(edge_ * edge_));
    return fma(depth, load(&cell.leaf->mass[lane]), edge_ * cell.mass * deepening_) * all(RoughSum::kPotentialUnit);
  }

 private:
  static constexpr float kSlope = 0.5908205F;
  static constexpr float kEdge = 0.2659728F / kSlope;
  // The spline's potential is deeper than Newton's at that distance. This times t makes up for it on average.
  static constexpr float kDeepening = 1.3048918F * kSlope * kSlope / kInverseRootCubedUnit / RoughSum::kPotentialUnit;
  static constexpr float kError = 0.0025F;  // Over the mass of a leaf, divided by the square of the spline's reach.

  float edge_;
  float slope_;
  float deepening_;
  float most_mass_;
  float most_radii_;
};

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
