// Whatever happens to the pool, every plan is legal. The model checks each one.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "balance/keys.h"
#include "support/pool_model.h"

namespace driftwell::balance {
namespace {

template <class T>
T pick(std::mt19937_64& random, std::initializer_list<T> options) {
  return options.begin()[random() % options.size()];
}

// Whether the others span two machines, and hold every slice.
bool can_spare(PoolModel& pool, const ModelServer& spared) {
  std::set<std::string> machines;
  std::set<ServerId> others;
  for (const ModelServer& server : pool.servers()) {
    if (!server.present || &server == &spared) continue;
    machines.insert(server.traits.machine);
    others.insert(server.traits.id);
  }
  const auto is_held = [&](const SlicePlan& slice) {
    return std::any_of(others.begin(), others.end(), [&](ServerId other) { return holds(slice, other); });
  };
  return machines.size() >= 2 && std::all_of(pool.plan().slices.begin(), pool.plan().slices.end(), is_held);
}

void disturb(PoolModel& pool, std::mt19937_64& random) {
  ModelServer& server = pool.servers()[random() % pool.servers().size()];
  switch (random() % 16) {
    case 0:
      server.present = server.present && !can_spare(pool, server);
      return pool.recover(random() % 2 == 0);
    case 1:
      server.present = true;
      return;
    case 2:
      server.traits.draining = !server.traits.draining;
      return;
    case 3:
      server.speed = pick(random, {0.001, 0.1, 0.5, 1.0, 30.0});
      return;
    case 4:
      pool.add_server(random() % 4).traits.machine = server.traits.machine;
      return;
    case 5:
      pool.add_server(random() % 4);
      return;
    case 6:
      server.traits.memory_bytes = pick<uint64_t>(random, {0, 1, 1 << 20, 1 << 26});
      server.traits.disk_bytes = pick<uint64_t>(random, {0, 1, 1 << 28});
      return;
    case 7:
      server.traits.store_limit_bytes = pick(random, {0.0, 1e-300, 1.0, 1e6});
      server.traits.other_cpu_s = pick(random, {0.0, 0.01, 1e3});
      return;
    case 8:
      return pool.balancer().slowed(server.traits.id, 0.1);
    case 9:
      return pool.scale_cost(0.3, 0.4, pick(random, {0.0, 0.03, 30.0}));
    default:
      return;
  }
}

TEST(AnyPool, EveryPlanIsLegal) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    PoolModel pool({.servers = pick<size_t>(random, {2, 3, 5, 12, 40}),
                    .labs = pick<size_t>(random, {1, 2, 3, 30}),
                    .particles_each = pick(random, {0.1, 3.0, 5e3, 2e5}),
                    .noise = 0.2,
                    .hot_factor = pick(random, {1.0, 30.0}),
                    .copies = pick(random, {2U, 2U, 3U}),
                    .mode = pick(random, {BalanceMode::adaptive, BalanceMode::fixed, BalanceMode::scrambled}),
                    .seed = seed});
    for (int step = 0; step < 50; ++step) {
      pool.step();
      disturb(pool, random);
    }
  }
}

TEST(AnyPool, NoSliceIsLeftToGuestsAlone) {
  size_t owned_by_guests = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    PoolModel pool({.servers = pick<size_t>(random, {2, 3, 12}),
                    .labs = pick<size_t>(random, {1, 3}),
                    .particles_each = pick(random, {5e3, 2e5}),
                    .noise = 0.2,
                    .copies = pick(random, {2U, 3U}),
                    .mode = pick(random, {BalanceMode::adaptive, BalanceMode::fixed, BalanceMode::scrambled}),
                    .seed = seed});
    std::set<ServerId> guests;
    for (int step = 0; step < 50; ++step) {
      pool.step();
      const auto is_guest = [&](ServerId id) { return guests.contains(id); };
      for (const SlicePlan& slice : pool.plan().slices) {
        ASSERT_FALSE(is_guest(slice.owner) && std::ranges::all_of(slice.backups, is_guest));
        owned_by_guests += is_guest(slice.owner) ? 1 : 0;
      }
      ModelServer& server = pool.servers()[random() % pool.servers().size()];
      const std::string machine = server.traits.machine;
      if (random() % 6 == 0) server.traits.draining = !server.traits.draining;
      if (random() % 6 == 0) server.traits.disk_bytes = pick<uint64_t>(random, {0, 1});
      if (random() % 6 == 0) server.speed = pick(random, {0.1, 1.0, 30.0});
      if (random() % 10 == 0) pool.recover(random() % 2 == 0);
      if (random() % 3 != 0) continue;
      ServerTraits& guest = pool.add_server(random() % 4).traits;
      guest.is_guest = true;
      if (random() % 4 == 0) guest.machine = machine;
      guests.insert(guest.id);
    }
  }
  EXPECT_GT(owned_by_guests, 10000U);
}

