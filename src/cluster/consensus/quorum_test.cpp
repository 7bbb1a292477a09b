#include "cluster/consensus/quorum.h"

#include <gmock/gmock.h>

#include "cluster/consensus/cold_starts.h"

namespace driftwell {
namespace {

using testing::HasSubstr;

// Five members, each in a lab of its own.
class QuorumTest : public testing::Test {
 protected:
  QuorumTest() {
    config_.set_epoch(10);
    config_.set_founding(7);
    for (const char name : std::string("abcde")) *config_.add_members()->mutable_server() = restarted(name).server();
  }

  static pb::NodeStatus restarted(char name) {
    pb::NodeStatus status;
    status.mutable_server()->set_name(std::string{name});
    status.mutable_server()->set_lab(std::string{name});
    status.set_informed(true);
    return status;
  }

  static Participants servers(const std::string& caught_up, const std::string& just_restarted) {
    Participants present;
    for (const char name : caught_up + just_restarted) {
      pb::NodeStatus& status = present[server_id(std::string{name})] = restarted(name);
      status.set_caught_up(caught_up.find(name) != std::string::npos);
    }
    return present;
  }

  void start_cold(uint64_t epoch, bool is_trusted) {
    pb::ColdStart start;
    start.set_epoch(epoch);
    start.set_known_epoch(config_.epoch());
    start.set_is_trusted(is_trusted);
    add_cold_start(config_, start);
    config_.set_epoch(epoch);
  }

  static pb::NodeStatus having_committed(char name, const pb::ClusterConfig& config) {
    pb::NodeStatus status = restarted(name);
    describe_committed(config, status);
    return status;
  }

