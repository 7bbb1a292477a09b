#include "cluster/catalog/standing.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

TEST(Standing, FalseEnergiesHideNoDoubtAboutLaterSteps) {
  const Doubts doubts{.in_doubt = {20, 30}, .false_energies = {5, 8}};
  EXPECT_EQ(standing_of(doubts, {0}, {10}).kind(), pb::Standing::FALSE_ENERGIES);
  EXPECT_EQ(standing_of(doubts, {0}, {25}).kind(), pb::Standing::IN_DOUBT);
  const Doubts revoked{.unconfirmed = {11, 30}, .false_energies = {5, 8}};
  EXPECT_EQ(standing_of(revoked, {6}, {6}).kind(), pb::Standing::FALSE_ENERGIES);
  EXPECT_EQ(standing_of(revoked, {6}, {12}).kind(), pb::Standing::UNCONFIRMED);
}

}  // namespace
}  // namespace driftwell
