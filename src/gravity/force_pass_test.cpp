// The same bits however the work is split, and what a pass tells about itself.
#include <gtest/gtest.h>
#include <tbb/global_control.h>

#include <deque>
#include <mutex>
#include <numeric>

#include "gravity/direct.h"
#include "gravity/pass.h"
#include "gravity/simd.h"
#include "gravity/simulated_pass.h"
#include "gravity/test_worlds.h"

namespace driftwell::test_worlds {
namespace {

SimulatedPassOptions shuffled(uint64_t seed) {
  return {.group_size = 1 + seed % 5, .jitter_s = 1, .timed = false, .seed = seed};
}

TEST(ChosenForces, HaveTheBitsOfAWholePass) {
  const Particles particles = menagerie(60'000, 3);
  const std::vector<Force> all = compute_forces(menagerie_physics(), particles);
  for (const uint32_t stride : {1U, 997U, 14'983U}) {
    std::vector<uint32_t> chosen;
    std::vector<Force> expected;
    for (uint32_t i = stride - 1; i < particles.size(); i += stride) {
      chosen.push_back(i);
      expected.push_back(all[i]);
    }
    const std::vector<Force> found = compute_potentials(menagerie_physics(), particles, chosen);
    EXPECT_TRUE(std::ranges::equal(found, expected, {}, &Force::potential, &Force::potential)) << stride;
  }
}

TEST(ForcePass, GivesTheSameBitsForAnyCuts) {
  struct Case {
    size_t particles, ranges, servers;
  };
  uint64_t seed = 0;
  for (const auto& [count, ranges, servers] : {Case{0, 5, 3},
                                               {100, 2, 2},
                                               {100, 300, 40},
                                               {5000, 7, 7},
                                               {9000, 200, 9},
                                               {60'000, 3, 2},
                                               {60'000, 80, 80},
                                               {300'000, 24, 12}}) {
    for (const Kernel kernel : {Kernel::spline, Kernel::plummer}) {
      SCOPED_TRACE(++seed);
      Physics physics = menagerie_physics();
      physics.kernel = kernel;
      const Particles particles = count == 0 ? Particles() : menagerie(count, seed);
      SimulatedPass simulated_pass(physics, particles, random_decomposition(particles, ranges, servers, seed));
      const std::vector<Force> expected = compute_forces(physics, particles);
      for (int pass = 0; pass < 2; ++pass) {
        simulated_pass.run(shuffled(seed + pass));
        ASSERT_TRUE(same_bits(simulated_pass.forces(), expected));
      }
    }
  }
}

// Some of each range's particles come late. Most lie in one stretch of the curve, so that buckets stay as they are,
// grow, overflow, and appear where there were none.
TEST(ForcePass, GivesTheSameBitsIfItBuildsBeforeTheLastParticlesCome) {
  uint64_t seed = 0;
  for (const size_t count : {100, 5000, 9000, 30'000, 30'000, 60'000, 60'000, 150'000, 300'000}) {
    SCOPED_TRACE(++seed);
    std::mt19937_64 random(seed);
    const Particles particles = menagerie(count, seed);
    SimulatedPass simulated_pass(menagerie_physics(), particles,
                                 random_decomposition(particles, 4, 1 + seed % 3, seed));
    std::deque<Particles> growing;
    const auto begin = [&](ServerId id, auto decomposition, std::vector<OwnedRange> owned, auto forecasts) {
      const std::vector<OwnedRange> whole = owned;
      std::vector<Latecomers> latecomers;
      for (size_t i = 0; i < owned.size(); ++i) {
        const Particles& all = *whole[i].particles;
        std::vector<Key> keys;
        for (size_t place = 0; place < all.size(); ++place)
          keys.push_back(key_of(all.get(place).position, all.id[place]));
        std::vector<Key> rising = keys;
        std::sort(rising.begin(), rising.end());
        const size_t first = random() % (all.size() + 1), end = std::min(first + random() % 900, all.size());
        owned[i].particles = &growing.emplace_back();
        for (uint32_t place = 0; place < all.size(); ++place) {
          const bool is_late =
              random() % all.size() < 3 || std::binary_search(rising.data() + first, rising.data() + end, keys[place]);
          is_late ? latecomers.push_back({i, place, 1}) : growing.back().push_back(all.get(place));
        }
      }
      std::unique_ptr<ForcePass> pass = simulated_pass.gravity(id).begin(id, decomposition, owned, forecasts);
      while (pass->build_early() && random() % 8 != 0) continue;
      for (size_t i = 0; i < owned.size(); ++i) growing[growing.size() - owned.size() + i] = *whole[i].particles;
      pass->admit(latecomers);
      return pass;
    };
    simulated_pass.run(shuffled(seed), begin);
    ASSERT_TRUE(same_bits(simulated_pass.forces(), compute_forces(menagerie_physics(), particles)));
  }
}

// Lower counts make more servers neighbours. Higher ones either do no harm, or are noticed before anyone walks.
TEST(ForcePass, GivesTheSameBitsOrFailsWhateverCountsAreAssumed) {
  const Particles particles = menagerie(40'000, 6);
  const std::vector<Force> expected = compute_forces(menagerie_physics(), particles);
  const auto has_failed = [](const auto& server) { return server.pass->stage() == ForcePass::Stage::failed; };
  int failures = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SimulatedPass simulated_pass(menagerie_physics(), particles, random_decomposition(particles, 3 * seed, 3, seed));
    for (const double count_factor : {0.0, 0.5, 1.3, 4.0}) {
      SimulatedPassOptions options = shuffled(seed);
      options.count_factor = count_factor;
      simulated_pass.run(options);
      if (std::any_of(simulated_pass.servers().begin(), simulated_pass.servers().end(), has_failed)) {
        EXPECT_GT(count_factor, 1);
        ++failures;
      } else {
        ASSERT_TRUE(same_bits(simulated_pass.forces(), expected));
      }
    }
  }
  EXPECT_GT(failures, 0);
}

TEST(ForcePass, GivesTheSameBitsForAnyOrderAndThreads) {
  const Particles particles = menagerie(80'000, 1);
  const std::vector<Force> forces = compute_forces(menagerie_physics(), particles);
  std::vector<size_t> order(particles.size());
  std::iota(order.begin(), order.end(), 0);
  std::shuffle(order.begin(), order.end(), std::mt19937_64(1));
  Particles mixed;
  std::vector<Force> expected;
  for (const size_t i : order) {
    mixed.push_back(particles.get(i));
    expected.push_back(forces[i]);
  }
  const tbb::global_control one(tbb::global_control::max_allowed_parallelism, 1);
  EXPECT_TRUE(same_bits(compute_forces(menagerie_physics(), mixed), expected));
}

TEST(ForcePass, GivesTheSameBitsOnEveryInstructionSet) {
  const Particles particles = menagerie(20'000, 2);
  for (const Kernel kernel : {Kernel::spline, Kernel::plummer}) {
    for (const double accuracy : {1e-3, 2e-4}) {
      for (Physics physics : {plain_physics(), menagerie_physics()}) {
        physics.kernel = kernel;
        physics.accuracy = accuracy;
        const std::vector<Force> expected = compute_forces(physics, particles);
        for (const char* name : {"portable", "avx2", "avx512"}) {
          limit_simd(name);
          EXPECT_TRUE(same_bits(compute_forces(physics, particles), expected)) << name;
        }
      }
    }
  }
  EXPECT_THROW(limit_simd("mmx"), InputError);
}

TEST(ForcePass, TheShortcutsOfLargeRunsGiveTheSameBitsOnEveryInstructionSet) {
  const Particles particles = menagerie(210'000, 2);
  const std::vector<Force> expected = compute_forces(menagerie_physics(), particles);
  for (const char* name : {"portable", "avx2", "avx512"}) {
    limit_simd(name);
    EXPECT_TRUE(same_bits(compute_forces(menagerie_physics(), particles), expected)) << name;
  }
}

TEST(ForcePass, LeafPacketsGiveTheSameBitsEverywhereAndPassAudits) {
  const Particles particles = compact_menagerie(200'000, 5);
  Physics one_softening = plain_physics(), plummer = menagerie_physics();
  plummer.kernel = Kernel::plummer;
  uint64_t seed = 0;
  for (const Physics& physics : {one_softening, menagerie_physics(), plummer}) {
    SCOPED_TRACE(++seed);
    const std::vector<Force> expected = compute_forces(physics, particles);
    for (const char* name : {seed == 1 ? "portable" : "avx512", "avx2"}) {
      limit_simd(name);
      EXPECT_TRUE(same_bits(compute_forces(physics, particles), expected)) << name;
    }
    limit_simd("avx512");
    SimulatedPass simulated_pass(physics, particles, random_decomposition(particles, 14, 7, seed));
    simulated_pass.run(shuffled(seed));
    ASSERT_TRUE(same_bits(simulated_pass.forces(), expected));
    for (const SimulatedPass::Server& server : simulated_pass.servers())
      EXPECT_TRUE(audit(physics, server.pass->audit_sample(0.5, seed)));
    std::vector<uint32_t> all(particles.size());
    std::iota(all.begin(), all.end(), 0);
    EXPECT_TRUE(std::ranges::equal(compute_potentials(physics, particles, all), expected, {}, &Force::potential,
                                   &Force::potential));
  }
}

// The leaves inside a shell walk the tree again, and open cells that no server has foreseen.
TEST(ForcePass, GivesTheSameBitsAndPassesAuditsWherePullsCancel) {
  const Particles particles = World(8).shell(30'000, 1, 2000).halo(3000, 1e-6, 50).particles;
  for (const Kernel kernel : {Kernel::spline, Kernel::plummer}) {
    Physics physics = menagerie_physics(), walks_once = menagerie_physics();
    physics.kernel = walks_once.kernel = kernel;
    walks_once.version = 6;
    const std::vector<Force> expected = compute_forces(physics, particles);
    EXPECT_FALSE(same_bits(compute_forces(walks_once, particles), expected));
    for (const char* name : {"portable", "avx2", "avx512"}) {
      limit_simd(name);
      EXPECT_TRUE(same_bits(compute_forces(physics, particles), expected)) << name;
    }
    for (const size_t servers : {2, 25}) {
      SimulatedPass simulated_pass(physics, particles, random_decomposition(particles, servers, servers, servers));
      simulated_pass.run(shuffled(servers));
      ASSERT_TRUE(same_bits(simulated_pass.forces(), expected));
      for (const SimulatedPass::Server& server : simulated_pass.servers())
        EXPECT_TRUE(audit(physics, server.pass->audit_sample(1, 1)));
    }
  }
}

// Only runs of this size share the second walk, and spare their nuclei one.
TEST(ForcePass, WeakFieldsInALargeRunAreCheapAndKeepTheirBits) {
  const Physics physics = menagerie_physics();
  const Particles particles = World(12).shell(160'000, 1, 20'000).halo(40'000, 0, 150).halo(4000, 1, 1, 9e4).particles;
  const auto cost_with = [&](uint32_t version) {
    Physics versioned = physics;
    versioned.version = version;
    SimulatedPass alone(versioned, particles, random_decomposition(particles, 1, 1, 1));
    alone.run({});
    return std::pair(alone.servers()[0].pass->cost_so_far(), alone.forces());
  };
  const double cost_of_own_walks = cost_with(9).first;
  for (const auto& [version, share] : {std::pair(10U, 0.6), std::pair(11U, 0.8)}) {
    Physics versioned = physics;
    versioned.version = version;
    const auto [cost, expected] = cost_with(version);
    EXPECT_LT(cost, share * cost_of_own_walks) << version;
    limit_simd("avx2");
    SimulatedPass simulated_pass(versioned, particles, random_decomposition(particles, 60, 9, 9));
    simulated_pass.run(shuffled(9));
    limit_simd("avx512");
    ASSERT_TRUE(same_bits(simulated_pass.forces(), expected)) << version;
    for (const SimulatedPass::Server& server : simulated_pass.servers())
      EXPECT_TRUE(audit(versioned, server.pass->audit_sample(1, 1)));
  }
}

// Tracers in the middle of masses that lie in opposite pairs sum the pulls of all particles, in doubles.
TEST(ForcePass, GivesTheSameBitsAndPassesAuditsWhereFloatsGiveOut) {
  World world(10);
  world.shell(4000, 1, 2000);
  for (size_t i = 0, count = world.particles.size(); i < count; ++i) {
    world.particles.mass[i] *= 1 + 1e-9 * static_cast<double>(i);
    Particle opposite = world.particles.get(i);
    for (int64_t& x : opposite.position) x = 2 * Grid::kPositionCentre - x;
    opposite.id = ~opposite.id;
    world.particles.push_back(opposite);
  }
  const Particles& particles = world.shell(100, 0, 0.01).particles;
  for (const Kernel kernel : {Kernel::spline, Kernel::plummer}) {
    Physics physics = menagerie_physics(), in_floats = menagerie_physics();
    physics.kernel = in_floats.kernel = kernel;
    in_floats.version = 7;
    const std::vector<Force> expected = compute_forces(physics, particles);
    EXPECT_FALSE(same_bits(compute_forces(in_floats, particles), expected));
    for (const char* name : {"portable", "avx2", "avx512"}) {
      limit_simd(name);
      EXPECT_TRUE(same_bits(compute_forces(physics, particles), expected)) << name;
    }
    SimulatedPass simulated_pass(physics, particles, random_decomposition(particles, 7, 7, 7));
    simulated_pass.run(shuffled(7));
    ASSERT_TRUE(same_bits(simulated_pass.forces(), expected));
    for (const SimulatedPass::Server& server : simulated_pass.servers())
      EXPECT_TRUE(audit(physics, server.pass->audit_sample(1, 1)));
  }
}

// Masses in opposite pairs that differ by less than a float can tell, so that only this difference pulls at the centre.
TEST(ForcePass, SharesDirectSumsInARunTooLargeToFetch) {
  World world(11);
  world.shell(140'000, 1, 2000);
  for (size_t i = 0, count = world.particles.size(); i < count; ++i) {
    Particle opposite = world.particles.get(i);
    for (int64_t& x : opposite.position) x = 2 * Grid::kPositionCentre - x;
    opposite.id = ~opposite.id;
    opposite.mass *= 1 + 1e-8;
    world.particles.push_back(opposite);
  }
  const size_t first = world.particles.size();
  const Particles& particles = world.shell(100, 0, 1e-3).add({0, 0, 0}, 0).particles;
  const Physics physics = plain_physics();
  const std::vector<Force> expected = compute_forces(physics, particles);
  for (size_t i = first; i < particles.size(); ++i) {
    const Vector exact =
        direct_field(physics, particles, std::vector{probe_of(physics, particles.get(i))})[0].acceleration;
    for (int axis = 0; axis < 3; ++axis) {
      ASSERT_NEAR(expected[i].acceleration[axis] * force_units(physics).acceleration, exact[axis],
                  physics.accuracy * std::hypot(exact[0], exact[1], exact[2]));
    }
  }
  for (const char* name : {"avx2", "avx512"}) {
    limit_simd(name);
    EXPECT_TRUE(same_bits(compute_forces(physics, particles), expected)) << name;
  }
  for (const int servers : {2, 23}) {
    SimulatedPass simulated_pass(physics, particles, random_decomposition(particles, 3 * servers, servers, 11));
    simulated_pass.run(shuffled(servers));
    ASSERT_TRUE(same_bits(simulated_pass.forces(), expected));
    for (const SimulatedPass::Server& server : simulated_pass.servers())
      EXPECT_TRUE(audit(physics, server.pass->audit_sample(1, 1)));
  }

  // A few of the heavier masses come late, and shift the slots of the rest.
  SimulatedPass simulated_pass(physics, particles, {Cuts({Key{}}), {1}});
  constexpr uint32_t kLate = 1000;
  Particles growing;
  simulated_pass.run({.timed = false}, [&](ServerId id, auto decomposition, auto owned, auto forecasts) {
    const Particles& all = *std::exchange(owned[0].particles, &growing);
    const auto place = static_cast<uint32_t>(first / 2);
    for (size_t i = 0; i < all.size(); ++i) {
      if (i < place || i >= place + kLate) growing.push_back(all.get(i));
    }
    std::unique_ptr<ForcePass> pass = simulated_pass.gravity(id).begin(id, decomposition, owned, forecasts);
    while (pass->build_early()) continue;
    growing = all;
    pass->admit(std::vector<Latecomers>{{0, place, kLate}});
    return pass;
  });
  EXPECT_TRUE(same_bits(simulated_pass.forces(), expected));
}

// From version 9 cells carry their remainders from server to server. In version 8 the same particles are in doubt.
TEST(ForcePass, GivesTheSameBitsAndDoubtsAndPassesAuditsInTinyClumps) {
  for (const double softening : {kSoftening, 0x1p40}) {
    const double wide = softening / kSoftening;
    const Particles particles =
        World(11).halo(5000, 1, 1e-3).halo(1000, 1, 1e-2, 1e5 * wide).halo(300, 1e-9, 0.1 * wide).particles;
    for (const uint32_t version : {8, 9, 10}) {
      const Physics physics{.softening = {0, softening}, .version = version};
      const std::vector<Force> expected = compute_forces(physics, particles);
      std::set<std::set<uint64_t>> doubts;
      for (const auto& [name, servers] : {std::pair{"portable", 1}, {"avx2", 2}, {"avx512", 25}}) {
        limit_simd(name);
        SimulatedPass simulated_pass(physics, particles, random_decomposition(particles, 2 * servers, servers, 11));
        simulated_pass.run(shuffled(servers));
        ASSERT_TRUE(same_bits(simulated_pass.forces(), expected)) << name;
        std::set<uint64_t> ids;
        for (const SimulatedPass::Server& server : simulated_pass.servers()) {
          EXPECT_TRUE(audit(physics, server.pass->audit_sample(1, 1)));
          for (size_t i = 0; i < server.ranges.size(); ++i) {
            for (const uint32_t place : server.pass->doubtful_forces(i))
              EXPECT_TRUE(ids.insert(simulated_pass.part(server.ranges[i]).id[place]).second);
          }
        }
        doubts.insert(ids);
      }
      ASSERT_EQ(doubts.size(), 1U);
      EXPECT_EQ(doubts.begin()->empty(), version >= 9);
    }
  }
}

// Light particles in the middle of a hollow shell all walk again. A server whose turn took seconds would seem hung.
TEST(ForcePass, CostlyParticlesMakeNoLongTurn) {
  const Particles particles = World(14).shell(100'000, 1, 2000).halo(8000, 1e-9, 0.3).particles;
  Physics physics = plain_physics();
  physics.accuracy = 1e-4;
  const std::vector<Force> expected = compute_forces(physics, particles);
  const tbb::global_control one(tbb::global_control::max_allowed_parallelism, 1);
  const std::atomic<bool> has_mail = false;
  std::deque<Gravity> gravities;
  SimulatedPass simulated_pass(physics, particles, random_decomposition(particles, 2, 2, 14));
  simulated_pass.run({.timed = false}, [&](ServerId id, auto decomposition, auto owned, auto forecasts) {
    return gravities.emplace_back(physics, &has_mail).begin(id, decomposition, owned, forecasts);
  });
  EXPECT_TRUE(same_bits(simulated_pass.forces(), expected));
  constexpr double kLongTurn = 1.5e8;
  double cost = 0;
  for (const SimulatedPass::Server& server : simulated_pass.servers()) {
    EXPECT_LT(server.costliest_turn, kLongTurn);
    cost += server.pass->cost_so_far();
  }
  EXPECT_GT(cost, 5 * kLongTurn);
}

TEST(ForcePass, FetchesLittleForAForceThatSymmetryMakesZero) {
  World world(9);
  world.halo(400'000, 1, 300);
  for (size_t i = 0, count = world.particles.size(); i < count; ++i) {
    Particle opposite = world.particles.get(i);
    for (int64_t& x : opposite.position) x = 2 * Grid::kPositionCentre - x;
    opposite.id = ~opposite.id;
    world.particles.push_back(opposite);
  }
  const Particles& particles = world.add({0, 0, 0}, 1e-3).particles;
  const auto bytes_sent = [&](uint32_t version) {
    Physics physics = plain_physics();
    physics.version = version;
    SimulatedPass simulated_pass(physics, particles, random_decomposition(particles, 6, 6, 9));
    simulated_pass.run(shuffled(9));
    EXPECT_TRUE(same_bits(simulated_pass.forces(), compute_forces(physics, particles)));
    size_t bytes = 0;
    for (const SimulatedPass::Server& server : simulated_pass.servers()) {
      bytes += server.cell_message_bytes;
      EXPECT_TRUE(audit(physics, server.pass->audit_sample(1, 1)));
    }
    return bytes;
  };
  EXPECT_LT(bytes_sent(7), bytes_sent(6) + 4 * particles.size());
}

// If this fails, a step gives other bits than it did. Then make the change a new physics version, or find the
// compiler's mistake. Never edit an answer.
TEST(ForcePass, GivesTheKnownAnswerOfEveryVersion) {
  EXPECT_EQ(known_answers(), (std::map<uint32_t, uint64_t>{{4, 0x819177e0452edda9U},
                                                           {5, 0x60ceedf4c9578119U},
                                                           {6, 0x60ceedf4c957811aU},
                                                           {7, 0x70e8a8ff59129223U},
                                                           {8, 0xfdf9f130d45e1af4U},
                                                           {9, 0x2c34655a480c5444U},
                                                           {10, 0xc81345dd2d3e1e72U},
                                                           {11, 0x018c68c0d809e41bU},
                                                           {12, 0xeaacf52a96cdfd09U},
                                                           {13, 0xbdb60c4fa39671edU}}));
}

TEST(ForcePass, RefusesAVersionThatItLacks) {
  for (const uint32_t version : {kOldestPhysicsVersion - 1, kPhysicsVersion + 1})
    EXPECT_THROW(Gravity(Physics{.softening = {1}, .version = version}), InputError);
}

// Stands in for the force law. Each particle collects a token from every source that it meets, directly or through the
// cells above it, and must end with exactly one of each.
class CountingKernel : public fmm::WalkObserver {
 public:
  void opened(const fmm::Cell&) override {}
  void met(const fmm::Cell& target, const fmm::Cell& source) override {
    const std::lock_guard lock(mutex_);
    meetings_.emplace_back(&target, &source);
  }

  // For each slot, the sum of the tokens. `tokens` gives that of a source.
  template <class Tokens>
  std::vector<uint64_t> collect(size_t slots, const Tokens& tokens) const {
    std::map<const fmm::Cell*, uint64_t> by_target;
    for (const auto& [target, source] : meetings_) by_target[target] += tokens(*source);
    std::vector<uint64_t> sums(slots);
    for (const auto& [target, sum] : by_target) hand_down(*target, sum, sums);
    return sums;
  }

 private:
  static void hand_down(const fmm::Cell& cell, uint64_t sum, std::vector<uint64_t>& sums) {
    if (!cell.is_leaf) return hand_down(cell.children[0], sum, sums), hand_down(cell.children[1], sum, sums);
    for (int i = 0; i < cell.count; ++i) sums[cell.leaf->slot[i]] += sum;
  }

  std::mutex mutex_;
  std::vector<std::pair<const fmm::Cell*, const fmm::Cell*>> meetings_;
};

// With one server. Any other split gives the same bits, so it meets the same pairs.
TEST(ForcePass, MeetsEveryPairExactlyOnce) {
  for (const size_t count : {10, 3000, 100'000, 200'000}) {
    Particles particles = count < 200'000 ? menagerie(count, count) : compact_menagerie(count, count);
    std::replace(particles.mass.begin(), particles.mass.end(), 0.0, 1e-9);  // Sources of no mass are never visited.
    std::vector<uint64_t> tokens(particles.size());
    std::generate(tokens.begin(), tokens.end(), std::mt19937_64(count));

    CountingKernel kernel;
    const fmm::Rules rules(menagerie_physics());
    fmm::Workspace workspace{.observer = &kernel};
    SimulatedPass simulated_pass(menagerie_physics(), particles, random_decomposition(particles, 1, 1, 0));
    simulated_pass.run({}, [&](ServerId self, auto decomposition, auto owned, auto counts) {
      return std::make_unique<fmm::Pass>(rules, fmm::Domain(self, decomposition, owned), counts, workspace);
    });

    std::map<const fmm::Cell*, uint64_t> known;
    const std::function<uint64_t(const fmm::Cell&)> tokens_of = [&](const fmm::Cell& cell) {
      if (const auto found = known.find(&cell); found != known.end()) return found->second;
      uint64_t sum = cell.is_leaf ? 0 : tokens_of(cell.children[0]) + tokens_of(cell.children[1]);
      for (int i = 0; cell.is_leaf && i < cell.count; ++i) sum += tokens[cell.leaf->slot[i]];
      return known[&cell] = sum;
    };
    const uint64_t all = std::reduce(tokens.begin(), tokens.end());
    EXPECT_EQ(kernel.collect(particles.size(), tokens_of), std::vector(particles.size(), all));
  }
}

TEST(ForcePass, ProfilesCountEveryParticleWhereItLies) {
  for (const size_t count : {200, 100'000}) {
    const Particles particles = menagerie(count, 3);
    const Decomposition decomposition = random_decomposition(particles, 9, 3, 3);
    SimulatedPass simulated_pass(menagerie_physics(), particles, decomposition);
    simulated_pass.run(shuffled(3));
    for (const SimulatedPass::Server& server : simulated_pass.servers()) {
      for (size_t i = 0; i < server.ranges.size(); ++i) {
        const std::vector<Piece> pieces = server.pass->profile(i, 4);
        ASSERT_LE(pieces.size(), 4U);
        EXPECT_EQ(pieces[0].from, decomposition.cuts.starts()[server.ranges[i]]);
        std::vector<Key> starts{Key{}};
        for (size_t j = 1; j < pieces.size(); ++j) starts.push_back(pieces[j].from);
        std::vector<uint64_t> counts(pieces.size());
        for (const Cuts::Stray& stray : Cuts(starts).strays(simulated_pass.part(server.ranges[i]), starts.size()))
          ++counts[stray.range];
        for (size_t j = 0; j < pieces.size(); ++j) {
          EXPECT_EQ(pieces[j].count, counts[j]);
          EXPECT_EQ(pieces[j].cost > 0, counts[j] > 0);
        }
      }
    }
  }
}

TEST(ForcePass, AnExpensiveRegionChangesCostsAndNoForce) {
  const Particles particles = World(4).halo(100'000, 1, 500).particles;
  SimulatedPass simulated_pass(plain_physics(), particles, random_decomposition(particles, 1, 1, 0));
  simulated_pass.run({});
  const std::vector<Force> expected = simulated_pass.forces();
  const double plain_cost = simulated_pass.servers()[0].pass->cost_so_far();
  std::set<Key> middles;
  for (const char* region : {"11 0.1 0", "11 0.1 20", "11 0.1 130"}) {
    setenv("DRIFTWELL_EXPENSIVE_REGION", region, 1);
    SimulatedPass expensive(plain_physics(), particles, random_decomposition(particles, 1, 1, 0));
    unsetenv("DRIFTWELL_EXPENSIVE_REGION");
    expensive.run({});
    EXPECT_TRUE(same_bits(expensive.forces(), expected));
    EXPECT_NEAR(expensive.servers()[0].pass->cost_so_far() / plain_cost, 2.2, 0.8);
    middles.insert(expensive.servers()[0].pass->profile(0, 2)[1].from);
  }
  EXPECT_EQ(middles.size(), 3U);
}

TEST(Audit, UsesThePhysicsVersionOfTheRun) {
  const Particles particles = menagerie(5000, 5);
  Physics old = menagerie_physics();
  old.version = kOldestPhysicsVersion;
  SimulatedPass simulated_pass(old, particles, random_decomposition(particles, 3, 3, 5));
  simulated_pass.run(shuffled(5));
  const Bytes sample = simulated_pass.servers().front().pass->audit_sample(1, 1);
  EXPECT_TRUE(audit(old, sample));
  Physics newer = old;
  newer.version = 8;  // The last whose cells have the same form.
  EXPECT_FALSE(audit(newer, sample));
}

TEST(Audit, PassesHonestWorkAndCatchesFlippedBits) {
  for (const size_t count : {50, 60'000}) {
    const Particles particles = menagerie(count, 5);
    for (const bool broken : {false, true}) {
      setenv("DRIFTWELL_FLIP_FORCE_BITS", broken ? "1" : "0", 1);
      SimulatedPass simulated_pass(menagerie_physics(), particles, random_decomposition(particles, 3, 3, 5));
      unsetenv("DRIFTWELL_FLIP_FORCE_BITS");
      simulated_pass.run(shuffled(5));
      for (const SimulatedPass::Server& server : simulated_pass.servers()) {
        EXPECT_EQ(server.pass->audit_sample(0, 1), "");
        for (const double share : {0.3, 1.0}) {
          const Bytes sample = server.pass->audit_sample(share, 1);
          if (sample.empty() && share < 1) continue;
          EXPECT_EQ(audit(menagerie_physics(), sample), !broken);
          EXPECT_THROW(audit(menagerie_physics(), sample.substr(0, sample.size() / 2)), DataError);
        }
      }
    }
  }
}

}  // namespace
}  // namespace driftwell::test_worlds
