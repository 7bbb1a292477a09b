#include "store/compaction_schedule.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

constexpr uint64_t kCount = 250'000;

TEST(StepsBetweenBases, IsTheUsualWhileFewParticlesMove) {
  EXPECT_EQ(steps_between_bases(48, kCount, kCount / 20), 48);
  EXPECT_EQ(steps_between_bases(48, 0, 0), 48);
}

TEST(StepsBetweenBases, KeepsALogsArrivalsWithinFourSlicesAndMissesNoUsualTurn) {
  for (const uint32_t usual : {1, 5, 12, 48}) {
    for (uint64_t arrivals = 0; arrivals <= kCount; arrivals += kCount / 100) {
      const uint32_t steps = steps_between_bases(usual, kCount, arrivals);
      EXPECT_LE(steps * arrivals, 4 * kCount);
      EXPECT_EQ(usual % steps, 0);
    }
  }
}

}  // namespace
}  // namespace driftwell
