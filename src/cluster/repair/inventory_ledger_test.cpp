#include "cluster/repair/inventory_ledger.h"

#include <gmock/gmock.h>

#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr size_t kServers = 7;
constexpr size_t kAtOnce = kServerStepsOfAnInventory / kServers;

// Eight runs have 1,000 kept steps each.
class InventoryLedgerTest : public testing::Test {
 protected:
  InventoryLedgerTest() {
    for (RunId run = 1; run <= 8; ++run) {
      for (uint64_t step = 0; step < 1000; ++step) wanted[{run, {step}}].rank = Rank::kept;
    }
    for (ServerId server = 1; server <= kServers; ++server) servers[server].incarnation = 1;
    note_servers();
  }

  bool note_servers() {
    return ledger.note_servers(servers, [this] { return wanted; });
  }

  // A copy that is ordered has been made by the next inventory.
  WantedSteps take_inventory() {
    WantedSteps asked = ledger.choose(wanted);
    RepairPlan plan;
    for (const auto& [step, what] : asked) {
      if (lost.contains(step)) {
        plan.unreadable.insert(step);
        plan.lacking_bytes[step] = 0;
      } else if (with_one_copy.erase(step) > 0) {
        plan.being_copied.insert(step);
        plan.lacking_bytes[step] = 100;
      }
    }
    ledger.record(asked, plan);
    ledger.record(asked, LossSurvey{plan.unreadable, silent});
    return asked;
  }

  void sweep() {
    for (int i = 0; i < 200 && ledger.is_sweeping(); ++i) take_inventory();
  }

  InventoryLedger ledger;
  WantedSteps wanted;
  std::map<ServerId, InventoryLedger::Circumstances> servers;
  std::set<RunStep> with_one_copy;
  std::set<RunStep> lost;
  std::vector<std::string> silent;
};

TEST_F(InventoryLedgerTest, AVisitedStepIsRepairedOnlyOnceItHasBeenShortForAWhile) {
  const RunStep visited{1, {5}}, kept{1, {10}};
  wanted = {{visited, {.rank = Rank::served}}, {kept, {.rank = Rank::kept}}};
  const auto is_put_off = [&](Instant now, bool is_short) {
    WantedSteps asked = ledger.choose(wanted);
    ledger.put_off_visited_steps(asked, now, 100s);
    EXPECT_FALSE(asked.at(kept).is_put_off);
    RepairPlan plan;
    if (is_short) plan.short_of_copies = {visited, kept};
    ledger.record(asked, plan);
    return asked.at(visited).is_put_off;
  };
  is_put_off(0s, false);
  EXPECT_TRUE(is_put_off(500s, true));
  EXPECT_TRUE(is_put_off(590s, true));
  EXPECT_FALSE(is_put_off(610s, true));
}

TEST_F(InventoryLedgerTest, SmallInventoriesRepairEveryStepThoughEachHasAnEpochOfItsOwn) {
  sweep();
  for (const auto& entry : wanted) with_one_copy.insert(entry.first);
  servers[3].incarnation = 2;
  EXPECT_TRUE(note_servers());
  EXPECT_EQ(ledger.unchecked_steps(), 8000);
  for (int i = 0; ledger.unchecked_steps() + ledger.summary().lacking_bytes.size() > 0; ++i) {
    ASSERT_LT(i, 100);
    EXPECT_GE(ledger.unchecked_steps(), with_one_copy.size());
    EXPECT_EQ(ledger.knows_all(), ledger.unchecked_steps() == 0);
    ledger.begin_sweep();
    EXPECT_FALSE(note_servers());
    ASSERT_LE(take_inventory().size(), kAtOnce + 2);
  }
  EXPECT_THAT(with_one_copy, testing::IsEmpty());
}

TEST_F(InventoryLedgerTest, AwaitedStepsAreAlwaysAskedAboutAndHigherRanksComeFirst) {
  wanted[{8, {999}}].is_awaited = true;
  wanted[{8, {0}}].rank = Rank::recovery;
  EXPECT_TRUE(take_inventory().contains({8, {0}}));
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(take_inventory().contains({8, {999}}));
}

TEST_F(InventoryLedgerTest, StepsThatStayLostCrowdOutNoOthers) {
  for (const auto& entry : wanted) (entry.first.first <= 4 ? lost : with_one_copy).insert(entry.first);
  sweep();
  EXPECT_THAT(with_one_copy, testing::IsEmpty());
  EXPECT_EQ(ledger.losses().missing, lost);
}

TEST_F(InventoryLedgerTest, ALossIsCertainOnlyWhenEveryMemberHasSpokenOfThatStep) {
  for (const auto& entry : wanted) lost.insert(entry.first);
  silent = {"absent"};
  sweep();
  silent.clear();
  take_inventory();
  EXPECT_THAT(ledger.losses().silent, testing::ElementsAre("absent"));
  servers[8].incarnation = 1;
  note_servers();
  EXPECT_THAT(ledger.losses().missing, testing::IsEmpty());
  EXPECT_THAT(ledger.summary().unreadable, testing::IsEmpty());
}

TEST_F(InventoryLedgerTest, SlowAnswersMakeInventoriesSmaller) {
  for (int i = 0; i < 10; ++i) ledger.note_duration(6s, 1s);
  EXPECT_EQ(take_inventory().size(), kMinStepsOfAnInventory);
  for (int i = 0; i < 10; ++i) ledger.note_duration(10ms, 1s);
  EXPECT_EQ(take_inventory().size(), kAtOnce);
}

}  // namespace
}  // namespace driftwell