TEST(AnyPool, ANewcomerRelaysOnlyForOtherNewcomers) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    PoolModel pool({.servers = 20,
                    .labs = 4,
                    .mode = seed % 2 == 0 ? BalanceMode::adaptive : BalanceMode::scrambled,
                    .seed = seed});
    pool.step();
    const std::map<ServerId, ServerId> before = pool.plan().parents;
    for (uint64_t i = 0; i < 10 + seed; ++i) pool.add_server(i % 6);
    for (int step = 0; step < 3 && pool.plan().parents.size() == before.size(); ++step) pool.step();
    ASSERT_GT(pool.plan().parents.size(), before.size());
    for (const auto& [server, parent] : pool.plan().parents)
      EXPECT_TRUE(!before.contains(server) || parent == 0 || before.contains(parent)) << seed;
  }
}

WorkerSet worker_set_of(size_t size) {
  WorkerSet worker_set{.leader = 1};
  for (ServerId id = 1; id <= size; ++id) worker_set.servers.push_back({id, "lab", std::to_string(id)});
  return worker_set;
}

TEST(AnyPool, CoincidentParticlesAreCutByTheirIds) {
  std::vector<Key> sample;
  for (uint64_t id = 0; id < 1000; ++id) sample.push_back({{7, 7, 7, id}});
  const Plan plan = Balancer(BalanceMode::adaptive, 1).first_plan(worker_set_of(4), sample, 1000);
  validate(plan);
  ASSERT_EQ(plan.slices.size(), 4U);
  EXPECT_EQ(plan.slices[2].from, (Key{{7, 7, 7, 512}}));
}

TEST(AnyPool, AnySampleGivesAPlan) {
  for (const std::vector<Key>& sample : {std::vector<Key>{}, {Key{}}, {kLastKey, kLastKey}, {Key{}, kLastKey}}) {
    for (const uint64_t count : {0, 1, 1000000}) {
      const Plan plan = Balancer(BalanceMode::adaptive, 1).first_plan(worker_set_of(5), sample, count);
      validate(plan);
      EXPECT_FALSE(plan.slices.empty());
    }
  }
}

TEST(AnyPool, FoundSlicesMayStartAnywhere) {
  const std::vector<FoundSlice> found{{9, Key{{5}}, 10, {1}},
                                      {3, Key{{5}}, 0, {2, 3}},
                                      {4, Key{{5}}, 7, {3}},
                                      {0, kLastKey, 1, {1}},
                                      {1, kLastKey, 1, {1}}};
  for (const BalanceMode mode : {BalanceMode::adaptive, BalanceMode::fixed, BalanceMode::scrambled}) {
    Balancer balancer(mode, 1);
    Plan plan = balancer.recover(worker_set_of(3), found, {});
    validate(plan);
    ASSERT_EQ(plan.slices.size(), found.size());
    for (size_t i = 0; i < found.size(); ++i) {
      EXPECT_EQ(plan.slices[i].id, found[i].id);
      EXPECT_THAT(found[i].holders, testing::Contains(plan.slices[i].owner));
    }
    for (int step = 0; step < 20; ++step) {
      const Plan next = balancer.revise(worker_set_of(3), plan);
      validate_transition(plan, next);
      plan = next;
    }
  }
}

std::vector<ServerLoad> senseless_loads(const Plan& plan, std::mt19937_64& random) {
  std::vector<ServerLoad> loads;
  const auto any_count = [&] { return pick<uint64_t>(random, {0, 1, 100000, ~0ULL}); };
  for (const SlicePlan& slice : plan.slices) {
    SliceLoad load{.id = slice.id, .migrants = any_count()};
    for (size_t pieces = random() % 5; pieces > 0; --pieces) {
      const Key from = pick(random, {Key{}, slice.from, Key{{random()}}, Key{{random()}}, kLastKey});
      load.profile.push_back({from, any_count(), pick(random, {0.0, 1e-40, 1e7, 3e38})});
    }
    loads.push_back({pick(random, {slice.owner, 1U, 99U}), pick(random, {0.0, 1e-300, 0.5, 1e300}), {load}});
  }
  return loads;
}

TEST(AnyPool, SenselessLoadsStillGiveLegalPlans) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    Balancer balancer(pick(random, {BalanceMode::adaptive, BalanceMode::fixed, BalanceMode::scrambled}), seed);
    Plan plan =
        balancer.first_plan(worker_set_of(5), {Key{{1ULL << 60}}, Key{{1ULL << 62}}, Key{{1ULL << 63}}}, 1000000);
    for (int step = 0; step < 30; ++step) {
      balancer.observe(plan, senseless_loads(plan, random));
      const Plan next = balancer.revise(worker_set_of(5), plan);
      validate_transition(plan, next);
      plan = next;
    }
  }
}

TEST(AnyPool, WithoutARunThereIsStillATree) {
  const Plan plan = Balancer(BalanceMode::adaptive, 1).revise(worker_set_of(1), {});
  EXPECT_EQ(plan, (Plan{{}, {{1, 0}}}));
}

}  // namespace
}  // namespace driftwell::balance
