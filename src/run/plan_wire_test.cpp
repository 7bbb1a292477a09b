#include "run/plan_wire.h"

#include <gtest/gtest.h>

#include "support/pool_model.h"

namespace driftwell {
namespace {

TEST(PlanWire, DeltasRebuildEveryPlan) {
  balance::PoolModel pool({.servers = 7, .labs = 3, .particles_each = 5e4, .mode = BalanceMode::scrambled});
  Plan received;
  for (int step = 0; step < 100; ++step) {
    if (step == 50) {
      pool.servers()[3].present = false;
      pool.recover();
    }
    pool.step();
    received = apply_delta(received, plan_delta(received, pool.plan()));
    ASSERT_EQ(received, pool.plan());
  }
  EXPECT_EQ(plan_delta(received, received).ByteSizeLong(), 0U);
  EXPECT_EQ(apply_delta(received, plan_delta(received, {})), Plan{});
}

TEST(PlanWire, ADeltaForAnotherPlanIsRefused) {
  const Plan from{{{1, Key{}, 10, {20}}, {2, Key{{5}}, 20, {10}}}, {{10, 0}, {20, 10}}};
  Plan to = from;
  to.slices[1].from = Key{{6}};
  EXPECT_THROW(apply_delta({}, plan_delta(from, to)), DataError);
  EXPECT_THROW(apply_delta({}, plan_delta(from, {})), DataError);
}

const ServerLoad kLoad{7,
                       0.25,
                       {{1, {{Key{}, 3, 1.5}, {Key{{0x12ULL << 56}}, 0, 0}, {Key{{0x12ULL << 56, 0, 0, 9}}, 1, 8}}, 4},
                        {2, {{Key{{~0ULL, ~0ULL, ~0ULL, ~0ULL}}, 1ULL << 40, 2}}},
                        {3}}};

TEST(PlanWire, LoadsSurviveTheTrip) {
  const ServerLoad load = from_wire(to_wire(kLoad));
  EXPECT_EQ(load.id, kLoad.id);
  EXPECT_EQ(load.busy_s, kLoad.busy_s);
  ASSERT_EQ(load.slices.size(), kLoad.slices.size());
  const auto same = [](const Piece& a, const Piece& b) {
    return a.from == b.from && a.count == b.count && a.cost == b.cost;
  };
  for (size_t i = 0; i < load.slices.size(); ++i) {
    const SliceLoad& got = load.slices[i];
    const SliceLoad& sent = kLoad.slices[i];
    EXPECT_EQ(got.id, sent.id);
    EXPECT_EQ(got.migrants, sent.migrants);
    EXPECT_TRUE(std::equal(got.profile.begin(), got.profile.end(), sent.profile.begin(), sent.profile.end(), same));
  }
}

TEST(PlanWire, APreviewKeepsWhatTellsItsKeysApart) {
  const Key far{{1, 2, 3, 4}};
  const std::vector<Key> coincident{{{7ULL << 60, 7, 7, 1}}, {{7ULL << 60, 7, 7, 2}}};
  const Key last{{~0ULL, 5, 5, 5}};
  const std::vector<Key> keys =
      preview_from_wire(preview_to_wire({last, coincident[1], Key{{1, 9}}, Key{{1ULL << 60, 9}}, far, coincident[0]}));
  EXPECT_EQ(keys, (std::vector{far, Key{{1, 9}}, Key{{1ULL << 60}}, coincident[0], coincident[1], last}));
  EXPECT_TRUE(preview_from_wire(preview_to_wire({})).empty());
}

TEST(PlanWire, DamagedLoadsGiveAnErrorOrALoad) {
  const Bytes bytes = to_wire(kLoad).SerializeAsString();
  int refused = 0;
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    Bytes damaged = bytes;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    pb::ServerLoad wire;
    if (!wire.ParseFromString(damaged)) continue;
    try {
      from_wire(wire);
    } catch (const DataError&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace driftwell
