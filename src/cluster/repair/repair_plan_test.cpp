#include "cluster/repair/repair_plan.h"

#include <gmock/gmock.h>

#include "cluster/catalog/standing.h"
#include "cluster/retention/storage_params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using testing::ElementsAre;

constexpr RunId kRun = 7;

class RepairPlanTest : public testing::Test {
 protected:
  RepairPlanTest() {
    for (ServerId id = 1; id <= 4; ++id) inventory[id] = {fmt::format("lab{}", id), fmt::format("machine{}", id)};
  }

  // Every slice has one particle.
  void store(uint64_t step, SliceId slice, std::initializer_list<ServerId> holders) {
    for (const ServerId holder : holders) {
      pb::Holding& holding = inventory[holder].holdings.emplace_back();
      *holding.mutable_version() = to_wire(Version{kRun, {step}, {1}});
      holding.add_slices(slice);
      holding.add_counts(1);
      holding.add_digests_low(0);
      holding.add_digests_high(0);
      holding.add_copied_in(0);
      holding.add_has_base(true);
    }
  }

  Inventory inventory;
};

TEST_F(RepairPlanTest, ALeavingServerCopiesForABranchOnlyIfTheOthersShareOneMachine) {
  store(10, 0, {1, 2});
  inventory[1].leaving = true;
  const std::map<RunStep, WantedStep> wanted{{{kRun, {10}}, {.count = 1, .branches = {{kRun + 1, {10}}}}}};
  EXPECT_FALSE(plan_repairs(wanted, inventory).orders.contains(1));
  EXPECT_THAT(plan_repairs(wanted, inventory).on_two_machines, testing::IsEmpty());
  inventory[3].machine = inventory[4].machine = inventory[2].machine;
  EXPECT_TRUE(plan_repairs(wanted, inventory).orders.contains(1));
  EXPECT_THAT(plan_repairs(wanted, inventory).on_two_machines, testing::SizeIs(1));
}

TEST_F(RepairPlanTest, TheSliceWithTheFewestCopiesGoesFirst) {
  store(10, 0, {1, 3});
  store(20, 0, {1});
  const WantedStep three{.copies = 3, .count = 1};
  const RepairPlan plan = plan_repairs({{{kRun, {10}}, three}, {{kRun, {20}}, three}}, inventory);
  ASSERT_EQ(plan.orders.at(2).orders_size(), 2);
  EXPECT_EQ(plan.orders.at(2).orders(0).version().step(), 20);
  EXPECT_EQ(plan.lacking_bytes.size(), 2);
}

TEST_F(RepairPlanTest, ARestartCopiesOnlyLastCopiesAndStepsThatAreAwaited) {
  store(10, 0, {1, 2});
  store(20, 0, {1});
  store(30, 0, {1, 2});
  inventory[1].leaving = inventory[1].is_needed_only_as_last_holder = true;
  const WantedStep kept{.count = 1};
  const WantedStep pinned{.count = 1, .is_awaited = true};
  const RepairPlan plan = plan_repairs({{{kRun, {10}}, kept}, {{kRun, {20}}, kept}, {{kRun, {30}}, pinned}}, inventory,
                                       /*awaits_returns=*/true);
  EXPECT_THAT(plan.being_copied, ElementsAre(RunStep{kRun, {20}}, RunStep{kRun, {30}}));
  EXPECT_THAT(plan.still_needed, ElementsAre(std::pair(ServerId{1}, RunStep{kRun, {20}})));
  EXPECT_TRUE(plan.puts_copies_off);
  EXPECT_EQ(plan.lacking_bytes.size(), 3);
}

TEST_F(RepairPlanTest, ACheckpointIsNotCompleteWhileACopyIsUnchecked) {
  store(10, 0, {1, 2, 3});
  inventory[2].holdings[0].set_has_base(0, false);
  const RepairPlan plan =
      plan_repairs({{{kRun, {10}}, {.copies = 3, .count = 1, .needs_checked_copies = true}}}, inventory);
  EXPECT_THAT(plan.complete, testing::IsEmpty());
  EXPECT_TRUE(plan.orders.at(2).orders(0).check());
}

TEST_F(RepairPlanTest, ACheckpointIsSettledOnceNoDiskHasRoomForItsThirdCopy) {
  store(10, 0, {1, 2});
  const auto is_settled = [&] {
    const WantedStep checkpoint{.copies = 3, .count = 1, .needs_checked_copies = true};
    return !plan_repairs({{{kRun, {10}}, checkpoint}}, inventory).settled.empty();
  };
  EXPECT_FALSE(is_settled());
  inventory[3].has_room = inventory[4].has_room = false;
  EXPECT_TRUE(is_settled());
  inventory[2].holdings[0].set_has_base(0, false);
  EXPECT_FALSE(is_settled());
}

TEST_F(RepairPlanTest, AFullDiskDropsAVisitedStepOnlyOnceARoomyOneHasItsCopy) {
  const WantedStep visited{.count = 1, .rank = Rank::served, .may_drop_spares = true};
  std::map<RunStep, WantedStep> wanted;
  for (const uint64_t step : {10, 20, 30, 40}) {
    store(step, 0, {1, 2});
    wanted[{kRun, {step}}] = visited;
  }
  inventory[1].holdings[2].set_has_base(0, false);  // Step 30 is rebuilt from step 20, and newer ones may be from 40.
  inventory[1].used_share = inventory[3].used_share = inventory[4].used_share = kReadersShare + 0.01;
  EXPECT_THAT(plan_repairs(wanted, inventory).orders, testing::IsEmpty());

  inventory[4].used_share = 0.3;
  const RepairPlan moving = plan_repairs(wanted, inventory);
  ASSERT_THAT(moving.orders, ElementsAre(testing::Key(4)));
  ASSERT_EQ(moving.orders.at(4).orders_size(), 1);
  EXPECT_EQ(moving.orders.at(4).orders(0).version().step(), 10);

  store(10, 0, {4});
  const RepairPlan dropping = plan_repairs(wanted, inventory);
  ASSERT_THAT(dropping.orders, ElementsAre(testing::Key(1)));
  EXPECT_TRUE(dropping.orders.at(1).orders(0).drop());
}

