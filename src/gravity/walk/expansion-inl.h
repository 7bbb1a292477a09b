// The operators on local expansions: moving one (L2L and L2P), and adding the field of cells to one (M2L).
#if defined(DRIFTWELL_GRAVITY_EXPANSION_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_EXPANSION_INL_H
#undef DRIFTWELL_GRAVITY_EXPANSION_INL_H
#else
#define DRIFTWELL_GRAVITY_EXPANSION_INL_H
#endif

#include <span>

#include "gravity/walk/expansion.h"
#include "gravity/walk/softening-inl.h"
#include "gravity/walk/sources-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

using Terms = std::array<Floats, kTerms>;

// An expansion by itself, or one lane of a packet's.
struct ExpansionView {
  HWY_INLINE ExpansionView(const Expansion& whole) : terms(whole.terms.data()), stride(1), scale(whole.scale) {}
  HWY_INLINE ExpansionView(const DeferredList& packet, int lane, float scale)
      : terms(reinterpret_cast<const float*>(&packet.terms) + lane), stride(kLanes), scale(scale) {}

  const float* terms;
  int stride;
  float scale;
};

// The same series about other points, one axis at a time by Horner's rule. Terms that go unused cost nothing.
HWY_INLINE Terms shifted(const ExpansionView expansion, const Floats3& offset) {
  Terms terms;
  DW_UNROLL for (int k = 0; k < kTerms; ++k) terms[k] = all(expansion.terms[k * expansion.stride]);
  DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
    const Floats step = offset[axis] * all(1 / expansion.scale);
    const Floats steps[] = {step, step * all(1.F / 2), step * all(1.F / 3), step * all(1.F / 4)};
    DW_UNROLL for (int k = 0; k < first_term(kOrder); ++k) {
      const int above = kOrder - degree(kPowers[k]);
      Floats sum = terms[term_of(raised(kPowers[k], axis, above))];
      DW_UNROLL for (int j = kOrder - 1; j >= 0; --j) {
        if (j < above) sum = fma(sum, steps[j], terms[term_of(raised(kPowers[k], axis, j))]);
      }
      terms[k] = sum;
    }
  }
  return terms;
}

// Changes the scale that the terms are stored with, by this ratio.
HWY_INLINE void rescale(Terms& terms, float ratio) {
  const float factors[] = {1 / ratio, 1, ratio, ratio * ratio, ratio * ratio * ratio};
  DW_UNROLL for (int k = 0; k < kTerms; ++k) terms[k] *= all(factors[degree(kPowers[k])]);
}

// Sums over sources of a weight times each product of kDegree components of the direction.
template <int kDegree>
struct Products {
  static constexpr int kParts = 1;  // See Harmonics.
  static constexpr int kCount = first_term(kDegree + 1) - first_term(kDegree);
  std::array<Floats, kCount> sums;

  HWY_INLINE Products() { sums.fill(all(0)); }
  HWY_INLINE Floats operator[](const Powers& powers) const { return sums[term_of(powers) - first_term(kDegree)]; }

  HWY_INLINE void add(Floats weight, const Floats3& u, int /*part*/ = 0) {
    DW_UNROLL for (int i = 0; i < kCount; ++i) {
      // Two halves, which the compiler shares between the sums.
      const Powers& powers = kPowers[first_term(kDegree) + i];
      Floats factors[kDegree];
      DW_UNROLL for (int j = 0; j < kDegree; ++j) factors[j] = u[(j >= powers[0]) + (j >= powers[0] + powers[1])];
      if constexpr (kDegree == 1) sums[i] = fma(weight, factors[0], sums[i]);
      if constexpr (kDegree == 2) sums[i] = fma(weight, factors[0] * factors[1], sums[i]);
      if constexpr (kDegree == 3) sums[i] = fma(weight * factors[0], factors[1] * factors[2], sums[i]);
      if constexpr (kDegree == 4) sums[i] = fma(weight * (factors[0] * factors[1]), factors[2] * factors[3], sums[i]);
    }
  }

  // The sums of two degrees less, times a factor, given that directions have unit length.
  HWY_INLINE Products<kDegree - 2> trace(float factor) const {
    Products<kDegree - 2> lower;
    DW_UNROLL for (int i = 0; i < Products<kDegree - 2>::kCount; ++i) {
      const Powers& powers = kPowers[first_term(kDegree - 2) + i];
      lower.sums[i] =
          ((*this)[raised(powers, 0, 2)] + (*this)[raised(powers, 1, 2)] + (*this)[raised(powers, 2, 2)]) * all(factor);
    }
    return lower;
  }

