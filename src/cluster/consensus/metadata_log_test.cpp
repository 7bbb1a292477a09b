#include "cluster/consensus/metadata_log.h"

#include <gtest/gtest.h>

#include "cluster/consensus/disputes.h"
#include "cluster/consensus/polls.h"
#include "cluster/consensus/quorum.h"
#include "cluster/consensus/test_environment.h"
#include "env/memory_disk.h"
#include "net/test_pool.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kShownDigest = 100;
constexpr uint64_t kSpoiledDigest = 666;
constexpr uint64_t kNeededStep = 777;

struct NoRules : LogRules {
  using Config = pb::ClusterConfig;
  Config upgraded(Config config, Step) const override { return config; }
  std::string objection_to(const Config&, const Config&, Signatures&) const override { return ""; }
  std::string doubt_about(const KnownHistory&, const Config&, const Config*, const Commits&,
                          Signatures&) const override {
    return "";
  }
  bool is_oversized(const pb::Retention&) const override { return false; }
  bool may_grow(const pb::Run&, const History&) const override { return true; }
  bool raise_floor(pb::Floor&, const Config&, const Histories&, const Timing&) const override { return false; }
  void lower_floor(pb::Floor&, RunId, Step) const override {}
  std::map<RunId, Step> fixed_ends(const pb::Floor&, const Config&) const override { return {}; }
  History::StepFilter needed_commits(const Config&, const pb::Floor&, RunId) const override {
    return [](uint64_t step) { return step == kNeededStep; };
  }
  void thin(Histories&, const Config&, const pb::Floor&) const override {}
};

pb::Answers answer_with(uint64_t epoch, uint64_t digest) {
  pb::Answers answer;
  answer.set_history_epoch(epoch);
  pb::Commit& commit = *answer.add_commits();
  commit.set_run(1);
  commit.set_epoch(epoch);
  commit.mutable_tally()->set_state_low(digest);
  return answer;
}

// The digest that a candidate keeps if this log, which has no commits, answers first.
uint64_t digest_after_poll(const MetadataLog& log) {
  pb::Answers merged;
  merged.set_history_epoch(log.history_epoch().value);
  for (pb::Answers answer : {answer_with(5, kSpoiledDigest), answer_with(6, kShownDigest)})
    merge_histories(merged, answer);
  return merged.commits(0).tally().state_low();
}

TEST(MetadataLog, ThatHasForgottenItsHistoriesLendsItsEpochToNoOtherHistory) {
  net::TestPool pool{{1}};
  SlowExecutor executor{pool};
  NoSignatures signatures;
  MemoryDisk disk;
  Store store{disk, {}};
  Context context{{pool, executor, pool[1], disk, store, signatures}, {}};
  const NoRules rules;
  const auto of_epoch_7 = std::make_shared<pb::ClusterConfig>();
  of_epoch_7->set_epoch(7);
  MetadataLog::write_state(disk, {Epoch{7}, of_epoch_7});
  MetadataLog log(context, rules, {});
  ASSERT_EQ(log.history_epoch(), Epoch{7});

  log.forget_histories();
  EXPECT_EQ(digest_after_poll(log), kShownDigest);
  log.save([] {});
  pool.run(3s);
  EXPECT_EQ(digest_after_poll(MetadataLog(context, rules, {})), kShownDigest) << "after a restart";
}

TEST(MetadataLog, ThatWasEmptyCountsAsEmptyUntilItHasSeenACommit) {
  net::TestPool pool{{1}};
  SlowExecutor executor{pool};
  NoSignatures signatures;
  MemoryDisk disk;
  Store store{disk, {}};
  Context context{{pool, executor, pool[1], disk, store, signatures}, {}};
  const NoRules rules;
  MetadataLog log(context, rules, {});
  pb::MetadataRecord append;
  append.mutable_config()->set_epoch(7);
  append.mutable_config()->add_members()->mutable_server()->set_name("a");
  log.learn(append);
  log.save([] {});
  pool.run(3s);
  EXPECT_FALSE(log.informed());
  EXPECT_FALSE(MetadataLog(context, rules, {}).informed()) << "after a restart";

  log.mark_committed();
  pool.run(3s);
  EXPECT_TRUE(MetadataLog(context, rules, {}).informed());
}

