#include "dynamics/galaxy/potential.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

namespace driftwell::galaxy {
namespace {

// Miyamoto and Nagai's disc has both a density and a potential in closed form (Binney and Tremaine 2008, 2.69).
constexpr double kA = 3, kB = 0.5;

double exact_potential(double R, double z) { return -1 / std::hypot(R, kA + std::hypot(z, kB)); }

double exact_density(double R, double z) {
  const double height = std::hypot(z, kB), reach = kA + height;
  return kB * kB / (4 * std::numbers::pi) * (kA * R * R + (kA + 3 * height) * reach * reach) /
         (std::pow(R * R + reach * reach, 2.5) * height * height * height);
}

TEST(PoissonSolver, GivesTheForcesOfAThinDisc) {
  const PoissonSolver solver(1, 1e-3, 1e4, 150);
  const Potential potential = solver.solve(solver.sample(exact_density));
  for (const double R : {0.5, 2.0, 5.0, 10.0}) {
    for (const double z : {0.1, 0.5, 2.0}) {
      const double outward = exact_potential(1.1 * R, z) - exact_potential(R, z);
      const double upward = exact_potential(R, z) - exact_potential(R, 0);
      EXPECT_NEAR((potential(1.1 * R, z) - potential(R, z)) / outward, 1, 3e-3) << R << " " << z;
      EXPECT_NEAR((potential(R, z) - potential(R, 0)) / upward, 1, 1e-2) << R << " " << z;
    }
  }
}

}  // namespace
}  // namespace driftwell::galaxy