  // A derivative of g is a sum over the ways to pair some of its indices into Kronecker deltas. This adds the part
  // with kPairs of them, for which the weights must have been G_n, with n = kDegree + kPairs.
  template <int kPairs>
  HWY_INLINE void add_to(Terms& terms, float factor = 1) const {
    constexpr int kWays[5][3] = {{1, 0, 0}, {1, 0, 0}, {1, 1, 0}, {1, 3, 0}, {1, 6, 3}};  // [indices][pairs]
    constexpr int kBegin = first_term(kPairs), kEnd = first_term(kPairs + 1);
    DW_UNROLL for (int i = 0; i < kCount; ++i) {
      DW_UNROLL for (int j = kBegin; j < kEnd; ++j) {
        const Powers &single = kPowers[first_term(kDegree) + i], &pairs = kPowers[j];
        const Powers whole{single[0] + 2 * pairs[0], single[1] + 2 * pairs[1], single[2] + 2 * pairs[2]};
        const int ways = kWays[whole[0]][pairs[0]] * kWays[whole[1]][pairs[1]] * kWays[whole[2]][pairs[2]];
        terms[term_of(whole)] = fma(sums[i], factor * static_cast<float>(ways), terms[term_of(whole)]);
      }
    }
  }
};

// Sums over sources of a weight times the derivatives of 1/r of the third or fourth degree, at unit directions.
// Laplace's equation gives those with two or more indices z from the others, so this takes fewer products than
// `Products` does.
template <int kDegree, bool kIsFused>
struct Harmonics {
  static constexpr int kParts = kDegree == 4 && kWidth < kLanes ? 2 : 1;  // Each has a loop, and fits in the registers.

  // Those without z by the power of y, and then likewise with one z. The fourth degree also sums the weights.
  std::array<Floats, kDegree == 3 ? 7 : 10> sums;

  HWY_INLINE Harmonics() { sums.fill(all(0)); }

  HWY_INLINE void add(Floats weight, const Floats3& u, int part) {
    const Floats xy = u[0] * u[1], z = weight * u[2];
    const auto less = [&](int axis, float amount) DW_STAGE {  // From the square of that component.
      return kIsFused ? fma(u[axis], u[axis], -amount) : u[axis] * u[axis] - all(amount);
    };
    const auto add_term = [&](int k, Floats a, Floats b) DW_STAGE { sums[k] = fma(a, b, sums[k]); };
    if constexpr (kDegree == 3) {
      const Floats x = weight * u[0], y = weight * u[1], xx1 = less(0, 1.F / 5), yy1 = less(1, 1.F / 5);
      add_term(0, x, less(0, 3.F / 5));
      add_term(1, y, xx1);
      add_term(2, x, yy1);
      add_term(3, y, less(1, 3.F / 5));
      add_term(4, z, xx1);
      add_term(5, z, xy);
      add_term(6, z, yy1);
    } else {
      const Floats xx1 = less(0, 1.F / 7), yy1 = less(1, 1.F / 7), xx3 = less(0, 3.F / 7), yy3 = less(1, 3.F / 7);
      if (part == 0) {
        add_term(0, weight * xx1, less(0, 5.F / 7));
        add_term(1, weight * xy, xx3);
        add_term(2, weight * xx1, yy1);
        add_term(3, weight * xy, yy3);
        add_term(4, weight * yy1, less(1, 5.F / 7));
      }
      if (part < kParts - 1) return;
      add_term(5, z * u[0], xx3);
      add_term(6, z * u[1], xx1);
      add_term(7, z * u[0], yy1);
      add_term(8, z * u[1], yy3);
      sums[9] += weight;
    }
  }

  HWY_INLINE void add_to(Terms& terms, float factor) const {
    constexpr float kConstants[] = {-4.F / 245, 0, 2.F / 245, 0, -4.F / 245};  // What the products above lack.
    Terms own;
    constexpr int kBegin = first_term(kDegree), kEnd = first_term(kDegree + 1);
    DW_UNROLL for (int k = kBegin; k < kEnd; ++k) {
      const int y = kPowers[k][1], z = kPowers[k][2];
      if (z < 2) {
        own[k] = sums[z * (kDegree + 1) + y];
        if (kDegree == 4 && z == 0 && y % 2 == 0) own[k] = fma(sums[9], kConstants[y], own[k]);
      } else {
        const Powers rest = raised(kPowers[k], 2, -2);
        own[k] = hn::Neg(own[term_of(raised(rest, 0, 2))] + own[term_of(raised(rest, 1, 2))]);
      }
      terms[k] = fma(own[k], kNewton[kDegree] * factor, terms[k]);
    }
  }
};

