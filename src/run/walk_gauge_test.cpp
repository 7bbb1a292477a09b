#include "run/walk_gauge.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

constexpr double kCount = 1e6, kCost = 2e8;  // Of each of two slices.
constexpr int kTurns = 20;                   // For one slice.

void walk(WalkGauge& gauge, int first_turn, int last_turn, double turn_s) {
  for (int turn = first_turn; turn <= last_turn; ++turn) {
    const double done = kCost * turn / kTurns;
    const double first = turn < kTurns ? done : kCost;
    gauge.add_turn({1, 2}, {{{kCount, first}, {kCount, done - first}}}, turn_s);
  }
}

WalkGauge after_one_walk() {
  WalkGauge gauge;
  walk(gauge, 0, 2 * kTurns, 0.01);
  gauge.end_walk({kCost, kCost});
  return gauge;
}

TEST(WalkGauge, ASliceOfArrivalsCostsMoreToDelegateThanToWalk) {
  WalkGauge gauge;
  gauge.set_arrivals({{1, 1000}, {2, 50'000}});
  gauge.add_turn({1, 2}, {.ranges = {{100'000, 0}, {100'000, 0}}}, 0.01);
  EXPECT_LT(2 * gauge.slices()[0].cost_of_delegating(), gauge.slices()[0].left());
  EXPECT_GT(gauge.slices()[1].cost_of_delegating(), gauge.slices()[1].left());
}

TEST(WalkGauge, TellsTheBalancerWhatAHelpedSliceWouldHaveTakenHere) {
  WalkGauge gauge = after_one_walk();
  EXPECT_EQ(gauge.take_spared_s(), 0);
  walk(gauge, 0, kTurns, 0.03);
  gauge.end_walk({kCost, kCost});
  EXPECT_NEAR(gauge.take_spared_s(), kTurns * 0.03, 1e-9);
  EXPECT_EQ(gauge.take_spared_s(), 0);
}

TEST(WalkGauge, FollowsASlowdownWithinTheWalkButNotOneStall) {
  WalkGauge slowed = after_one_walk();
  const double usual_pace_s = slowed.outlook().pace_s;
  walk(slowed, 0, 15, 0.01);
  WalkGauge stalled = slowed;
  walk(slowed, 16, 30, 0.04);
  walk(stalled, 16, 16, 0.1);
  walk(stalled, 17, 30, 0.01);
  EXPECT_GT(slowed.outlook().pace_s, 3 * usual_pace_s);
  EXPECT_LT(stalled.outlook().pace_s, 1.5 * usual_pace_s);
}

}  // namespace
}  // namespace driftwell
