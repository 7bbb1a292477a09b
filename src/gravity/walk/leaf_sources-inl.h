// The pulls of a list of sources on one vector of a leaf's particles: as multipoles (M2P), or with the fast pair
// kernel. `offset` is the particles' place in the frame of the sources.
#if defined(DRIFTWELL_GRAVITY_LEAF_SOURCES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_LEAF_SOURCES_INL_H
#undef DRIFTWELL_GRAVITY_LEAF_SOURCES_INL_H
#else
#define DRIFTWELL_GRAVITY_LEAF_SOURCES_INL_H
#endif

#include "gravity/walk/expansion-inl.h"
#include "gravity/walk/pairs-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

// The acceleration along each axis, and then the potential.
struct alignas(64) LeafForces : std::array<Lanes<float>, 4> {};

// Outside the softening. With e = d / |d|^2, v = Q e and s = e.v:
//   psi = m (1 + s) / |d|,   a = m (2 v - (1 + 5 s) d) / |d|^3.
template <bool kIsLean>
HWY_NOINLINE void add_far_cells(const Rules& rules, const Sources& sources, List list, const Floats3& place,
                                const Losses& losses, Pull& total) {
  const Floats3 offset{place[0], place[1], place[2]};
  const Losses lost = kIsLean ? Losses() : losses;
  Pull pull = total;
  Floats3 across{all(0), all(0), all(0)};
  const bool precise = !kIsLean && rules.precise;
  const auto aim = [&](int k) DW_STAGE {
    const Floats3 d = sources.from_centre_of_mass(list.items[k], offset, lost);
    return std::pair(d, inverse_root(dot(d, d), precise));
  };
  for_each_in_two_stages(0, list.size, aim, [&](int k, const std::pair<Floats3, Floats>& ray) DW_STAGE {
    const Cell& cell = *sources.cell[list.items[k]];
    const auto& [d, w] = ray;
    const Floats w2 = w * w, m1 = w * all(cell.mass), m3 = m1 * w2;
    const Floats3 e = scaled(d, w2), v = quadrupole_times(cell, e);
    const Floats s = dot(e, v), along = kIsLean ? fma(s, -2.5F, -0.5F) : fma(s, 5.F, 1.F) * m3;
    pull.psi += fma(m1, s, m1);
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
      if (!kIsLean) pull.outward[axis] = fma(along, d[axis], pull.outward[axis]);
      across[axis] = fma(m3, kIsLean ? fma(along, d[axis], v[axis]) : v[axis], across[axis]);
    }
  });
  DW_UNROLL for (int axis = 0; axis < 3; ++axis) pull.outward[axis] = fma(across[axis], -2.F, pull.outward[axis]);
  total = pull;
}

// Inside the softening.
HWY_NOINLINE inline void add_near_cells(const Rules& rules, const Cell& target, const Sources& sources, List list,
                                        const Floats3& offset, const Losses& lost, Pull& total) {
  Pull pull = total;
  for (const int32_t i : std::span<const int32_t>(list)) {
    const Cell& cell = *sources.cell[i];
    const Floats size = all(rules.kernel_size[std::max(target.widest, cell.widest)]);
    const Radial radial = soften(rules, sources.from_centre_of_mass(i, offset, lost), size);
    const Extended extended = extend(cell, radial);
    const Floats m1 = radial.inverse_length * all(cell.mass), m2 = hn::Neg(m1 * radial.inverse_length);
    pull.psi = fma(m1, extended.f[0], pull.psi);
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
      pull.outward[axis] = fma(m2 * extended.f[1], radial.direction[axis],
                               fma(m2 * radial.g[2], extended.second_times_direction[axis], pull.outward[axis]));
    }
  }
  total = pull;
}

HWY_INLINE void add_in_true_units(const Pull& pull, Pull& total) {
  total.psi = fma(pull.psi, kInverseRootCubedUnit, total.psi);
  DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
    total.outward[axis] = fma(pull.outward[axis], kInverseRootCubedUnit, total.outward[axis]);
  }
}

constexpr float kRadiusForNewton = 4;  // In kernel sizes. Few pairs of a wider leaf lie inside the spline.

struct Pairs {
  List others;
  bool has_self;
};

