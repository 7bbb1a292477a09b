// The forces of one leaf's particles on another's (P2P).
#if defined(DRIFTWELL_GRAVITY_PAIRS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_PAIRS_INL_H
#undef DRIFTWELL_GRAVITY_PAIRS_INL_H
#else
#define DRIFTWELL_GRAVITY_PAIRS_INL_H
#endif

#include <atomic>

#include "gravity/tree/leaf.h"
#include "gravity/walk/pipeline-inl.h"
#include "gravity/walk/softening-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

// Sums for one vector of particles.
struct Pull {
  Floats psi;
  Floats3 outward;  // Minus the acceleration.

  HWY_INLINE void operator+=(const Pull& other) {
    psi += other.psi;
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) outward[axis] += other.outward[axis];
  }
  HWY_INLINE void clear(Mask lanes) {
    psi = hn::IfThenZeroElse(lanes, psi);
    DW_UNROLL for (Floats& component : outward) component = hn::IfThenZeroElse(lanes, component);
  }
};

HWY_INLINE Floats3 from_particle(const Leaf& leaf, int j, const Floats3& offset) {
  return {offset[0] - all(leaf.offset[0][j]), offset[1] - all(leaf.offset[1][j]), offset[2] - all(leaf.offset[2][j])};
}

HWY_INLINE Floats square_of(const Floats3& d, Floats plus) {
  return fma(d[0], d[0], fma(d[1], d[1], fma(d[2], d[2], plus)));
}

// The fast kernel gives a pair the Newtonian force of a larger squared distance, r^2 + c. For Plummer's kernel c is the
// square of its length. For the spline, with s = max(0, 1 - r^2 / h^2), c = h^2 s^4 P(s): a minimax fit, good to 5e-4.
// Outside the spline c is exactly 0, so skipping it where no lane needs it changes no bit.
class FastKernel {
 public:
  HWY_INLINE FastKernel(const Rules& rules, float size)
      : plummer_square_(all(rules.plummer ? size * size : 0)),
        spline_square_(all(rules.plummer ? 0 : size * size * 1.001F)),  // With room for the rounding of s.
        slope_(all(-1 / (size * size))) {
    constexpr std::array<float, 5> kFit{0.46684995F, 0.75201285F, -3.1597538F, 3.302342F, -1.1550126F};
    DW_UNROLL for (int i = 0; i < 5; ++i) fit_[i] = all(kFit[i] * size * size);
  }

  // Adds to `pull` in units of kInverseRootCubedUnit. `offset` is from the centre of the source. A leaf that acts on
  // itself gives the first of its lanes in `own_lane`. Returns the least square of a distance: see `is_within`.
  template <bool kSelf>
  HWY_INLINE Floats add(const Cell& source, const Floats3& offset, int own_lane, Pull& pull) const {
    const Leaf& leaf = *source.leaf;
    // Whether a group needs the spline is hard to predict, so that is found for all before the first branch.
    Floats square[kLanes], nearest;
    bool is_inside[kLanes / kTogether];
    DW_UNROLL for (int first = 0; first < kLanes; first += kTogether) {
      Floats least;
      DW_UNROLL for (int j = first; j < first + kTogether; ++j) {
        const Floats3 d = from_particle(leaf, j, offset);
        square[j] = square_of(d, plummer_square_);
        // A particle has no mass for itself, so any distance will do that spares the spline.
        if (kSelf) square[j] = hn::IfThenElse(mask_of(1U << j >> own_lane), all(kBeyondTheGrid), square[j]);
        least = j == first ? square[j] : hn::Min(least, square[j]);
      }
      nearest = first == 0 ? least : hn::Min(nearest, least);
      is_inside[first / kTogether] = !hn::AllFalse(kFloats, least < spline_square_);
    }
    // The separations are quicker to work out again than to keep, and this stops the compiler from keeping them.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    DW_UNROLL for (int first = 0; first < kLanes; first += kTogether) {
      if (is_inside[first / kTogether]) {
        DW_UNROLL for (int j = first; j < first + kTogether; ++j) {
          add_pair(mass_of<kSelf>(leaf, j, own_lane), from_particle(leaf, j, offset), soften(square[j]), pull);
        }
      } else {
        DW_UNROLL for (int j = first; j < first + kTogether; ++j) {
          add_pair(mass_of<kSelf>(leaf, j, own_lane), from_particle(leaf, j, offset), {square[j], square[j]}, pull);
        }
      }
    }
    return nearest;
  }

  // The same bits as `add<false>`, and sooner if most pairs lie inside the spline.
  HWY_INLINE Floats add_inside(const Cell& source, const Floats3& offset, Pull& pull) const {
    const Leaf& leaf = *source.leaf;
    Floats square[kLanes], strength[kLanes], nearest = all(INFINITY);
    Softened softened[kLanes];
    for_particles_in_stages(
        [&](int j) DW_STAGE {
          square[j] = square_of(from_particle(leaf, j, offset), plummer_square_);
          compute_now(square[j]);
        },
        [&](int j) DW_STAGE {
          nearest = hn::Min(nearest, square[j]);
          softened[j] = soften(square[j]);
          compute_now(nearest, softened[j].for_force, softened[j].for_potential);
        },
        [&](int j) DW_STAGE {
          strength[j] = times_inverse_root_cubed(all(leaf.mass[j]), softened[j].for_force);
          compute_now(strength[j]);
        },
        [&](int j) DW_STAGE {
          add_pull(strength[j], from_particle(leaf, j, offset), softened[j].for_potential, pull);
          compute_now(pull.psi, pull.outward[0], pull.outward[1], pull.outward[2]);
        });
    return nearest;
  }

  // Whether a square from this kernel, which includes Plummer's length, may stand for a true one below `limit`.
  HWY_INLINE Mask is_within(Floats square, Floats limit) const {
    return square < fma(plummer_square_, 1.00001F, limit);
  }

 private:
  static constexpr float kBeyondTheGrid = 0x1p54F;  // A squared distance.
  static constexpr int kTogether = 4;               // Sources that share one test for the spline.

  struct Softened {  // Squared distances.
    Floats for_force;
    Floats for_potential;
  };

  template <bool kSelf>
  static HWY_INLINE Floats mass_of(const Leaf& leaf, int j, int own_lane) {
    return kSelf ? hn::IfThenZeroElse(mask_of(1U << j >> own_lane), all(leaf.mass[j])) : all(leaf.mass[j]);
  }

  static HWY_INLINE void add_pull(Floats strength, const Floats3& d, Floats for_potential, Pull& pull) {
    pull.psi = fma(strength, for_potential, pull.psi);
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) pull.outward[axis] = fma(strength, d[axis], pull.outward[axis]);
  }

  static HWY_INLINE void add_pair(Floats mass, const Floats3& d, const Softened& square, Pull& pull) {
    add_pull(times_inverse_root_cubed(mass, square.for_force), d, square.for_potential, pull);
  }

  // The potential is the force's factor times r^2 + c (a + b s), which is a fit to 5e-4 as well.
  HWY_INLINE Softened soften(Floats square) const {
    const Floats s = hn::Max(fma(square, slope_, 1.F), all(0)), s2 = s * s;
    const Floats c = s2 * s2 * fma(fma(fma(fma(s, fit_[4], fit_[3]), s, fit_[2]), s, fit_[1]), s, fit_[0]);
    return {square + c, fma(c, fma(s, -0.23555776F, 1.50822995F), square)};
  }

  Floats plummer_square_;
  Floats spline_square_;
  Floats slope_;
  std::array<Floats, 5> fit_;
};

