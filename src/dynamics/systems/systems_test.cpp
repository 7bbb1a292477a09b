#include <gtest/gtest.h>

#include <random>

#include "dynamics/systems/clumps.h"
#include "dynamics/systems/cores.h"
#include "dynamics/systems/orbits.h"
#include "dynamics/systems/spheres.h"
#include "dynamics/systems/velocity.h"

namespace driftwell {
namespace {

// A Plummer sphere with G = 1, and roughly the right speeds.
std::vector<Body> plummer(std::mt19937_64& random, size_t count, double mass, double scale, const Phase& middle = {}) {
  std::normal_distribution<double> normal;
  std::vector<Body> bodies(count, {middle, mass / static_cast<double>(count), 1e-3});
  for (Body& body : bodies) {
    const double radius =
        scale / std::sqrt(std::pow(std::uniform_real_distribution(1e-6, 0.995)(random), -2.0 / 3) - 1);
    const Vector way{normal(random), normal(random), normal(random)};
    for (int axis = 0; axis < 3; ++axis) {
      body.position[axis] += radius * way[axis] / distance(way, {});
      body.velocity[axis] += 0.9 * normal(random) * std::sqrt(mass / (6 * std::hypot(radius, scale)));
    }
  }
  return bodies;
}

TEST(Well, HasThePotentialOfItsBodiesAndCanBeLimitedToAMass) {
  std::mt19937_64 random(1);
  const std::vector<Body> bodies = plummer(random, 20'000, 2, 3);
  Well well(1, bodies, {}, 100);
  for (const double radius : {0.0, 1.0, 3.0, 10.0, 1e3})
    EXPECT_NEAR(well.potential_at(radius) * std::hypot(radius, 3), -2, 0.03) << radius;
  EXPECT_NEAR(well.half_mass_radius(), 3 * 1.305, 0.4);
  well.limit_to_mass(bodies, 0.5);
  EXPECT_EQ(std::ranges::count_if(bodies, [&](const Body& body) { return well.holds(body); }), 5000);
  EXPECT_TRUE(
      std::ranges::all_of(bodies, [&](const Body& body) { return !well.holds(body) || well.ball().holds(body); }));
}

TEST(Spheres, OneThatWidensFromAFewParticlesNeedsFewDraws) {
  constexpr double kShare = 0.01;
  std::mt19937_64 random(3);
  const std::vector<Body> bodies = plummer(random, 200'000, 1, 1);
  const auto fill = [&](CubeSample& cube) {
    for (size_t i = 0; i < bodies.size(); ++i) {
      if (static_cast<double>(i) < cube.share * static_cast<double>(bodies.size()) &&
          cube.covers(bodies[i].position, 0))
        cube.points.push_back({bodies[i].position, bodies[i].mass / cube.share, bodies[i].mass, i});
    }
  };
  CubeSample whole{.share = kShare};
  fill(whole);
  int draws = 0;
  const auto draw = [&](std::span<CubeSample> cubes) {
    ++draws;
    std::ranges::for_each(cubes, fill);
  };
  SphereSettler settler(
      whole, {}, 1e-3, [](size_t, const auto& work) { work(); }, draw);
  const Sphere nucleus = settler.find_nucleus({{0.1, 0, 0}, 0.05}, INFINITY);
  EXPECT_LT(distance(nucleus.centre, {}), 0.05);
  EXPECT_TRUE(nucleus.holds_a_peak());
  EXPECT_LE(draws, 3);
}

TEST(Clumps, ASatelliteStandsOutOfItsHostAndAnyOtherPlaceDoesNot) {
  std::mt19937_64 random(2);
  const Phase satellite{{4, 0, 0}, {0, 0.3, 0}};
  std::vector<Body> all = plummer(random, 10'000, 1, 3);
  const auto fit = [&] {
    const auto about = [&](const Phase& place) {
      std::vector<Body> near;
      std::ranges::copy_if(all, std::back_inserter(near), [&](const Body& body) { return Ball{place, 2}.holds(body); });
      return near;
    };
    Background background{.hosts = {well_of_host(1, all, {})}};
    for (size_t control = 0; control < kControls; ++control)
      background.controls.push_back(about(control_place({}, satellite, control)));
    return fit_clump(1, about(satellite), background, satellite, 2);
  };
  EXPECT_FALSE(fit());
  std::ranges::copy(plummer(random, 500, 0.05, 0.1, satellite), std::back_inserter(all));
  EXPECT_NEAR(fit().value_or(Clump(Well())).mass(), 0.05, 0.004);
}

TEST(Cores, CoincideOnlyAtOnePlaceWithOneVelocity) {
  std::mt19937_64 random(3);
  const auto core_at = [&](const Phase& middle) { return core_of(plummer(random, 100, 1, 1, middle)); };
  EXPECT_TRUE(coincide(core_at({}), core_at({{0.3, 0, 0}, {0.1, 0, 0}})));
  EXPECT_FALSE(coincide(core_at({}), core_at({{3, 0, 0}})));
  EXPECT_FALSE(coincide(core_at({}), core_at({{}, {1.2, 0, 0}})));
}

TEST(Orbits, APasserIsJudgedInTheTruePotential) {
  std::mt19937_64 random(4);
  const Outline host(plummer(random, 5000, 1, 3));
  const double escape = std::sqrt(2 * 1.05 / std::hypot(1, 3));  // A point would hold it at 1.7 times that.
  EXPECT_TRUE(are_bound(1, host, Outline(plummer(random, 5000, 0.05, 0.02, {{1, 0, 0}, {0.95 * escape, 0, 0}}))));
  EXPECT_FALSE(are_bound(1, host, Outline(plummer(random, 5000, 0.05, 0.02, {{1, 0, 0}, {1.15 * escape, 0, 0}}))));
}

TEST(Orbits, AClusterIsOneFamilyAlthoughNoTwoOfItAreBound) {
  std::vector<Outline> systems;
  const auto add = [&](double mass, const Phase& middle) {
    systems.emplace_back(std::vector{Body{middle, mass, 1e-3}});
  };
  for (int axis = 0; axis < 3; ++axis) {
    for (const double side : {-1, 1}) {
      Phase middle;
      middle.position[axis] = side;
      middle.velocity[(axis + 1) % 3] = 1.5 * side;
      add(1, middle);
    }
  }
  add(3, {{50, 0, 0}, {5, 0, 0}});
  for (size_t other = 1; other < systems.size(); ++other) ASSERT_FALSE(are_bound(1, systems[0], systems[other]));
  EXPECT_EQ(heaviest_family(1, systems), (std::vector<size_t>{0, 1, 2, 3, 4, 5}));
}

// Each shell has four times the particles of the last, with a dispersion of 100 along each axis.
Shells shells_that_drift(size_t from_shell, double drift) {
  std::mt19937_64 random(5);
  std::normal_distribution<double> normal(0, 100);
  Shells shells{};
  for (size_t shell = 0; shell < 6; ++shell) {
    ShellSums& motion = shells[shell][1];
    for (size_t i = 0; i < size_t{200} << 2 * shell; ++i) {
      const Vector velocity{normal(random) + (shell >= from_shell ? drift : 0), normal(random), normal(random)};
      motion.mass = motion.population = ++motion.count;
      for (int axis = 0; axis < 3; ++axis) motion.momentum[axis] += velocity[axis];
      motion.mass_times_squared_speed += squared_distance(velocity, {});
    }
  }
  return shells;
}

TEST(Velocity, IsThatOfAllThatMovesWithTheNucleus) {
  EXPECT_LT(distance(velocity_of(shells_that_drift(0, 40)), {40, 0, 0}), 0.7);  // The nucleus alone errs by 12.
  EXPECT_LT(distance(velocity_of(shells_that_drift(5, 40)), {}), 3);
  EXPECT_TRUE(std::isnan(velocity_of({})[0]));
}

TEST(Velocity, IsContinuous) {
  Shells shells = shells_that_drift(0, 0);
  Vector last = velocity_of(shells);
  for (int step = 0; step < 400; ++step) {  // The halo's drift grows to 40.
    for (size_t shell = 3; shell < 6; ++shell) {
      ShellSums& motion = shells[shell][1];
      motion.mass_times_squared_speed += 0.2 * motion.momentum[0] + 0.01 * motion.mass;
      motion.momentum[0] += 0.1 * motion.mass;
    }
    const Vector now = velocity_of(shells);
    ASSERT_LT(distance(now, last), 1) << step;
    last = now;
  }
  EXPECT_LT(distance(last, {}), 7);
}

TEST(Velocity, CountsOnlyTheSourcesThatMoveWithTheFirst) {
  const std::vector sources{shells_that_drift(0, 0), shells_that_drift(0, 10), shells_that_drift(0, 300)};
  EXPECT_LT(distance(velocity_of(merged(sources)), {5, 0, 0}), 0.7);
}

}  // namespace
}  // namespace driftwell
