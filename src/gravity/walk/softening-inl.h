// The softened kernels and their derivatives. With g(r) the kernel, G_n = (1/r d/dr)^n g. Newton's 1/r has
// G_n = 1, -1, 3, -15, 105 at r = 1, and all values here are in units of a length that keeps them about that size.
#if defined(DRIFTWELL_GRAVITY_SOFTENING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_SOFTENING_INL_H
#undef DRIFTWELL_GRAVITY_SOFTENING_INL_H
#else
#define DRIFTWELL_GRAVITY_SOFTENING_INL_H
#endif

#include "gravity/lanes-inl.h"
#include "gravity/rules.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

constexpr std::array<float, 5> kNewton{1, -1, 3, -15, 105};
constexpr float kSplineDepth = 2.8F;  // g(0).

struct Radial {
  Floats inverse_length;
  Floats3 direction;  // The separation over that length: never longer than 1.
  std::array<Floats, 5> g;
};

// The cubic spline of Monaghan and Lattanzio (1985), as in GADGET (Springel, Yoshida and White 2001), for u <= 1.
HWY_INLINE std::array<Floats, 5> spline_derivatives(Floats square, bool precise) {
  square = hn::Max(square, all(1e-8F));  // G_3 and G_4 diverge at 0, but more slowly than their factors vanish.
  const Floats y = inverse_root(square, precise), u = square * y;
  const Floats y2 = y * y, y3 = y2 * y, y5 = y3 * y2, y7 = y5 * y2;
  const std::array<Floats, 5> inner{fma(square, fma(square, fma(u, -6.4F, 9.6F), -16.F / 3), kSplineDepth),
                                    fma(square, fma(u, -32.F, 38.4F), -32.F / 3), fma(u, -96.F, 76.8F), y * all(-96),
                                    y3 * all(96)};
  const std::array<Floats, 5> outer{
      fma(square, fma(u, fma(u, fma(u, 32.F / 15, -9.6F), 16.F), -32.F / 3), fma(y, -1.F / 15, 3.2F)),
      fma(u, fma(u, fma(u, 32.F / 3, -38.4F), 48.F), fma(y3, 1.F / 15, -64.F / 3)),
      fma(y5, -0.2F, fma(y, 48.F, fma(u, 32.F, -76.8F))), fma(y3, -48.F, fma(y, 32.F, y7)),
      fma(y7 * y2, -7.F, fma(y5, 144.F, y3 * all(-32)))};
  std::array<Floats, 5> g;
  DW_UNROLL for (int n = 0; n < 5; ++n) g[n] = hn::IfThenElse(square < all(0.25F), inner[n], outer[n]);
  return g;
}

// The kernel of this size, at this separation.
HWY_INLINE Radial soften(const Rules& rules, const Floats3& separation, Floats size) {
  const Floats square = dot(separation, separation), size_squared = size * size;
  Radial radial;
  radial.inverse_length =
      inverse_root(rules.plummer ? square + size_squared : hn::Max(square, size_squared), rules.precise);
  radial.direction = scaled(separation, radial.inverse_length);
  DW_UNROLL for (int n = 0; n < 5; ++n) radial.g[n] = all(kNewton[n]);
  if (!rules.plummer && !hn::AllFalse(kFloats, square < size_squared)) {
    const auto inside = spline_derivatives(dot(radial.direction, radial.direction), rules.precise);
    DW_UNROLL for (int n = 0; n < 5; ++n) radial.g[n] = hn::IfThenElse(square < size_squared, inside[n], radial.g[n]);
  }
  return radial;
}

// The quadrupole of a cell times a vector.
HWY_INLINE Floats3 quadrupole_times(const Cell& cell, const Floats3& v) {
  const std::array<float, 6>& q = cell.quadrupole;
  return {fma(v[0], q[0], fma(v[1], q[1], v[2] * all(q[2]))), fma(v[0], q[1], fma(v[1], q[3], v[2] * all(q[4]))),
          fma(v[0], q[2], fma(v[1], q[4], v[2] * all(q[5])))};
}

// What a cell's second moments S make of a softened kernel, with u the direction:
//   psi ~ F_0,   d_i psi ~ F_1 u_i + G_2 (S u)_i,
//   d_i d_j psi ~ F_2 u_i u_j + F_1 delta_ij + 2 G_3 u_(i (S u)_j) + G_2 S_ij
struct Extended {
  std::array<Floats, 3> f;
  Floats3 second_times_direction;
};

HWY_INLINE Extended extend(const Cell& cell, const Radial& radial) {
  const Floats inverse_square = radial.inverse_length * radial.inverse_length;
  const Floats trace = inverse_square * all(cell.variance);
  const Floats3 traceless = quadrupole_times(cell, scaled(radial.direction, inverse_square * all(2.F / 3)));
  Extended extended;
  DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
    extended.second_times_direction[axis] = fma(trace * all(1.F / 3), radial.direction[axis], traceless[axis]);
  }
  const Floats along = dot(radial.direction, extended.second_times_direction) * all(0.5F);
  DW_UNROLL for (int n = 0; n < 3; ++n) {
    extended.f[n] = fma(radial.g[n + 2], along, fma(radial.g[n + 1], trace * all(0.5F), radial.g[n]));
  }
  return extended;
}

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
