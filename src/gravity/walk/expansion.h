// Local expansions: Taylor series of psi = -potential to fourth order. The acceleration is the gradient of psi.
#pragma once

#include <array>

namespace driftwell::fmm {

constexpr int kOrder = 4;
constexpr int kTerms = 35;

// How often a term is differentiated along each axis.
using Powers = std::array<int, 3>;

constexpr int degree(const Powers& powers) { return powers[0] + powers[1] + powers[2]; }
constexpr int first_term(int degree) { return degree * (degree + 1) * (degree + 2) / 6; }

// Terms come by degree, and then as xx, xy, xz, yy, yz, zz.
constexpr int term_of(const Powers& powers) {
  const int rest = powers[1] + powers[2];
  return first_term(degree(powers)) + rest * (rest + 1) / 2 + powers[2];
}

constexpr Powers raised(Powers powers, int axis, int by) {
  powers[axis] += by;
  return powers;
}

inline constexpr auto kPowers = [] {
  std::array<Powers, kTerms> table{};
  for (int x = 0; x <= kOrder; ++x) {
    for (int y = 0; x + y <= kOrder; ++y) {
      for (int z = 0; x + y + z <= kOrder; ++z) table[term_of({x, y, z})] = {x, y, z};
    }
  }
  return table;
}();

// A derivative of degree n is stored times scale^(n - 1), so that all are accelerations and none leaves a float's
// range.
struct Expansion {
  std::array<float, kTerms> terms{};
  float scale = 1;
};

}  // namespace driftwell::fmm