// No pair is blurred whose squared distance is over this, however that was rounded.
inline float clear_of_blur(float radii) {
  const float blur = 1.01F * kBlur * radii;
  return blur * blur;
}

// Whether some pair is too close for float offsets of this size. `offset` is from the centre of the source.
HWY_NOINLINE inline bool has_blurred_pair(const Rules& rules, const Cell& target, const Cell& source,
                                          const Float3& offset) {
  const float blur = kBlur * (target.radius + source.radius);
  Floats least = all(INFINITY);
  for (int lane = 0; lane < kLanes; lane += kWidth) {
    const Floats3 position = load(target.leaf->offset, lane);
    for (int j = 0; j < source.count; ++j) {
      Floats3 d;
      DW_UNROLL for (int axis = 0; axis < 3; ++axis) d[axis] =
          position[axis] + all(offset[axis] - source.leaf->offset[axis][j]);
      const uint32_t same = source.leaf == target.leaf && !rules.blurs_itself ? 1U << j | ~0U << target.count : 0;
      least = hn::Min(least, hn::IfThenElse(mask_of(same >> lane), all(INFINITY), dot(d, d)));
    }
  }
  return !hn::AllFalse(kFloats, least < all(blur * blur));
}

// The slow way: the kernel itself, and each separation from the integers if the leaves' offsets are too coarse.
HWY_NOINLINE inline void add_exact_pairs(const Rules& rules, const Cell& target, const Cell& source, int lane,
                                         Pull& pull) {
  const float size = rules.kernel_size[std::max(target.widest, source.widest)];
  const Float3 offset = separation(source.centre, target.centre);
  const bool coarse = target.radius + source.radius >= kWideRadius;
  const bool fits_32_bits = norm(offset) + target.radius + source.radius < kHugeRadius;
  std::array<Lanes<int64_t>, 3> to, from;
  std::array<Lanes<int32_t>, 3> low_bits;
  for (int axis = 0; coarse && axis < 3; ++axis) {
    to[axis] = exact_positions(target, axis);
    from[axis] = exact_positions(source, axis);
    for (int i = 0; i < kLanes; ++i) low_bits[axis][i] = static_cast<int32_t>(to[axis][i]);
  }
  for (int j = 0; j < source.count; ++j) {
    Floats3 d;
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
      if (!coarse) {
        d[axis] = load(&target.leaf->offset[axis][lane]) + all(offset[axis] - source.leaf->offset[axis][j]);
      } else if (fits_32_bits) {
        const Ints steps = load(&low_bits[axis][lane]) - all_ints(static_cast<int32_t>(from[axis][j]));
        d[axis] = hn::ConvertTo(kFloats, steps) * all(kGridStep);
      } else {
        d[axis] = load(&detail::offsets_from<false>(from[axis][j], to[axis])[lane]);
      }
    }
    const Radial radial = soften(rules, d, all(size));
    const Mask itself = mask_of(source.leaf == target.leaf ? 1U << j >> lane : 0);
    const Floats weight = hn::IfThenZeroElse(itself, radial.inverse_length * all(source.leaf->mass[j]));
    const Floats strength = hn::Neg(weight * radial.inverse_length * radial.g[1]);
    pull.psi = fma(weight, radial.g[0], pull.psi);
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) pull.outward[axis] =
        fma(strength, radial.direction[axis], pull.outward[axis]);
  }
}

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
