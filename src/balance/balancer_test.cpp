// What the plans are worth, on the model pool. Its times are arithmetic, so no test here depends on a clock.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <set>

#include "balance/params.h"
#include "balance/partition/partition.h"
#include "balance/transfer/slicing.h"
#include "support/pool_model.h"

namespace driftwell::balance {
namespace {

// Means over the steps, with `time_s` over the ideal, and the most stretches in any.
ModelStep run(PoolModel& pool, int steps) {
  ModelStep mean;
  for (int i = 0; i < steps; ++i) {
    const ModelStep step = pool.step();
    mean.time_s += step.time_s / step.ideal_s / steps;
    mean.moved += step.moved / steps;
    mean.copied += step.copied / steps;
    mean.promoted += step.promoted / steps;
    mean.idle += step.idle / steps;
    mean.slow_owners += step.slow_owners / steps;
    mean.slowest += step.slowest / steps;
    mean.new_pairs += step.new_pairs / steps;
    mean.most_stretches = std::max(mean.most_stretches, step.most_stretches);
  }
  return mean;
}

ServerId id_of(PoolModel& pool, size_t server) { return pool.servers()[server].traits.id; }

std::map<ServerId, std::string> labs_of(PoolModel& pool) {
  std::map<ServerId, std::string> labs;
  for (const ModelServer& server : pool.servers()) labs[server.traits.id] = server.traits.lab;
  return labs;
}

size_t lab_changes_along_curve(PoolModel& pool) {
  auto labs = labs_of(pool);
  const std::vector<SlicePlan>& slices = pool.plan().slices;
  size_t changes = 0;
  for (size_t i = 1; i < slices.size(); ++i) changes += labs[slices[i].owner] != labs[slices[i - 1].owner] ? 1 : 0;
  return changes;
}

bool has_duties(const Plan& plan, ServerId server) {
  return std::any_of(plan.slices.begin(), plan.slices.end(), [&](auto& slice) { return holds(slice, server); }) ||
         std::any_of(plan.parents.begin(), plan.parents.end(), [&](auto& link) { return link.second == server; });
}

TEST(Balancer, AServerThatOnlyBacksUpHasEveryCopyAndOwnsNothing) {
  PoolModel pool({.servers = 2, .labs = 2});
  pool.servers()[1].traits.only_backs_up = true;
  run(pool, 30);
  for (const SlicePlan& slice : pool.plan().slices) {
    EXPECT_EQ(slice.owner, id_of(pool, 0));
    EXPECT_TRUE(holds(slice, id_of(pool, 1)));
  }
}

TEST(Balancer, UnequalServersFinishTogetherAndThenLittleMoves) {
  PoolModel pool({.servers = 36, .labs = 4, .speed_spread = 3});
  run(pool, 50);
  const ModelStep steady = run(pool, 100);
  EXPECT_LT(steady.time_s, 1.18);  // An even pool takes 1.13, for its noise and its barrier.
  EXPECT_LT(steady.moved + steady.copied, 0.002);
  EXPECT_LT(pool.runs_each(), 1.1);
  EXPECT_EQ(lab_changes_along_curve(pool), 3U);
}

// Like the real machines of a large pool, but with fewer particles.
ModelSettings large_pool() {
  return {.servers = 200,
          .labs = 20,
          .particles_each = 4e5,
          .speed_spread = 1.8,
          .jitter = 0.1,
          .landscape = Landscape::galaxies};
}

TEST(Balancer, ALargePoolSettlesWithNoLongStepAndIsWholeAgain) {
  PoolModel pool(large_pool());
  const ModelStep opening = run(pool, 4);
  double new_pairs = 0;
  for (int stride = 0; stride < 8; ++stride) {
    const ModelStep step = run(pool, 1);
    EXPECT_LT(step.time_s, 1.3 * opening.time_s) << "in stride " << stride;
    EXPECT_LT(pool.runs_each(), 2.3);  // The old stretch and the new.
    new_pairs += step.new_pairs;
  }
  const ModelStep next = run(pool, 20);
  const ModelStep steady = run(pool, 40);
  EXPECT_LT(next.time_s, 0.8 * opening.time_s);
  EXPECT_LT(next.time_s, 1.1 * steady.time_s);
  EXPECT_LT(steady.moved + steady.copied, 0.002);
  EXPECT_EQ(std::max({opening.most_stretches, next.most_stretches, steady.most_stretches}), 1);
  EXPECT_LT(new_pairs, 200);  // Of 800, although most particles change owner.
}

// The last plan known is then not that of the last commit, or there is none.
TEST(Balancer, DomainsAreSoonWholeAfterANewEpochAroundALargeMove) {
  const std::function<void(PoolModel&)> epochs[] = {[](PoolModel& pool) { pool.recover(); },
                                                    [](PoolModel& pool) { pool.recover(true); },
                                                    [](PoolModel& pool) { pool.resume(); }};
  for (const auto& open_epoch : epochs) {
    for (const int steps : {3, 4, 5, 7, 9}) {
      PoolModel pool(large_pool());
      run(pool, steps);
      pool.servers()[77].present = false;
      open_epoch(pool);
      for (int i = 0; i < 16; ++i) EXPECT_LT(pool.step().stretches, i < 12 ? 2.8 : 1.15) << steps << " then " << i;
    }
  }
}

TEST(Balancer, ANewLeaderKeepsThePlanOfTheOld) {
  PoolModel pool(large_pool());
  run(pool, 40);
  pool.servers().front().present = false;
  pool.recover(true);
  EXPECT_LT(run(pool, 10).moved, 0.02);
}

// Like one-core virtual machines, whose speeds wander with the load of their hosts.
ModelSettings crowded_pool(uint64_t seed) {
  return {.servers = 80,
          .labs = 40,
          .particles_each = 3e5,
          .speed_spread = 1.8,
          .wander = 0.1,
          .jitter = 0.08,
          .seed = seed,
          .load_ns = 450,
          .late_load = 0.25,
          .crowding = 0.18};
}

TEST(Balancer, LoansFollowWanderingSpeedsAndTheCutsStandStill) {
  for (const uint64_t seed : {1, 2, 3}) {
    PoolModel pool(crowded_pool(seed));
    run(pool, 40);
    const ModelStep steady = run(pool, 150);
    EXPECT_LT(steady.slowest, 1.6) << seed;  // Without loans it is about 1.9.
    EXPECT_LT(steady.moved, 0.001) << seed;
    EXPECT_LT(steady.copied, 0.005) << seed;
    EXPECT_LT(pool.runs_each(), 2.5) << seed;
  }
}

TEST(Balancer, NoiseThatIsNewInEveryStepIsNotFollowed) {
  PoolModel pool({.servers = 80, .labs = 40, .particles_each = 3e5, .jitter = 0.13});
  run(pool, 40);
  EXPECT_LT(run(pool, 100).promoted, 0.0002);  // Wandering speeds make it 0.01.
}

TEST(Balancer, ANewLeaderCarriesOnWithTheLoansOfTheOld) {
  for (const uint64_t seed : {1, 2, 3}) {
    PoolModel pool(crowded_pool(seed));
    run(pool, 60);
    pool.servers().front().present = false;
    pool.recover(true);
    run(pool, 2);  // Planned before it has seen a step.
    EXPECT_GT(run(pool, 1).promoted, 0) << seed;
    EXPECT_LT(run(pool, 20).moved, 0.002) << seed;
  }
}

TEST(Balancer, ANewLeaderOfAVeryNoisyPoolGoesOnLending) {
  ModelSettings settings = crowded_pool(1);
  settings.jitter = 0.25;
  PoolModel pool(settings);
  run(pool, 60);
  pool.recover(true);
  run(pool, 2);
  EXPECT_GT(run(pool, 1).promoted, 0);
}

TEST(Balancer, ATurbulentPoolMakesNoLargeMoveWhileLeadersComeAndGo) {
  ModelSettings settings = crowded_pool(2);
  settings.jitter = 0.25;
  PoolModel pool(settings);
  run(pool, 40);
  for (size_t leader = 0; leader < 4; ++leader) {
    pool.servers()[leader].present = false;
    pool.servers()[leader + 1].speed *= 0.3;
    pool.recover(true);
    for (int step = 0; step < 7; ++step) EXPECT_LT(pool.step().moved, kLargeMove) << leader << " then " << step;
  }
}

TEST(Balancer, ALentSliceThatHasGrownHugeIsSplitAtOnce) {
  WorkerSet worker_set{.leader = 1};
  Plan plan;
  std::vector<Bin> bins;
  PoolModel pool({.servers = 4, .labs = 4});
  for (const ServerId id : {1, 2, 3, 4}) worker_set.servers.push_back({id, std::to_string(id), std::to_string(id)});
  for (const SlicePlan& slice : pool.plan().slices) {
    if (bins.empty() || bins.size() >= 8)
      plan.slices.push_back({slice.id, slice.from, static_cast<ServerId>(1 + bins.size() / 8)});
    bins.push_back({slice.from, 2.5e5, 5e7});
  }
  Draft draft(worker_set, std::vector<SpeedEstimate>(4), 8e6);
  draft.load(plan, bins);
  draft.slices.front().lent = true;
  SliceIds ids;
  reslice(draft, ids, Tidying::off);
  EXPECT_LT(draft.slices[0].count, 2e6);
  EXPECT_TRUE(draft.slices[1].fresh && draft.slices[1].lent);
}

TEST(Balancer, ASlowDiskBacksUpNothingAndTakesNothingOver) {
  for (const double share : {0.6, 10.0}) {
    PoolModel pool(crowded_pool(1));
    run(pool, 40);
    const ServerId slow = id_of(pool, 5);
    pool.servers()[5].traits.store_limit_bytes = share * pool.owned(slow) * kStoredBytes;
    run(pool, 2);  // Planned already.
    double moved = 0;
    for (int step = 0; step < 40; ++step) {
      const double owned = pool.owned(slow);
      moved += pool.step().moved;
      EXPECT_LE(pool.owned(slow), owned) << "in step " << step;
      EXPECT_EQ(pool.held(slow), pool.owned(slow)) << "in step " << step;
    }
    EXPECT_LT(moved, 0.02);
  }
}

TEST(Balancer, TheLeaderOfALargePoolIsGivenLessWork) {
  PoolModel pool({.servers = 400, .labs = 20, .particles_each = 2e5});
  run(pool, 30);
  EXPECT_LT(pool.owned(id_of(pool, 0)), 1.3e5);
}

TEST(Balancer, TheLossOfAServerLeavesTheRelayTreeAlone) {
  PoolModel pool({.servers = 600, .labs = 40, .particles_each = 2e4});
  run(pool, 8);
  pool.servers()[599].present = false;
  pool.recover();
  EXPECT_LE(pool.step().new_parents, 16);  // Its own children, at most.
  pool.servers()[0].present = false;
  pool.recover(true);
  EXPECT_LE(pool.step().new_parents, 64);  // Those of the old leader and of the new.
}

TEST(Balancer, TellsExpensiveRegionsFromSlowServers) {
  PoolModel pool({.servers = 8, .labs = 3});
  pool.scale_cost(0, 0.25, 3);
  pool.servers()[5].speed = 0.5;
  run(pool, 40);
  for (size_t i = 1; i < 8; ++i) {
    const double ratio = pool.balancer().speed(id_of(pool, i)) / pool.balancer().speed(id_of(pool, 0));
    EXPECT_NEAR(ratio, pool.servers()[i].speed, 0.15);
  }
}

TEST(Balancer, AServerThatDropsToATenthIsRelievedAtOnceAndLaterTakenBack) {
  PoolModel pool({.servers = 40, .labs = 4});
  run(pool, 30);
  pool.servers()[7].speed = 0.1;
  run(pool, 2);  // Planned already.
  run(pool, 1);
  EXPECT_LT(pool.owned(id_of(pool, 7)), 2e5);
  EXPECT_LT(run(pool, 4).time_s, 1.3);
  EXPECT_FALSE(has_duties(pool.plan(), id_of(pool, 7)));
  EXPECT_LT(run(pool, 60).time_s, 1.15);

  pool.servers()[7].speed = 1;
  run(pool, 120);
  EXPECT_GT(pool.owned(id_of(pool, 7)), 1.2e6);
}

TEST(Balancer, AFalseAlarmMovesFewParticles) {
  PoolModel pool({.servers = 16, .labs = 4, .noise = 0});
  run(pool, 60);
  const double owned = pool.owned(id_of(pool, 3));
  pool.servers()[3].speed = 0.1;
  run(pool, 1);
  pool.servers()[3].speed = 1;
  EXPECT_LT(run(pool, 6).moved, 0.0005);  // Out and back by cuts would be 0.02.
  EXPECT_NEAR(pool.owned(id_of(pool, 3)), owned, 0.05 * owned);
}

TEST(Balancer, AServerWithCpuTimeDoesNotRestForItsSlowSteps) {
  for (const int slow_steps : {0, 1, 2}) {
    PoolModel pool({.servers = 80, .labs = 40, .particles_each = 3e5});
    run(pool, 30);
    ModelServer& server = pool.servers()[3];
    const double owned = pool.owned(server.traits.id);
    server.speed = server.unthrottled_speed = 0.1;
    run(pool, slow_steps);
    server.speed = server.unthrottled_speed = 1;
    if (slow_steps == 0) pool.balancer().slowed(server.traits.id, 0.1);
    pool.recover();
    run(pool, 50);  // A rest would last for 130 more.
    EXPECT_GT(pool.owned(server.traits.id), 0.7 * owned) << slow_steps;
  }
}

TEST(Balancer, OnANoisyDayAllButTheSlowestServersOwnSlices) {
  for (const uint64_t seed : {1, 2, 3}) {
    ModelSettings settings = crowded_pool(seed);
    settings.working_day_speeds = true;
    settings.long_stalls = 0.001;
    settings.misstatements = 0.03;
    PoolModel pool(settings);
    run(pool, 30);
    for (int epoch = 0; epoch < 8; ++epoch) {
      pool.recover(epoch == 4);
      const ModelStep mean = run(pool, 15);
      EXPECT_LT(mean.idle, 1) << seed << " in epoch " << epoch;
      EXPECT_EQ(mean.slow_owners, 0) << seed << " in epoch " << epoch;
    }
  }
}

TEST(Balancer, ANewLeaderRelievesAStragglerAtOnce) {
  PoolModel pool(crowded_pool(1));
  run(pool, 40);
  const double owned = pool.owned(id_of(pool, 7));
  pool.servers()[7].speed *= 0.28;
  pool.recover(true);
  run(pool, 1);
  EXPECT_LT(pool.owned(id_of(pool, 7)), 0.5 * owned);
}

TEST(Balancer, ANewLeaderLeavesTheDomainsInPlaceThoughAServerOwnsOnlyLoans) {
  for (const uint64_t seed : {1, 2, 3}) {
    PoolModel pool(crowded_pool(seed));
    run(pool, 40);
    Plan plan = pool.plan();
    const ServerId stray = plan.slices.front().owner;
    for (SlicePlan& slice : plan.slices) {
      if (slice.owner == stray) slice = {slice.id, slice.from, slice.backups.front()};
    }
    plan.slices.back().owner = stray;
    plan.slices.back().backups.clear();
    WorkerSet worker_set{.leader = id_of(pool, 0)};
    for (const ModelServer& server : pool.servers()) worker_set.servers.push_back(server.traits);
    const Draft draft(worker_set, std::vector<SpeedEstimate>(worker_set.servers.size()), 0);
    EXPECT_EQ(partition_of(plan, draft).domains.back().server, stray);
  }
}

TEST(Balancer, OneStepShowsThatAServerHasBeenThrottled) {
  PoolModel pool({.servers = 40, .labs = 4});
  run(pool, 30);
  const double owned = pool.owned(id_of(pool, 7));
  pool.servers()[7].speed = 0.45;
  run(pool, 3);  // Two were planned already.
  EXPECT_LT(pool.owned(id_of(pool, 7)), 0.65 * owned);
}

TEST(Balancer, ThrottledServersDoTheirFullShareInANoisyPool) {
  PoolModel pool({.servers = 40, .jitter = 0.2, .landscape = Landscape::flat, .working_day_speeds = true});
  run(pool, 60);
  std::map<double, double> owned, servers;
  for (const ModelServer& server : pool.servers()) {
    owned[server.speed] += pool.owned(server.traits.id);
    ++servers[server.speed];
  }
  EXPECT_GT(owned[0.5] / servers[0.5], 0.42 * owned[1] / servers[1]);
}

TEST(Balancer, LoansSetOffFewCopies) {
  PoolModel pool({.servers = 40, .wander = 0.1, .jitter = 0.1, .crowding = 0.15});
  run(pool, 50);
  const ModelStep mean = run(pool, 60);
  EXPECT_LT(mean.copied, 0.3 * mean.promoted);
}

// After six steps the first large move is under way, and after 60 the loans follow the speeds.
TEST(Balancer, ANewEpochMovesNoCutsAndMakesOnlyUrgentLoans) {
  for (const int steps : {6, 60}) {
    PoolModel pool(crowded_pool(1));
    run(pool, steps);
    pool.recover();
    const ModelStep opening = run(pool, 2);
    EXPECT_EQ(opening.moved + opening.copied, 0) << steps;
    EXPECT_LT(opening.promoted, 0.002) << steps;  // A server that would be very late still lends. Later it is 0.01.
    const ModelStep later = run(pool, 5);
    EXPECT_GT(later.moved + later.promoted, 0) << steps;
  }
}

TEST(Balancer, NewsOfASlowServerIsActedOnInTheNextPlan) {
  PoolModel pool({.servers = 16, .labs = 4});
  run(pool, 30);
  pool.balancer().slowed(id_of(pool, 3), 0.05);
  WorkerSet worker_set{.leader = id_of(pool, 0)};
  for (const ModelServer& server : pool.servers()) worker_set.servers.push_back(server.traits);
  for (const SlicePlan& slice : pool.balancer().revise(worker_set, pool.plan()).slices)
    EXPECT_NE(slice.owner, id_of(pool, 3));
}

TEST(Balancer, ANewEpochRelievesASlowServer) {
  PoolModel pool({.servers = 16, .labs = 4});
  run(pool, 30);
  pool.balancer().slowed(id_of(pool, 3), 0.05);
  pool.recover();
  run(pool, 1);
  EXPECT_EQ(pool.owned(id_of(pool, 3)), 0);
}

TEST(Balancer, OneNewEpochRelievesAllWhoSayTheyAreSlow) {
  PoolModel pool({.servers = 64, .labs = 8});
  run(pool, 30);
  for (const size_t slow : {3, 30, 50}) pool.servers()[slow].speed = 0.1;
  pool.recover();
  run(pool, 1);
  for (const size_t slow : {3, 30, 50}) EXPECT_LT(pool.owned(id_of(pool, slow)), 0.3e6);
}

TEST(Balancer, ANewLeaderGivesNoWorkToThoseThatTheLastHadBenched) {
  PoolModel pool({.servers = 64, .labs = 8});
  for (const size_t slow : {3, 30, 50}) pool.servers()[slow].speed = 0.1;
  run(pool, 40);
  pool.servers()[0].present = false;
  pool.recover(true);
  for (int step = 0; step < 20; ++step) {
    const ModelStep next = pool.step();
    EXPECT_LT(next.time_s, 2 * next.ideal_s) << "in step " << step;
  }
}

TEST(Balancer, AServerBackFromAPauseGetsItsPlaceBackInTheBackground) {
  PoolModel pool({.servers = 32, .labs = 4, .noise = 0});
  run(pool, 60);
  const double owned = pool.owned(id_of(pool, 9));
  pool.servers()[9].present = false;
  pool.recover();
  const ModelStep away = run(pool, 12);
  pool.servers()[9].present = true;
  const ModelStep back = run(pool, 12);
  EXPECT_LT(away.time_s, 1.25);
  EXPECT_LT(away.moved + back.moved, 0.001);  // Out and back by cuts would be 0.005.
  EXPECT_NEAR(pool.owned(id_of(pool, 9)), owned, 0.05 * owned);
  EXPECT_EQ(pool.runs_each(), 1);
}

TEST(Balancer, NoStepWaitsForTheCopyOfASliceThatReturns) {
  PoolModel pool({.servers = 16, .labs = 4, .noise = 0});
  run(pool, 20);
  pool.servers()[9].present = false;
  pool.recover();
  run(pool, 4);
  pool.servers()[9].present = true;
  std::map<SliceId, int> steps_as_backup;
  for (int step = 0; step < 12; ++step) {
    run(pool, 1);
    for (const SlicePlan& slice : pool.plan().slices) {
      if (slice.owner == id_of(pool, 9)) {
        EXPECT_GE(steps_as_backup[slice.id], 2);
      } else if (holds(slice, id_of(pool, 9))) {
        ++steps_as_backup[slice.id];
      }
    }
  }
  EXPECT_GT(pool.owned(id_of(pool, 9)), 1e6);
}

TEST(Balancer, OneLowProbeTakesNoSlicesFromAServerOfANoisyPool) {
  PoolModel pool({.servers = 40, .labs = 4, .particles_each = 3e5, .jitter = 0.2});
  run(pool, 30);
  const double owned = pool.owned(id_of(pool, 7));
  pool.servers()[7].speed = 0.5;
  pool.recover();
  pool.servers()[7].speed = 1;
  run(pool, 2);
  EXPECT_NEAR(pool.owned(id_of(pool, 7)), owned, 0.05 * owned);
}

TEST(Balancer, ALargePoolSeldomTriesAServerThatStillLacksCpuTime) {
  PoolModel pool({.servers = 40, .labs = 4, .particles_each = 3e5, .working_day_speeds = true});
  run(pool, 10);
  EXPECT_EQ(run(pool, 100).slow_owners, 0);
}

TEST(Balancer, DomainsAreWholeAgainAfterATakeover) {
  for (const bool new_leader : {false, true}) {
    PoolModel pool({.servers = 12, .labs = 3});
    run(pool, 20);
    pool.servers()[new_leader ? 0 : 4].present = false;
    pool.recover(new_leader);
    run(pool, 1);
    EXPECT_GT(pool.runs_each(), 1.3);
    run(pool, 50);
    EXPECT_EQ(pool.runs_each(), 1);
    EXPECT_EQ(lab_changes_along_curve(pool), 2U);
  }
}

TEST(Balancer, SpreadsFromTwoServersToThirtyTwoInAFewSteps) {
  PoolModel pool({.servers = 2, .labs = 2, .particles_each = 16e6});
  for (size_t i = 2; i < 32; ++i) pool.add_server(i % 3);
  run(pool, 6);
  for (size_t i = 0; i < 32; ++i) EXPECT_GT(pool.owned(id_of(pool, i)), 2e5);
  run(pool, 40);
  EXPECT_EQ(lab_changes_along_curve(pool), 2U);
}

TEST(Balancer, AVerySlowJoinerNeverGetsAFullShare) {
  for (const int steps_before : {1, 30}) {
    PoolModel pool({.servers = 40, .labs = 4, .particles_each = 5e5, .speed_spread = 2});
    run(pool, steps_before);
    ModelServer& joiner = pool.add_server(1);
    joiner.speed = 0.07;
    for (int step = 0; step < 20; ++step) {
      pool.step();
      EXPECT_LT(pool.owned(joiner.traits.id), 2e5) << "in step " << step;
    }
    EXPECT_FALSE(has_duties(pool.plan(), joiner.traits.id));
  }
}

TEST(Balancer, AJoinerIsPutToWorkEvenInASmallRun) {
  for (const BalanceMode mode : {BalanceMode::adaptive, BalanceMode::fixed}) {
    PoolModel pool({.servers = 3, .labs = 3, .particles_each = 1e4, .mode = mode});
    run(pool, 5);
    const ServerId joiner = pool.add_server(1).traits.id;
    run(pool, 6);
    EXPECT_GT(pool.owned(joiner), 0);
  }
}

TEST(Balancer, ADrainingServerIsSoonFree) {
  for (const BalanceMode mode : {BalanceMode::adaptive, BalanceMode::fixed, BalanceMode::scrambled}) {
    for (const size_t servers : {3, 40}) {
      PoolModel pool({.servers = servers, .labs = 3, .particles_each = 4e5, .mode = mode});
      run(pool, 10);
      pool.servers()[1].traits.draining = true;
      run(pool, 12);
      EXPECT_FALSE(has_duties(pool.plan(), id_of(pool, 1)));
    }
  }
}

TEST(Balancer, NoPlaceIsKeptForAGuestThatLeaves) {
  for (const bool is_guest : {true, false}) {
    PoolModel pool({.servers = 28, .labs = 4, .noise = 0});
    pool.servers()[9].traits.is_guest = is_guest;
    run(pool, 60);
    pool.servers()[9].traits.draining = true;
    pool.add_server(1).traits.is_guest = true;
    run(pool, 15);
    EXPECT_EQ(pool.runs_each() == 1, is_guest);  // A member's slices stay on loan, since it may only be restarting.
  }
}

TEST(Balancer, RespectsLimitsOnMemoryAndDisk) {
  PoolModel pool({.servers = 9, .labs = 3});
  pool.servers()[2].traits.memory_bytes = 260 * 500'000;
  pool.servers()[4].traits.disk_bytes = 800 * 1'500'000ULL;
  run(pool, 30);
  EXPECT_LE(pool.owned(id_of(pool, 2)), 500'000);
  EXPECT_GT(pool.owned(id_of(pool, 2)), 300'000);
  EXPECT_LE(pool.held(id_of(pool, 4)), 1'500'000);
}

TEST(Balancer, TheOnlyServerOfASecondLabHasEverySliceThoughItsDiskIsSmall) {
  PoolModel pool({.servers = 3, .labs = 1});
  pool.servers()[2].traits.lab = "second";
  pool.servers()[2].traits.disk_bytes = 800 * 1'500'000ULL;
  run(pool, 30);
  for (const SlicePlan& slice : pool.plan().slices) EXPECT_TRUE(holds(slice, id_of(pool, 2)));
}

TEST(Balancer, ALargePoolStillBalancesOnTightDisks) {
  const auto settled_step = [](uint64_t disk_bytes) {
    PoolModel pool({.servers = 40, .labs = 4, .particles_each = 4.4e6, .speed_spread = 2, .disk_bytes = disk_bytes});
    run(pool, 40);
    return run(pool, 20).time_s;
  };
  EXPECT_LT(settled_step(7'500'000'000), 1.03 * settled_step(0));
}

TEST(Balancer, AVerySlowServerKeepsParticlesIfTheOthersLackTheMemory) {
  constexpr uint64_t kRoom = 560'000;
  PoolModel pool({.servers = 40, .labs = 4, .particles_each = 5e5});
  for (ModelServer& server : pool.servers()) server.traits.memory_bytes = 260 * kRoom;
  run(pool, 10);
  for (size_t i = 10; i < 18; ++i) pool.servers()[i].speed = 0.07;
  run(pool, 40);
  for (const ModelServer& server : pool.servers()) EXPECT_LE(pool.owned(server.traits.id), kRoom);
}

TEST(Balancer, ALimitOnStoredBytesTakesBackupsFirstAndHoldsInTheNextPlan) {
  for (const auto& [servers, seed] : {std::pair<size_t, uint64_t>{4, 1}, {4, 3}, {12, 2}, {80, 1}}) {
    PoolModel pool({.servers = servers, .labs = 4, .seed = seed});
    run(pool, 30);
    const ServerId slow = id_of(pool, 2);
    const double owned = pool.owned(slow);
    for (const double share : {1.2, 0.4}) {
      pool.servers()[2].traits.store_limit_bytes = share * owned * kStoredBytes;
      run(pool, 2);  // Planned already.
      for (int step = 0; step < 40; ++step) {
        run(pool, 1);
        EXPECT_LE(pool.held(slow), share * owned) << servers << " servers, step " << step;
        EXPECT_GT(pool.owned(slow), std::min(0.9, share / 2) * owned);
      }
    }
    pool.servers()[2].traits.store_limit_bytes = 0;
    run(pool, 20);
    EXPECT_GT(pool.owned(slow), 0.65 * owned);
    EXPECT_GT(pool.held(slow), 1.2 * owned);
  }
}

TEST(Balancer, LeavesTimeForOtherDuties) {
  PoolModel pool({.servers = 24, .labs = 4});
  run(pool, 30);
  const double owned = pool.owned(id_of(pool, 5));
  pool.servers()[5].traits.other_cpu_s = pool.step().ideal_s / 2;
  run(pool, 4);
  EXPECT_NEAR(pool.owned(id_of(pool, 5)), owned / 2, owned / 6);
}

TEST(Balancer, RecoversWithinTenStepsWhenAThirdOfTheServersSlowDown) {
  PoolModel pool({.servers = 81, .labs = 40, .particles_each = 5e5});
  run(pool, 40);
  const double before = run(pool, 20).time_s;
  for (size_t i = 1; i < 81; i += 3) pool.servers()[i].speed = 0.5;
  EXPECT_LT(run(pool, 9).moved, 0.01);  // Moving the cuts the whole way would move most particles.
  for (int step = 0; step < 10; ++step) EXPECT_LT(run(pool, 1).time_s, 1.15 * before) << "in step " << step;
}

TEST(Balancer, SlowServersBackUpLessAndDoNotRelay) {
  PoolModel pool({.servers = 80, .labs = 40, .particles_each = 5e5, .working_day_speeds = true});
  run(pool, 40);
  std::map<double, double> backed_up;
  for (const ModelServer& server : pool.servers()) {
    backed_up[server.speed] += pool.held(server.traits.id) - pool.owned(server.traits.id);
  }
  EXPECT_EQ(backed_up[0.1], 0);
  EXPECT_LT(backed_up[0.5] / 24, 0.55 * backed_up[1] / 40);
  size_t under_slow_relays = 0;
  for (const ModelServer& server : pool.servers()) {
    for (const auto& link : pool.plan().parents)
      under_slow_relays += link.second == server.traits.id && server.speed < 1;
  }
  EXPECT_LT(under_slow_relays, 10U);  // A group may have no fast server.
}

TEST(Balancer, FollowsAMovingHotRegion) {
  PoolModel pool({.servers = 32, .labs = 4, .hot_factor = 30});
  run(pool, 20);
  EXPECT_LT(run(pool, 60).time_s, 1.25);
  EXPECT_LT(pool.plan().slices.size(), 32U * 16);
}

TEST(Balancer, LendsACentreThatMovesTooFastToBeDealtOut) {
  PoolModel pool({.servers = 20, .landscape = Landscape::flat});
  pool.servers()[7].speed = 0.4;
  run(pool, 40);
  pool.add_nucleus(id_of(pool, 7), 0.8);
  const double unrelieved = run(pool, 2).time_s;
  run(pool, 2);
  EXPECT_LT(run(pool, 8).time_s, std::min(1.9, 0.8 * unrelieved));
}

TEST(Balancer, TheFixedSplitStandsStill) {
  PoolModel pool({.servers = 8, .labs = 3, .speed_spread = 3, .hot_factor = 30, .mode = BalanceMode::fixed});
  run(pool, 20);
  const Plan settled = pool.plan();
  run(pool, 30);
  EXPECT_EQ(pool.plan(), settled);
}

TEST(Balancer, BackupsAreScatteredOverOtherLabs) {
  PoolModel pool({.servers = 100, .labs = 10, .particles_each = 2e5});
  run(pool, 10);
  auto labs = labs_of(pool);
  std::map<ServerId, std::set<ServerId>> backups;
  for (const SlicePlan& slice : pool.plan().slices) {
    EXPECT_NE(labs[slice.owner], labs[slice.backups.front()]);
    backups[slice.owner].insert(slice.backups.front());
  }
  for (const auto& entry : backups) EXPECT_GE(entry.second.size(), 5U);
}

TEST(Balancer, NoLabEverHoldsAllCopiesOfASlice) {
  for (const BalanceMode mode : {BalanceMode::adaptive, BalanceMode::fixed, BalanceMode::scrambled}) {
    PoolModel pool({.servers = 96, .labs = 8, .particles_each = 4e5, .hot_factor = 30, .mode = mode});
    auto labs = labs_of(pool);
    std::mt19937_64 random(1);
    for (int step = 0; step < 200; ++step) {
      pool.step();
      for (const SlicePlan& slice : pool.plan().slices) {
        const auto is_elsewhere = [&](ServerId backup) { return labs[backup] != labs[slice.owner]; };
        EXPECT_TRUE(std::any_of(slice.backups.begin(), slice.backups.end(), is_elsewhere))
            << "step " << step << " in mode " << static_cast<int>(mode);
      }
      ModelServer& server = pool.servers()[random() % pool.servers().size()];
      server.speed = std::array{0.1, 0.5, 1.0, 1.0}[random() % 4];
      server.traits.draining = random() % 8 == 0;
      if (step % 4 != 0) continue;
      for (ModelServer& other : pool.servers()) {
        other.present = step % 12 == 0 ? other.traits.lab != server.traits.lab : &other != &server;
      }
      pool.recover(random() % 4 == 0);
    }
  }
}

TEST(Balancer, TheRelayTreeIsShallowAndSteadyAndLoadsTheLeaderNoMoreAsItGrows) {
  for (const auto& [servers, labs] : {std::pair<size_t, size_t>{100, 7}, {600, 40}, {1000, 40}, {1000, 1}}) {
    PoolModel pool({.servers = servers, .labs = labs, .particles_each = 2e4});
    run(pool, 8);
    const std::map<ServerId, ServerId> parents = pool.plan().parents;
    std::map<ServerId, size_t> children;
    for (const auto& [server, parent] : parents) {
      EXPECT_LE(++children[parent], 32U);
      size_t depth = 0;
      for (ServerId above = parent; above != 0; above = parents.at(above)) ++depth;
      EXPECT_LE(depth, servers <= 100 ? 2U : 3U);
    }
    EXPECT_EQ(children[id_of(pool, 0)], 16U);
    run(pool, 4);
    EXPECT_EQ(pool.plan().parents, parents);
  }
}

}  // namespace
}  // namespace driftwell::balance