// One vector of a packet's lanes, as M2L sees it.
struct Receivers {
  int first_lane;
  Floats3 offset;
  Losses lost;
  Floats kernel_size;
  float scale;
};

// M2L outside the softening. Monopoles reach all terms, and quadrupoles those up to the second degree. Sources come in
// batches, each passed over a few times, since the sums do not all fit in registers at once.
// The lean form has a quarter fewer multiplications, and a narrower range: see Rules::has_lean_multipoles. The fused
// one, of physics version 13, is the same with a tenth fewer operations, and so rounds otherwise.
enum class Form { general, lean, fused };

template <Form kForm>
class NewtonianM2L {
  static constexpr bool kIsLean = kForm != Form::general, kIsFused = kForm == Form::fused;

 public:
  HWY_INLINE NewtonianM2L(const Rules& rules, const Receivers& receivers, const Sources& sources)
      : rules_(rules), receivers_(receivers), sources_(sources) {
    DW_UNROLL for (Floats& sum : low_) sum = all(0);
  }

  HWY_INLINE void add(std::span<const int32_t> list, Terms& terms) {
    for (size_t first = 0; first < list.size(); first += kBatch) {
      const auto batch = list.subspan(first, std::min(kBatch, list.size() - first));
      aim(batch);
      kIsLean ? add_lean_low_degrees(batch) : add_low_degrees(batch);
      add_high_degree<3>(batch.size(), third_);
      add_high_degree<4>(batch.size(), fourth_);
    }
    if (kIsLean) {
      DW_UNROLL for (int k = 1; k < kLowTerms; ++k) low_[k] *= all(k < 4 ? 2 : -10);
    }
    const Floats mean_diagonal = (low_[4] + low_[7] + low_[9]) * all(1.F / 3);
    terms[0] = fma(low_[0], 1 / receivers_.scale, terms[0]);
    DW_UNROLL for (int k = 1; k < kLowTerms; ++k) {
      const bool diagonal = k == 4 || k == 7 || k == 9;
      terms[k] += diagonal ? (low_[k] - mean_diagonal) * all(2) : low_[k];
    }
    if constexpr (kIsLean) {
      third_.add_to(terms, receivers_.scale * receivers_.scale);
      fourth_.add_to(terms, receivers_.scale * receivers_.scale);
    } else {
      third_.template add_to<0>(terms, kNewton[3]);
      third_.trace(kNewton[2]).template add_to<1>(terms);
      fourth_.template add_to<0>(terms, kNewton[4]);
      fourth_.trace(kNewton[3]).template add_to<1>(terms);
      fourth_.trace(1).trace(kNewton[2]).template add_to<2>(terms);
    }
  }

 private:
  static constexpr size_t kBatch = 32;
  static constexpr int kLowTerms = first_term(3);

  template <int kDegree>
  using HighDegree = std::conditional_t<kIsLean, Harmonics<kDegree, kIsFused>, Products<kDegree>>;

  struct Ray {
    Floats3 direction;
    Floats inverse_distance;  // 0 in lanes that do not take this source.
    Floats weights[2];        // For the third and fourth degrees.
    Floats square;
  };

  HWY_NOINLINE void aim(std::span<const int32_t> batch) {
    const Floats3 offset = receivers_.offset;
    const Losses lost = kIsLean ? Losses() : receivers_.lost;
    const int first_lane = receivers_.first_lane;
    const bool precise = !kIsLean && rules_.precise;
    const Sources sources = sources_;
    const auto measure = [&](int k) DW_STAGE {
      __builtin_prefetch(&sources.cell[batch[k]]->quadrupole);
      const Floats3 d = sources.from_centre_of_mass(batch[k], offset, lost);
      return std::pair(d, dot(d, d));
    };
    const auto normalize = [&](int k, const std::pair<Floats3, Floats>& apart) DW_STAGE {
      const Mask takes = mask_of(sources.far[batch[k]] >> first_lane);
      const Floats w = hn::IfThenElseZero(takes, inverse_root(apart.second, precise));
      DW_UNROLL for (int axis = 0; axis < 3; ++axis) rays_[k].direction[axis] = apart.first[axis] * w;
      rays_[k].inverse_distance = w;
      if (kIsLean) rays_[k].square = apart.second;
    };
    for_each_in_two_stages(0, static_cast<int>(batch.size()), measure, normalize);
  }

