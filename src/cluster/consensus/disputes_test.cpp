#include "cluster/consensus/disputes.h"

#include <gmock/gmock.h>

namespace driftwell {
namespace {

using testing::ElementsAre;

// The commits of one epoch, from step 10 on.
Commits commits_of(uint64_t epoch, const std::vector<uint64_t>& digests, RunId run = 1) {
  Commits commits;
  uint64_t step = 10;
  for (const uint64_t digest : digests) {
    pb::Commit& commit = *commits.Add();
    commit.set_run(run);
    commit.set_step(step++);
    commit.set_epoch(epoch);
    commit.mutable_tally()->set_state_low(digest);
  }
  return commits;
}

// The digests that remain when a candidate has merged these answers.
// Unless it is given, an answer's history epoch is that of its last commit.
std::vector<uint64_t> merged(const std::vector<Commits>& answers, const std::vector<uint64_t>& history_epochs = {}) {
  pb::Answers kept;
  for (size_t i = 0; i < answers.size(); ++i) {
    pb::Answers answer;
    *answer.mutable_commits() = answers[i];
    if (!answers[i].empty()) answer.set_history_epoch(answers[i].rbegin()->epoch());
    if (!history_epochs.empty()) answer.set_history_epoch(history_epochs[i]);
    merge_histories(kept, answer);
  }
  std::vector<uint64_t> digests;
  for (const pb::Commit& commit : kept.commits()) digests.push_back(commit.tally().state_low());
  return digests;
}

TEST(History, TheLongerOfTwoThatAgreeWinsWhateverItsEpoch) {
  const Commits longer = commits_of(1, {100, 110}), later = commits_of(2, {100});
  EXPECT_THAT(merged({longer, later}), ElementsAre(100, 110));
  EXPECT_THAT(merged({later, longer}), ElementsAre(100, 110));
}

// A deposed leader alone logged two steps that faulty hardware had spoiled. The next epoch showed the true step 10.
TEST(History, ALongerOneDoesNotReplaceAStepThatALaterEpochCommittedWithAnotherDigest) {
  const Commits spoiled = commits_of(1, {666, 667}), shown = commits_of(2, {100});
  EXPECT_THAT(merged({spoiled, shown}), ElementsAre(100));
  EXPECT_THAT(merged({shown, spoiled}), ElementsAre(100));
  EXPECT_THAT(merged({spoiled, {}, shown, spoiled}), ElementsAre(100));
}

// Epochs 1 and 2 each logged a step 10 on one server. Epoch 3 took over that of epoch 1, showed it, and went on.
TEST(History, OneThatALaterEpochHasContinuedWinsADispute) {
  Commits shown = commits_of(1, {100, 110});
  shown[1].set_epoch(3);
  EXPECT_THAT(merged({shown, commits_of(2, {666})}), ElementsAre(100, 110));
}

// As above, but epoch 3 computed no step of its own.
TEST(History, AStepThatWasTakenOverAndShownOutranksALaterOneThatNeverWas) {
  const Commits shown = commits_of(1, {100}), spoiled = commits_of(2, {666, 667});
  EXPECT_THAT(merged({shown, spoiled}, {3, 2}), ElementsAre(100));
  EXPECT_THAT(merged({spoiled, shown}, {2, 3}), ElementsAre(100));
}

TEST(History, ALogKeepsItsStepAgainstAnEarlierHistoryAndTakesNoneThatFollowsTheOtherDigest) {
  Histories histories;
  histories[1].add(commits_of(1, {100})[0]);
  pb::MetadataRecord news;
  *news.mutable_commits() = commits_of(2, {666, 667});
  news.set_history_epoch(4);
  EXPECT_FALSE(settle_disputes(histories, {3}, {{1, {11}}}, news));

  news.set_history_epoch(2);
  pb::MetadataRecord earlier = news;
  EXPECT_FALSE(settle_disputes(histories, {3}, {}, earlier));
  EXPECT_TRUE(earlier.commits().empty());

  EXPECT_TRUE(settle_disputes(histories, {1}, {}, news));
  EXPECT_TRUE(histories[1].empty());
  EXPECT_EQ(news.commits_size(), 2);
}

TEST(History, AnswersThatLackARunsCommitsDoNotRaiseTheHistoryEpoch) {
  pb::Poll::Question question;
  (*question.mutable_history_ends())[1] = 10;
  pb::Answers answers;
  answers.set_history_epoch(3);
  answers.mutable_config()->add_runs()->set_id(1);
  EXPECT_EQ(vouched_history_epoch(question, answers), 3);
  answers.mutable_config()->add_runs()->set_id(2);
  EXPECT_EQ(vouched_history_epoch(question, answers), 0);
}

TEST(History, ADisputeAboutOneRunLeavesTheOthersAlone) {
  Commits spoiled = commits_of(1, {666, 667}), shown = commits_of(2, {100});
  spoiled.MergeFrom(commits_of(1, {200, 210}, 2));
  shown.MergeFrom(commits_of(2, {200}, 2));
  EXPECT_THAT(merged({shown, spoiled}), ElementsAre(100, 200, 210));
}

}  // namespace
}  // namespace driftwell