TEST_F(RepairPlanTest, AVisitedStepIsRepairedOnARoomyDiskIfThereIsOne) {
  store(10, 0, {1});
  const std::map<RunStep, WantedStep> wanted{{{kRun, {10}}, {.count = 1, .rank = Rank::served}}};
  inventory[2].used_share = inventory[3].used_share = kTightShare + 0.01;
  EXPECT_THAT(plan_repairs(wanted, inventory).orders, ElementsAre(testing::Key(4)));
  inventory[4].used_share = kTightShare + 0.01;
  EXPECT_THAT(plan_repairs(wanted, inventory).orders, ElementsAre(testing::Key(2)));
}

TEST_F(RepairPlanTest, AHolderThatStatesAnotherDigestIsNoCopyAndGetsNone) {
  store(10, 0, {1, 2});
  inventory[2].holdings[0].set_digests_high(0, 1);
  const RepairPlan plan = plan_repairs({{{kRun, {10}}, {.count = 1}}}, inventory);
  EXPECT_THAT(plan.orders, ElementsAre(testing::Key(3)));
  EXPECT_THAT(plan.orders.at(3).orders(0).fetch().sources(), ElementsAre(1));
}

TEST_F(RepairPlanTest, ASliceThatAMemberAddsToAWholeStepIsNotCopied) {
  store(10, 0, {1, 2});
  store(10, 1, {3});
  EXPECT_THAT(plan_repairs({{{kRun, {10}}, {.count = 1}}}, inventory).orders, testing::IsEmpty());
}

TEST_F(RepairPlanTest, ALeavingServerStoresNoFirstStepOfABranch) {
  store(10, 0, {1, 2, 3});
  inventory[1].leaving = true;
  const RepairPlan plan = plan_repairs({{{kRun, {10}}, {.count = 1, .branches = {{kRun + 1, {10}}}}}}, inventory);
  EXPECT_THAT(plan.orders, ElementsAre(testing::Key(2), testing::Key(3)));
}

TEST_F(RepairPlanTest, ALeavingServerIsNeededEvenForAStepThatIsNotWhole) {
  store(10, 0, {1, 2});
  inventory[1].leaving = true;
  const RepairPlan plan = plan_repairs({{{kRun, {10}}, {.count = 2}}}, inventory);
  EXPECT_THAT(plan.still_needed, ElementsAre(testing::Pair(1, RunStep{kRun, {10}})));
  EXPECT_EQ(plan.unreadable.size(), 1);
  EXPECT_THAT(plan.orders.at(3).orders(0).fetch().sources(), ElementsAre(2, 1));
}

TEST_F(RepairPlanTest, ALeavingServerStaysWhileItsSliceIsCopiedToAnotherLab) {
  store(10, 0, {1, 2, 3});
  inventory[1].leaving = true;
  inventory[3].lab = inventory[2].lab;
  const RepairPlan plan = plan_repairs({{{kRun, {10}}, {.count = 1}}}, inventory);
  EXPECT_THAT(plan.orders.at(4).orders(0).fetch().sources(), ElementsAre(2, 3, 1));
  EXPECT_THAT(plan.still_needed, ElementsAre(testing::Pair(1, RunStep{kRun, {10}})));
}

constexpr uint64_t kBytesOfASmallCopy = 2 * Disk::kBlockBytes;

TEST_F(RepairPlanTest, TheOrdersTogetherDoNotTakeADiskFarPastCrowded) {
  inventory.erase(3);
  inventory.erase(4);
  inventory[2].used_share = 0.705;
  inventory[2].usable_bytes = 100 * kBytesOfASmallCopy;
  std::map<RunStep, WantedStep> wanted;
  for (uint64_t step = 1; step <= 30; ++step) {
    store(step, 0, {1});
    wanted[{kRun, {step}}] = {.count = 1, .rank = step == 30 ? Rank::recovery : Rank::served};
  }
  const RepairPlan plan = plan_repairs(wanted, inventory);
  EXPECT_EQ(plan.orders.at(2).orders_size(), 5);
  EXPECT_TRUE(plan.being_copied.contains({kRun, {30}})) << "the room goes to the highest rank";
}

TEST_F(RepairPlanTest, NoCopyIsOrderedThatWouldFillADisk) {
  store(10, 0, {1});
  inventory[2].used_share = 0.5;
  inventory[2].usable_bytes = 2 * kBytesOfASmallCopy;
  EXPECT_THAT(plan_repairs({{{kRun, {10}}, {.count = 1}}}, inventory).orders, ElementsAre(testing::Key(3)));
}

TEST_F(RepairPlanTest, AStepInOneLabIsShortOfCopiesEvenIfNoOtherLabHasRoom) {
  store(10, 0, {1, 2});
  inventory[2].lab = inventory[1].lab;
  inventory[3].has_room = inventory[4].has_room = false;
  EXPECT_THAT(plan_repairs({{{kRun, {10}}, {.count = 1}}}, inventory).lacking_bytes, testing::SizeIs(1));

  store(10, 0, {3});
  inventory[3].leaving = true;
  EXPECT_THAT(plan_repairs({{{kRun, {10}}, {.count = 1}}}, inventory).still_needed,
              ElementsAre(testing::Pair(3, RunStep{kRun, {10}})));
}

}  // namespace
}  // namespace driftwell
