// The checkpoints and commits that a server keeps of its own accord, and how a revocation makes its steps held again.
#include "cluster/retention/hold_restoration.h"

#include <gmock/gmock.h>

#include <ctime>

#include "cluster/catalog/run_list.h"
#include "cluster/catalog/standing.h"
#include "cluster/retention/floor.h"
#include "cluster/retention/retention_policy.h"
#include "cluster/retention/room.h"
#include "cluster/retention/storage_params.h"
#include "cluster/retention/submission.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;
using testing::ElementsAre;

constexpr RunId kRun = 7;
constexpr uint64_t kParticles = 999;
constexpr uint64_t kMinuteMs = 60'000;

// A step takes a minute, and so there is a checkpoint at every tenth.
class HoldRestorationTest : public testing::Test {
 protected:
  HoldRestorationTest() {
    pb::Run& run = *config.add_runs();
    run.set_id(kRun);
    run.set_name("main");
    run.set_number(1);
    run.set_keep_every(25);
    open_slots(config, run);
  }

  RetentionInputs inputs() const {
    const Step newest = history_of(histories, kRun).end() - 1;
    return {config, histories, timing, config.retention().clock_ms(), {.usable_bytes = 1 << 30}, newest, newest};
  }

  void commit_up_to(uint64_t last, uint64_t own_step_ms = kMinuteMs) {
    for (uint64_t step = histories[kRun].end().value; step <= last; ++step) {
      pb::Commit commit;
      commit.set_step(step);
      commit.set_interval_s(60);
      commit.mutable_tally()->set_count(kParticles);
      histories[kRun].add(commit);
      config.mutable_retention()->set_clock_ms(step * kMinuteMs);
      review_holds(*config.mutable_retention(), inputs());
      for (Hold& hold : *config.mutable_retention()->mutable_holds()) {
        if (hold.reason() == Hold::CHECKPOINT) hold.set_complete(true);
      }
      floor.set_clock_ms(floor.clock_ms() + own_step_ms);
      note_checkpoints(floor, config, histories, timing.checkpoint_every);
    }
  }

  pb::Slots& slots() { return slots_of(*config.mutable_retention(), config.runs(0)); }
  void drop_all_holds() {
    config.mutable_retention()->clear_holds();
    slots().set_end(0);
  }
  std::string restore() { return restore_holds(*config.mutable_retention(), inputs(), floor); }
  std::vector<uint64_t> kept() const { return kept_step_numbers(config, config.runs(0), histories); }

  pb::ClusterConfig config;
  Histories histories;
  Timing timing;
  pb::Floor floor;
};

TEST_F(HoldRestorationTest, TheFloorHasACheckpointOlderThanAnHourAndOneOlderThanADay) {
  commit_up_to(25 * 60);
  for (uint64_t now = 25 * 60 + 1; now < 75 * 60; now += 7) {
    commit_up_to(now);
    const std::set<Step> steps = floor_checkpoints(floor, kRun);
    const auto has_one_aged = [&](uint64_t from, uint64_t to) {
      return std::ranges::any_of(steps, [&](Step step) { return now - step.value >= from && now - step.value <= to; });
    };
    ASSERT_TRUE(has_one_aged(0, 10) && has_one_aged(60, 2 * 60 + 10) && has_one_aged(24 * 60, 48 * 60 + 10)) << now;
    ASSERT_LE(steps.size(), 7);
  }
}

TEST_F(HoldRestorationTest, ALeaderThatMakesThePoolsClockRacePushesNoCheckpointOut) {
  commit_up_to(200);
  std::set<Step> before = floor_checkpoints(floor, kRun);
  before.erase(*before.rbegin());
  commit_up_to(4000, /*own_step_ms=*/1);
  EXPECT_TRUE(std::ranges::includes(floor_checkpoints(floor, kRun), before));
  EXPECT_LE(floor_checkpoints(floor, kRun).size(), 9);
}