  // With v = Q u / d^2 and s = u.v, in units of m / d^(n + 1):
  //   1 + s;   2 v_i - (1 + 5 s) u_i;   (3 + 35 s) u_i u_j - 20 u_(i v_j) + 2 Q_ij / d^2, less its trace.
  // The diagonal of the last is summed at half its value.
  HWY_NOINLINE void add_low_degrees(std::span<const int32_t> batch) {
    auto sums = low_;
    const Floats scale = all(receivers_.scale);
    Ray* ray = rays_.data();
    for (const int32_t i : batch) {
      const Cell& cell = *sources_.cell[i];
      const Floats3 u = ray->direction;
      const Floats w = ray->inverse_distance, w2 = w * w, ratio = w * scale;
      const Floats3 v = quadrupole_times(cell, scaled(u, w2));
      const Floats s = dot(u, v), m0 = w * all(cell.mass), m1 = m0 * w, m2 = m1 * ratio, m3 = m2 * ratio;
      ray->weights[0] = m3;
      ray++->weights[1] = m3 * ratio;

      sums[0] += fma(m0, s, m0);
      const Floats along = fma(s, -5.F, -1.F) * m1, across = m1 + m1;
      DW_UNROLL for (int a = 0; a < 3; ++a) sums[1 + a] = fma(along, u[a], fma(across, v[a], sums[1 + a]));

      const Floats bend = fma(s, 17.5F, 1.5F) * m2, twist = m2 * all(-10);
      Floats3 t;
      DW_UNROLL for (int a = 0; a < 3; ++a) t[a] = fma(bend, u[a], twist * v[a]);
      // Not m2 * w2 first: that can overflow.
      DW_UNROLL for (int a = 0; a < 3; ++a) {
        DW_UNROLL for (int b = a; b < 3; ++b) {
          const int k = term_of(raised(raised({}, a, 1), b, 1));
          const Floats q = w2 * all(cell.quadrupole[k - first_term(2)]);
          sums[k] = a == b ? fma(t[a], u[a], fma(m2, q, sums[k]))
                           : fma(t[a], u[b], fma(t[b], u[a], fma(m2 + m2, q, sums[k])));
        }
      }
    }
    low_ = sums;
  }

  // The same with v and s times d^2. The first degree is summed over 2, the second over -10, and the higher ones over
  // the square of the scale.
  HWY_NOINLINE void add_lean_low_degrees(std::span<const int32_t> batch) {
    decltype(low_) sums;
    copy_vectors(low_, sums);
    const Floats scale = all(receivers_.scale);
    Ray* ray = rays_.data();
    for (const int32_t i : batch) {
      const Cell& cell = *sources_.cell[i];
      const Floats3 u = ray->direction, v = quadrupole_times(cell, u);
      const Floats w = ray->inverse_distance, s = dot(u, v);
      const Floats m0 = w * all(cell.mass), m1 = m0 * w * w, m2 = m1 * w, m3 = m2 * (w * scale);
      const Floats along = fma(s, -2.5F, ray->square * all(-0.5F)), bend = fma(along, 0.3F, hn::Neg(s));
      ray->weights[0] = m2;
      ray++->weights[1] = m3;

      sums[0] += fma(m1, s, m0);
      Floats3 t;
      DW_UNROLL for (int a = 0; a < 3; ++a) {
        sums[1 + a] = fma(m2, fma(along, u[a], v[a]), sums[1 + a]);
        t[a] = fma(bend, u[a], v[a]) * m3;
      }
      const Floats plain = m3 * all(-0.1F);
      DW_UNROLL for (int a = 0; a < 3; ++a) {
        DW_UNROLL for (int b = a; b < 3; ++b) {
          const int k = term_of(raised(raised({}, a, 1), b, 1));
          const float q = cell.quadrupole[k - first_term(2)];
          if constexpr (kIsFused) {
            const Floats sum = fma(a == b ? plain : plain + plain, q, sums[k]);
            sums[k] = fma(t[a], u[b], a == b ? sum : fma(t[b], u[a], sum));
            continue;
          }
          sums[k] +=
              a == b ? fma(t[a], u[a], plain * all(q)) : fma(t[a], u[b], fma(t[b], u[a], (plain + plain) * all(q)));
        }
      }
    }
    copy_vectors(sums, low_);
  }

