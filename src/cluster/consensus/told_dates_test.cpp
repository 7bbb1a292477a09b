#include "cluster/consensus/told_dates.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart{};

TEST(ToldDates, CanBeNeitherPutBackNorStoppedByALeader) {
  ToldDates dates(0, kStart);
  EXPECT_EQ(dates.reached(kStart), std::nullopt);
  dates.note(5000, 5001, kStart);
  dates.note(5000, 100, kStart + 60s);
  dates.note(100, 100, kStart + 70s);
  dates.note(INT64_MAX, 0, kStart + 70s);
  EXPECT_EQ(dates.reached(kStart + 80s), 5080);
  EXPECT_EQ(dates.median(kStart + 80s), 110);
}

TEST(ToldDates, CannotBePutBackByARestart) {
  ToldDates dates(5000, kStart);
  dates.note(100, 100, kStart + 10s);
  EXPECT_EQ(dates.reached(kStart + 20s), 5020);
}

}  // namespace
}  // namespace driftwell