TEST_F(HoldRestorationTest, CommitsUpToTheNewestCheckpointAreNeitherReplacedNorThinnedAway) {
  commit_up_to(6005);
  History& history = histories[kRun];
  const auto replace = [&](uint64_t step) {
    pb::Commit commit;
    commit.set_step(step);
    commit.set_epoch(9);
    commit.mutable_tally()->set_count(kParticles);
    commit.mutable_tally()->set_state_low(1);
    history.add(commit, fixed_ends(floor, config).at(kRun));
  };
  drop_all_holds();
  replace(6000);
  EXPECT_EQ(history.end(), Step{6006});
  replace(6001);
  EXPECT_EQ(history.end(), Step{6002});

  (*config.mutable_retention()->add_holds() = hold_on_step(Hold::CHECKPOINT, kRun, {6000}, 3)).set_complete(true);
  thin_history(history, config, kRun, {{11}});
  EXPECT_TRUE(history.find({11}) && history.find({25}) && !history.find({13}));
}

TEST_F(HoldRestorationTest, ACommitFarAheadDoesNotThinAwayThoseOfKeptSteps) {
  commit_up_to(135);
  History& history = histories[kRun];
  pb::Commit invented = history.newest();
  invented.set_step(uint64_t{1} << 40);
  history.add(invented);
  drop_all_holds();
  (*config.mutable_retention()->add_holds() = hold_on_step(Hold::CHECKPOINT, kRun, {invented.step()}, 3))
      .set_complete(true);
  thin_history(history, config, kRun);
  for (const uint64_t step : {25, 50, 75, 100, 125}) EXPECT_TRUE(history.find({step})) << step;
  EXPECT_FALSE(history.find({26}));
}

TEST_F(HoldRestorationTest, HoldsThatWereDroppedComeBack) {
  commit_up_to(135);
  drop_all_holds();
  EXPECT_THAT(restore(), testing::HasSubstr("10, 60, 120, 130 of run main"));
  EXPECT_THAT(kept(), ElementsAre(0, 25, 50, 75, 100, 125));
  EXPECT_EQ(newest_checkpoint(config, kRun), Step{130});
  commit_up_to(150);
  for (const uint64_t step : {0, 60, 150}) EXPECT_TRUE(is_held(config, kRun, {step})) << step;
  EXPECT_EQ(kept().back(), 150);
}

TEST_F(HoldRestorationTest, ACheckpointThatTheStoresAreAboutToLetGoIsNotHeld) {
  commit_up_to(135);
  const pb::Floor committed = floor;
  commit_up_to(140);
  floor = committed;
  EXPECT_THAT(restore(), testing::HasSubstr("120, 140 of run main"));
}

TEST_F(HoldRestorationTest, HoldsThatWereThinnedOrBlownUpAreSetRight) {
  commit_up_to(135);
  thin_out(slots(), {}, {UINT64_MAX}, 2);
  slots().set_oldest_recent(1000);
  (*config.mutable_retention()->add_holds() = hold_on_step(Hold::TRUSTED, kRun, {0}, 2)).clear_last();
  *config.mutable_retention()->add_holds() = hold_on_step(Hold::PIN, kRun, {3}, 99);
  restore();
  EXPECT_THAT(kept(), ElementsAre(0, 25, 50, 75, 100, 125));
  EXPECT_TRUE(is_held(config, kRun, {135}));
  EXPECT_FALSE(is_held(config, kRun, {2}));
  commit_up_to(135 + 25 * 60);
  EXPECT_FALSE(is_held(config, kRun, {3}));
}

TEST_F(HoldRestorationTest, ATrustedStepStaysOnlyIfItIsTheLastBeforeAMark) {
  commit_up_to(135);
  pb::Run& run = *config.mutable_runs(0);
  add_doubt(run, {44, 135});
  run.mutable_accuracy_marks()->mutable_paused_by()->set_step(72);
  for (const uint64_t step : {33, 42, 55, 71, 88})
    *config.mutable_retention()->add_holds() = hold_on_step(Hold::TRUSTED, kRun, {step}, 2);
  restore();
  EXPECT_TRUE(is_held(config, kRun, {33})) << "a client may just have been told of it";
  commit_up_to(140);
  for (const uint64_t step : {33, 42, 55, 71, 88})
    EXPECT_EQ(is_held(config, kRun, {step}), step == 42 || step == 71) << step;
}

