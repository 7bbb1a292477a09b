#include "cluster/driver/setbacks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace driftwell {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr std::chrono::seconds kTimeout(1);
constexpr Instant kNow(std::chrono::hours(1));

TEST(Setbacks, AnErrorThatRepeatsMakesTheRunRestAndThenFail) {
  Setbacks setbacks;
  for (int tries = 1; tries < Setbacks::kMaxTries; ++tries) {
    setbacks.note({.why = "it broke", .server = std::to_string(tries)}, {}, kNow, kTimeout);
    EXPECT_EQ(setbacks.why_resting(kNow).empty(), tries <= Setbacks::kTriesWithoutRest);
    EXPECT_EQ(setbacks.why_resting(kNow + 8 * kTimeout), "");
    EXPECT_FALSE(setbacks.has_verdict());
  }
  setbacks.note({.why = "it broke", .server = "a"}, {}, kNow, kTimeout);
  EXPECT_THAT(setbacks.take_verdict(), Optional(HasSubstr("a says that it broke")));

  setbacks.note({.why = "it broke"}, {}, kNow, kTimeout);
  EXPECT_FALSE(setbacks.has_verdict());
}

TEST(Setbacks, ErrorsDoNotAddUpIfTheyDifferOrTheRunGetsFurther) {
  Setbacks differing, advancing, passing;
  for (uint64_t i = 0; i < uint64_t{3} * Setbacks::kMaxTries; ++i) {
    differing.note({.why = "slice " + std::to_string(i) + " is damaged"}, {}, kNow, kTimeout);
    advancing.note({.why = "it broke"}, {Step{100}, Step{i}}, kNow, kTimeout);
    passing.note({Setback::Kind::passing, "no room"}, {}, kNow, kTimeout);
  }
  for (const Setbacks* setbacks : {&differing, &advancing, &passing}) {
    EXPECT_FALSE(setbacks->has_verdict());
    EXPECT_EQ(setbacks->why_resting(kNow), "");
  }
}

}  // namespace
}  // namespace driftwell
