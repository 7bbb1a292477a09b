#include "platform/network/stripe_budget.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

TEST(StripeBudget, OnlyBurstsOfSmallPacketsOverALongPathNeedStripes) {
  EXPECT_GE(stripes_needed({30ms, 1448}, 400'000), 16U);
  EXPECT_EQ(stripes_needed({30ms, 1448}, 20'000), 0U);
  EXPECT_EQ(stripes_needed({30ms, 60'000}, 400'000), 0U);
  EXPECT_EQ(stripes_needed({300us, 1448}, 400'000), 0U);
  EXPECT_EQ(stripes_needed({30ms, 1448, true}, 400'000), 0U);
}

TEST(StripeBudget, ManyPeersShareItByTheirDemands) {
  EXPECT_EQ(share_stripes(std::vector<size_t>{16, 0, 3}, 256), (std::vector<size_t>{16, 0, 3}));
  std::vector<size_t> demands(128, 2);
  std::fill_n(demands.begin(), 24, 16);
  const std::vector<size_t> grants = share_stripes(demands, 256);
  size_t most_open = 0;
  for (const size_t grant : grants) most_open += with_slack(grant);
  EXPECT_LE(most_open, 256U);
  EXPECT_GE(grants.front(), 7U);
  EXPECT_LE(grants.back(), 1U);
}

TEST(StripeBudget, ABurstCountsOnceItRecursAndIsForgottenLater) {
  Bursts bursts;
  bursts.note(5'000'000, 100s);
  bursts.note(100, 101s);
  EXPECT_EQ(bursts.typical(101s), 100U);
  bursts.note(400'000, 103s);
  bursts.note(100, 103s);
  EXPECT_EQ(bursts.typical(120s), 400'000U);
  EXPECT_EQ(bursts.typical(140s), 0U);
}

TEST(StripeBudget, APathWithManySetbacksBearsNoStripesUntilTheyEnd) {
  PathAllowance allowance;
  uint64_t bytes = 0;
  uint64_t setbacks = 0;
  const auto after_losing_one_in = [&](uint64_t packets) {
    for (int i = 0; i < 100; ++i) allowance.observe(bytes += packets * 1448, ++setbacks);
    return allowance.stripes();
  };
  EXPECT_EQ(after_losing_one_in(1000), 0U);
  EXPECT_EQ(after_losing_one_in(10'000), stripes::kMaxOfALink);
}

TEST(StripeBudget, DialsComeAtTheirRateOnceTheFirstAreUsedUp) {
  DialAllowance allowance(16, 2);
  int dials = 0;
  for (Instant now = 1h; now <= 1h + 100s; now += 10ms) {
    for (; allowance.has_one(now); ++dials) allowance.take(now);
  }
  EXPECT_EQ(dials, 16 + 200);
}

}  // namespace
}  // namespace driftwell