TEST_F(HoldRestorationTest, ItNotesWhichKeptStepsHadBeenLetGo) {
  commit_up_to(135);
  thin_out(slots(), {}, {UINT64_MAX});
  for (int revocation = 0; revocation < 2; ++revocation) {
    restore();
    ASSERT_EQ(config.retention().kept_again_size(), 1);
    // The last four are the checkpoints, which the stores may have given up too.
    EXPECT_THAT(config.retention().kept_again(0).steps(), ElementsAre(25, 75, 125, 10, 60, 120, 130));
  }
}

TEST_F(HoldRestorationTest, StepsThatWereThinnedToFitTheBudgetStayAsTheyAre) {
  config.mutable_runs(0)->set_keep_bytes(6 * (kParticles + 1) * kPackedBytesPerParticle * 2);
  for (uint64_t last = 10; last < 900; last += 13) {
    commit_up_to(last);
    const std::vector<uint64_t> before = kept();
    restore();
    ASSERT_EQ(kept(), before) << last;
  }
}

TEST_F(HoldRestorationTest, ADeletedParentKeepsTheStepsOfAnEarlierScheduleForItsBranch) {
  commit_up_to(130);
  const pb::Run before = config.runs(0);
  config.mutable_runs(0)->set_keep_every(40);
  begin_new_schedule(*config.mutable_retention(), before, *config.mutable_runs(0), {131});
  commit_up_to(170);
  pb::Run& branch = *config.add_runs();
  branch.set_id(kRun + 1);
  branch.set_parent(kRun);
  branch.set_first_step(125);
  config.mutable_runs(0)->set_hidden(true);
  config.mutable_runs(0)->set_suspended_at(171);
  sweep_runs(config, histories);
  restore();
  for (const uint64_t step : {25, 50, 75, 100}) EXPECT_TRUE(is_held(config, kRun, {step})) << step;
}

TEST_F(HoldRestorationTest, ALongRunThatIsBroughtBackHasTheStepsAndCommitsOfItsEarlierSchedules) {
  pb::Run& run = *config.mutable_runs(0);
  for (const auto& [last, every] : {std::pair(2130, 77), std::pair(4001, 0), std::pair(4400, 101)}) {
    commit_up_to(last);
    const pb::Run before = run;
    run.set_keep_every(every);
    begin_new_schedule(*config.mutable_retention(), before, run, histories[kRun].end());
  }
  commit_up_to(9000);
  const std::vector<uint64_t> before = kept();
  restore();
  EXPECT_EQ(kept(), before);
  drop_all_holds();
  thin_history(histories[kRun], config, kRun);
  restore_holds_of_lineage(*config.mutable_retention(), inputs(), run);
  EXPECT_EQ(kept(), before);
  for (const uint64_t step : before) EXPECT_TRUE(histories[kRun].find({step})) << step;

  drop_all_holds();
  run.set_keep_bytes(40 * (kParticles + 1) * kPackedBytesPerParticle * 2);
  restore_holds_of_lineage(*config.mutable_retention(), inputs(), run);
  EXPECT_THAT(kept(), testing::AllOf(testing::IsSubsetOf(before),
                                     testing::SizeIs(testing::AllOf(testing::Gt(20), testing::Le(40)))));
}

TEST_F(HoldRestorationTest, TheFirstAndTheLastStepOfARunThatComesBackHadBeenLetGoToo) {
  pb::Run& run = *config.mutable_runs(0);
  run.set_model("plummer:n=999");
  commit_up_to(60);
  config.mutable_retention()->clear_holds();
  slots().set_end(0);
  restore_holds_of_lineage(*config.mutable_retention(), inputs(), run);
  ASSERT_EQ(config.retention().kept_again_size(), 1);
  EXPECT_THAT(config.retention().kept_again(0).steps(), ElementsAre(0, 25, 50, 60));
}

