#include "run/pace.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Its first walk cost 100 for each particle.
Pace after_one_walk() {
  Pace pace;
  pace.begin_walk(0s, 10);
  pace.walked(1000, 1);
  pace.end_walk();
  return pace;
}

TEST(Pace, AServerIsNotLateWhileItKnowsNothingToCompareWith) {
  EXPECT_FALSE(after_one_walk().is_late(1h));
  Pace first;
  first.compare_with({.walk_s = 1, .busy_s = 1.5});
  first.begin_walk(0s, 10);
  first.walked(1, 100);
  EXPECT_FALSE(first.is_late(1h));
}

TEST(Pace, ASlowWalkIsLateLongBeforeTheMeanOneEndsAndCanCatchUp) {
  Pace pace = after_one_walk();
  pace.compare_with({.walk_s = 1, .busy_s = 1.5});
  pace.begin_walk(10s, 20);
  pace.walked(200, 0.2);
  EXPECT_FALSE(pace.is_late(10200ms));
  pace.walked(200, 0.3);
  EXPECT_TRUE(pace.is_late(10500ms));
  pace.walked(1200, 0.3);
  EXPECT_FALSE(pace.is_late(10800ms));
}

TEST(Pace, TheVerdictOnAWalkLastsUntilTheNextBegins) {
  Pace pace = after_one_walk();
  pace.compare_with({.walk_s = 1, .busy_s = 1.5});
  pace.begin_walk(10s, 10);
  pace.walked(1000, 1.5);
  pace.end_walk();
  EXPECT_TRUE(pace.is_late(11600ms));
  pace.begin_walk(12s, 10);
  EXPECT_FALSE(pace.is_late(12s));
}

TEST(Pace, AnEarlyServerIsLateOnceItHasWaitedLongForItsMigrants) {
  Pace pace = after_one_walk();
  pace.compare_with({.walk_s = 1, .busy_s = 1.5});
  pace.begin_walk(10s, 10);
  pace.walked(1000, 0.8);
  pace.end_walk();
  EXPECT_FALSE(pace.is_late(11500ms));
  EXPECT_TRUE(pace.is_late(12500ms));
}

}  // namespace
}  // namespace driftwell
