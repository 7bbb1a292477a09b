// Tells from a leaf's finished forces whether their pulls all but cancel, so that it needs a second walk, and how far
// they can be trusted.
#if defined(DRIFTWELL_GRAVITY_WEAK_FIELDS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_WEAK_FIELDS_INL_H
#undef DRIFTWELL_GRAVITY_WEAK_FIELDS_INL_H
#else
#define DRIFTWELL_GRAVITY_WEAK_FIELDS_INL_H
#endif

#include "gravity/walk/particles-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

// Each walk of a leaf alone has this share of the tolerance of the one before. The last is the first that falls below
// this share of the sum of the pulls, where the rounding of each pull to a float matters more.
constexpr float kRefinement = 0x1p-5F;
constexpr float kFinestShareOfPulls = 0x1p-32F;
constexpr float kCoarsening = 4;
constexpr float kMildCancellation = 32;  // With pulls of up to this many times the field, the first walk is enough.
// The error of such a walk, as measured inside shells: that from rounding, over the root of the summed squares of its
// terms, and that from its multipoles, over its tolerance.
constexpr double kRoundingOfATerm = 0x1p-23;
constexpr double kErrorOverTolerance = 12;
constexpr double kErrorOfFastPairs = 1e-4;           // Over the sum of the sizes of their pulls.
constexpr int kFewestToShowANucleus = 6;             // The pairs of fewer particles have too few directions.
constexpr float kLeastInnerShareInANucleus = 0.05F;  // Of the pulls, from inside the softening.
constexpr float kWidestNucleus = 3;                  // In kernel sizes.
// A shared walk sums in floats, whose rounding is about this share of the sum of the pulls.
constexpr float kRoundingOfASharedWalk = 0x1p-18F;

inline double length_at(const LeafForces& forces, int i) {
  const double x = forces[0][i], y = forces[1][i], z = forces[2][i];
  return std::sqrt(x * x + y * y + z * z);
}

// The harmonic mean of the sizes of the accelerations, so that an error over it is the mean of the relative errors.
inline float typical_field(const Cell& leaf, const LeafForces& forces) {
  double sum = 0;
  for (int i = 0; i < leaf.count; ++i) sum += 1 / length_at(forces, i);
  return static_cast<float>(leaf.count / sum);
}

inline float weakest_field(const Cell& leaf, const LeafForces& forces) {
  double least = INFINITY;
  for (int i = 0; i < leaf.count; ++i) least = std::min(least, length_at(forces, i));
  return static_cast<float>(least);
}

// Whether each acceleration has a component above `least`, so that the weakest field is above it too.
HWY_INLINE bool all_exceed(const Cell& leaf, const LeafForces& forces, float least) {
  uint32_t weak = 0;
  for (int lane = 0; lane < leaf.count; lane += kWidth) {
    Floats greatest = all(0);
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) greatest = hn::Max(greatest, hn::Abs(load(&forces[axis][lane])));
    weak |= bits_of(hn::Not(greatest > all(least)));
  }
  return weak == 0;
}

HWY_INLINE bool needs_own_walk(const Rules& rules, const Cell& leaf, const LeafForces& forces, float pulls) {
  if (all_exceed(leaf, forces, 1.01F * pulls / rules.most_cancellation)) return false;
  return pulls > rules.most_cancellation * (rules.heeds_weakest_field ? weakest_field : typical_field)(leaf, forces);
}

// The least rate, over all pairs of a leaf's particles, at which the field draws them together as they part.
inline double least_stiffness(const Cell& leaf, const LeafForces& forces) {
  double least = INFINITY;
  for (int i = 0; i < leaf.count; ++i) {
    for (int j = 0; j < i; ++j) {
      double inward = 0, square = 0;
      for (int axis = 0; axis < 3; ++axis) {
        const double apart = leaf.leaf->offset[axis][i] - leaf.leaf->offset[axis][j];
        inward += apart * (forces[axis][j] - forces[axis][i]);
        square += apart * apart;
      }
      least = std::min(least, inward > 0 ? inward / square : 0);
    }
  }
  return least;
}

// The field vanishes at the centre of every galaxy, but grows in all directions from there. So only a few particles
// have a weak one, and err no more than their neighbours. See journal/decisions/weak-fields-in-large-runs.md.
HWY_NOINLINE inline bool is_in_a_nucleus(const Rules& rules, const Cell& leaf, const LeafForces& forces, float pulls,
                                         float inner_pulls) {
  if (leaf.count < kFewestToShowANucleus || inner_pulls < kLeastInnerShareInANucleus * pulls) return false;
  const double weak_radius = pulls / rules.most_cancellation / least_stiffness(leaf, forces);
  const double radii = weak_radius / leaf.radius;
  return weak_radius < kWidestNucleus * rules.kernel_size[leaf.widest] &&
         leaf.count * radii * radii * radii < rules.most_in_a_nucleus;
}

// The mean of the relative changes of the accelerations.
inline double mean_change(const Cell& leaf, const LeafForces& before, const LeafForces& after) {
  LeafForces difference;
  double sum = 0;
  for (int i = 0; i < leaf.count; ++i) {
    for (int axis = 0; axis < 3; ++axis) difference[axis][i] = before[axis][i] - after[axis][i];
    if (const double change = length_at(difference, i); change > 0) sum += change / length_at(after, i);
  }
  return sum / leaf.count;
}

// Estimates of the errors of a leaf's accelerations.
struct Errors {
  Lanes<double> rounding{};
  double multipoles = 0;
  Lanes<float> misplacement{};  // In versions without remainders. It only ever leads to a warning.

  // An acceleration of exactly zero comes from a symmetry, and is right.
  bool is_doubtful(const LeafForces& forces, int i, float accuracy) const {
    const double size = length_at(forces, i);
    return size > 0 && rounding[i] + multipoles > accuracy * size;
  }
  // In a wide leaf, a zero may also come from two places that were rounded to one.
  bool is_misplaced(const Cell& leaf, const LeafForces& forces, int i, float accuracy) const {
    const double size = length_at(forces, i);
    return (size > 0 || leaf.radius >= kWideRadius) && misplacement[i] > accuracy * size;
  }
};

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