TEST_F(HoldRestorationTest, ThousandsOfRunsTakeFewPassesOverThem) {
  constexpr int kRuns = 4000, kMostPasses = 500;
  commit_up_to(30);
  for (RunId id = kRun + 1; id < kRun + kRuns; ++id) {
    pb::Run& run = *config.add_runs() = config.runs(0);
    run.set_id(id);
    run.set_suspended_at(31);
    histories[id] = histories[kRun];
  }
  const std::clock_t began = std::clock();
  EXPECT_GT(kept_steps_that_fit(config.retention(), inputs(), config.runs(0), kParticles), 0);
  const std::clock_t after_a_pass = std::clock();
  restore();
  EXPECT_LT(std::clock() - after_a_pass, kMostPasses * (after_a_pass - began));
}

TEST_F(HoldRestorationTest, NoStepIsHeldAgainWithoutItsCommit) {
  pb::Run& run = *config.mutable_runs(0);
  run.set_keep_every(5);
  for (uint64_t step = 0; step <= 15'000; ++step) {
    pb::Commit commit;
    commit.set_step(step);
    histories[kRun].add(commit);
  }
  // An older version thinned the history as if the schedule had begun with the run.
  for (const bool is_by_older_version : {false, true}) {
    drop_all_holds();
    (*run.mutable_labels())[kKeepingBeginsLabel] = is_by_older_version ? "0" : "10101";
    thin_history(histories[kRun], config, kRun);
    (*run.mutable_labels())[kKeepingBeginsLabel] = "10101";
    restore_holds_of_lineage(*config.mutable_retention(), inputs(), run);
    EXPECT_GE(kept().size(), is_by_older_version ? 490 : 980);
    for (const uint64_t step : kept()) ASSERT_TRUE(histories[kRun].find({step})) << step;
    EXPECT_TRUE(is_held(config, kRun, {15'005}));
    EXPECT_EQ(describe_thinning(config.retention(), run).empty(), !is_by_older_version);
  }
}

TEST_F(HoldRestorationTest, ARunComesBackWithThousandsOfKeptStepsOrWithAnAlert) {
  pb::Run& run = *config.mutable_runs(0);
  run.set_keep_every(3);
  for (uint64_t step = 0; step <= 20'000; ++step) {
    pb::Commit commit;
    commit.set_step(step);
    commit.mutable_tally()->set_count(kParticles);
    histories[kRun].add(commit);
  }
  const auto replace_and_recover = [&] {
    run.set_hidden(true);
    drop_all_holds();
    thin_history(histories[kRun], config, kRun);
    RetentionInputs known = inputs();
    known.disks.usable_bytes = uint64_t{1} << 40;
    recover_run(config, known, run);
  };
  replace_and_recover();
  EXPECT_EQ(kept().size(), 6667);
  EXPECT_EQ(config.alerts_size(), 0);
  run.set_keep_bytes(40 * (kParticles + 1) * kPackedBytesPerParticle * 2);
  replace_and_recover();
  ASSERT_EQ(config.alerts_size(), 1);
  EXPECT_THAT(config.alerts(0).text(), testing::HasSubstr("thinned"));
}

TEST_F(HoldRestorationTest, StepsThatAreKeptBeyondTheBudgetStay) {
  commit_up_to(260);
  thin_out(slots(), {}, {124}, kAllHalvings);  // Version 0.1 kept the newest ones.
  config.mutable_runs(0)->set_keep_bytes(6 * (kParticles + 1) * kPackedBytesPerParticle * 2);
  restore();
  commit_up_to(270);
  EXPECT_THAT(kept(), testing::IsSupersetOf({125, 150, 175, 200, 225, 250}));
}

}  // namespace
}  // namespace driftwell
