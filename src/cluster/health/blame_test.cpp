#include "cluster/health/blame.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "cluster/health/delay_ledger.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Server 23 is the fourth machine of lab 2. The leader is in lab 1.
constexpr ServerId kLeader = 10;

ServerPlaces five_labs() {
  ServerPlaces places;
  for (ServerId server = 10; server < 60; ++server) {
    places[server] = {fmt::format("s{}", server), fmt::format("lab{}", server / 10), fmt::format("m{}", server)};
  }
  return places;
}

Party blamed(const std::vector<Accusation>& accusations) {
  Evidence evidence;
  for (const Accusation& accusation : accusations) evidence[accusation] = 1;
  return blame(evidence, five_labs(), kLeader)->party;
}

TEST(Blame, OfOneLinkBlamesTheAccusedUnlessItLeads) {
  EXPECT_EQ(blamed({{20, 30}}), Party{30});
  EXPECT_EQ(blamed({{40, kLeader}}), Party{40});
}

TEST(Blame, BlamesTheServerThatCannotReachManyAndNotThoseThatItAccuses) {
  EXPECT_EQ(blamed({{20, 30}, {20, 31}, {20, 40}, {20, 50}, {30, 20}}), Party{20});
}

TEST(Blame, BlamesALabOnlyIfSeveralOfItsMachinesStallTowardSeveralLabs) {
  EXPECT_EQ(blamed({{30, 20}, {40, 21}, {22, 50}}), Party{.lab = "lab2"});
  EXPECT_EQ(blamed({{30, 20}, {40, 20}, {50, 20}, {31, 20}, {41, 21}}), Party{20});
  EXPECT_FALSE(blamed({{30, 20}, {31, 21}}).is_lab());
}

TEST(Blame, BlamesALabWithASlowUplinkAndNotTheLabToWhichItSendsMost) {
  EXPECT_EQ(blamed({{20, 30}, {21, 31}, {22, 32}, {23, 33}, {24, 40}, {25, 41}, {50, 34}}), Party{.lab = "lab2"});
}

TEST(Blame, NoLabOfThreeIsClearlyAtFaultIfAllLinksBetweenThemStall) {
  ServerPlaces places = five_labs();
  std::erase_if(places, [](const auto& entry) { return entry.first >= 40; });
  Evidence evidence{{{20, 30}, 1}, {{31, 21}, 1}, {{22, 12}, 1}, {{13, 23}, 1}};
  EXPECT_TRUE(is_clearly_at_fault(*blame(evidence, places, kLeader), places));
  evidence.insert({{{14, 34}, 1}, {{35, 15}, 1}});
  EXPECT_FALSE(is_clearly_at_fault(*blame(evidence, places, kLeader), places));
}

TEST(Blame, TheLeaderSuspectsItsOwnLabIfItCannotReachMostOthers) {
  EXPECT_EQ(blamed({{kLeader, 20}, {kLeader, 30}, {11, 41}, {12, 52}}), Party{.lab = "lab1"});
  EXPECT_EQ(blamed({{kLeader, 20}, {kLeader, 30}, {40, 20}, {50, 30}, {41, 20}}), Party{20});
  EXPECT_EQ(blamed({{20, 11}, {30, 11}, {40, 11}, {50, 11}, {kLeader, 21}}), Party{11});
}

class DelayLedgerTest : public testing::Test {
 protected:
  // Returns who is worth relieving after these reports have stood for so long.
  std::optional<Culprit> after(Duration span, const std::vector<Accusation>& accusations, bool steps_are_late = true) {
    for (const Instant end = now_ + span; now_ < end; now_ += 50ms) {
      for (const Accusation& each : accusations) ledger_.report(each.accuser, {each.accused}, now_, kTimeout);
      ledger_.note_own_work(kLeader, own_work_in_a_tick_);
      ledger_.tick(now_, kTimeout, steps_are_late, places_);
    }
    for (const Accusation& each : accusations) ledger_.report(each.accuser, {}, now_, kTimeout);
    return ledger_.worth_relieving(places_, kLeader, kTimeout);
  }

  static constexpr Duration kTimeout = 1s;
  const ServerPlaces places_ = five_labs();
  Instant now_ = 1h;
  Duration own_work_in_a_tick_{};
  DelayLedger ledger_{now_};
};

TEST_F(DelayLedgerTest, BriefStallsOfOneLabAddUp) {
  for (ServerId round = 0; round < 3; ++round) {
    EXPECT_FALSE(after(500ms, {{30 + 10 * round, 20 + round}}));
    after(200ms, {});
  }
  EXPECT_EQ(after(600ms, {{23, 50}})->party, Party{.lab = "lab2"});
}

TEST_F(DelayLedgerTest, TheLeadersOwnWorkIsNoStallOfItsLinks) {
  const std::vector<Accusation> of_the_leader{{20, kLeader}, {30, kLeader}, {40, kLeader}};
  own_work_in_a_tick_ = 45ms;
  EXPECT_FALSE(after(60s, of_the_leader));
  own_work_in_a_tick_ = 1ms;
  EXPECT_TRUE(after(2s, of_the_leader));
}

TEST_F(DelayLedgerTest, ABusyLeaderExcusesNoOtherLink) {
  own_work_in_a_tick_ = 50ms;
  EXPECT_TRUE(after(2s, {{30, 20}, {40, 20}}));
}

TEST_F(DelayLedgerTest, RareHiccupsAreForgotten) {
  for (int round = 0; round < 10; ++round) {
    EXPECT_FALSE(after(700ms, {{30, 20}, {40, 20}}));
    after(15s, {});
  }
}

TEST_F(DelayLedgerTest, NobodyIsRelievedWhileStepsAreOnTimeOrAllAreSlow) {
  EXPECT_FALSE(after(10s, {{30, 20}}, false));
  after(60s, {});
  EXPECT_FALSE(after(10s, {{20, 31}, {30, 41}, {40, 51}, {50, 11}, {12, 21}}));
}

}  // namespace
}  // namespace driftwell
