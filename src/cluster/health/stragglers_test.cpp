#include "cluster/health/stragglers.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

StragglerDetector after_steps(int steps, Duration each) {
  StragglerDetector straggler_detector;
  for (int step = 0; step < steps; ++step) straggler_detector.end_step(Instant{} + step * each, 100);
  return straggler_detector;
}

TEST(StragglerDetector, SpeaksOnceWhenAStepTakesFarTooLong) {
  StragglerDetector straggler_detector = after_steps(5, 1s);
  EXPECT_FALSE(straggler_detector.overdue(2, 10));
  EXPECT_TRUE(straggler_detector.overdue(3, 10));
  EXPECT_FALSE(straggler_detector.overdue(4, 10));
}

TEST(StragglerDetector, ExpensiveWorkIsNotSlowness) { EXPECT_FALSE(after_steps(5, 1s).overdue(10, 900)); }

TEST(StragglerDetector, IgnoresShortStepsAndTheFirstOfARun) {
  EXPECT_FALSE(after_steps(5, 10ms).overdue(0.5, 10));
  EXPECT_FALSE(after_steps(3, 1s).overdue(100, 10));
}

TEST(StragglerDetector, KeepsThePaceIntoTheNextEpochButSpeaksOnlyOnce) {
  StragglerDetector straggler_detector = after_steps(5, 1s);
  for (const bool speaks : {true, false}) {
    straggler_detector.begin_epoch(0);
    EXPECT_FALSE(straggler_detector.overdue(100, 0));
    straggler_detector.end_step(Instant{} + 1min, 0);
    EXPECT_EQ(straggler_detector.overdue(3, 10), speaks);
  }
}

TEST(StragglerDetector, APauseIsNotSlownessButDoesNotExcuseIt) {
  StragglerDetector straggler_detector = after_steps(5, 1s);
  straggler_detector.tick(Instant{} + 4s, false);
  straggler_detector.tick(Instant{} + 13s, true);
  EXPECT_FALSE(straggler_detector.overdue(10, 10));
  EXPECT_TRUE(straggler_detector.overdue(12, 10));
}

TEST(StragglerDetector, ALargeMoveIsNotSlowness) {
  StragglerDetector straggler_detector = after_steps(5, 1s);
  straggler_detector.forgive();
  EXPECT_FALSE(straggler_detector.overdue(10, 10));
}

TEST(StragglerDetector, TheStepInWhichItBeganToSlowIsNotItsPace) {
  StragglerDetector straggler_detector = after_steps(5, 1s);
  straggler_detector.end_step(Instant{} + 8s, 100);
  EXPECT_TRUE(straggler_detector.overdue(3, 10));
}

TEST(StragglerDetector, ForceSpeedFollowsALastingChangeButNotAStall) {
  StragglerDetector straggler_detector;
  EXPECT_EQ(straggler_detector.force_speed(), 0);
  for (int turn = 0; turn < 200; ++turn) straggler_detector.worked(6e6, 0.006);
  EXPECT_NEAR(straggler_detector.force_speed(), 1e9, 1e6);
  straggler_detector.worked(6e6, 10);
  EXPECT_GT(straggler_detector.force_speed(), 0.6e9);
  for (int turn = 0; turn < 12; ++turn) straggler_detector.worked(6e6, 0.06);
  EXPECT_LT(straggler_detector.force_speed(), 0.15e9);
}

StragglerDetector at_full_speed() {
  StragglerDetector straggler_detector = after_steps(5, 1s);
  for (int turn = 0; turn < 200; ++turn) straggler_detector.worked(6e6, 0.006);
  return straggler_detector;
}

