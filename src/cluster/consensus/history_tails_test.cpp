#include "cluster/consensus/history_tails.h"

#include <gmock/gmock.h>

#include "cluster/consensus/disputes.h"

namespace driftwell {
namespace {

constexpr RunId kRuns = 4000;
constexpr uint64_t kEnd = 20;

void add(Histories& histories, RunId run, uint64_t step, uint64_t digest) {
  pb::Commit commit;
  commit.set_run(run);
  commit.set_step(step);
  commit.mutable_tally()->set_state_low(digest);
  histories[run].add(commit);
}

// Run 1 is active, and the others rest.
class HistoryTailsTest : public testing::Test {
 protected:
  HistoryTailsTest() {
    for (RunId id = 1; id <= kRuns; ++id) {
      pb::Run& run = *config.add_runs();
      run.set_id(id);
      if (id > 1) run.set_suspended_at(kEnd);
      for (uint64_t step = 0; step < kEnd; ++step) add(origins, id, step, step);
    }
  }

  pb::Poll::Question ask(const std::set<RunId>& contested = {}) const {
    pb::Poll::Question question;
    for (const auto& [run, history] : origins) (*question.mutable_history_ends())[run] = history.end().value;
    state_tails(question, config, origins, contested);
    return question;
  }

  static pb::Answers answer(const pb::Poll::Question& question, const Histories& own, uint64_t history_epoch) {
    pb::Answers answers;
    pb::NodeStatus& status = *answers.add_servers();
    for (const auto& [run, history] : own) (*status.mutable_history_ends())[run] = history.end().value;
    omit_matching_runs(
        question, [&](RunId run) { return tail_checksum(run, history_of(own, run)); }, status);
    add_commits_for(question, own, *answers.mutable_commits());
    answers.set_history_epoch(history_epoch);
    return answers;
  }

  pb::ClusterConfig config;
  Histories origins;
};

TEST_F(HistoryTailsTest, AnAnswerDoesNotGrowWithTheRunsOnWhichBothAgree) {
  const pb::Poll::Question question = ask();
  pb::Answers answers = answer(question, origins, 1);
  EXPECT_LT(answers.ByteSizeLong(), 1000U);
  EXPECT_TRUE(extract_contested_runs(question, answers).empty());
  EXPECT_EQ(answers.history_epoch(), 1U);
  restore_matching_runs(question, answers);
  EXPECT_EQ(answers.servers(0).history_ends().at(kRuns), kEnd);
  EXPECT_EQ(static_cast<RunId>(answers.servers(0).matching_tails_size()), kRuns - 1);
}

TEST_F(HistoryTailsTest, AServerThatLacksARunIsNotTakenToHaveIt) {
  Histories own = origins;
  own.erase(7);
  const pb::Poll::Question question = ask();
  pb::Answers answers = answer(question, own, 1);
  restore_matching_runs(question, answers);
  EXPECT_EQ(answers.servers(0).history_ends().at(7), 0U);
  EXPECT_THAT(answers.servers(0).matching_tails(), testing::Not(testing::Contains(tail_checksum(7, origins[7]))));
}

TEST_F(HistoryTailsTest, AServerThatOmitsATailLendsItsHistoryEpochToNoFalseOne) {
  Histories spoiled = origins;
  spoiled[7] = spoiled[7].before({kEnd - 1});
  add(spoiled, 7, kEnd - 1, 666);
  const auto poll = [&](const pb::Poll::Question& question) {
    pb::Answers merged = answer(question, origins, 3), other = answer(question, spoiled, 2);
    merge_histories(merged, other);
    return merged;
  };

  pb::Answers first = poll(ask());
  const std::set<RunId> contested = extract_contested_runs(ask(), first);
  EXPECT_THAT(contested, testing::ElementsAre(7));
  EXPECT_EQ(first.history_epoch(), 0U);
  EXPECT_EQ(first.commits().rbegin()->run(), 1U);

  pb::Answers second = poll(ask(contested));
  EXPECT_TRUE(extract_contested_runs(ask(contested), second).empty());
  EXPECT_EQ(second.commits().rbegin()->run(), 7U);
  EXPECT_EQ(second.commits().rbegin()->tally().state_low(), kEnd - 1);
}

}  // namespace
}  // namespace driftwell
