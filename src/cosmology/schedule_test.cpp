#include "cosmology/schedule.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/errors.h"
#include "cosmology/universe.h"

namespace driftwell {
namespace {

Schedule schedule_to(double stop, double stride) {
  Schedule schedule(0.02);
  while (schedule.legs().back().end < stop) schedule.extend(stop, stride);
  return schedule;
}

TEST(Schedule, LandsOnItsStopWithNoStepTooLong) {
  const Schedule schedule = schedule_to(1. / 3, 3e-4);
  EXPECT_EQ(schedule.scale_factor(0), 0.02);
  EXPECT_EQ(schedule.scale_factor(schedule.last_step()), 1. / 3);
  for (uint64_t step = 0; step < schedule.last_step(); ++step) {
    const double stride = schedule.scale_factor(step + 1) - schedule.scale_factor(step);
    ASSERT_TRUE(stride > 1e-4 && stride < 3.0001e-4) << step;
  }
}

TEST(Schedule, ShortensOnlyTheStepsOfItsLastLeg) {
  EXPECT_EQ(schedule_to(1. / 3, 3e-4).last_step(), std::ceil((1. / 3 - 0.02) / 3e-4));
}

TEST(Schedule, KeepsTheStepsBeforeACut) {
  const Schedule whole = schedule_to(0.03, 1e-4);
  for (uint64_t cut = 0; cut < whole.last_step(); ++cut) {
    Schedule schedule = whole;
    schedule.extend(1, schedule.cut_after(cut) / 2);
    schedule = Schedule(schedule.legs());
    for (uint64_t step = 0; step <= cut; ++step) ASSERT_EQ(schedule.scale_factor(step), whole.scale_factor(step));
    ASSERT_LT(schedule.scale_factor(cut + 1), whole.scale_factor(cut + 1));
  }
}

TEST(Schedule, ForgetsItsOldestLegsWhenItIsFull) {
  Schedule schedule(1);
  for (int leg = 1; leg <= 1500; ++leg) schedule.extend(1 + leg / 1024.0, 1);
  EXPECT_EQ(schedule.last_step(), 1500);
  EXPECT_EQ(schedule.first_step(), 1501 - Schedule::kMaxLegs);
  EXPECT_EQ(schedule.scale_factor(1024), 2);
}

TEST(Schedule, RefusesLegsThatDoNotJoin) {
  EXPECT_THROW(Schedule(std::span<const Schedule::Leg>()), DataError);
  EXPECT_THROW(Schedule(std::vector<Schedule::Leg>{{0, 1, 0}, {2, 1.02, 0.02}}), DataError);
  EXPECT_THROW(Schedule(std::vector<Schedule::Leg>{{5, 1, 0}, {5, 1.02, 0.02}}), DataError);
}

TEST(Universe, HasTheAgeOfFlatSpaceWithALambda) {
  const Universe universe{.omega_matter = 0.3, .omega_lambda = 0.7};
  const auto age = [](double a) { return 2 / (3 * std::sqrt(0.7)) * std::asinh(std::sqrt(0.7 / 0.3 * a * a * a)); };
  EXPECT_NEAR(universe.integral(0, 0.5, 0.51) / (age(0.51) - age(0.5)), 1, 1e-11);
  EXPECT_EQ(universe.integral(2, 0.5, 0.51), -universe.integral(2, 0.51, 0.5));
}

}  // namespace
}  // namespace driftwell