  pb::ClusterConfig config_;
};

// Otherwise c, d and e may have elected another leader, and d may have forgotten that with its disk.
TEST_F(QuorumTest, ANewcomerCannotStandInForALeavingServerUntilBothHaveAcknowledgedOneAppend) {
  const std::set<ServerId> opening = ids_of(servers("abc", "")), with_newcomer = ids_of(servers("abc", "d"));
  EXPECT_FALSE(may_leave_tree(config_, with_newcomer, opening, {server_id("c")}));
  EXPECT_TRUE(may_leave_tree(config_, with_newcomer, with_newcomer, {server_id("c")}));
  EXPECT_FALSE(may_leave_tree(config_, ids_of(servers("abd", "")), with_newcomer, {server_id("b")}));
}

TEST_F(QuorumTest, AProcessIsReplacedByOneThatItsOwnEpochHasTakenInLater) {
  config_.set_revision(4);
  const pb::NodeStatus dropped = having_committed('a', config_);
  config_.set_revision(5);
  config_.mutable_members(0)->set_taken_in_epoch(config_.epoch());
  config_.mutable_members(0)->set_taken_in_revision(5);
  EXPECT_TRUE(is_replaced(config_, dropped));
  EXPECT_FALSE(is_replaced(config_, having_committed('a', config_)));
}

TEST_F(QuorumTest, ATwentiethMayBeAbsentUnlessItMakesAMajorityWithALabAndTheEmptyDisks) {
  EXPECT_FALSE(is_nearly_everyone(config_, servers("", "abcd")));
  for (const char name : std::string("fghijklmnopqrst"))
    *config_.add_members()->mutable_server() = restarted(name).server();
  Participants present = servers("", "bcdefghijklmnopqrst");
  EXPECT_TRUE(is_nearly_everyone(config_, present));
  EXPECT_FALSE(is_nearly_everyone(config_, servers("", "cdefghijklmnopqrst")));

  for (int i = 0; i < 9; ++i) config_.mutable_members(i)->mutable_server()->set_lab("large");
  EXPECT_TRUE(is_nearly_everyone(config_, present));
  present.at(server_id("t")).set_informed(false);
  EXPECT_FALSE(is_nearly_everyone(config_, present));

  present.at(server_id("t")).set_informed(true);
  present.at(server_id("t")).add_unlisted_seeds("z");
  EXPECT_FALSE(is_nearly_everyone(config_, present));
}

TEST_F(QuorumTest, ARestartedServerProvesNothingInAnyLabUnlessEveryMemberIsPresent) {
  EXPECT_TRUE(knows_everything(config_, servers("abc", "")));
  EXPECT_FALSE(knows_everything(config_, servers("ab", "cd")));
  EXPECT_FALSE(knows_everything(config_, servers("", "abcd")));
  EXPECT_FALSE(is_everyone(config_, servers("ab", "cd")));
  EXPECT_TRUE(is_everyone(config_, servers("", "abcde")));
}

TEST_F(QuorumTest, AllMembersAreNotEnoughIfAMajorityOfThemHasLostItsJournals) {
  Participants present = servers("e", "abcd");
  for (const char* name : {"a", "b"}) present.at(server_id(name)).set_informed(false);
  EXPECT_TRUE(is_everyone(config_, present));
  present.at(server_id("c")).set_informed(false);
  EXPECT_FALSE(is_everyone(config_, present));
  find_member(config_, server_id("c"))->set_state(pb::MemberEntry::JOINING);
  EXPECT_TRUE(is_everyone(config_, present));
}

TEST_F(QuorumTest, AMembershipThatLacksASeedIsDoubtedUnlessThatSeedWasRemoved) {
  Participants present = servers("", "abcde");
  present.at(server_id("b")).add_unlisted_seeds("e");  // Its own membership is older.
  EXPECT_TRUE(is_everyone(config_, present));
  present.at(server_id("b")).add_unlisted_seeds("f");
  EXPECT_FALSE(is_everyone(config_, present));
  (*config_.mutable_removals())["f"];
  EXPECT_TRUE(is_everyone(config_, present));
}

TEST_F(QuorumTest, ANoteOfALaterMembershipCountsOnlyInItsOwnPoolAndOnlyAfterAnOutage) {
  Participants present = servers("bcd", "ae");
  pb::NodeStatus& noted = present.at(server_id("a"));
  noted.set_seen_config_epoch(11);
  EXPECT_TRUE(knows_everything(config_, present));
  EXPECT_THAT(doubt_about(config_, noted), HasSubstr("later membership"));
  noted.set_seen_founding(7);
  EXPECT_FALSE(is_everyone(config_, present));
  noted.set_seen_founding(9);
  EXPECT_TRUE(is_everyone(config_, present));
}

TEST_F(QuorumTest, AServerThatKnowsOfALaterTrustOrderDoubtsTheConfiguration) {
  Participants present = servers("", "abcde");
  present.at(server_id("c")).set_disks_trusted_at(5);
  EXPECT_FALSE(is_everyone(config_, present));
  config_.mutable_disks_trusted()->set_signed_at(5);
  EXPECT_TRUE(is_everyone(config_, present));
}

TEST_F(QuorumTest, OnlyAServerThatKnewMoreThanAColdStartHasMissingChanges) {
  const pb::ClusterConfig known = config_;
  pb::ClusterConfig later = config_;
  later.set_revision(1);
  start_cold(20, true);
  const pb::ClusterConfig between = config_;
  start_cold(30, false);
  EXPECT_FALSE(has_changes_missing_from(config_, restarted('a')));
  for (const auto& config : {known, between, config_}) {
    EXPECT_FALSE(has_changes_missing_from(config_, having_committed('a', config)));
  }
  EXPECT_TRUE(has_changes_missing_from(config_, having_committed('a', later)));
  EXPECT_TRUE(has_changes_missing_from(later, having_committed('a', config_)));
}

TEST_F(QuorumTest, AnUnlistedServerThatKnewMoreShowsAForkUntilTheOperatorOverrulesIt) {
  pb::ClusterConfig later = config_;
  later.set_epoch(50);
  EXPECT_FALSE(is_forgotten_by(config_, having_committed('f', later)));  // This server is merely behind.
  start_cold(20, false);
  EXPECT_TRUE(is_forgotten_by(config_, having_committed('f', later)));
  EXPECT_FALSE(is_forgotten_by(config_, having_committed('a', later)));
  EXPECT_FALSE(is_forgotten_by(config_, restarted('f')));
  start_cold(30, true);
  EXPECT_FALSE(is_forgotten_by(config_, having_committed('f', later)));
}

}  // namespace
}  // namespace driftwell