TEST(MetadataLog, KeepsHistoriesThatNoSingleMessageCouldHold) {
  constexpr uint64_t kCommits = 2100, kBytesOfEach = 1 << 20;
  MemoryDisk disk;
  {
    const auto config = std::make_shared<pb::ClusterConfig>();
    config->add_runs()->set_id(1);
    MetadataLog::State state{Epoch{7}, config};
    for (uint64_t step = 0; step < kCommits; ++step) {
      pb::Commit commit;
      commit.set_run(1);
      commit.set_step(step);
      commit.mutable_momentum()->Resize(kBytesOfEach / sizeof(double), 1);
      state.histories[1].add(std::move(commit), {});
    }
    MetadataLog::write_state(disk, state);
  }
  const MetadataLog::State state = MetadataLog::read_state(disk, NoRules());
  EXPECT_EQ(state.promised, Epoch{7});
  EXPECT_FALSE(state.incomplete);
  EXPECT_EQ(history_of(state.histories, 1).since({}).size(), kCommits);
}

// A server whose log has a hundred finished runs of 4,000 steps, and an active one.
struct LongHistories : testing::Test {
  static constexpr RunId kActive = 101;
  static constexpr uint64_t kSteps = 4000;

  static NodeOptions options_with(const Step& end_of_digests) {
    NodeOptions options{.end_of_digests = [&end_of_digests](RunId) { return end_of_digests; }};
    options.self.set_memory_bytes(128 << 20);
    return options;
  }

  void SetUp() override {
    pb::MetadataRecord news;
    news.mutable_config()->set_epoch(7);
    for (RunId id = 1; id <= kActive; ++id) {
      pb::Run& run = *news.mutable_config()->add_runs();
      run.set_id(id);
      if (id != kActive) run.set_suspended_at(kSteps);
      for (uint64_t step = 0; step < kSteps; ++step) {
        pb::Commit& commit = *news.add_commits();
        commit.set_run(id);
        commit.set_step(step);
      }
    }
    log.learn(std::move(news));
    log.save([] {});
  }

  void run(Duration time) {
    for (const Instant end = context.now() + time; context.now() < end; pool.run(100ms)) log.tick(false);
  }

  net::TestPool pool{{1}};
  SlowExecutor executor{pool};
  NoSignatures signatures;
  MemoryDisk disk;
  Store store{disk, {}};
  Step end_of_digests{kSteps};
  Context context{{pool, executor, pool[1], disk, store, signatures}, options_with(end_of_digests)};
  const NoRules rules{};
  MetadataLog log{context, rules, {}};
};

TEST_F(LongHistories, AreAbridgedToOneBudgetOnceClientsHaveHadTimeToFollowThem) {
  run(25s);
  EXPECT_EQ(log.history(1).size(), kSteps);
  run(45s);
  uint64_t commits = 0;
  for (const auto& [id, history] : MetadataLog::read_state(disk, rules).histories) {
    commits += history.size();
    EXPECT_GE(history.size(), 100U);
    EXPECT_EQ(history.end(), Step{kSteps});
    EXPECT_LE(history.whole_from(), overlap_before(history.end()));
    EXPECT_TRUE(id == kActive || !history.find(history.whole_from() - 1));
    EXPECT_TRUE(history.find({0}) && history.find({1}) && history.find({kNeededStep}));
  }
  EXPECT_LT(commits, (4 << 20) / 170);
  EXPECT_EQ(log.history(kActive).size(), kSteps);
}

TEST_F(LongHistories, KeepEveryCommitWhoseDigestIsNotStoredYet) {
  end_of_digests = {1000};
  run(70s);
  EXPECT_EQ(log.history(1).whole_from(), Step{1000});
  end_of_digests = {kSteps};
  run(40s);
  EXPECT_LT(log.history(1).size(), 300U);
}

