#include "cosmology/periodic/series.h"

#include <algorithm>

namespace driftwell::periodic {
namespace {

using fmm::raised;

constexpr auto kAllPowers = [] {
  constexpr int kOrder = 2 * kMaxOrder;
  std::array<Powers, terms_up_to(kOrder)> table{};
  for (int x = 0; x <= kOrder; ++x) {
    for (int y = 0; x + y <= kOrder; ++y) {
      for (int z = 0; x + y + z <= kOrder; ++z) table[term_of({x, y, z})] = {x, y, z};
    }
  }
  return table;
}();

constexpr auto kFreePowers = [] {
  std::array<Powers, free_terms_up_to(kMaxOrder)> table{};
  std::copy_if(kAllPowers.begin(), kAllPowers.begin() + terms_up_to(kMaxOrder), table.begin(),
               [](const Powers& powers) { return powers[2] <= 1; });
  return table;
}();

// For each axis and term: the term with one power more along that axis.
constexpr auto kAbove = [] {
  std::array<std::array<int, terms_up_to(kMaxOrder)>, 3> table{};
  for (int axis = 0; axis < 3; ++axis) {
    for (size_t k = 0; k < table[axis].size(); ++k) table[axis][k] = term_of(raised(kAllPowers[k], axis, 1));
  }
  return table;
}();

// The term with two of its z turned into that axis. It always comes earlier.
int turned(const Powers& powers, int axis) { return term_of(raised(raised(powers, 2, -2), axis, 2)); }

// x^n / n!
std::array<double, kMaxOrder + 1> monomials(double x) {
  std::array<double, kMaxOrder + 1> all{1};
  for (int n = 1; n <= kMaxOrder; ++n) all[n] = all[n - 1] * x / n;
  return all;
}

}  // namespace

std::span<const Powers> powers_up_to(int order) { return std::span(kAllPowers).first(terms_up_to(order)); }

std::span<const Powers> free_powers_up_to(int order) { return std::span(kFreePowers).first(free_terms_up_to(order)); }

void fold_moments(int order, std::span<const double> moments, std::span<float> free) {
  std::array<double, terms_up_to(kMaxOrder)> folded;
  std::ranges::copy(moments, folded.begin());
  for (int k = terms_up_to(order) - 1; k >= 0; --k) {
    if (kAllPowers[k][2] <= 1) continue;
    for (const int axis : {0, 1}) folded[turned(kAllPowers[k], axis)] -= folded[k];
  }
  std::ranges::transform(free_powers_up_to(order), free.begin(),
                         [&](const Powers& powers) { return static_cast<float>(folded[term_of(powers)]); });
}

void add_unfolded(int order, std::span<const double> free, std::span<double> local) {
  std::array<double, terms_up_to(kMaxOrder)> whole;
  for (int k = 0, next = 0; k < terms_up_to(order); ++k) {
    const Powers& powers = kAllPowers[k];
    whole[k] = powers[2] <= 1 ? free[next++] : -whole[turned(powers, 0)] - whole[turned(powers, 1)];
    local[k] += whole[k];
  }
}

void shift_moments(int order, const Vector& shift, std::span<double> moments) {
  for (int axis = 0; axis < 3; ++axis) {
    const auto factors = monomials(shift[axis]);
    for (int k = terms_up_to(order) - 1; k >= 0; --k) {
      const int room = order - fmm::degree(kAllPowers[k]);
      for (int n = 1, to = k; n <= room; ++n) moments[to = kAbove[axis][to]] += factors[n] * moments[k];
    }
  }
}

void shift_local(int order, const Vector& shift, std::span<double> local) {
  for (int axis = 0; axis < 3; ++axis) {
    const auto factors = monomials(shift[axis]);
    for (int k = 0; k < terms_up_to(order); ++k) {
      const int room = order - fmm::degree(kAllPowers[k]);
      for (int n = 1, from = k; n <= room; ++n) local[k] += factors[n] * local[from = kAbove[axis][from]];
    }
  }
}

// The recursion of McMurchie and Davidson (1978), from the highest radial derivative down.
Series derivatives(std::span<const double> radials, const Vector& x) {
  const int order = static_cast<int>(radials.size()) - 1;
  Series terms(terms_up_to(order));
  for (int n = order; n >= 0; --n) {
    for (int k = terms_up_to(order - n) - 1; k > 0; --k) {
      const Powers& powers = kAllPowers[k];
      if (powers[2] > 2) continue;
      const int axis = powers[0] > 0 ? 0 : powers[1] > 0 ? 1 : 2;
      terms[k] = x[axis] * terms[term_of(raised(powers, axis, -1))];
      if (powers[axis] > 1) terms[k] += (powers[axis] - 1) * terms[term_of(raised(powers, axis, -2))];
    }
    terms[0] = radials[n];
  }
  return terms;
}

}  // namespace driftwell::periodic
