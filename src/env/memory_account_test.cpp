#include "env/memory_account.h"

#include <gtest/gtest.h>

#include <chrono>

namespace driftwell {
namespace {

constexpr uint64_t kMB = 1'000'000, kLimit = 4000 * kMB;

class MemoryAccountTest : public testing::Test {
 protected:
  MemoryAccount account;
  MemoryAccount::Claim run{account, MemoryUse::particles};
  MemoryAccount::Claim hot{account, MemoryUse::hot_slices};
  MemoryAccount::Claim queries{account, MemoryUse::queries};
};

TEST_F(MemoryAccountTest, CachesMakeWayForAReplayInTheirOrder) {
  EXPECT_EQ(queries.room(), UINT64_MAX);
  run.set(1500 * kMB);
  hot.set(300 * kMB);
  EXPECT_FALSE(account.measured(1800 * kMB, kLimit));
  EXPECT_EQ(queries.room(), 1200 * kMB);
  {
    MemoryAccount::Claim replay(account, MemoryUse::particles);
    replay.set(1400 * kMB);
    EXPECT_EQ(hot.room(), 100 * kMB);
    EXPECT_EQ(queries.room(), kLimit / 16);
  }
  EXPECT_EQ(queries.room(), 1200 * kMB);
}

TEST_F(MemoryAccountTest, WhatNobodyClaimsComesOffTheCachesOnceAndForAsLongAsItLasts) {
  run.set(1500 * kMB);
  queries.set(1000 * kMB);
  EXPECT_FALSE(account.measured(3400 * kMB, kLimit));
  ASSERT_TRUE(account.measured(3600 * kMB, kLimit));
  account.trimmed(3300 * kMB);
  EXPECT_EQ(queries.room(), 700 * kMB);

  queries.set(700 * kMB);
  EXPECT_FALSE(account.measured(3300 * kMB, kLimit));
  EXPECT_EQ(queries.room(), 700 * kMB);
  EXPECT_FALSE(account.measured(2300 * kMB, kLimit));
  EXPECT_EQ(queries.room(), 1400 * kMB);
}

TEST_F(MemoryAccountTest, AServerThatLosesItsParticlesGivesTheMemoryBack) {
  run.set(1000 * kMB);
  EXPECT_FALSE(account.measured(1100 * kMB, kLimit));
  run.set(0);
  ASSERT_TRUE(account.measured(1100 * kMB, kLimit));
  account.trimmed(100 * kMB);
  EXPECT_FALSE(account.measured(100 * kMB, kLimit));
}

TEST_F(MemoryAccountTest, AMoveWaitsBrieflyAndOnceForCachesThatAreInItsWay) {
  account.measured(0, kLimit);
  queries.set(2000 * kMB);
  run.set(1400 * kMB);
  EXPECT_FALSE(account.must_make_way(MemoryUse::queries));
  run.set(2000 * kMB);
  EXPECT_TRUE(account.must_make_way(MemoryUse::queries));
  const auto began = std::chrono::steady_clock::now();
  for (int slice = 0; slice < 100; ++slice) run.await_room();
  const auto waited = std::chrono::steady_clock::now() - began;
  EXPECT_GE(waited, std::chrono::milliseconds(200));
  EXPECT_LT(waited, std::chrono::seconds(20));
  queries.set(queries.room());
  EXPECT_FALSE(account.must_make_way(MemoryUse::queries));
}

}  // namespace
}  // namespace driftwell
