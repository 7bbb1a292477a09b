#include "cluster/repair/recheck.h"

#include <gmock/gmock.h>

#include "cluster/catalog/former_members.h"
#include "cluster/catalog/run_list.h"
#include "cluster/catalog/standing.h"
#include "cluster/repair/replay_review.h"
#include "cluster/repair/test_pool.h"

namespace driftwell {
namespace {

using testing::HasSubstr;

constexpr RunId kMain = 1;
constexpr uint64_t kNever = UINT64_MAX;

class RecheckTest : public testing::Test {
 protected:
  RetentionInputs inputs() const { return {config, histories, timing, clock_ms, {.usable_bytes = 1 << 30}}; }
  pb::Run& run(RunId id = kMain) { return *find_run(config, id); }
  std::string standing(uint64_t step, RunId id = kMain) { return standing_name(standing_of(config, run(id), {step})); }

  void compute(RunId id, uint64_t first, uint64_t last) {
    pb::Run& added = *config.add_runs();
    added.set_id(id);
    added.set_suspended_at(0);
    added.set_first_step(first);
    added.set_last_step(last);
    if (id != kMain) {
      added.set_parent(kMain);
      *added.mutable_initial() = commit_of(run(), first).tally();
      inherit_doubts(added, run());
    }
    open_slots(config, added);
    while (histories[id].end().value <= last) tick();
  }

  pb::Commit commit_of(const pb::Run& computing, uint64_t step) {
    pb::Commit commit;
    commit.set_step(step);
    commit.set_interval_s(1);
    commit.add_momentum(0);
    const bool is_replay = computing.has_replay();
    uint64_t flaw = !is_replay && step >= spoiled_from ? 1 : 0;
    if (is_replay && step == 50 && faulty_replays > 0) flaw = 1 + faulty_replays--;
    commit.mutable_tally()->set_state_low(step);
    commit.mutable_tally()->set_state_high(flaw);
    commit.set_kinetic(!is_replay && false_energies.contains(step) ? 2 : 1);
    return commit;
  }

  void tick() {
    clock_ms += 1000;
    erase_holds(*config.mutable_retention(), [](const pb::Hold& hold) { return hold.reason() == pb::Hold::BRANCH; });
    for (const pb::Run* each : choose_runs(config, histories)) {
      History& history = histories[each->id()];
      history.add(commit_of(*each, std::max(history.end().value, each->first_step())));
    }
    const Amend amend = [this]() -> pb::ClusterConfig& { return config; };
    for (const pb::Alert& raised : review_rechecks(amend, inputs())) alerts[raised.run()] = raised.text();
    review_replays(config, inputs());
    sweep_runs(config, histories);
  }