  template <int kDegree>
  HWY_NOINLINE void add_high_degree(size_t count, HighDegree<kDegree>& total) {
    HighDegree<kDegree> sums;
    copy_vectors(total.sums, sums.sums);
    constexpr int kParts = HighDegree<kDegree>::kParts;
    DW_UNROLL for (int part = 0; part < kParts; ++part) {
      for (size_t i = 0; i < count; ++i) sums.add(rays_[i].weights[kDegree - 3], rays_[i].direction, part);
    }
    copy_vectors(sums.sums, total.sums);
  }

  const Rules& rules_;
  const Receivers& receivers_;
  const Sources& sources_;
  std::array<Ray, kBatch> rays_;
  std::array<Floats, kLowTerms> low_;
  HighDegree<3> third_;
  HighDegree<4> fourth_;
};

// At the centre of a narrow spline, G_3 and G_4 overflow just where the direction that multiplies them is zero. Their
// product must be zero, and not NaN. A finite value keeps its bits.
HWY_INLINE Floats saturated(Floats value) {
  constexpr float kLargest = std::numeric_limits<float>::max();
  return hn::Min(hn::Max(value, all(-kLargest)), all(kLargest));
}

// M2L of the softened kernel itself, so that a dense core costs no more than a thin halo.
HWY_NOINLINE inline void add_softened_m2l(const Rules& rules, const Receivers& receivers, const Sources& sources,
                                          std::span<const int32_t> list, Terms& terms) {
  Products<0> second_pairs, fourth_pairs;
  Products<1> third_pair;
  Products<2> fourth_pair;
  Products<3> third;
  Products<4> fourth;
  Terms sums;
  DW_UNROLL for (Floats& sum : sums) sum = all(0);
  for (const int32_t i : list) {
    const Cell& cell = *sources.cell[i];
    const Floats size = hn::Max(receivers.kernel_size, all(rules.kernel_size[cell.widest]));
    Radial radial = soften(rules, sources.from_centre_of_mass(i, receivers.offset, receivers.lost), size);
    radial.inverse_length = hn::IfThenElseZero(mask_of(sources.near[i] >> receivers.first_lane), radial.inverse_length);
    const Extended extended = extend(cell, radial);
    const Floats3 &u = radial.direction, &su = extended.second_times_direction;
    const Floats w = radial.inverse_length, ratio = w * all(receivers.scale);
    const Floats m0 = w * all(cell.mass), m1 = m0 * w, m2 = m1 * ratio, m3 = m2 * ratio, m4 = m3 * ratio;

    sums[0] = fma(m0, extended.f[0], sums[0]);
    Floats3 t;
    DW_UNROLL for (int a = 0; a < 3; ++a) {
      sums[1 + a] = fma(m1 * extended.f[1], u[a], fma(m1 * radial.g[2], su[a], sums[1 + a]));
      t[a] = fma(m2 * extended.f[2] * all(0.5F), u[a], m2 * radial.g[3] * su[a]);
    }
    DW_UNROLL for (int a = 0; a < 3; ++a) {
      DW_UNROLL for (int b = a; b < 3; ++b) {
        const int k = term_of(raised(raised({}, a, 1), b, 1));
        const Floats q = w * w * all(cell.quadrupole[k - first_term(2)]);
        sums[k] = fma(t[a], u[b], fma(t[b], u[a], fma(m2 * radial.g[2] * all(2.F / 3), q, sums[k])));
      }
    }
    second_pairs.sums[0] =
        fma(m2, fma(radial.g[2], w * w * all(cell.variance / 3), extended.f[1]), second_pairs.sums[0]);
    third.add(m3 * radial.g[3], u);
    third_pair.add(m3 * radial.g[2], u);
    fourth.add(saturated(m4 * radial.g[4]), u);
    fourth_pair.add(saturated(m4 * radial.g[3]), u);
    fourth_pairs.sums[0] = fma(m4, radial.g[2], fourth_pairs.sums[0]);
  }
  sums[0] *= all(1 / receivers.scale);
  second_pairs.add_to<1>(sums);
  third.add_to<0>(sums);
  third_pair.add_to<1>(sums);
  fourth.add_to<0>(sums);
  fourth_pair.add_to<1>(sums);
  fourth_pairs.add_to<2>(sums);
  DW_UNROLL for (int k = 0; k < kTerms; ++k) terms[k] += sums[k];
}

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
