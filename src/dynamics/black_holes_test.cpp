#include "dynamics/black_holes.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numeric>

#include "dynamics/serial_run.h"
#include "world/random_particles.h"

namespace driftwell {
namespace {

Physics physics_with(uint32_t hole_substeps, double dt, Kernel kernel = Kernel::spline) {
  Physics physics{
      .softening = {0, 0.02, 0.02, 0.2, 0, 0.01}, .dt = dt, .kernel = kernel, .hole_substeps = hole_substeps};
  physics.grid = {.position_unit = 0x1p-30, .velocity_unit = 0x1p-30};
  return physics;
}

// Three black holes in a light cloud.
Particles cloud(size_t count) {
  Particles particles = random_particles(count, 3);
  for (size_t i = 0; i < count; ++i) {
    const bool is_hole = i % (count / 3) == 1;
    particles.mass[i] = is_hole ? 0.1 : 0.01 / static_cast<double>(count);
    if (is_hole) particles.type[i] = kBlackHoleType;
  }
  return particles;
}

Particles evolved(const Physics& physics, const Particles& start, int steps) {
  SerialRun run(physics, start);
  for (int step = 0; step < steps; ++step) {
    run.drift();
    run.compute_forces();
    run.kick_and_drift();
  }
  return run.particles();
}

TEST(BlackHoles, ReverseExactlyOnAnySimdTargetAndInAnyOrder) {
  const Particles start = cloud(3000);
  for (const Kernel kernel : {Kernel::spline, Kernel::plummer}) {
    for (const auto& [substeps, best] : {std::pair<uint32_t, int64_t>{2, HWY_AVX3}, {5, HWY_SSE4}, {6, HWY_AVX2}}) {
      for (const HoleRecoil recoil : {HoleRecoil::always, HoleRecoil::once}) {
        Physics physics = physics_with(substeps, 0.05, kernel);
        physics.hole_recoil = recoil;
        const Particles there = evolved(physics, start, 4);
        hwy::DisableTargets(best - 1);
        physics.dt = -physics.dt;
        EXPECT_EQ(tally(evolved(physics, evolved(physics, there, 1), 3)), tally(start));
        hwy::DisableTargets(0);
      }
    }
  }
}

// A step back gathers the neighbours from the other end of each drift, so it would show any that were missed.
TEST(BlackHoles, ReverseExactlyWhenKicksAndRecoilsAreViolent) {
  Particles start = cloud(3000);
  for (size_t i = 0; i < start.size(); i += 20) start.mass[i] = 5;
  for (const char* external : {"", "plummer:mass=3000,scale=1"}) {
    Physics physics = physics_with(6, 0.05);
    if (*external != 0) physics.external.add(ExternalPotential::parse(external));
    const Particles there = evolved(physics, start, 2);
    physics.dt = -physics.dt;
    EXPECT_EQ(tally(evolved(physics, there, 2)), tally(start)) << external;
  }
}

TEST(BlackHoles, ConserveMomentumIfTheyAlwaysRecoil) {
  const Particles start = cloud(300);
  const auto momentum = [](const Particles& particles, int axis) {
    return std::inner_product(particles.mass.begin(), particles.mass.end(), particles.velocity[axis].begin(), 0.0);
  };
  const auto error_with = [&](HoleRecoil recoil) {
    Physics physics = physics_with(6, 0.05);
    physics.hole_recoil = recoil;
    const Particles end = evolved(physics, start, 10);
    const auto change = [&](int axis) { return momentum(end, axis) - momentum(start, axis); };
    return std::hypot(change(0), change(1), change(2));
  };
  EXPECT_LT(error_with(HoleRecoil::always), error_with(HoleRecoil::once) / 10);
}

TEST(BlackHoles, AreRewound) {
  const Physics physics = physics_with(3, 0.05);
  const Particles start = cloud(3000);
  BlackHoleStep step(physics, black_holes_among(start));
  SliceStepper stepper(physics, start);
  const auto set_paths = [&] {
    while (!step.next_drift().is_complete())
      step.recoil(std::array{step.next_drift().near_pulls_of(std::array{&stepper.particles()})});
    stepper.set_paths(step.paths());
  };
  set_paths();
  stepper.depart(Cuts({Key{}}), 0);
  step.kick(std::array{step.pulls_of(std::array{&stepper.particles()})});
  std::vector<Force> forces;
  step.complete_forces(stepper.particles(), std::vector<Force>(start.size()), forces);
  set_paths();
  stepper.finish(forces);
  EXPECT_EQ(tally(black_holes_among(stepper.particles())), tally(step.holes_afterwards()));
  stepper.rewind(1);
  EXPECT_EQ(stepper.particles(), start);
}

TEST(BlackHoles, FollowTheOrbitsOfAShortSharedStep) {
  const Particles start = cloud(3000);
  for (const Kernel kernel : {Kernel::spline, Kernel::plummer}) {
    const Particles truth = evolved(physics_with(1, 0.001, kernel), start, 200);
    std::map<uint64_t, int64_t> true_speeds;
    for (size_t i = 0; i < truth.size(); ++i) true_speeds[truth.id[i]] = truth.velocity[0][i];
    const auto error_with = [&](uint32_t substeps) {
      const Particles found = evolved(physics_with(substeps, 0.02, kernel), start, 10);
      double sum = 0;
      for (size_t i = 0; i < found.size(); ++i) sum += std::pow(found.velocity[0][i] - true_speeds.at(found.id[i]), 2);
      return std::sqrt(sum);
    };
    const double without = error_with(1);
    EXPECT_LT(error_with(5), without / 10);
    EXPECT_LT(error_with(6), without / 10);
  }
}

}  // namespace
}  // namespace driftwell
