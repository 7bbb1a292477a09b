// Pair kernels for a source leaf whose single pulls are far below the field, so that each may err by a percent.
// Multiplications limit a kernel's speed. These need 11 or 12 for a pair, where the fast kernel needs 13 or 22.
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
  HWY_INLINE RoughSum() : sum_{all(0), {all(0), all(0), all(0)}} {}

  HWY_INLINE void add(float mass, const Floats3& d, Floats square) {
    const Floats guess = guess_inverse_root(square), inverse = guess * guess, depth = guess * all(mass);
    const Floats strength = depth * inverse * fma(square, inverse, -1.337097F);
    sum_.psi += depth;
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) sum_.outward[axis] = fma(strength, d[axis], sum_.outward[axis]);
  }

  // In the units of the fast kernel. The separations were multiplied by `scale`.
  HWY_INLINE Pull total(float scale = 1) const {
    return {sum_.psi * all(kPotentialUnit * scale), scaled(sum_.outward, all(kForceUnit * scale * scale))};
  }

  static constexpr float kPotentialUnit = 1.1200113F / kInverseRootCubedUnit;

 private:
  static constexpr float kForceUnit = -2.6082046F / kInverseRootCubedUnit;

  Pull sum_;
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
    const Leaf& leaf = *source.leaf;
    RoughSum sum;
    Floats nearest = all(INFINITY);
    _Pragma("GCC unroll 2") for (int first = 0; first < kLanes; first += kAbreast) {
      Floats3 d[kAbreast];
      Floats square[kAbreast];
      DW_UNROLL for (int j = 0; j < kAbreast; ++j) {
        square[j] = all(plummer_square_);
        DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
          d[j][axis] = offset[axis] - all(leaf.offset[axis][first + j]);
          square[j] = fma(d[j][axis], d[j][axis], square[j]);
        }
      }
      DW_UNROLL for (int j = 0; j < kAbreast; ++j) {
        nearest = hn::Min(nearest, square[j]);
        sum.add(leaf.mass[first + j], d[j], square[j]);
      }
    }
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

// With a fitted unit of length, the spline's force is within 3% of Newton's at the squared distance r^2 + t^2, where
// t = max(0, kEdge - r^2).
class RoughSpline {
 public:
  // In kernel sizes. The errors cancel only over a whole kernel, and a smaller leaf meets just its inside as pairs.
  static constexpr float kLeastRadius = 0.6F;

  HWY_INLINE RoughSpline(float size, float tolerance)
      : scale_(kSize / size), most_mass_(tolerance * size * size / kError), most_radii_(size / kBlur) {}

  HWY_INLINE bool suits(const Cell& target, const Cell& source) const {
    return source.mass < most_mass_ && source.widest <= target.widest && target.radius + source.radius < most_radii_;
  }

  // `offset` is from the centre of the source.
  HWY_INLINE Pull pull_of(const Cell& source, const Floats3& offset) const {
    const Leaf& leaf = *source.leaf;
    alignas(64) std::array<Lanes<float>, 3> from;
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
      DW_UNROLL for (int j = 0; j < kLanes; j += kWidth)
          store(load(&leaf.offset[axis][j]) * all(scale_), &from[axis][j]);
    }
    const Floats3 to = scaled(offset, all(scale_));
    RoughSum sum;
    Floats overlap = all(0);
    _Pragma("GCC unroll 2") for (int first = 0; first < kLanes; first += kAbreast) {
      Floats3 d[kAbreast];
      Floats square[kAbreast];
      DW_UNROLL for (int j = 0; j < kAbreast; ++j) {
        DW_UNROLL for (int axis = 0; axis < 3; ++axis) d[j][axis] = to[axis] - all(from[axis][first + j]);
        square[j] = dot(d[j], d[j]);
      }
      DW_UNROLL for (Floats& each : square) {
        const Floats t = all(kEdge) - hn::Min(each, all(kEdge));
        overlap += t;
        each = fma(t, t, each);
      }
      DW_UNROLL for (int j = 0; j < kAbreast; ++j) sum.add(leaf.mass[first + j], d[j], square[j]);
    }
    Pull pull = sum.total(scale_);
    pull.psi = fma(overlap, deepening(source), pull.psi);
    return pull;
  }

  // What `pull_of` a leaf on itself gives its particles of their own potential.
  HWY_INLINE Floats own_psi(const Cell& cell, int lane) const {
    const Floats depth = guess_inverse_root(all(kEdge * kEdge)) * load(&cell.leaf->mass[lane]);
    return fma(depth, RoughSum::kPotentialUnit * scale_, kEdge * deepening(cell));
  }

 private:
  static constexpr float kSize = 0.5908205F;  // The spline's reach in that unit.
  static constexpr float kEdge = 0.2659728F;
  static constexpr float kError = 0.0025F;  // Over the mass of a leaf, divided by the square of the spline's reach.

  // The spline's potential is deeper than Newton's at that distance. This times t makes up for it on average.
  HWY_INLINE float deepening(const Cell& source) const {
    return source.mass * (1.3048918F / kInverseRootCubedUnit / kLanes * scale_);
  }

  float scale_;
  float most_mass_;
  float most_radii_;
};

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
