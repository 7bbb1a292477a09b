// The forces against direct summation, and direct summation against formulas.
#include <gtest/gtest.h>

#include <numbers>

#include "gravity/direct.h"
#include "gravity/test_worlds.h"

namespace driftwell::test_worlds {
namespace {

struct Errors {
  std::vector<double> force;  // Rising.
  double worst_potential = 0;

  double quantile(double q) const { return force[static_cast<size_t>(q * static_cast<double>(force.size() - 1))]; }
  bool meet(double accuracy) const {
    return quantile(0.5) <= accuracy && quantile(0.99) <= 5 * accuracy && quantile(0.999) <= 20 * accuracy;
  }
};

// Of the last particles, or of an even sample of all.
Errors errors_of(const Physics& physics, const Particles& particles, size_t last = 0) {
  const std::vector<Force> forces = compute_forces(physics, particles);
  std::vector<size_t> sample;
  std::vector<Probe> probes;
  const size_t first = last > 0 ? particles.size() - last : 0;
  const size_t stride = last > 0 ? 1 : particles.size() / 2000 + 1;
  for (size_t i = first; i < particles.size(); i += stride) {
    sample.push_back(i);
    probes.push_back(probe_of(physics, particles.get(i)));
  }
  const std::vector<Field> truth = direct_field(physics, particles, probes);
  const ForceUnits units = force_units(physics);
  Errors errors;
  for (size_t i = 0; i < sample.size(); ++i) {
    const auto& [a, potential] = forces[sample[i]];
    const auto& exact = truth[i].acceleration;
    const double unit = units.acceleration;
    const double error = std::hypot(a[0] * unit - exact[0], a[1] * unit - exact[1], a[2] * unit - exact[2]);
    errors.force.push_back(error == 0 ? 0 : error / std::hypot(exact[0], exact[1], exact[2]));
    EXPECT_TRUE(std::isfinite(errors.force.back()) && std::isfinite(potential));
    errors.worst_potential =
        std::max(errors.worst_potential, std::abs(potential * units.potential / truth[i].potential - 1));
  }
  std::sort(errors.force.begin(), errors.force.end());
  return errors;
}

void expect_accurate(const Physics& physics, const Particles& particles) {
  const Errors errors = errors_of(physics, particles);
  EXPECT_LE(errors.quantile(0.5), physics.accuracy);
  EXPECT_LE(errors.quantile(0.99), 5 * physics.accuracy);
  EXPECT_LE(errors.quantile(0.999), 20 * physics.accuracy);
  EXPECT_LE(errors.worst_potential, 5 * physics.accuracy);
}

TEST(DirectSummation, GivesTheKernels) {
  Physics physics = plain_physics();
  const Particles source = World(1).add({0, 0, 0}, 2).particles;
  const auto field_at = [&](double x) {
    const Probe probe{World(1).add({x, 0, 0}, 0).particles.get(0).position};
    return direct_field(physics, source, {&probe, 1})[0];
  };
  EXPECT_DOUBLE_EQ(field_at(0).potential, -2 / kSoftening);
  EXPECT_DOUBLE_EQ(field_at(3).acceleration[0], -2 / (9 * kSoftening * kSoftening));
  for (const double x : {0.5, 1.375, 2.0, 2.75}) {
    const double slope = (field_at(x + 0x1p-10).potential - field_at(x - 0x1p-10).potential) / (0x1p-9 * kSoftening);
    EXPECT_NEAR(field_at(x).acceleration[0] / -slope, 1, 1e-5);
  }
  physics.kernel = Kernel::plummer;
  EXPECT_DOUBLE_EQ(field_at(0.75).potential, -2 / (1.25 * kSoftening));
}

TEST(Accuracy, HoldsForBothKernelsAndEverySize) {
  for (const Kernel kernel : {Kernel::spline, Kernel::plummer}) {
    for (const size_t count : {2, 17, 300, 5000, 60'000}) {
      for (const double scale : {0.3, 30.0, 1e7}) {
        SCOPED_TRACE(fmt::format("kernel {}, {} particles, scale {}", static_cast<int>(kernel), count, scale));
        Physics physics = plain_physics();
        physics.kernel = kernel;
        expect_accurate(physics, World(count).halo(count, 1, scale).particles);
      }
    }
  }
}

TEST(Accuracy, HoldsWithTheShortcutsOfLargeRuns) {
  expect_accurate(plain_physics(), World(3).halo(100'000, 0.5, 3000).halo(101'000, 0.5, 30, 5000).particles);
  Physics physics = menagerie_physics();
  physics.kernel = Kernel::plummer;
  expect_accurate(physics, menagerie(210'000, 5));
  for (const Physics& each : {physics, plain_physics(), menagerie_physics()})
    expect_accurate(each, compact_menagerie(200'000, 6));
}

// The far mass's field sets a wide tolerance, and the many small cells of a satellite's cusp all err the same way.
TEST(Accuracy, HoldsInALargeRunOfSatellitesInAStrongField) {
  constexpr size_t kSatellites = 42, kMembers = 5000;
  constexpr double kScale = 10, kDistance = 2e5, kField = 0.08;  // That is over a satellite's mass / kScale^2.
  constexpr double kMass = 1 / (kField * kDistance * kDistance / (kScale * kScale));
  World world(15);
  for (size_t i = 0; i < kSatellites; ++i) world.halo(kMembers, kMass, kScale, 50 * kScale * static_cast<double>(i));
  expect_accurate(plain_physics(), world.add({0, kDistance, 0}, 1).particles);
}

// All pairs between two such clumps have one distance, so the errors of a cheap pair kernel do not cancel.
TEST(Accuracy, HoldsInALargeRunOfCompactClumps) {
  for (const size_t members : {40, 400}) {
    const Particles centres = World(members).halo(210'000 / members, 1, 30).particles;
    World world(members + 1);
    for (size_t i = 0; i < centres.size(); ++i) {
      const size_t first =
          world.shell(members, 1 / static_cast<double>(centres.size()), 0.3).particles.size() - members;
      for (int axis = 0; axis < 3; ++axis) {
        for (int64_t& x : std::span(world.particles.position[axis]).subspan(first))
          x += centres.position[axis][i] - Grid::kPositionCentre;
      }
    }
    expect_accurate(plain_physics(), world.particles);
  }
}

// The nearest particles give much of its potential, and lie far inside the softening.
TEST(Accuracy, ThePotentialOfAThinRingHasNoBias) {
  constexpr int kCount = 210'000;
  std::mt19937_64 random(1);
  std::normal_distribution normal;
  World world(1);
  for (int i = 0; i < kCount; ++i) {
    const double angle = 2 * std::numbers::pi * i / kCount, radius = 140 + 0.8 * normal(random);
    world.add({radius * std::cos(angle), radius * std::sin(angle), 0.8 * normal(random)}, 1.0 / kCount);
  }
  EXPECT_LE(errors_of(plain_physics(), world.particles).worst_potential, 1e-3);
}

TEST(Accuracy, TheRoughKernelsNoticeEveryTightBinary) {
  constexpr size_t kBinaries = 300;
  Particles particles = World(13).halo(200'000, 0.5, 1e9).particles;
  for (size_t i = 0; i < kBinaries; ++i) {
    Particle companion = particles.get(i);
    companion.id += 1;
    for (int64_t& x : companion.position) x += int64_t{3000} << i % 20;
    particles.push_back(companion);
  }
  EXPECT_LE(errors_of(plain_physics(), particles, kBinaries).quantile(1), 1e-3);
}

TEST(Accuracy, FollowsTheSetting) {
  for (const double accuracy : {1e-2, 5e-4, 1e-4, 1e-5}) {
    SCOPED_TRACE(accuracy);
    Physics physics = plain_physics();
    physics.accuracy = accuracy;
    expect_accurate(physics, World(2).halo(20'000, 0.7, 100).halo(10'000, 0.3, 10, 300).particles);
  }
}

TEST(Accuracy, HoldsForAwkwardParticles) {
  for (const Kernel kernel : {Kernel::spline, Kernel::plummer}) {
    Physics physics = menagerie_physics();
    physics.kernel = kernel;
    expect_accurate(physics, menagerie(600, 3));
    expect_accurate(physics, menagerie(50'000, 4));
  }
}

TEST(Accuracy, HoldsForEveryMemberOfAHeap) {
  for (const size_t members : {2, 5, 17, 120, 1000}) {
    for (const double mass : {0.02, 0.5, 20.0}) {
      for (uint64_t seed = 0; seed < 40; ++seed) {
        SCOPED_TRACE(fmt::format("{} members, mass {}, seed {}", members, mass, seed));
        Particles particles = menagerie(600, seed);
        particles.append(World(seed + 99).halo(members, mass, 0, 150).particles);
        const Physics physics = menagerie_physics();
        EXPECT_LE(errors_of(physics, particles, members).quantile(1), 20 * physics.accuracy);
      }
    }
  }
}

TEST(Accuracy, HoldsForALargeHeapOfPointMasses) {
  for (const double softening_in_grid_units : {1e-3, 1.0, 5.0, 50.0, 3000.0}) {
    for (const size_t members : {3000, 5000, 9000}) {
      SCOPED_TRACE(fmt::format("{} members, and a softening of {} units", members, softening_in_grid_units));
      Physics physics = plain_physics();
      physics.softening.fill(softening_in_grid_units * physics.grid.position_unit);
      const Particles particles = World(1).halo(5000, 1, 200).halo(members, 1, 0, 60).particles;
      EXPECT_LE(errors_of(physics, particles).quantile(0.99), 5 * physics.accuracy);
    }
  }
}

// Clumps with a radius of some grid steps, far inside a softening length of `softening` steps.
std::map<std::string, Particles> tiny_clumps(double steps, double softening) {
  const double radius = steps / kSoftening, wide = softening / kSoftening;
  return {{"alone", World(1).halo(3000, 1, radius, 7.3 * wide).particles},
          {"two", World(2).halo(5000, 1, radius).halo(5000, 1, radius, 1e5 * wide).particles},
          {"two in one bucket", World(2).halo(300, 1, radius).halo(300, 1, radius, 900 * wide).particles},
          {"in dust", World(3).halo(1000, 1, radius).halo(1000, 1e-9, 0.1 * wide).particles},
          {"sharing leaves", World(5).halo(100, 1, radius).halo(100, 1e-2, 300 * wide, 50 * wide).particles},
          {"tracers", World(6).add({0, 0, 0}, 1).halo(3000, 0, radius).halo(3000, 0, wide).particles}};
}

size_t doubtful_count(const Physics& physics, const Particles& particles) {
  Gravity gravity(physics);
  const auto whole = std::make_shared<const Decomposition>(Decomposition{Cuts({Key{}}), {1}});
  const auto pass = gravity.begin(1, whole, {{0, &particles}}, {RangeForecast()});
  finish_alone(*pass, particles.size());
  return pass->doubtful_forces(0).size();
}

TEST(Accuracy, HoldsInTinyClumpsAndOlderVersionsDoubtWhereTheyMiss) {
  for (const auto& [kernel, accuracy] :
       {std::pair{Kernel::spline, 1e-3}, {Kernel::spline, 1e-5}, {Kernel::plummer, 1e-4}}) {
    for (const auto& [steps, softening] : {std::pair{5.0, 0x1p15}, {340, 0x1p15}, {0.5, 0x1p40}, {2e4, 0x1p40}}) {
      for (const auto& [name, particles] : tiny_clumps(steps, softening)) {
        SCOPED_TRACE(fmt::format("{}, accuracy {}, radius {}, softening {}", name, accuracy, steps, softening));
        Physics physics{.softening = {0, softening}, .kernel = kernel, .accuracy = accuracy};
        EXPECT_TRUE(errors_of(physics, particles).meet(accuracy));
        EXPECT_EQ(doubtful_count(physics, particles), 0U);
        for (const uint32_t version : {4, 8}) {
          physics.version = version;
          EXPECT_TRUE(doubtful_count(physics, particles) > particles.size() / 1000 ||
                      errors_of(physics, particles).meet(accuracy))
              << version;
        }
      }
    }
  }
}

// Each of the clump's particles adds the same tiny pull to that of the other star.
TEST(Accuracy, HoldsForStarsThatMeetATinyClumpPairByPair) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const double mass = 0.1 + 0.013 * static_cast<double>(seed);
    const Particles particles =
        World(seed).halo(1000, 2e-3, 1e-4, 0.01).add({0.6, 0.3, -0.2}, mass).add({-0.6, -0.3, 0.2}, mass).particles;
    const Physics physics{.softening = {0, kSoftening}, .kernel = Kernel::plummer, .accuracy = 1e-5};
    EXPECT_LE(errors_of(physics, particles, 2).quantile(1), 2e-6) << seed;
  }
}

TEST(Accuracy, OlderVersionsDoNotDoubtAnOrdinaryHalo) {
  for (const double accuracy : {1e-3, 1e-5}) {
    Physics physics = plain_physics();
    physics.accuracy = accuracy;
    physics.version = 8;
    EXPECT_LE(doubtful_count(physics, World(1).halo(20'000, 1, 20).particles), 20U);
  }
}

TEST(Accuracy, HoldsAcrossTheWholeGrid) {
  World world(5);
  world.halo(3000, 0.3, 10, -3.2e14).halo(3000, 0.3, 10, 2.3e14).add({0, 2.3e14, -3.2e14}, 0.1).add({0, -3.2e14, 0}, 0);
  expect_accurate(plain_physics(), world.particles);
  EXPECT_LE(errors_of(plain_physics(), world.particles, 2).quantile(1), 1e-3);
}

TEST(Accuracy, HoldsForTightBinariesInAWideCluster) {
  Particles particles = World(6).halo(5000, 0.5, 1e9).particles;
  for (size_t i = 0; i < 5000; i += 2) {
    Particle companion = particles.get(i);
    companion.id += 1;
    for (int64_t& x : companion.position) x += 200'000;
    particles.push_back(companion);
  }
  expect_accurate(plain_physics(), particles);
}

// Few leaves have a blurred pair here, and the fast kernel must notice each one, within a leaf or between two.
TEST(Accuracy, HoldsForEveryOneOfAFewTightBinaries) {
  constexpr size_t kBinaries = 300;
  for (const Kernel kernel : {Kernel::spline, Kernel::plummer}) {
    Particles particles = World(12).halo(30'000, 0.5, 1e9).particles;
    for (size_t i = 0; i < kBinaries; ++i) {
      Particle companion = particles.get(i);
      companion.id += 1;
      companion.type = 1 + i % 2;
      for (int64_t& x : companion.position) x += int64_t{3000} << i % 15;
      particles.push_back(companion);
    }
    Physics physics = menagerie_physics();
    physics.kernel = kernel;
    EXPECT_LE(errors_of(physics, particles, kBinaries).quantile(1), physics.accuracy);
  }
}

TEST(Accuracy, HoldsForAStarAmongDust) {
  const Particles particles = World(7).halo(30'000, 1e-9, 20, 10).add({0, 0, 0}, 1).particles;
  expect_accurate(plain_physics(), particles);
  const Errors star = errors_of(plain_physics(), particles, 1);
  EXPECT_LE(star.force[0], 2e-3);
  EXPECT_LE(star.worst_potential, 2e-3);
}

TEST(Accuracy, NothingPullsOnALoneParticleOrWithinAHeap) {
  EXPECT_TRUE(compute_forces(plain_physics(), {}).empty());
  EXPECT_TRUE(same_bits(compute_forces(plain_physics(), World(8).add({1, 2, 3}, 1).particles), std::vector<Force>(1)));
  const double unit = force_units(plain_physics()).potential;
  for (const Force& force : compute_forces(plain_physics(), World(9).halo(20'000, 1, 0).particles)) {
    ASSERT_EQ(force.acceleration, (std::array<float, 3>{}));
    ASSERT_NEAR(force.potential * unit * kSoftening, -1, 1e-3);
  }
}

}  // namespace
}  // namespace driftwell::test_worlds
