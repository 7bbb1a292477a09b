// The last resort of a leaf on which the pulls cancel beyond the precision of floats: the pull of each other particle,
// in double precision and from the positions on the grid. It uses only operations that IEEE 754 defines exactly.
#if defined(DRIFTWELL_GRAVITY_DIRECT_SUM_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_DIRECT_SUM_INL_H
#undef DRIFTWELL_GRAVITY_DIRECT_SUM_INL_H
#else
#define DRIFTWELL_GRAVITY_DIRECT_SUM_INL_H
#endif

#include "gravity/walk/particles-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

class DirectSum {
 public:
  DirectSum(const Rules& rules, const std::array<Lanes<int64_t>, 3>& position, uint8_t softening)
      : rules_(rules), softening_(softening) {
    for (int axis = 0; axis < 3; ++axis) {
      for (int i = 0; i < kLanes; ++i) {
        high_[axis][i] = high_half(position[axis][i]);
        low_[axis][i] = low_half(position[axis][i]);
      }
    }
  }

  // `source` is a leaf. A particle's pull on itself is zero, since its distance is.
  HWY_NOINLINE void add(const Cell& source) {
    const double size = rules_.exact_kernel_size[std::max(softening_, source.widest)];
    const std::array position{exact_positions(source, 0), exact_positions(source, 1), exact_positions(source, 2)};
    for (int j = 0; j < source.count; ++j) {
      const double mass = source.leaf->mass[j] + (source.lost_mass != nullptr ? (*source.lost_mass)[j] : 0.0);
      if (mass == 0) continue;
      Vectors d;
      for (int axis = 0; axis < 3; ++axis) {
        const double high = high_half(position[axis][j]), low = low_half(position[axis][j]);
        DW_VECTOR_LOOP for (int i = 0; i < kLanes; ++i) d[axis][i] = (high - high_[axis][i]) + (low - low_[axis][i]);
      }
      const Lanes<double> strength = strengths(d, size);
      if (mass != last_mass_) end_group();
      last_mass_ = mass;
      for (int axis = 0; axis < 3; ++axis) {
        DW_VECTOR_LOOP for (int i = 0; i < kLanes; ++i) group_[axis][i] += strength[i] * d[axis][i];
      }
    }
  }

  // Sets the accelerations. Returns, for each particle, about how much the rounding of the masses may have
  // changed it. Equal masses are rounded alike, so only their net pull counts.
  template <class Real, size_t kRows>
  Lanes<double> finish(std::array<Lanes<Real>, kRows>& result) {
    end_group();
    Vectors total{};
    Lanes<double> sizes = other_squares_;
    for (const auto& [mass, pull] : by_mass_) {
      for (int axis = 0; axis < 3; ++axis) {
        for (int i = 0; i < kLanes; ++i) {
          total[axis][i] += pull[axis][i];
          sizes[i] += pull[axis][i] * pull[axis][i];
        }
      }
    }
    for (int i = 0; i < kLanes; ++i) {
      for (int axis = 0; axis < 3; ++axis) result[axis][i] = static_cast<Real>(total[axis][i] + others_[axis][i]);
      sizes[i] = (rules_.sums_whole_masses ? kRoundingOfAWholeMass : kRoundingOfAMass) * std::sqrt(sizes[i]);
    }
    return sizes;
  }

 private:
  using Vectors = std::array<Lanes<double>, 3>;

  static constexpr double kRoundingOfAMass = 0x1p-24, kRoundingOfAWholeMass = 0x1p-48;
  static constexpr size_t kMostMasses = 16;  // Any further ones are taken to be all different.

  // The halves of a coordinate are exact as doubles, so a difference is rounded only once.
  static double high_half(int64_t x) { return static_cast<double>(x & ~int64_t{UINT32_MAX}) * kGridStep; }
  static double low_half(int64_t x) { return static_cast<double>(x & UINT32_MAX) * kGridStep; }

  // The acceleration over the separation, for a unit mass.
  HWY_INLINE Lanes<double> strengths(const Vectors& d, double size) const {
    const double softening2 = rules_.plummer ? size * size : 0;
    Lanes<double> distance, strength;
    int inside = 0;
    for (int i = 0; i < kLanes; ++i) {
      const double square = d[0][i] * d[0][i] + d[1][i] * d[1][i] + d[2][i] * d[2][i] + softening2;
      distance[i] = std::sqrt(square);
      strength[i] = 1 / (square * distance[i]);
      inside += distance[i] < size ? 1 : 0;
    }
    if (inside == 0 || rules_.plummer) return strength;
    for (int i = 0; i < kLanes; ++i) {
      if (distance[i] < size) strength[i] = spline(distance[i] / size) / (size * size * size);
    }
    return strength;
  }

  // Monaghan and Lattanzio (1985), with u the distance over the spline's reach.
  static double spline(double u) {
    if (u < 0.5) return 32. / 3 + u * u * (32 * u - 38.4);
    return 64. / 3 + u * (-48 + u * (38.4 - 32. / 3 * u)) - 1 / (15 * u * u * u);
  }

  // A group is a row of sources with the same mass.
  void end_group() {
    if (last_mass_ == 0) return;
    auto known = std::ranges::find(by_mass_, last_mass_, &std::pair<double, Vectors>::first);
    if (known == by_mass_.end() && by_mass_.size() < kMostMasses) known = by_mass_.insert(known, {last_mass_, {}});
    const bool is_other = known == by_mass_.end();
    Vectors& sum = is_other ? others_ : known->second;
    for (int axis = 0; axis < 3; ++axis) {
      for (int i = 0; i < kLanes; ++i) {
        const double pull = last_mass_ * std::exchange(group_[axis][i], 0);
        sum[axis][i] += pull;
        other_squares_[i] += is_other ? pull * pull : 0;
      }
    }
  }

  const Rules& rules_;
  uint8_t softening_;
  Vectors high_, low_;
  double last_mass_ = 0;
  Vectors group_{};
  std::vector<std::pair<double, Vectors>> by_mass_;
  Vectors others_{};
  Lanes<double> other_squares_{};
};

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
