#include "balance/plan.h"

#include <gtest/gtest.h>

#include <functional>

namespace driftwell {
namespace {

const Plan kLegal{{{1, Key{}, 10, {20}}, {2, Key{{5}}, 20, {30}}}, {{10, 0}, {20, 10}, {30, 20}}};

TEST(Plan, NonsenseIsRefused) {
  validate(kLegal);
  validate({});
  const std::function<void(Plan&)> flaws[] = {
      [](Plan& plan) { plan.slices[0].from = Key{{1}}; }, [](Plan& plan) { plan.slices[1].from = Key{}; },
      [](Plan& plan) { plan.slices[1].id = 1; },          [](Plan& plan) { plan.slices[0].backups = {10}; },
      [](Plan& plan) { plan.slices[0].backups = {40}; },  [](Plan& plan) { plan.slices[0].owner = 0; },
      [](Plan& plan) { plan.parents[20] = 0; },           [](Plan& plan) { plan.parents[10] = 30; },
      [](Plan& plan) { plan.parents[20] = 30; },          [](Plan& plan) { plan.parents[30] = 40; },
      [](Plan& plan) { plan.parents[0] = 10; },
  };
  for (const auto& flaw : flaws) {
    Plan plan = kLegal;
    flaw(plan);
    EXPECT_THROW(validate(plan), DataError) << "flaw " << &flaw - flaws;
  }
}

TEST(Plan, OnlyAHolderMayBecomeTheOwner) {
  Plan next = kLegal;
  next.slices[0] = {1, Key{}, 20, {30}};
  validate_transition(kLegal, next);
  next.slices[0] = {1, Key{}, 30, {20}};
  EXPECT_THROW(validate_transition(kLegal, next), DataError);
  next.slices[0].id = 3;
  validate_transition(kLegal, next);
}

TEST(Plan, AnOwnerStaysInTheTreeForOneMoreStep) {
  const Plan next{{{1, Key{}, 10, {30}}}, {{10, 0}, {30, 10}}};
  EXPECT_THROW(validate_transition(kLegal, next), DataError);
}

}  // namespace
}  // namespace driftwell
