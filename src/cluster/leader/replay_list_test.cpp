// Replays and their turns, on a pool that is only a cluster configuration and a clock.
#include "cluster/leader/replay_list.h"

#include <gmock/gmock.h>

#include "cluster/leader/run_list.h"
#include "cluster/state/replays.h"
#include "cluster/state/storage_params.h"

namespace driftwell {
namespace {

using testing::HasSubstr;

constexpr RunId kFirst = 1;
constexpr RunId kSecond = 2;

class ReplayListTest : public testing::Test {
 protected:
  // The first run has ended at step 10,000, and the second goes on for ever.
  ReplayListTest() {
    for (const RunId id : {kFirst, kSecond}) {
      pb::Run& run = *config.add_runs();
      run.set_id(id);
      run.set_suspended_at(0);
      add_first_holds(config, run);
    }
    config.mutable_runs(0)->set_last_step(10'000);
    pass_seconds(10'100);
    steps.clear();
  }

  RetentionInputs inputs() const { return {config, histories, timing, clock_ms, disks, {}, {}, unreadable}; }

  // The active run commits a step each second, and first steps are copied at once unless they are lost.
  void pass_seconds(int seconds) {
    for (int i = 0; i < seconds; ++i) {
      clock_ms += 1000;
      erase_holds(*config.mutable_retention(), [&](const pb::Hold& hold) {
        return hold.reason() == pb::Hold::BRANCH && !unreadable->contains({hold.run(), {hold.first()}});
      });
      const RunId next = choose_run(config, histories, false, clock_ms);
      if (next != active_run(config).id()) activate_run(config, histories, next, clock_ms);
      if (const pb::Run& run = active_run(config); wants_steps(run, history_of(histories, next))) {
        pb::Commit commit;
        commit.set_step(std::max(histories[next].end().value, run.first_step()));
        commit.set_interval_s(1);
        histories[next].add(commit);
        ++steps[next];
      }
      review_replays(config, inputs());
      sweep_runs(config, histories);
      review_holds(*config.mutable_retention(), inputs());
    }
  }

  pb::Reply ask(uint64_t step, const std::string& owner = "ada") {
    pb::Command command;
    command.set_run(kFirst);
    command.mutable_replay()->set_id(++last_id);
    command.mutable_replay()->mutable_pin()->set_step(step);
    command.mutable_replay()->mutable_pin()->set_seconds(100);
    command.mutable_replay()->mutable_pin()->set_owner(owner);
    return request_replay(config, inputs(), command);
  }

  bool is_ready(uint64_t step) const { return run_storing(config, config.runs(0), {step}).has_replay(); }

  pb::ClusterConfig config;
  Histories histories;
  Timing timing{.checkpoint_every = std::chrono::hours(100), .checkpoint_every_steps = UINT64_MAX};
  DiskOutlook disks{.usable_bytes = 1 << 30};
  std::shared_ptr<std::set<std::pair<RunId, Step>>> unreadable = std::make_shared<std::set<std::pair<RunId, Step>>>();
  uint64_t clock_ms = 0;
  RunId last_id = 100;
  std::map<RunId, int> steps;
};

TEST_F(ReplayListTest, ManyLongReplaysGetAThirdOfThePool) {
  for (const uint64_t step : {3000, 4000, 6000, 7000}) ASSERT_EQ(ask(step).outcome(), pb::Reply::DONE);
  pass_seconds(900);
  EXPECT_EQ(steps[kSecond], 600);
}

TEST_F(ReplayListTest, AShortReplayPassesALongOneAndGoesWithItsPin) {
  ask(5000);
  pass_seconds(5);
  ask(9995, "grace");
  pass_seconds(50);
  EXPECT_TRUE(is_ready(9995));
  EXPECT_FALSE(is_ready(5000));
  pass_seconds(110);
  EXPECT_FALSE(is_ready(9995));
  EXPECT_EQ(config.runs_size(), 3);
}

TEST_F(ReplayListTest, TheInterruptedRunGoesOnThoughAnEarlierOneWaits) {
  config.mutable_runs(0)->clear_last_step();
  ask(3);
  pass_seconds(20);
  EXPECT_TRUE(is_ready(3));
  EXPECT_EQ(steps[kFirst], 0);
}

TEST_F(ReplayListTest, AQuotaRefusesAndReleasingMakesRoom) {
  for (int i = 1; i <= kMaxAwaitedReplaysOfAnOwner; ++i) ask(1000 * i);
  EXPECT_THAT(ask(500).message(), HasSubstr("the most"));
  EXPECT_EQ(ask(1000).outcome(), pb::Reply::DONE);
  EXPECT_EQ(ask(1000, "grace").outcome(), pb::Reply::DONE);
  pb::Command release;
  release.mutable_unpin()->set_owner("ada");
  stop_waiting_for_replay(config, release);
  pass_seconds(1);
  EXPECT_EQ(config.runs_size(), 3);
  disks.crowded = true;
  EXPECT_THAT(ask(500).message(), HasSubstr("no room"));
}

TEST_F(ReplayListTest, AfterALostSourceAnotherIsChosen) {
  ask(9990);
  unreadable->insert({kFirst, {10'000}});
  pass_seconds(kWaitForSource.count() + 3);
  EXPECT_THAT(find_replay(config, kFirst, {9990})->failure(), HasSubstr("cannot be read"));
  ask(9990);
  EXPECT_EQ(find_replay(config, kFirst, {9990})->replay().from_step(), 0);
}

TEST_F(ReplayListTest, ReplaysGoWithTheirRun) {
  ask(2);
  ask(4000);
  pass_seconds(20);
  delete_run(config, histories, kFirst);
  pass_seconds(3);
  EXPECT_EQ(config.runs_size(), 1);
  EXPECT_EQ(active_run(config).id(), kSecond);
  for (const pb::Hold& hold : config.retention().holds()) EXPECT_EQ(hold.run(), kSecond);
}

}  // namespace
}  // namespace driftwell
