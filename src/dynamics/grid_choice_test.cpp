#include "dynamics/grid_choice.h"

#include <gtest/gtest.h>

#include <cmath>

namespace driftwell {
namespace {

constexpr double kSoftening = 0.05;
const Physics kPhysics{.softening = {0, kSoftening}, .dt = 0.0005, .G = 43007.1};

InputExtent galaxy() { return {2'000'000, {-300, -300, -300}, {300, 300, 300}, 30, 900, 150, 1e-5}; }

double round_trip_error(const Grid& grid, double x) {
  return std::abs(grid.position(0, *position_on_grid(grid, 0, x)) - x);
}

TEST(GridChoice, HoldsEscapersAndResolvesTheSoftening) {
  const Grid grid = choose_grid(galaxy(), kPhysics);
  EXPECT_TRUE(position_on_grid(grid, 0, 1e14 * kSoftening));
  EXPECT_TRUE(position_on_grid(grid, 0, -1e14 * kSoftening));
  EXPECT_FALSE(position_on_grid(grid, 0, 1e15 * kSoftening));
  EXPECT_FALSE(position_on_grid(grid, 0, NAN));
  EXPECT_LT(grid.position_unit, 3e-5 * kSoftening);
}

TEST(GridChoice, IsTheSameBackwardInTime) {
  Physics backward = kPhysics;
  backward.dt = -kPhysics.dt;
  EXPECT_EQ(choose_grid(galaxy(), backward), choose_grid(galaxy(), kPhysics));
}

TEST(GridChoice, LosesLittleToAnOutlierOrToADistantOrigin) {
  InputExtent extent = galaxy();
  extent.low[0] = -1e14 * kSoftening;
  EXPECT_LT(round_trip_error(choose_grid(extent, kPhysics), 1.2345), 5e-5 * kSoftening);
  extent.low[0] = 1e16;
  extent.high[0] = 1e16 + 600;
  EXPECT_EQ(round_trip_error(choose_grid(extent, kPhysics), 1e16 + 246), 0);
}

TEST(GridChoice, ResolvesASystemFarSmallerThanItsSoftening) {
  const InputExtent speck{1000, {-1e-9, -1e-9, -1e-9}, {1e-9, 1e-9, 1e-9}, 5e-10, 0, 1e-3, 1e-6};
  EXPECT_LT(choose_grid(speck, kPhysics).position_unit, 1e-4 * speck.size);
}

TEST(GridChoice, LetsAColdSystemFallToTheBottomOfItsPotential) {
  InputExtent cold = galaxy();
  cold.top_speed = 0;
  const Grid grid = choose_grid(cold, kPhysics);
  EXPECT_TRUE(velocity_on_grid(grid, std::sqrt(2 * kPhysics.G * cold.total_mass / kSoftening)));
  EXPECT_LT(*velocity_on_grid(grid, 1000), int64_t{1} << 52);  // So that the float64 of a snapshot holds it.
  Physics older = kPhysics;
  older.version = 5;
  EXPECT_LT(*velocity_on_grid(choose_grid(cold, older), 1000), int64_t{1} << 36);
}

TEST(GridChoice, AllowsForTheKickOfACloseCallWithAStar) {
  const Physics physics{.softening = {0, 1e8}, .dt = 1e4, .G = 6.67e-8};
  const InputExtent dust{1'000'000, {-7e13, -7e13, -1e12}, {7e13, 7e13, 1e12}, 1.5e13, 0, 2e33, 1e20};
  EXPECT_TRUE(velocity_on_grid(choose_grid(dust, physics), physics.G * dust.total_mass / 1e16 * physics.dt));
}

TEST(GridChoice, RefusesWhatNoGridCanResolve) {
  InputExtent extent = galaxy();
  extent.high[2] = 1e25;
  EXPECT_THROW(choose_grid(extent, kPhysics), InputError);
}

}  // namespace
}  // namespace driftwell