TEST(StragglerDetector, ALastingDropInSpeedIsReportedAfterOneStepsTimeEvenDuringAMove) {
  StragglerDetector straggler_detector = at_full_speed();
  straggler_detector.end_step(Instant{} + 8s, 100);
  straggler_detector.end_step(Instant{} + 12s, 100);
  straggler_detector.forgive();
  straggler_detector.worked(6e6, 1.5);
  EXPECT_FALSE(straggler_detector.overdue(1.6, 10));
  for (int turn = 0; turn < 12; ++turn) straggler_detector.worked(6e6, 0.06);
  EXPECT_FALSE(straggler_detector.overdue(0.9, 10));
  EXPECT_TRUE(straggler_detector.overdue(1.6, 10));
  EXPECT_FALSE(straggler_detector.overdue(100, 10));
}

TEST(StragglerDetector, ACpuProbeShowsASlowdownWithoutAnyWorkAndServesAsItsAlarm) {
  StragglerDetector straggler_detector = at_full_speed();
  straggler_detector.cpu_probed(0.1, kCpuProbeSpan);
  EXPECT_NEAR(straggler_detector.force_speed(), 0.1e9, 1e6);
  EXPECT_FALSE(straggler_detector.overdue(10, 10));
  for (int turn = 0; turn < 200; ++turn) straggler_detector.worked(6e6, 0.006);
  EXPECT_GT(straggler_detector.force_speed(), 0.99e9);
}

TEST(StragglerDetector, AServerThatACpuProbeFindsAtHalfSpeedIsNotJudgedByItsOldPace) {
  StragglerDetector straggler_detector = at_full_speed();
  straggler_detector.end_step(Instant{} + 6s, 100);
  straggler_detector.cpu_probed(0.5, kCpuProbeSpan);
  EXPECT_FALSE(straggler_detector.overdue(3, 10));
}

TEST(StragglerDetector, ACpuProbeNeitherCountsASlowdownTwiceNorHidesOne) {
  StragglerDetector straggler_detector = at_full_speed();
  for (int turn = 0; turn < 100; ++turn) straggler_detector.worked(6e6, 0.06);
  for (const double share : {0.1, 1.0}) {
    straggler_detector.cpu_probed(share, kCpuProbeSpan);
    EXPECT_NEAR(straggler_detector.force_speed(), 0.1e9, 1e6);
  }
}

TEST(StragglerDetector, ACpuProbeOfAHealthyOrPausedServerChangesNothing) {
  StragglerDetector straggler_detector = at_full_speed();
  straggler_detector.cpu_probed(1, kCpuProbeSpan);
  straggler_detector.cpu_probed(0.01, 10s);
  EXPECT_NEAR(straggler_detector.force_speed(), 1e9, 1e6);
  EXPECT_TRUE(straggler_detector.overdue(3, 10));
}

TEST(StragglerDetector, KnowsThatItHasSlowedAfterOnlyMomentsOfWork) {
  StragglerDetector straggler_detector;
  straggler_detector.begin_epoch(1);
  for (int step = 0; step < 6; ++step) straggler_detector.worked(5e6, 0.005);
  EXPECT_FALSE(straggler_detector.has_slowed());
  straggler_detector.cpu_probed(0.04, kCpuProbeSpan);
  EXPECT_TRUE(straggler_detector.has_slowed());
}

TEST(StragglerDetector, AServerThatAlwaysHasLittleCpuTimeHasNotLostAny) {
  StragglerDetector straggler_detector;
  EXPECT_TRUE(straggler_detector.has_lost_cpu(0.3));
  for (int step = 0; step < 10; ++step) straggler_detector.had_cpu(0.35, 1);
  EXPECT_FALSE(straggler_detector.has_lost_cpu(0.3));
  EXPECT_TRUE(straggler_detector.has_lost_cpu(0.1));
}

TEST(StragglerDetector, AServerThatWaitedForMostOfEachStepCanLoseMoreCpuTime) {
  StragglerDetector straggler_detector = after_steps(5, 4s);
  straggler_detector.had_cpu(1.4, 1.7);
  EXPECT_FALSE(straggler_detector.has_lost_cpu(0.3));
  EXPECT_TRUE(straggler_detector.has_lost_cpu(0.1));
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
