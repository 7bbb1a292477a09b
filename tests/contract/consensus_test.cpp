// What env/consensus.h promises. Each test runs on real etcd, with TLS and without, and on the simulator's stand-in.
#include "platform/etcd/params.h"
#include "tests/contract/real_etcd.h"
#include "tests/contract/simulated_etcd.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using Keys = Consensus::Keys;

constexpr uint64_t kGeneration = 7;

class ConsensusTest : public testing::TestWithParam<std::string> {
 protected:
  static std::unique_ptr<EtcdRig> make_rig(const std::string& kind) {
    if (kind.starts_with("real")) return std::make_unique<RealEtcd>(/*uses_tls=*/kind == "real");
    return std::make_unique<sim::SimulatedEtcd>(/*seed=*/checksum(kind));
  }

  Bytes swap(size_t server, const Bytes& expected, const Bytes& head, const Keys& changes = {}) {
    return rig_.insist([&] { return rig_.swap(server, expected, head, changes); });
  }
  Keys read_all(size_t server) {
    return rig_.insist([&] { return rig_.read_all(server); });
  }
  bool dies(size_t server) {
    return rig_.run_until([&] { return !rig_.consensus(server).is_running(); });
  }
  void join(size_t server, const EtcdRig::Members& members, uint64_t generation = kGeneration) {
    rig_.consensus(server).join(generation, rig_.address(server), members);
  }

  std::unique_ptr<EtcdRig> owned_rig_ = make_rig(GetParam());
  EtcdRig& rig_ = *owned_rig_;
};

TEST_P(ConsensusTest, CallsFailWithoutAMember) {
  EXPECT_FALSE(rig_.consensus(0).is_running());
  EXPECT_FALSE(rig_.swap(0, "", "first"));
  EXPECT_FALSE(rig_.read_all(0));
  EXPECT_FALSE(rig_.list_members(0));

  rig_.start(kGeneration, 1);
  EXPECT_TRUE(rig_.consensus(0).is_running());
  rig_.kill(0);
  EXPECT_TRUE(dies(0));
  EXPECT_FALSE(rig_.read_all(0));
}

TEST_P(ConsensusTest, ACallInFlightIsAnsweredWhenItsMemberStops) {
  rig_.consensus(0).found(kGeneration, rig_.address(0));
  int answers = 0;
  rig_.consensus(0).read_all([&](const std::optional<Keys>& keys) { answers += keys ? 100 : 1; });
  rig_.consensus(0).stop();
  EXPECT_EQ(answers, 0);
  rig_.run_until([&] { return answers > 0; });
  EXPECT_EQ(answers, 1);
}

TEST_P(ConsensusTest, ASwapWritesOnlyIfTheHeadIsAsExpected) {
  rig_.consensus(0).found(kGeneration, rig_.address(0));
  EXPECT_EQ(read_all(0), Keys());
  EXPECT_EQ(swap(0, "other", "lost", {{"x", "lost"}}), "");
  EXPECT_EQ(swap(0, "", "first", {{"a", "1"}, {"b", "1"}}), "first");
  EXPECT_EQ(swap(0, "", "lost", {{"x", "lost"}}), "first");
  const Bytes binary("\0\xff", 2);
  EXPECT_EQ(swap(0, "first", binary, {{"b", binary}, {"c", ""}}), binary);
  EXPECT_EQ(swap(0, "first", "lost", {{"a", "lost"}}), binary);
  EXPECT_EQ(read_all(0), (Keys{{"head", binary}, {"a", "1"}, {"b", binary}, {"c", ""}}));
}

TEST_P(ConsensusTest, LargeEntriesReachAVoterThatJoinsLater) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "The thread sanitizer cannot see gRPC's locks, and takes minutes to suppress its report on each word";
#endif
  rig_.start(kGeneration, 2);
  const Bytes large = random_bytes(8 << 20);
  EXPECT_EQ(swap(1, "first", "second", {{"a", large}}), "second");
  EXPECT_EQ(swap(0, "second", "third", {{"b", large}}), "third");
  rig_.add_voter(1, kGeneration, 2);
  EXPECT_TRUE(read_all(2) == (Keys{{"head", "third"}, {"a", large}, {"b", large}}));
}

// Real etcd has dropped the start of its log by then, and sends a snapshot.
TEST_P(ConsensusTest, AVoterThatJoinsAfterManyWritesTakesCalls) {
  rig_.start(kGeneration, 2);
  for (int i = 0; i < 2 * etcd_params::kWritesPerSnapshot; ++i) swap(0, "first", "first", {{"a", std::to_string(i)}});
  join(2, rig_.insist_on_learner(0, 2));
  rig_.insist_on_promotion(0, 2);
  rig_.wait(1s);
  EXPECT_EQ(rig_.read_all(2), read_all(0));
}

TEST_P(ConsensusTest, AMajorityGoesOnAndAMinorityCannot) {
  rig_.start(kGeneration, 3);
  EXPECT_EQ(swap(0, "first", "second"), "second");
  rig_.silence(0);
  EXPECT_EQ(read_all(2).at("head"), "second");
  EXPECT_EQ(swap(1, "second", "third"), "third");
  EXPECT_EQ(swap(2, "second", "lost"), "third");

  rig_.consensus(1).stop();
  EXPECT_FALSE(rig_.swap(2, "third", "fourth"));
  EXPECT_FALSE(rig_.read_all(2));
  EXPECT_FALSE(rig_.list_members(2));
  EXPECT_TRUE(rig_.consensus(2).is_running());
}

