#include <gtest/gtest.h>

#include "cluster/consensus/election_timer.h"
#include "cluster/consensus/epoch_limiter.h"
#include "cluster/consensus/vote.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr ServerId kLeader = 1, kRival = 2;

Epoch epoch(uint64_t count) { return {count << kEpochRandomBits}; }

pb::Poll::Question question(pb::Poll::Kind kind, ServerId origin, uint64_t count, bool pre_voted = false) {
  pb::Poll::Question asked;
  asked.set_kind(kind);
  asked.mutable_origin()->set_server(origin);
  asked.set_epoch(epoch(count).value);
  asked.set_pre_voted(pre_voted);
  return asked;
}

VoterState working_in_epoch_5() {
  return {
      .promised = epoch(5), .ceiling = epoch(100), .following = {{epoch(5), kLeader, true}}, .live_leader = kLeader};
}

TEST(Vote, NeverFollowsTwoLeadersInOneEpochNorAnEarlierEpoch) {
  VoterState voter = working_in_epoch_5();
  EXPECT_EQ(decide_vote(voter, question(pb::Poll::PREPARE, kLeader, 5)), Vote::confirm);
  EXPECT_EQ(decide_vote(voter, question(pb::Poll::PREPARE, kRival, 5, true)), Vote::refuse);
  EXPECT_EQ(decide_vote(voter, question(pb::Poll::PREPARE, kLeader, 4)), Vote::refuse);
  // After a restart it has only its promise, and cannot take the epoch up again.
  voter.following.reset();
  EXPECT_EQ(decide_vote(voter, question(pb::Poll::PREPARE, kLeader, 5)), Vote::refuse);
}

TEST(Vote, RejoinsItsRunningEpochOnceWithEachTerm) {
  VoterState voter = working_in_epoch_5();
  voter.term = 2;
  const auto welcome = [&](uint64_t count, uint32_t take) {
    pb::Poll::Question asked = question(pb::Poll::PREPARE, kLeader, count);
    asked.set_take(take);
    return decide_vote(voter, asked);
  };
  EXPECT_EQ(welcome(5, 2), Vote::confirm);
  EXPECT_EQ(welcome(5, 3), Vote::promise);
  voter.following.reset();
  EXPECT_EQ(welcome(5, 2), Vote::refuse);
  voter.term.reset();  // It has restarted.
  EXPECT_EQ(welcome(5, 2), Vote::promise);
  EXPECT_EQ(welcome(4, 9), Vote::refuse);
}

TEST(Vote, LeavesAWorkingEpochOnlyForItsOwnLeaderOrTheWinnerOfAPreVote) {
  const VoterState voter = working_in_epoch_5();
  EXPECT_EQ(decide_vote(voter, question(pb::Poll::PREPARE, kLeader, 6)), Vote::promise);
  EXPECT_EQ(decide_vote(voter, question(pb::Poll::PREPARE, kRival, 6)), Vote::refuse);
  EXPECT_EQ(decide_vote(voter, question(pb::Poll::PREPARE, kRival, 6, true)), Vote::promise);
}

TEST(Vote, GrantsAPreVoteOnlyOnceItHasLostItsLeader) {
  VoterState voter = working_in_epoch_5();
  EXPECT_EQ(decide_vote(voter, question(pb::Poll::PRE_VOTE, kRival, 0)), Vote::refuse);
  voter.live_leader = 0;
  EXPECT_EQ(decide_vote(voter, question(pb::Poll::PRE_VOTE, kRival, 0)), Vote::grant_pre_vote);
  voter.can_take_part = false;
  EXPECT_EQ(decide_vote(voter, question(pb::Poll::PRE_VOTE, kRival, 0)), Vote::refuse);
}

TEST(Vote, AnInventoryOrAnEpochFarAheadGetsNoPromise) {
  const VoterState voter = working_in_epoch_5();
  EXPECT_EQ(decide_vote(voter, question(pb::Poll::INVENTORY, kLeader, 6)), Vote::refuse);
  EXPECT_EQ(decide_vote(voter, question(pb::Poll::PREPARE, kLeader, 101)), Vote::too_far_ahead);
}

TEST(EpochLimiter, AnAttackerWhoTakesAllThatIsAllowedGainsSixteenEpochsASecond) {
  EpochLimiter limiter;
  Epoch promised = epoch(7);
  for (Instant now = 1h; now < 2h; now += 100ms) promised = limiter.ceiling(promised, now);
  EXPECT_LE(promised, epoch(8 + (1 << 20) + 16 * 3600));
  EXPECT_GT(limiter.ceiling(promised, 2h + 1s), promised + epoch(8).value);
}

TEST(EpochLimiter, ANewServerCanJoinAnOldPool) {
  EpochLimiter limiter;
  EXPECT_GT(limiter.ceiling({}, 1h), epoch(1 << 30));
  EXPECT_GT(limiter.ceiling(epoch(1 << 30), 1h), epoch((1 << 30) + 1000));
}

TEST(ElectionTimer, DefersToOtherCandidatesButNotForEver) {
  const Turn turn({}, 1, 0, 1s);
  ElectionTimer timer;
  Instant now = 1h;
  timer.leader_lost(now, turn);
  for (timer.candidate_heard(now, turn); !timer.is_due(now); now += 100ms) timer.candidate_heard(now, turn);
  EXPECT_EQ(now, 1h + election::kMaxDeferrals * 1s);
}

}  // namespace
}  // namespace driftwell
