#include "dynamics/leapfrog.h"

#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <cmath>
#include <functional>
#include <random>
#include <set>

#include "dynamics/motion.h"
#include "dynamics/replay.h"
#include "world/random_particles.h"

namespace driftwell {
namespace {

// Suits `random_particles`: a cloud of unit size, with unit speeds.
Physics unit_physics(double accuracy = 1e-3) {
  Physics physics{.dt = 0.05, .accuracy = accuracy};
  physics.softening = {0, 0.01, 0.02, 0.04, 0, 0};
  physics.grid = {.position_origin = {3, 0, -2}, .position_unit = 0x1p-30, .velocity_unit = 0x1p-30};
  return physics;
}

// A harmonic well, which stands in for gravity.
std::vector<Force> well(const Physics& physics, const Particles& particles) {
  const ForceUnits units = force_units(physics);
  std::vector<Force> forces(particles.size());
  for (size_t i = 0; i < forces.size(); ++i) {
    for (int axis = 0; axis < 3; ++axis) {
      const double x = physics.grid.position(axis, particles.position[axis][i]) - physics.grid.position_origin[axis];
      forces[i].acceleration[axis] = static_cast<float>(-x / units.acceleration);
      forces[i].potential += static_cast<float>(x * x / units.potential);
    }
  }
  return forces;
}

// A world in slices, each with a backup that sees only the changes. All particles start in the first.
struct SlicedWorld {
  Physics physics;
  std::vector<SliceStepper> owners;
  std::vector<Particles> backups;
  std::vector<Bytes> last_kicks;  // Of the backups.
  std::map<size_t, std::vector<SharedBytes>> logs;
  Tally total;
  Diagnostics diagnostics;

  SlicedWorld(const Physics& with, const Particles& particles, size_t slices)
      : physics(with), backups(slices), last_kicks(slices) {
    backups[0] = particles;
    for (const Particles& slice : backups) owners.emplace_back(physics, slice);
  }

  void migrate(uint64_t seed) {
    const Particles marks = random_particles(owners.size() - 1, seed);
    std::set<Key> starts{Key{}};
    for (size_t i = 0; i < marks.size(); ++i) starts.insert(key_of(marks.get(i).position, 0));
    const Cuts cuts({starts.begin(), starts.end()});
    std::vector<std::map<size_t, Particles>> departures;
    for (size_t i = 0; i < owners.size(); ++i) departures.push_back(owners[i].depart(cuts, i));
    for (auto& batches : departures) {
      for (auto& [range, batch] : batches) owners[range].arrive(std::move(batch));
    }
  }