// Returns whether they were all clear of the blur. `reach` is no less than any offset.
template <bool kMixed>
HWY_NOINLINE bool add_pairs(const Rules& rules, const Cell& target, const Sources& sources, Pairs pairs,
                            const Floats3 offset, float reach, int lane, Pull& total) {
  Pull pull{all(0), {all(0), all(0), all(0)}};
  Mask is_close = mask_of(0);
  const FastKernel own(rules, rules.kernel_size[target.widest]);
  const bool is_dense = !rules.plummer && target.radius < rules.kernel_size[target.widest];
  for (const int32_t i : std::span<const int32_t>(pairs.others)) {
    const Cell& cell = *sources.cell[i];
    const Floats3 from_source = sources.separation(i, offset);
    const Floats blur = all(clear_of_blur(reach + cell.radius));
    if (kMixed && cell.widest > target.widest) {
      const FastKernel wider(rules, rules.kernel_size[cell.widest]);
      is_close = hn::Or(is_close, wider.is_within(wider.add<false>(cell, from_source, 0, pull), blur));
    } else if (is_dense) {
      is_close = hn::Or(is_close, own.is_within(own.add_inside(cell, from_source, pull), blur));
    } else {
      is_close = hn::Or(is_close, own.is_within(own.add<false>(cell, from_source, 0, pull), blur));
    }
  }
  if (pairs.has_self) {
    const Floats blur = all(clear_of_blur(2 * target.radius));
    is_close =
        hn::Or(is_close, own.is_within(own.add<true>(target, load(target.leaf->offset, lane), lane, pull), blur));
  }
  add_in_true_units(pull, total);
  return hn::AllFalse(kFloats, is_close);
}

// Adds the particles of one source to these lanes alone. Returns whether they were clear of the blur.
HWY_NOINLINE inline bool add_close_pairs(const Rules& rules, const Cell& target, const Sources& sources, int i,
                                         const Floats3& offset, float reach, Mask lanes, Pull& total) {
  const FastKernel kernel(rules, rules.kernel_size[target.widest]);
  Pull pull{all(0), {all(0), all(0), all(0)}};
  const Floats nearest = kernel.add<false>(*sources.cell[i], sources.separation(i, offset), 0, pull);
  pull.clear(hn::Not(lanes));
  add_in_true_units(pull, total);
  const Floats blur = all(clear_of_blur(reach + sources.cell[i]->radius));
  return hn::AllFalse(kFloats, hn::And(lanes, kernel.is_within(nearest, blur)));
}

// A leaf that never met itself as particles has itself in a multipole, where each particle adds to its own potential.
HWY_INLINE Pull start_pull(const Rules& rules, const Cell& target, bool met_itself, int lane) {
  const float own_depth = met_itself ? 0 : (rules.plummer ? 1 : kSplineDepth) / rules.kernel_size[target.widest];
  return {load(&target.leaf->mass[lane]) * all(-own_depth), {all(0), all(0), all(0)}};
}

// Adds the leaf's local expansion (L2P).
HWY_INLINE void finish_pull(const Cell& target, const ExpansionView expansion, const Pull& pull, int lane,
                            LeafForces& result) {
  const Terms terms = shifted(expansion, load(target.leaf->offset, lane));
  DW_UNROLL for (int axis = 0; axis < 3; ++axis) store(terms[1 + axis] - pull.outward[axis], &result[axis][lane]);
  store(all(0) - fma(terms[0], expansion.scale, pull.psi), &result[3][lane]);
}

// The sum of the sizes of the pulls of these sources on the leaf's centre, as far as they lie inside the softening.
HWY_NOINLINE inline float inner_pulls_on(const Rules& rules, const Cell& target, const Float3& centre,
                                         const Sources& sources, std::span<const int32_t> list) {
  Floats sum = all(0);
  for (const int32_t i : list) {
    const Cell& cell = *sources.cell[i];
    const std::array<float, 4>& place = sources.place[i];
    const float x = place[0] - centre[0], y = place[1] - centre[1], z = place[2] - centre[2];
    const float square = x * x + y * y + z * z, size = rules.kernel_size[std::max(target.widest, cell.widest)];
    if (square < size * size) sum += inner_pulls_of(rules, cell, all(square), all(size));
  }
  return hn::GetLane(sum);
}

// No less than the inner pulls of so much mass, since no pull inside a kernel is over twice a mass over its size
// squared. The rounding of that mass may depend on the width of a vector, so this may only spare work.
inline float inner_pulls_at_most(const Rules& rules, const Cell& target, float mass) {
  const float size = rules.kernel_size[target.widest];
  return 2 * mass / (size * size);
}

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
