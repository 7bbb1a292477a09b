#include "cluster/health/grace.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

TEST(Grace, AtTheStartIsOnlyForLargeRunsAndFades) {
  EXPECT_NEAR(seconds(grace_at_the_start(2'000'000, 0, 1s)), 10, 1e-3);
  EXPECT_NEAR(seconds(grace_at_the_start(2'000'000, 10, 1s)), 4.5, 1e-3);
  EXPECT_EQ(grace_at_the_start(2'000'000, 25, 1s), 0s);
  EXPECT_EQ(grace_at_the_start(150'000, 0, 900ms), 0s);
  EXPECT_EQ(grace_at_the_start(UINT64_MAX, 0, 1s), 14s);
}

TEST(Grace, WithoutSlicesIsOnlyForLongSteps) {
  EXPECT_EQ(grace_without_slices(1s, 1500ms), 0s);
  EXPECT_EQ(grace_without_slices(2s, 1500ms), 500ms);
  EXPECT_EQ(grace_without_slices(60s, 1500ms), 1125ms);
}

TEST(Grace, OnlyALargePoolWithoutARunIsForming) {
  pb::ClusterConfig config;
  for (int i = 0; i < 32; ++i) config.add_members();
  EXPECT_FALSE(is_forming(config));
  config.add_members();
  EXPECT_TRUE(is_forming(config));
  config.add_runs();
  EXPECT_FALSE(is_forming(config));
}

}  // namespace
}  // namespace driftwell