  void step(uint64_t seed) {
    migrate(seed);
    total = {};
    diagnostics = {};
    for (size_t i = 0; i < owners.size(); ++i) {
      const auto finished = owners[i].finish(well(physics, owners[i].particles()));
      apply_change(physics, *finished.change, backups[i], last_kicks[i]);
      ASSERT_EQ(last_kicks[i], owners[i].last_kicks());
      logs[i].push_back(finished.change);
      ASSERT_EQ(backups[i], owners[i].particles());
      ASSERT_EQ(finished.box, bounds(backups[i]));
      ASSERT_EQ(finished.tally, tally(backups[i]));
      total += finished.tally;
      diagnostics += Diagnostics::decode(finished.diagnostics.encode());
    }
  }
};

TEST(Leapfrog, GivesTheSameBitsOnAnySplitAndSimdTarget) {
  Particles particles = random_particles(20000, 1);
  for (size_t i = 0; i < particles.size(); i += 100) particles.mass[i] = std::ldexp(1.1, -static_cast<int>(i) / 100);
  for (const double accuracy : {1e-3, 1e-5}) {
    SlicedWorld whole(unit_physics(accuracy), particles, 1), split(whole.physics, particles, 7);
    for (const int64_t best : {HWY_AVX3, HWY_AVX2, HWY_SSE4, HWY_AVX3}) {
      whole.step(0);
      hwy::DisableTargets(best - 1);
      split.step(best);
      hwy::DisableTargets(0);
      EXPECT_EQ(whole.total, split.total);
      EXPECT_EQ(whole.diagnostics.encode(), split.diagnostics.encode());
    }
  }
}

// Each flips one bit of a slice in memory. The last would also take a particle off the grid.
std::vector<std::function<void(const SliceStepper&)>> bit_flips() {
  const auto flip = [](const auto& word, size_t bit) {
    const_cast<uint8_t*>(reinterpret_cast<const uint8_t*>(&word))[bit / 8] ^= 1U << bit % 8;
  };
  return {[=](const SliceStepper& slice) { flip(slice.particles().id[7], 0); },
          [=](const SliceStepper& slice) { flip(slice.particles().type[7], 0); },
          [=](const SliceStepper& slice) { flip(slice.particles().mass[7], 0); },
          [=](const SliceStepper& slice) { flip(slice.particles().position[1][7], 0); },
          [=](const SliceStepper& slice) { flip(slice.particles().velocity[2].back(), 0); },
          [=](const SliceStepper& slice) { flip(slice.last_kicks()[7], 3); },
          [=](const SliceStepper& slice) { flip(slice.particles().velocity[0][7], 62); }};
}

TEST(Leapfrog, FinishesNoStepAfterABitHasFlipped) {
  for (const auto& flip : bit_flips()) {
    for (const bool is_mid_step : {false, true}) {
      SlicedWorld world(unit_physics(), random_particles(20000, 1), 2);
      world.step(1);
      SliceStepper& slice = world.owners[0];
      const auto step = [&] {
        if (!is_mid_step) flip(slice);
        world.migrate(1);
        const std::vector<Force> forces = well(world.physics, slice.particles());
        if (is_mid_step) flip(slice);
        slice.finish(forces);
      };
      EXPECT_THROW(step(), MemoryError);
    }
  }
}

TEST(Leapfrog, IsNotIntactOnceWoundBackOverAFlippedBit) {
  const Particles start = random_particles(20000, 1);
  SlicedWorld world(unit_physics(), start, 1);
  world.step(1);
  for (const auto& flip : bit_flips()) {
    SliceStepper sound = world.owners[0], flipped = sound;
    flip(flipped);
    sound.rewind(1);
    flipped.rewind(1);
    EXPECT_TRUE(sound.is_intact(tally(start)));
    EXPECT_FALSE(flipped.is_intact(tally(start)));
  }
}

TEST(Leapfrog, DriftsAlikeOnEverySimdTargetAtEverySpeed) {
  Particles start;
  std::mt19937_64 random(7);
  for (int i = 0; i < 64'000; ++i) {
    const int64_t speed = static_cast<int64_t>(random()) >> i % 64;
    start.push_back({.velocity = {speed, ~speed, (INT64_MIN >> i % 64) + i / 64}});
  }
  for (const double dt : {1.0, -1.999, 1e-7}) {
    Physics physics = unit_physics();
    physics.dt = dt;
    std::vector<Particles> drifted;
    for (const int64_t best : {HWY_AVX3, HWY_AVX2, HWY_SSE4}) {
      hwy::DisableTargets(best - 1);
      EXPECT_FALSE(Motion(physics).drift(drifted.emplace_back(start), 0, start.size(), Direction::forward));
      hwy::DisableTargets(0);
      EXPECT_TRUE(drifted.back() == drifted.front()) << "dt " << dt << ", target " << best;
    }
  }
}

TEST(Leapfrog, RunsBackwardToTheSameBits) {
  const Particles start = random_particles(1000, 2);
  SlicedWorld forward(unit_physics(), start, 1);
  for (int step = 0; step < 100; ++step) forward.step(0);
  Physics reversed = forward.physics;
  reversed.dt = -reversed.dt;
  SlicedWorld backward(reversed, forward.backups[0], 3);
  for (int step = 0; step < 100; ++step) backward.step(step);
  EXPECT_EQ(backward.total, tally(start));
}

TEST(Leapfrog, ManyChangesAtOnceGiveWhatEachInTurnDoes) {
  for (const uint64_t steps_per_cut : {1, 4, 100}) {
    SlicedWorld world(unit_physics(), random_particles(40000, 4), 3);
    world.step(1);
    world.logs.clear();
    std::vector<Particles> slices = world.backups;
    std::vector<Bytes> last_kicks = world.last_kicks;
    for (uint64_t step = 0; step < 9; ++step) world.step(1 + step / steps_per_cut);
    for (size_t i = 0; i < slices.size(); ++i) {
      std::vector<ByteView> changes;
      for (const SharedBytes& change : world.logs[i]) changes.emplace_back(*change);
      apply_changes(world.physics, changes, slices[i], last_kicks[i]);
      EXPECT_EQ(last_kicks[i], world.last_kicks[i]);
      EXPECT_EQ(slices[i], world.owners[i].particles());
    }
  }
}

TEST(Leapfrog, RewindsToTheSameOrder) {
  SlicedWorld world(unit_physics(), random_particles(20000, 3), 4);
  world.step(1);
  const std::vector<Particles> then = world.backups;
  world.step(1);
  world.step(2);
  world.migrate(3);
  for (size_t i = 0; i < then.size(); ++i) {
    world.owners[i].forget(2);
    world.owners[i].rewind(2);
    EXPECT_EQ(world.owners[i].particles(), then[i]);
    EXPECT_EQ(world.owners[i].depth(), 0);
  }
}

TEST(Leapfrog, OwnersThatKeptRewoundOrLoadedASliceWriteTheSameChange) {
  for (const double accuracy : {1e-3, 1e-5}) {
    SlicedWorld kept(unit_physics(accuracy), random_particles(20000, 3), 4);
    for (const uint64_t cuts : {1, 1, 2}) kept.step(cuts);
    SlicedWorld rewound = kept;
    for (const uint64_t cuts : {3, 4}) rewound.step(cuts);
    rewound.migrate(5);
    rewound.backups = kept.backups;
    rewound.last_kicks = kept.last_kicks;
    SlicedWorld loaded = kept;
    for (size_t i = 0; i < kept.owners.size(); ++i) {
      rewound.owners[i].forget(2);
      rewound.owners[i].rewind(2);
      loaded.owners[i] = SliceStepper(kept.physics, kept.backups[i], kept.last_kicks[i]);
    }
    for (SlicedWorld* world : {&kept, &rewound, &loaded}) world->step(2);
    for (size_t i = 0; i < kept.owners.size(); ++i) {
      EXPECT_TRUE(*rewound.logs[i].back() == *kept.logs[i].back());
      EXPECT_TRUE(*loaded.logs[i].back() == *kept.logs[i].back());
    }
  }
}

TEST(Leapfrog, AChangeSaysWhetherItNeedsTheLastKicks) {
  SlicedWorld world(unit_physics(), random_particles(1000, 3), 1);
  world.step(0);
  const Particles before = world.backups[0];
  world.step(0);
  Particles slice = before;
  Bytes none;
  EXPECT_THROW(apply_change(world.physics, *world.logs[0].back(), slice, none), DataError);

  // An owner without them writes a change that a holder with them can read.
  world.owners[0] = SliceStepper(world.physics, world.backups[0]);
  world.step(0);
}

TEST(Leapfrog, ReadsTheFirstReleasesChangesOfPlainKicks) {
  SlicedWorld world(unit_physics(), random_particles(1000, 3), 1);
  Particles slice = world.backups[0];
  world.step(0);
  ByteWriter plain;
  plain.put<uint64_t>(slice.size());
  plain.put_bytes({});
  plain.put_bytes(pack(Particles()));
  Bytes last_kicks;
  apply_change(world.physics, plain.take() + world.last_kicks[0], slice, last_kicks);
  EXPECT_EQ(slice, world.backups[0]);
  EXPECT_TRUE(last_kicks.empty());
}

TEST(Leapfrog, ExternalPotentialsKeepTheSameBitsThroughSplitsReplayAndReversal) {
  Physics physics = unit_physics();
  for (const char* text : {"nfw:mass=3,scale=200", "hernquist:mass=2,scale=1", "plummer:mass=1,scale=0.5",
                           "miyamoto-nagai:mass=2,a=1,b=0.2", "logarithmic:speed=1,core=0.3,qy=0.9,qz=0.7"}) {
    physics.external.add(ExternalPotential::parse(text));
  }
  const Particles start = random_particles(20000, 5);
  SlicedWorld whole(physics, start, 1), split(physics, start, 7), without(unit_physics(), start, 1);
  for (const int64_t best : {HWY_AVX3, HWY_AVX2, HWY_SSE4}) {
    whole.step(0);
    without.step(0);
    hwy::DisableTargets(best - 1);
    split.step(best);
    hwy::DisableTargets(0);
    EXPECT_EQ(whole.total, split.total);
    EXPECT_EQ(whole.diagnostics.encode(), split.diagnostics.encode());
    EXPECT_NE(whole.total, without.total);
  }

  physics.dt = -physics.dt;
  SlicedWorld backward(physics, whole.backups[0], 3);
  for (int step = 0; step < 3; ++step) backward.step(step);
  EXPECT_EQ(backward.total, tally(start));
  whole.owners[0].rewind(3);
  EXPECT_EQ(whole.owners[0].particles(), start);
}

TEST(Leapfrog, ADissolvedSliceGivesUpEverything) {
  const Physics physics = unit_physics();
  Particles backup = random_particles(500, 4);
  SliceStepper owner(physics, backup);
  EXPECT_EQ(owner.depart(Cuts({Key{}}), std::nullopt).at(0).size(), 500);
  Bytes last_kicks;
  apply_change(physics, *owner.finish({}).change, backup, last_kicks);
  EXPECT_TRUE(backup.empty());
}

TEST(Leapfrog, PreviewsTheKeysOfTheNextStep) {
  SliceStepper slice(unit_physics(), random_particles(4000, 9));
  const std::vector<Key> all = slice.preview(1);
  EXPECT_NEAR(static_cast<double>(slice.preview(0.1).size()), 400, 80);
  slice.depart(Cuts({Key{}}), 0);
  ASSERT_EQ(all.size(), slice.particles().size());
  for (size_t i = 0; i < all.size(); ++i)
    EXPECT_EQ(all[i], key_of(slice.particles().get(i).position, slice.particles().id[i]));
}

TEST(Leapfrog, MeasuresWhatIsConserved) {
  Particles one;
  one.push_back(
      {7, 2, 3.0, {Grid::kPositionCentre + (1 << 30), Grid::kPositionCentre, Grid::kPositionCentre}, {0, 1 << 30, 0}});
  SlicedWorld world(unit_physics(), one, 1);
  world.step(0);
  const Conserved conserved = world.diagnostics.result(world.physics);
  EXPECT_NEAR(conserved.kinetic, 1.5, 1e-2);
  EXPECT_NEAR(conserved.potential, 1.5, 1e-2);
  EXPECT_NEAR(conserved.momentum[1], 3, 1e-2);
  EXPECT_NEAR(conserved.angular_momentum[0], 2 * 3, 1e-2);
  EXPECT_NEAR(conserved.angular_momentum[2], 4 * 3, 1e-2);
  EXPECT_NEAR(conserved.advised_dt, std::sqrt(0.05 * 0.02), 1e-4);
}

TEST(Leapfrog, RoundsAnAccelerationOfAnySizeFinely) {
  std::mt19937_64 random(5);
  for (int exponent = -120; exponent < 120; ++exponent) {
    Force force;
    for (float& component : force.acceleration)
      component = std::ldexp(std::uniform_real_distribution(-1.F, 1.F)(random), exponent);
    const auto [x, y, z] = force.acceleration;
    for (const auto& [accuracy, tolerance] : {std::pair(1e-3, 2.2e-4), std::pair(1e-5, 1e-8)}) {
      Physics physics = unit_physics(accuracy);
      const double unit = force_units(physics).acceleration;
      physics.grid.velocity_unit = std::ldexp(unit * physics.dt, exponent - 45);
      const Vector applied = Motion(physics).applied(force, {}, 1);
      EXPECT_LT(std::hypot(applied[0] / unit - x, applied[1] / unit - y, applied[2] / unit - z),
                tolerance * std::hypot(double{x}, double{y}, double{z}));
    }
  }
}

TEST(Leapfrog, OnlyALargeRunOfANewVersionSparesDigitsAsItsAccuracyAllows) {
  const auto bits_of_a_kick = [](uint32_t version, double accuracy, uint64_t run_size) {
    Physics physics = unit_physics(accuracy);
    physics.version = version;
    const double unit = physics.grid.velocity_unit / physics.dt;
    const Force force{{static_cast<float>(0x1p40 * unit / force_units(physics).acceleration), 0, 0}};
    int bits = 0;
    for (const float factor : {1.F, 1.1F, 1.13F, 1.17F, 1.2F, 1.23F, 1.3F, 1.31F}) {
      const Force scaled{{force.acceleration[0] * factor, 0, 0}};
      Particles particles;
      particles.push_back({});
      SliceStepper stepper(physics, particles);
      stepper.depart(Cuts({Key{}}), 0);
      stepper.finish({&scaled, 1}, SliceStepper::Record::nothing, {}, run_size);
      const int64_t kick = stepper.particles().velocity[0][0];
      EXPECT_DOUBLE_EQ(Motion(physics).applied(scaled, {}, run_size)[0], static_cast<double>(kick) * unit);
      bits = std::max<int>(bits, std::bit_width<uint64_t>(kick) - std::countr_zero<uint64_t>(kick));
    }
    return bits;
  };
  EXPECT_EQ(bits_of_a_kick(12, 1e-2, 200'000), 11);
  EXPECT_EQ(bits_of_a_kick(12, 1e-3, 200'000), 11);
  EXPECT_EQ(bits_of_a_kick(12, 5e-4, 200'000), 12);
  EXPECT_EQ(bits_of_a_kick(12, 3e-4, 200'000), 13);
  EXPECT_EQ(bits_of_a_kick(12, 1e-3, 199'999), 13);
  EXPECT_EQ(bits_of_a_kick(11, 1e-3, 200'000), 13);
}

TEST(Leapfrog, ReportsTheKickThatItAppliesHoweverWeak) {
  const Physics physics = unit_physics();
  for (const double kick_in_units : {0.3, 0.7, 12.3, 900.4, 1100.4, 1e9}) {
    Particles particles = random_particles(1, 6);
    particles.velocity[0][0] = 0;
    const double acceleration = kick_in_units * physics.grid.velocity_unit / physics.dt;
    const Force force{{static_cast<float>(acceleration / force_units(physics).acceleration), 0, 0}};
    SliceStepper stepper(physics, particles);
    stepper.depart(Cuts({Key{}}), 0);
    const Diagnostics diagnostics = stepper.finish({&force, 1}).diagnostics;
    const double applied = physics.grid.velocity(stepper.particles().velocity[0][0]) / physics.dt;
    EXPECT_DOUBLE_EQ(Motion(physics).applied(force, {}, 1)[0], applied);
    EXPECT_EQ(Diagnostics::decode(diagnostics.encode()).result(physics).coarse_kicks, kick_in_units < 1000 ? 1 : 0);
  }
}

TEST(Leapfrog, CountsAParticleOnceIfItsKickIsCoarseAndItsForceInDoubt) {
  const Physics physics = unit_physics();
  const auto force_of = [&](double kick_in_units) {
    const double acceleration = kick_in_units * physics.grid.velocity_unit / physics.dt;
    return Force{{static_cast<float>(acceleration / force_units(physics).acceleration), 0, 0}};
  };
  std::vector<Force> forces(1500, force_of(1e6));
  forces[3] = forces[512] = forces[1400] = force_of(10);
  SliceStepper stepper(physics, random_particles(forces.size(), 6));
  stepper.depart(Cuts({Key{}}), 0);
  const std::vector<uint32_t> doubtful{0, 511, 512, 1400, 1499};
  EXPECT_EQ(stepper.finish(forces, SliceStepper::Record::nothing, doubtful).diagnostics.result(physics).coarse_kicks,
            6U);
}

TEST(Leapfrog, NamesAParticleThatWouldLeaveTheGrid) {
  const auto step_with = [](int64_t position, int64_t velocity, float acceleration) {
    Particles particles = random_particles(100, 6);
    particles.position[1][41] = position;
    particles.velocity[1][41] = velocity;
    std::vector<Force> forces(100);
    forces[41].acceleration[1] = acceleration;
    SliceStepper stepper(unit_physics(), particles);
    stepper.depart(Cuts({Key{}}), 0);
    stepper.finish(forces);
  };
  const auto names_it = testing::ThrowsMessage<OffGridError>(testing::HasSubstr("particle 42 "));
  const auto unit = static_cast<float>(1 / force_units(unit_physics()).acceleration);
  EXPECT_THAT([&] { step_with(INT64_MAX - 5, 1000, 0); }, names_it);
  EXPECT_THAT([&] { step_with(INT64_MIN + 30, -1000, 0); }, names_it);
  EXPECT_THAT([&] { step_with(0, INT64_MAX - 5, unit); }, names_it);
  EXPECT_THAT([&] { step_with(0, 0, unit * 1e20F); }, names_it);
  EXPECT_THAT([&] { step_with(0, 0, NAN); }, names_it);
}

TEST(ReproducibleSum, IsExactThroughCancellationInAnyGrouping) {
  const std::vector<double> terms{0x1p60, 1.25, -0x1p60, 0x1p-20, 0, -3};
  ReproducibleSum singly;
  for (const double& term : terms) singly += ReproducibleSum::of({&term, 1});
  EXPECT_EQ(singly.value(), 1.25 + 0x1p-20 - 3);
  EXPECT_EQ(ReproducibleSum::of(terms).value(), singly.value());
}

}  // namespace
}  // namespace driftwell
