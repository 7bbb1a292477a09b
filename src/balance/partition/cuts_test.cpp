#include "balance/partition/cuts.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace driftwell::balance {
namespace {

using testing::ElementsAre;

TEST(Cuts, StayWhereTheyAreIfTheyCan) {
  EXPECT_THAT(with_gaps_at_most({0, 1, 5, 6}, {4, 4, 4}), ElementsAre(0, 1, 5, 6));
  EXPECT_THAT(with_gaps_at_least({2, 6}, {4}), ElementsAre(2, 6));
}

TEST(Cuts, AWideGapGivesToBothSidesAndOnlyAsFarAsItMust) {
  EXPECT_THAT(with_gaps_at_most({0, 10, 20, 36, 46, 56}, {12, 12, 12, 12, 12}), ElementsAre(0, 10, 22, 34, 46, 56));
  EXPECT_THAT(with_gaps_at_most({0, 10, 20, 38, 48, 58}, {12, 12, 12, 12, 12}), ElementsAre(0, 11, 23, 35, 47, 58));
}

TEST(Cuts, TheEndsNeverMove) {
  EXPECT_THAT(with_gaps_at_most({0, 9, 10, 11}, {4, 4, 4}), ElementsAre(0, 4, 8, 11));
  EXPECT_THAT(with_gaps_at_least({0, 9, 10, 11}, {3, 3, 3}), ElementsAre(0, 5, 8, 11));
}

}  // namespace
}  // namespace driftwell::balance