  void recheck(RunId id = kMain) {
    ASSERT_EQ(begin_recheck(config, inputs(), id).outcome(), pb::Reply::DONE);
    for (int left = 50'000; left > 0 && run(id).has_recheck(); --left) tick();
    ASSERT_FALSE(run(id).has_recheck());
    ASSERT_TRUE(std::ranges::none_of(config.runs(), &pb::Run::has_replay));
  }

  void keep_only_every_tenth_commit() {
    History thinned;
    for (const pb::Commit* commit : histories[kMain].since({})) {
      if (commit->step() % 10 == 0) thinned.add(*commit);
    }
    histories[kMain] = thinned;
  }

  pb::ClusterConfig config;
  Histories histories;
  Timing timing;
  uint64_t clock_ms = 0;
  uint64_t spoiled_from = kNever;
  std::set<uint64_t> false_energies;
  uint64_t faulty_replays = 0;  // So many go wrong at step 50, each in its own way.
  std::map<RunId, std::string> alerts;
};

TEST_F(RecheckTest, StepsThatAgreeBecomeSoundInEveryRunThatSharesThem) {
  compute(kMain, 0, 300);
  add_doubt(run(), {20, 302});
  compute(2, 100, 120);
  EXPECT_EQ(standing(19), "sound");
  EXPECT_EQ(standing(120, 2), "in_doubt");
  recheck();
  EXPECT_EQ(standing(400), "sound");
  EXPECT_EQ(standing(120, 2), "sound");
  EXPECT_TRUE(alerts.empty());
}

TEST_F(RecheckTest, AWrongStepPausesTheRunAndCondemnsOnlyTheBranchesThatFollowFromIt) {
  spoiled_from = 150;
  compute(kMain, 0, 300);
  add_doubt(run(), {20, 200});
  compute(2, 149, 149);
  compute(3, 150, 160);
  run().clear_last_step();
  recheck();
  EXPECT_EQ(standing(149), "sound");
  EXPECT_EQ(standing(150), "wrong");
  EXPECT_EQ(standing(160, 2), "sound");
  EXPECT_EQ(standing(160, 3), "wrong");
  EXPECT_EQ(run().state(), pb::Run::PAUSED);
  EXPECT_THAT(alerts[kMain], HasSubstr("--branch 149 "));
}

TEST_F(RecheckTest, OneFaultyRecomputationCondemnsNothing) {
  compute(kMain, 0, 100);
  add_doubt(run(), {20, 90});
  faulty_replays = 1;
  recheck();
  EXPECT_EQ(standing(100), "sound");
}

TEST_F(RecheckTest, RecomputationsThatNeverAgreeLeaveTheDoubt) {
  compute(kMain, 0, 100);
  add_doubt(run(), {20, 90});
  faulty_replays = 100;
  recheck();
  EXPECT_EQ(standing(49), "sound");
  EXPECT_EQ(standing(50), "in_doubt");
  EXPECT_THAT(alerts[kMain], HasSubstr("no verdict"));
}

TEST_F(RecheckTest, FalseEnergiesAreFoundAndHideNoWrongStep) {
  false_energies = {30, 33};
  spoiled_from = 80;
  compute(kMain, 0, 100);
  note_unconfirmed_steps(config, {{kMain, 100}});
  recheck();
  EXPECT_EQ(standing(29), "sound");
  EXPECT_EQ(standing(30), "false_energies");
  EXPECT_EQ(standing(33), "false_energies");
  EXPECT_EQ(standing(34), "sound");
  EXPECT_EQ(standing(80), "wrong");
  EXPECT_THAT(alerts[kMain], HasSubstr("--branch 29 "));
}

TEST_F(RecheckTest, ABranchIsCheckedThroughItsParentsThinnedCommits) {
  compute(kMain, 0, 100);
  compute(2, 55, 70);
  keep_only_every_tenth_commit();
  note_unconfirmed_steps(config, {{kMain, 93}, {2, 70}});
  recheck(2);
  EXPECT_EQ(standing(70, 2), "sound");
  EXPECT_EQ(standing(55), "sound");
  EXPECT_EQ(standing(56), "unconfirmed");
  recheck();
  EXPECT_EQ(standing(100), "sound");

  note_unconfirmed_steps(config, {{kMain, 100}, {2, 70}});
  EXPECT_EQ(standing(1), "unconfirmed");
}

TEST_F(RecheckTest, ABranchFromAnUnconfirmedStep0IsUnconfirmed) {
  compute(kMain, 0, 10);
  run().set_model("plummer:n=10");
  note_unconfirmed_steps(config, {{kMain, 10}});
  compute(2, 0, 5);
  EXPECT_EQ(standing(0, 2), "unconfirmed");
  EXPECT_EQ(standing(5, 2), "unconfirmed");
  recheck(2);
  EXPECT_EQ(standing(5, 2), "sound");
}

TEST_F(RecheckTest, StepsThatCouldNotBeComparedStayInDoubt) {
  spoiled_from = 55;
  compute(kMain, 0, 100);
  keep_only_every_tenth_commit();
  add_doubt(run(), {20, 57});
  recheck();
  EXPECT_EQ(standing(50), "sound");
  EXPECT_EQ(standing(55), "in_doubt");
  EXPECT_EQ(standing(60), "wrong");
}

TEST_F(RecheckTest, AFalseVerdictIsLiftedByAnotherRecheck) {
  compute(kMain, 0, 100);
  run().mutable_findings()->set_first_wrong(70);
  *run().mutable_findings()->mutable_false_energies() = to_wire(StepSpan{5, 8});
  recheck();
  EXPECT_EQ(standing(6), "sound");
  EXPECT_EQ(standing(100), "sound");
}

}  // namespace
}  // namespace driftwell