TEST(History, ThatIsAbridgedAsFarAsItGoesLooksLikeNoForgery) {
  for (const uint64_t first : {0, 1'000'003}) {
    History history;
    for (uint64_t step = first; step < first + 3000; ++step) {
      pb::Commit commit;
      commit.set_step(step);
      history.add(commit);
      if (step % 7 == 0) history.abridge([](uint64_t) { return false; }, history.end(), History::kMinSamples);
      std::vector<Step> committed;
      for (const pb::Commit* kept : history.since({})) committed.push_back({kept->step()});
      ASSERT_FALSE(has_impossible_gap(committed)) << step;
      ASSERT_LE(committed.size(), 42U);
    }
  }
}

// Only the second revision of the configuration lets the run take steps.
struct RulesOfAnExtendedRun final : NoRules {
  std::string doubt_about(const KnownHistory&, const Config& accepted, const Config*, const Commits& commits,
                          Signatures&) const override {
    return accepted.revision() < 2 && !commits.empty() ? "a step lies beyond the last step" : "";
  }
};

TEST(MetadataLog, ThatIsBehindAPollsOriginLosesNoAnswersOfThatPoll) {
  net::TestPool pool{{2}};
  SlowExecutor executor{pool};
  NoSignatures signatures;
  const RulesOfAnExtendedRun rules;
  MemoryDisk disk, old_disk;
  Store store{disk, {}}, old_store{old_disk, {}};
  const auto extended = std::make_shared<pb::ClusterConfig>();
  extended->set_revision(2);
  MetadataLog::write_state(disk, {Epoch{}, extended});
  Context context{{pool, executor, pool[1], disk, store, signatures}, {}};
  Context old_context{{pool, executor, pool[2], old_disk, old_store, signatures}, {}};
  MetadataLog log(context, rules, {}), old_log(old_context, rules, {});
  const auto answer = [](const auto&, const auto&, const Polls::Reply& reply) {
    pb::Answers answers = answer_with(6, kShownDigest);
    answers.add_servers();
    reply(answers);
  };
  Polls origin(context, log, answer), relay(old_context, old_log, answer);

  pb::Poll::Question question;
  question.set_config_revision(2);
  int answered = 0;
  // The stale server merges both answers, as it does when it relays the origin's question.
  pool[2]
      .tree
      .run(pb::METHOD_POLL, question.SerializeAsString(), {{1, {}}, {2, {}}}, {.call = {.timeout = 2s}},
           [&](const net::TreeResult& result) {
             answered = result.answer ? parse<pb::Answers>(*result.answer).servers_size() : 0;
           })
      .detach();
  pool.run(3s);
  EXPECT_EQ(answered, 2);
}

struct RulesThatNoteTheAge final : NoRules {
  std::string doubt_about(const KnownHistory& known, const Config&, const Config*, const Commits&,
                          Signatures&) const override {
    age = known.age;
    return "";
  }
  mutable std::optional<Duration> age;
};

TEST(MetadataLog, WasNotUpToDateInAForkWhoseFirstEpochCommittedNothing) {
  constexpr int64_t kToday = 1'000'000;
  net::TestPool pool{{1}};
  SlowExecutor executor{pool};
  NoSignatures signatures;
  MemoryDisk disk;
  Store store{disk, {}};
  Context context{{pool, executor, pool[1], disk, store, signatures}, {.date = [] { return kToday; }}};
  const RulesThatNoteTheAge rules;
  MetadataLog::write_state(disk, {Epoch{7}, std::make_shared<pb::ClusterConfig>()});
  MetadataLog log(context, rules, {});
  log.note_date(kToday - 3600);

  pb::MetadataRecord news;
  news.mutable_config()->add_cold_starts()->set_epoch(8);
  news.mutable_config()->set_epoch(9);
  log.learn(news);
  log.note_date(kToday);
  log.mark_committed();
  log.note_up_to_date(context.now());
  log.note_fork();

  log.doubt_about(nullptr, {});
  EXPECT_GE(rules.age, 1h);
}

}  // namespace
}  // namespace driftwell
