#include "cluster/common/stragglers.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

Pacer after_steps(int steps, Duration each) {
  Pacer pacer;
  for (int step = 0; step < steps; ++step) pacer.end_step(Instant{} + step * each, 100);
  return pacer;
}

TEST(Pacer, SpeaksOnceWhenAStepTakesFarTooLong) {
  Pacer pacer = after_steps(5, 1s);
  EXPECT_FALSE(pacer.overdue(2, 10));
  EXPECT_TRUE(pacer.overdue(3, 10));
  EXPECT_FALSE(pacer.overdue(4, 10));
}

TEST(Pacer, DearWorkIsNotSlowness) { EXPECT_FALSE(after_steps(5, 1s).overdue(10, 900)); }

TEST(Pacer, IgnoresShortStepsAndTheFirstOfARun) {
  EXPECT_FALSE(after_steps(5, 10ms).overdue(0.5, 10));
  EXPECT_FALSE(after_steps(3, 1s).overdue(100, 10));
}

TEST(Pacer, KeepsThePaceIntoTheNextEpochButSpeaksOnlyOnce) {
  Pacer pacer = after_steps(5, 1s);
  for (const bool speaks : {true, false}) {
    pacer.begin_epoch(0);
    EXPECT_FALSE(pacer.overdue(100, 0));
    pacer.end_step(Instant{} + 1min, 0);
    EXPECT_EQ(pacer.overdue(3, 10), speaks);
  }
}

TEST(Pacer, APauseIsNotSlownessButDoesNotExcuseIt) {
  Pacer pacer = after_steps(5, 1s);
  pacer.tick(Instant{} + 4s, false);
  pacer.tick(Instant{} + 13s, true);
  EXPECT_FALSE(pacer.overdue(10, 10));
  EXPECT_TRUE(pacer.overdue(12, 10));
}

TEST(Pacer, ALargeMoveIsNotSlowness) {
  Pacer pacer = after_steps(5, 1s);
  pacer.forgive();
  EXPECT_FALSE(pacer.overdue(10, 10));
}

TEST(Pacer, TheStepInWhichItBeganToSlowIsNotItsPace) {
  Pacer pacer = after_steps(5, 1s);
  pacer.end_step(Instant{} + 8s, 100);
  EXPECT_TRUE(pacer.overdue(3, 10));
}

TEST(Pacer, ForceSpeedFollowsALastingChangeButNotAStall) {
  Pacer pacer;
  EXPECT_EQ(pacer.force_speed(), 0);
  for (int turn = 0; turn < 200; ++turn) pacer.worked(6e6, 0.006);
  EXPECT_NEAR(pacer.force_speed(), 1e9, 1e6);
  pacer.worked(6e6, 10);
  EXPECT_GT(pacer.force_speed(), 0.6e9);
  for (int turn = 0; turn < 12; ++turn) pacer.worked(6e6, 0.06);
  EXPECT_LT(pacer.force_speed(), 0.15e9);
}

Pacer at_full_speed() {
  Pacer pacer = after_steps(5, 1s);
  for (int turn = 0; turn < 200; ++turn) pacer.worked(6e6, 0.006);
  return pacer;
}

TEST(Pacer, AGaugeShowsASlowdownWithoutAnyWorkAndServesAsItsAlarm) {
  Pacer pacer = at_full_speed();
  pacer.gauged(0.1, kGaugeSpan);
  EXPECT_NEAR(pacer.force_speed(), 0.1e9, 1e6);
  EXPECT_FALSE(pacer.overdue(10, 10));
  for (int turn = 0; turn < 200; ++turn) pacer.worked(6e6, 0.006);
  EXPECT_GT(pacer.force_speed(), 0.99e9);
}

TEST(Pacer, AGaugeNeitherCountsASlowdownTwiceNorHidesOne) {
  Pacer pacer = at_full_speed();
  for (int turn = 0; turn < 100; ++turn) pacer.worked(6e6, 0.06);
  for (const double share : {0.1, 1.0}) {
    pacer.gauged(share, kGaugeSpan);
    EXPECT_NEAR(pacer.force_speed(), 0.1e9, 1e6);
  }
}

TEST(Pacer, AGaugeOfAHealthyOrPausedServerChangesNothing) {
  Pacer pacer = at_full_speed();
  pacer.gauged(1, kGaugeSpan);
  pacer.gauged(0.01, 10s);
  EXPECT_NEAR(pacer.force_speed(), 1e9, 1e6);
  EXPECT_TRUE(pacer.overdue(3, 10));
}

TEST(Pacer, KnowsThatItHasSlowedAfterOnlyMomentsOfWork) {
  Pacer pacer;
  pacer.begin_epoch(1);
  for (int step = 0; step < 6; ++step) pacer.worked(5e6, 0.005);
  EXPECT_FALSE(pacer.has_slowed());
  pacer.gauged(0.04, kGaugeSpan);
  EXPECT_TRUE(pacer.has_slowed());
}

TEST(Stragglers, AreGatheredAndActedOnOnlyIfThatHelps) {
  const Instant start = Instant{} + 1h;
  const auto two_late_in_step_7 = [&] {
    Stragglers stragglers;
    stragglers.add(1, Step{7}, start);
    stragglers.add(2, Step{7}, start + 100ms);
    return stragglers;
  };
  EXPECT_TRUE(two_late_in_step_7().take(start + 150ms, Step{6}, 10).empty());
  EXPECT_EQ(two_late_in_step_7().take(start + 1s, Step{6}, 10), (std::set<ServerId>{1, 2}));
  EXPECT_TRUE(two_late_in_step_7().take(start + 1s, Step{7}, 10).empty());
  EXPECT_TRUE(two_late_in_step_7().take(start + 1s, Step{6}, 4).empty());
}

}  // namespace
}  // namespace driftwell
