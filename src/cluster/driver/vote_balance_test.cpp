#include "cluster/driver/vote_balance.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using Verdict = VoteBalance::Verdict;

class VoteBalanceTest : public testing::Test {
 protected:
  // A server's lab is the first letter of its name.
  static pb::Server server(const std::string& name) {
    pb::Server server;
    server.set_name(name);
    server.set_lab(name.substr(0, 1));
    return server;
  }
  void enrol(std::initializer_list<std::string> names) {
    for (const std::string& name : names) *config.add_members()->mutable_server() = server(name);
  }
  Verdict ask(const std::string& name, Duration at = {}) { return balance.judge(config, server(name), Instant{} + at); }

  pb::ClusterConfig config;
  VoteBalance balance;
};

TEST_F(VoteBalanceTest, ServersThatAskTogetherAreCountedTogether) {
  enrol({"a", "b", "c"});
  EXPECT_EQ(ask("x1"), Verdict::admit);
  EXPECT_EQ(ask("x2"), Verdict::admit);
  EXPECT_EQ(ask("x3"), Verdict::wait);
  EXPECT_EQ(ask("x2"), Verdict::admit);
  enrol({"x1", "x2", "a2"});
  EXPECT_EQ(ask("x3"), Verdict::admit);
}

TEST_F(VoteBalanceTest, AServerIsRefusedIfTheOtherLabsDoNotGrow) {
  enrol({"a", "b", "c", "x1", "x2"});
  EXPECT_EQ(ask("x3"), Verdict::wait);
  EXPECT_EQ(ask("x3", 100s), Verdict::wait);
  EXPECT_EQ(ask("x3", 130s), Verdict::refuse);
}

TEST_F(VoteBalanceTest, APoolOfThreeLabsGrowsByTwoServersAtOnce) {
  enrol({"a", "b", "c"});
  EXPECT_EQ(ask("a2"), Verdict::wait);
  EXPECT_EQ(ask("a3"), Verdict::wait);
  EXPECT_EQ(ask("b2", 30s), Verdict::wait) << "the others may have been stopped";
  EXPECT_EQ(ask("a2", 31s), Verdict::admit);
  EXPECT_EQ(ask("b2", 31s), Verdict::admit);
  EXPECT_EQ(ask("a3", 31s), Verdict::wait);
}

TEST_F(VoteBalanceTest, AServerThatWasStoppedJustBeforeLendsNoVote) {
  enrol({"a", "b", "c"});
  EXPECT_EQ(ask("b2", 5s), Verdict::wait);
  EXPECT_EQ(ask("c2", 6s), Verdict::wait);
  EXPECT_EQ(ask("c2", 7s), Verdict::wait);
}

TEST_F(VoteBalanceTest, AnAdmissionEndsWithThatOfThePartner) {
  enrol({"a", "b", "c"});
  ask("b2");
  EXPECT_EQ(ask("c2"), Verdict::admit);
  const Participants participants{{server_id("c2"), {}}};
  balance.review(config, participants, Instant{} + 5s);
  EXPECT_FALSE(balance.must_wait(server_id("c2")));
  balance.review(config, participants, Instant{} + 11s);
  EXPECT_TRUE(balance.must_wait(server_id("c2")));
  EXPECT_EQ(ask("c2", 12s), Verdict::wait);
}

TEST_F(VoteBalanceTest, PartnersAreEnrolledOnlyTogether) {
  enrol({"a", "b", "c"});
  const auto left_out = [&](const std::map<ServerId, std::string>& newcomers) {
    return outvoting_newcomers(config, votes_of_labs(config), newcomers).size();
  };
  EXPECT_EQ(left_out({{1, "c"}}), 1U);
  EXPECT_EQ(left_out({{1, "a"}}), 1U);
  EXPECT_EQ(left_out({{1, "c"}, {2, "b"}}), 0U);
  EXPECT_EQ(left_out({{1, "c"}, {2, "b"}, {3, "c"}}), 1U);
  EXPECT_EQ(left_out({{1, "x"}, {2, "x"}, {3, "x"}}), 1U);
}

TEST_F(VoteBalanceTest, OfTwoLabsOnlyTheFoundingOneMayHaveHalf) {
  enrol({"a"});
  EXPECT_EQ(ask("b"), Verdict::admit);
  EXPECT_EQ(ask("b2"), Verdict::wait);
  EXPECT_EQ(ask("a2"), Verdict::admit);
  EXPECT_EQ(ask("b2"), Verdict::wait);
  EXPECT_EQ(ask("a3"), Verdict::admit);
  EXPECT_EQ(ask("b2"), Verdict::admit);
  EXPECT_EQ(ask("c"), Verdict::admit);
  EXPECT_EQ(ask("a4"), Verdict::wait);
}

}  // namespace
}  // namespace driftwell