TEST_P(ConsensusTest, ThereIsOneLearnerAtATimeAndItMustCatchUp) {
  rig_.start(kGeneration, 1);
  EXPECT_FALSE(rig_.add_learner(0, 0));
  const EtcdRig::Members members = rig_.insist_on_learner(0, 1);
  ASSERT_EQ(members.size(), 2);
  EXPECT_FALSE(rig_.find(members, 0).value().is_learner);
  EXPECT_TRUE(rig_.find(members, 1).value().is_learner);
  EXPECT_FALSE(rig_.add_learner(0, 2));
  EXPECT_FALSE(rig_.promote(0, rig_.id_of(0, 1)));
  EXPECT_EQ(swap(0, "first", "second"), "second");  // A learner is not needed for a majority.

  join(1, members);
  rig_.wait(1s);
  EXPECT_FALSE(rig_.read_all(1));
  EXPECT_FALSE(rig_.swap(1, "second", "lost"));
  rig_.insist_on_promotion(0, 1);
  EXPECT_EQ(read_all(1).at("head"), "second");
}

TEST_P(ConsensusTest, ARemovedMemberDiesAndItsServerComesBackAsANewOne) {
  rig_.start(kGeneration, 3);
  const uint64_t founder = rig_.id_of(1, 0), last = rig_.id_of(1, 2);
  EXPECT_EQ(rig_.insist_on_removal(1, 0).size(), 2);
  EXPECT_TRUE(dies(0));
  EXPECT_FALSE(rig_.remove(1, founder));
  rig_.add_voter(2, kGeneration, 0);
  EXPECT_NE(rig_.id_of(1, 0), founder);

  rig_.kill(2);
  rig_.insist_on_removal(0, 2);
  rig_.add_voter(0, kGeneration, 2);
  EXPECT_NE(rig_.id_of(2, 2), last);
}

TEST_P(ConsensusTest, ALearnerJoinsPastSilentMembersAndWithAnOldList) {
  rig_.start(kGeneration, 5);
  rig_.silence(0);
  rig_.kill(1);
  const EtcdRig::Members members = rig_.insist_on_learner(4, 5);
  rig_.insist_on_removal(4, 1);
  join(5, members);
  rig_.insist_on_promotion(4, 5);
  EXPECT_EQ(swap(5, "first", "second"), "second");
}

TEST_P(ConsensusTest, MembersTalkOnlyIfEachAdmitsTheOther) {
  rig_.start(kGeneration, 3);
  rig_.admit(0, {1});
  rig_.admit(2, {0});
  rig_.wait(200ms);
  EXPECT_EQ(swap(1, "first", "second"), "second");
  EXPECT_FALSE(rig_.read_all(2));

  rig_.admit(0, {1, 2});
  rig_.admit(2, {0, 1});
  EXPECT_EQ(read_all(2).at("head"), "second");
}

TEST_P(ConsensusTest, ALearnerThatNobodyAdmitsDies) {
  rig_.start(kGeneration, 1);
  rig_.admit(0, {});
  join(1, rig_.insist_on_learner(0, 1));
  EXPECT_TRUE(rig_.consensus(1).is_running());
  EXPECT_TRUE(dies(1));
  EXPECT_FALSE(rig_.promote(0, rig_.id_of(0, 1)));
}

TEST_P(ConsensusTest, ANewGenerationStartsEmptyAndKeepsTheOldOneOut) {
  rig_.start(kGeneration, 2);
  rig_.consensus(0).found(kGeneration + 1, rig_.address(0));
  EXPECT_EQ(read_all(0), Keys());
  EXPECT_FALSE(rig_.swap(1, "first", "lost"));
  rig_.add_voter(0, kGeneration + 1, 1);
  EXPECT_EQ(read_all(1), Keys());
}

INSTANTIATE_TEST_SUITE_P(Etcd, ConsensusTest,
                         testing::Values("real", "real_without_tls", "simulated_1", "simulated_2", "simulated_3"),
                         [](const auto& test) { return test.param; });

// ---- What only the stand-in does ----

TEST(SimulatedEtcdTest, TakingAMemberTwiceOrInALaterProcessIsAViolation) {
  sim::SimulatedEtcd rig(1);
  rig.start(kGeneration, 2);
  const EtcdRig::Members members = rig.insist_on_learner(0, 2);
  rig.restart(2);
  EXPECT_THROW(rig.consensus(2).join(kGeneration, rig.address(2), members), sim::Violation);
  EXPECT_THROW(rig.consensus(1).join(kGeneration, rig.address(1), members), sim::Violation);
  EXPECT_THROW(rig.consensus(3).found(kGeneration, rig.address(3)), sim::Violation);
}

TEST(SimulatedEtcdTest, OnlyAnAdmittedServerCanForgeAWrite) {
  sim::SimulatedEtcd rig(1);
  rig.start(kGeneration, 1);
  rig.admit(0, {1});
  EXPECT_FALSE(rig.etcd().write_as(server_id("s2"), kGeneration, "forged", {}));
  EXPECT_TRUE(rig.etcd().write_as(server_id("s1"), kGeneration, "forged", {}));
  ASSERT_EQ(rig.etcd().writes().size(), 2);
  EXPECT_EQ(rig.etcd().writes().back().head, "forged");
  EXPECT_EQ(rig.etcd().chief(kGeneration), server_id("s0"));
}

}  // namespace
}  // namespace driftwell
