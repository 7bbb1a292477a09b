// Replays and their queue, on a pool that is only a cluster configuration and a clock.
#include "cluster/repair/replay_list.h"

#include <gmock/gmock.h>

#include "cluster/catalog/replay_queue.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/run_list.h"
#include "cluster/repair/holdings.h"
#include "cluster/repair/lost_steps.h"
#include "cluster/repair/replay_requests.h"
#include "cluster/repair/replay_review.h"
#include "cluster/repair/test_pool.h"
#include "cluster/retention/pins.h"
#include "cluster/retention/retention_policy.h"
#include "cluster/retention/room.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using testing::HasSubstr;

constexpr RunId kFirst = 1;
constexpr RunId kSecond = 2;
constexpr RunId kBranch = 3;
constexpr uint64_t kMostParticles = 150;

class ReplayListTest : public testing::Test {
 protected:
  // The first run has ended at step 10,000, and the second goes on for ever.
  ReplayListTest() {
    for (const RunId id : {kFirst, kSecond}) {
      pb::Run& run = *config.add_runs();
      run.set_id(id);
      run.set_suspended_at(0);
      run.mutable_physics()->set_dt(1);
      open_slots(config, run);
    }
    config.mutable_runs(0)->set_name("first");
    config.mutable_runs(0)->set_last_step(10'000);
    pass_seconds(10'100);
    steps.clear();
  }

  RetentionInputs inputs() const {
    RetentionInputs inputs{config, histories, timing, clock_ms, disks, {}, {}, unreadable};
    inputs.lacks_memory_for = [](uint64_t particles) { return particles > kMostParticles; };
    return inputs;
  }

  void set_particles(RunId run, uint64_t particles) {
    const History before = std::exchange(histories[run], {});
    for (const pb::Commit* each : before.since({})) {
      pb::Commit commit = *each;
      commit.mutable_tally()->set_count(particles);
      histories[run].add(commit);
    }
  }

  SideChoice choose_within_memory(const std::set<RunId>& blocked = {}) const {
    return choose_side_runs(config, histories, blocked,
                            [](uint64_t particles) { return particles > kMostParticles ? "too many" : ""; });
  }

  // Each run and each kind of replay commits a step a second, and first steps are copied at once unless they are lost.
  void pass_seconds(int seconds) {
    for (int i = 0; i < seconds; ++i) {
      clock_ms += 1000;
      erase_holds(*config.mutable_retention(), [&](const pb::Hold& hold) {
        return hold.reason() == pb::Hold::BRANCH && !unreadable->contains({hold.run(), {hold.first()}});
      });
      for (const pb::Run* each : choose_runs(config, histories)) {
        const pb::Run& run = *each;
        const RunId next = run.id();
        if (run.has_replay() && (time_had[next] += run.share() / share_of_its_kind(run)) < steps[next] + 1) continue;
        pb::Commit commit;
        commit.set_step(std::max(histories[next].end().value, run.first_step()));
        commit.set_interval_s(1);
        commit.mutable_tally()->set_state_low(has_crossed_a_spoiled_step(run, commit.step()) ? 1 : wrong_bits);
        histories[next].add(commit);
        ++steps[next];
      }
      review_replays(config, inputs());
      sweep_runs(config, histories);
      review_holds(*config.mutable_retention(), inputs());
    }
  }

  bool has_crossed_a_spoiled_step(const pb::Run& run, uint64_t number) const {
    if (!run.has_replay()) return false;
    const uint64_t from = run.replay().from_step();
    const uint64_t done = number - run.first_step();
    const uint64_t lowest = std::signbit(run.physics().dt()) ? from - done : from;
    return std::ranges::any_of(spoiled, [&](uint64_t step) { return lowest < step && step <= lowest + done; });
  }

  pb::Reply ask(uint64_t step, const std::string& owner = "ada", RunId through = 0) {
    pb::Command command;
    command.mutable_replay()->mutable_pin()->set_through(through);
    command.set_run(kFirst);
    command.mutable_replay()->set_id(++last_id);
    command.mutable_replay()->mutable_pin()->set_step(step);
    command.mutable_replay()->mutable_pin()->set_seconds(100);
    command.mutable_replay()->mutable_pin()->set_owner(owner);
    return request_replay(config, inputs(), command);
  }

  // What a server sends while a query waits for a step of the second run.
  pb::Reply ask_for_owed(uint64_t step, const std::string& to_pin_for = "") {
    pb::Command command;
    command.set_run(kSecond);
    pb::Command::Pin& pin = *command.mutable_replay()->mutable_pin();
    pin.set_step(step);
    pin.set_seconds(35);
    pin.set_charged_to("ada");
    pin.set_owner(to_pin_for);
    pin.set_may_be_owed(true);
    return request_replay(config, inputs(), command);
  }

  // It finds that nobody who answers has the `unreadable` steps.
  LossReport take_inventory(const std::map<RunStep, size_t>& copies = {}) {
    const Amend amend = [this]() -> pb::ClusterConfig& { return config; };
    review_replays_after_inventory(amend, inputs(), copies);
    LossReport report = review_lost_steps(amend, inputs(), {*unreadable, silent});
    *config.mutable_retention()->mutable_losses() = report.losses;
    return report;
  }

  void keep(const std::vector<uint64_t>& kept) {
    for (const uint64_t step : kept) {
      *slots_of(*config.mutable_retention(), *find_run(config, kFirst)).add_unsigned_schedules() =
          hold_on_step(pb::Hold::KEPT, kFirst, {step}, 2);
    }
  }

  void branch_from(uint64_t step) {
    pb::Run& branch = *config.add_runs();
    branch.set_id(kBranch);
    branch.set_suspended_at(0);
    branch.set_parent(kFirst);
    branch.set_parent_name("first");
    branch.set_first_step(step);
    branch.mutable_initial();
    open_slots(config, branch);
    (*config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::BRANCH, kFirst, {step}, 2)).set_branch(kBranch);
  }

  // Of a core on which all have work.
  double share_of_the_active_run() const {
    double weights = 1;
    for (const pb::Run& run : config.runs()) {
      if (is_side_run(run) && !run.has_suspended_at()) weights += weight_of(config, histories, run);
    }
    return 1 / weights;
  }

  bool is_ready(uint64_t step) const { return run_storing(config, config.runs(0), {step}).has_replay(); }

  pb::ClusterConfig config;
  Histories histories;
  Timing timing{.checkpoint_every = std::chrono::hours(100), .checkpoint_every_steps = UINT64_MAX};
  DiskOutlook disks{.usable_bytes = 1 << 30};
  std::shared_ptr<std::set<std::pair<RunId, Step>>> unreadable = std::make_shared<std::set<std::pair<RunId, Step>>>();
  std::vector<std::string> silent;
  uint64_t wrong_bits = 0;
  std::vector<uint64_t> spoiled;  // A faulty server made each of these from the step before.
  uint64_t clock_ms = 0;
  RunId last_id = 100;
  std::map<RunId, int> steps;
  std::map<RunId, double> time_had;
};

TEST_F(ReplayListTest, ManyLongReplaysGetATenthOfThePool) {
  for (const uint64_t step : {3000, 4000, 6000, 7000}) ASSERT_EQ(ask(step).outcome(), pb::Reply::DONE);
  pass_seconds(900);
  EXPECT_EQ(steps[kSecond], 900);
  EXPECT_NEAR(share_of_the_active_run(), 0.9, 1e-9);
}

TEST_F(ReplayListTest, AReplayThatLacksMemoryWaitsUntilTheRunGivesUpItsOwn) {
  for (const RunId id : {kFirst, kSecond}) {
    pb::Commit commit = histories[id].newest();
    commit.mutable_tally()->set_count(100);
    (histories[id] = {}).add(commit);
  }
  ask(9990);
  erase_holds(*config.mutable_retention(), [](const pb::Hold& hold) { return hold.reason() == pb::Hold::BRANCH; });
  const auto choose = [&] {
    return choose_side_runs(config, histories, {}, [](uint64_t count) { return count > 150 ? "too many" : ""; });
  };
  EXPECT_THAT(choose().shares, testing::IsEmpty());
  EXPECT_THAT(choose().crowded_out[last_id], HasSubstr("Pause a run"));
  EXPECT_EQ(choose_run(config, histories, false, choose().lacks_memory), kSecond);
  find_run(config, kSecond)->set_state(pb::Run::PAUSED);
  activate_run(config, histories, choose_run(config, histories, false, choose().lacks_memory));
  EXPECT_TRUE(choose().shares.contains(last_id));
}

TEST_F(ReplayListTest, AnActiveRunThatCannotGoOnTakesNoMemory) {
  set_particles(kSecond, kMostParticles + 1);
  pb::Run& side = *config.add_runs();
  side.set_id(kBranch);
  side.set_share(0.2);
  EXPECT_THAT(choose_within_memory({kSecond}).shares, testing::ElementsAre(testing::Key(kBranch)));
  EXPECT_THAT(choose_within_memory().shares, testing::IsEmpty());
}

TEST_F(ReplayListTest, AReplayThatCannotFitKeepsNoOtherWaiting) {
  set_particles(kFirst, kMostParticles + 1);
  ASSERT_EQ(ask(9999).outcome(), pb::Reply::DONE);
  const RunId large = last_id;
  ++clock_ms;
  slots_of(*config.mutable_retention(), config.runs(1)).set_oldest_recent(histories[kSecond].newest().step());
  pb::Command command;
  command.set_run(kSecond);
  command.mutable_replay()->set_id(++last_id);
  command.mutable_replay()->mutable_pin()->set_step(5);
  command.mutable_replay()->mutable_pin()->set_owner("bob");
  ASSERT_EQ(request_replay(config, inputs(), command).outcome(), pb::Reply::DONE);
  erase_holds(*config.mutable_retention(), [](const pb::Hold& hold) { return hold.reason() == pb::Hold::BRANCH; });

  const SideChoice choice = choose_within_memory();
  EXPECT_THAT(choice.shares, testing::ElementsAre(testing::Key(last_id)));
  EXPECT_THAT(choice.too_large, testing::ElementsAre(large));
}

TEST_F(ReplayListTest, TheLostStepsOfARunThatCannotFitLeaveThePlacesToOthers) {
  for (int i = 0; i < kMaxRestoringReplays; ++i) {
    const pb::Run& first = *find_run(config, kFirst);
    begin_restoring(config, inputs(), {&first, {0}, &first, {Step{1} + i}}, kFirst);
  }
  EXPECT_FALSE(may_begin_restoring(inputs(), *find_run(config, kSecond), kMaxRestoringReplays));
  set_particles(kFirst, kMostParticles + 1);
  EXPECT_TRUE(may_begin_restoring(inputs(), *find_run(config, kSecond), kMaxRestoringReplays));
  EXPECT_FALSE(may_begin_restoring(inputs(), *find_run(config, kFirst), kMaxRestoringReplays));
}

TEST_F(ReplayListTest, OwedStepsComeBackOneAfterAnotherWhereThereIsNoRoomForMore) {
  disks = {.usable_bytes = 12 * bytes_of_a_step(0, 2), .used_share = 0.5, .tight = true};
  pass_seconds(100);
  const uint64_t newest = histories[kSecond].newest().step();
  const auto is_back = [&](uint64_t step) { return run_storing(config, config.runs(1), {step}).has_replay(); };
  std::set<uint64_t> wanted{newest - 4, newest - 8, newest - 12, newest - 16};
  steps.clear();
  int seconds = 0;
  for (; !wanted.empty() && seconds < 300; ++seconds) {
    for (const uint64_t step : wanted) ask_for_owed(step);
    pass_seconds(1);
    std::erase_if(wanted, is_back);
    const auto is_computing = [](const pb::Run& run) {
      return run.has_replay() && run.replay().stage() == pb::Replay::COMPUTING;
    };
    ASSERT_LE(std::ranges::count_if(config.runs(), is_computing), 2) << "a short one may pass a long one";
  }
  EXPECT_TRUE(wanted.empty());
  EXPECT_GE(steps[kSecond], seconds / 2);
  pass_seconds(60);
  EXPECT_EQ(config.runs_size(), 2);
}

TEST_F(ReplayListTest, AnOwedStepThatIsWantedForAPinDoesNotQueueWithVisitors) {
  disks = {.usable_bytes = 1000 * bytes_of_a_step(0, 2), .used_share = 0.6, .tight = true, .fullest_share = 0.849};
  pass_seconds(100);
  const uint64_t newest = histories[kSecond].newest().step();
  for (uint64_t back = 4; back <= 16; back += 4) ask_for_owed(newest - back);
  EXPECT_EQ(ask_for_owed(newest - 10).outcome(), pb::Reply::REFUSED);
  EXPECT_EQ(ask_for_owed(newest - 10, "ada").outcome(), pb::Reply::DONE);
}

TEST_F(ReplayListTest, TheReplayOfAnOwedStepStoresOneStepAndBeginsAgainIfThatIsLost) {
  disks = {.usable_bytes = 12 * bytes_of_a_step(0, 2), .used_share = 0.72, .tight = true};
  disks.fullest_share = 0.8;  // So no waypoint shortens the replay.
  pass_seconds(100);
  const Step owed{histories[kSecond].newest().step() - 30};
  ASSERT_EQ(ask_for_owed(owed.value).outcome(), pb::Reply::DONE);
  const RunId id = find_replay(config, kSecond, owed)->id();
  pass_seconds(15);
  EXPECT_FALSE(is_held(config, id, {find_run(config, id)->first_step()}));

  unreadable->insert({id, {histories[id].newest().step()}});
  take_inventory();
  ASSERT_NE(find_replay(config, kSecond, owed), nullptr);
  EXPECT_NE(find_replay(config, kSecond, owed)->id(), id);
}

TEST_F(ReplayListTest, AReplayStartsFromARecentStepThatStaysOnlyForItsPromise) {
  const uint64_t last = histories[kSecond].newest().step() - 20;
  slots_of(*config.mutable_retention(), config.runs(1)).set_oldest_recent(last + 20);
  pb::Hold& promised = *config.mutable_retention()->add_holds();
  promised = hold_on_steps(pb::Hold::RECENT, kSecond, {{last - 10}, {last}}, 0);
  promised.set_expires_ms(clock_ms + 20'000);
  erase_holds(*config.mutable_retention(), is_waypoint);
  EXPECT_EQ(route_to(inputs(), config.runs(1), {last + 2}, Sources::any)->from.value, last);
}

TEST_F(ReplayListTest, AnOwedStepComesBackIfTheDisksReportRoomForIt) {
  pass_seconds(100);
  disks = {.usable_bytes = 12 * bytes_of_a_step(0, 2), .used_share = 0.68, .tight = true};
  disks.fullest_share = 0.8;  // So the step is no waypoint.
  pass_seconds(100);
  const Step owed{histories[kSecond].newest().step() - 5};
  disks.usable_bytes = 3 * bytes_of_a_step(0, 2);
  EXPECT_EQ(ask_for_owed(owed.value).outcome(), pb::Reply::REFUSED);
  disks.usable_bytes = 4 * bytes_of_a_step(0, 2);
  disks.used_share = 0.45;
  ASSERT_EQ(ask_for_owed(owed.value).outcome(), pb::Reply::DONE);
  const auto is_back = [&] { return run_storing(config, config.runs(1), owed).has_replay(); };
  for (int seconds = 0; seconds < 30 && !is_back(); ++seconds) pass_seconds(1);
  EXPECT_TRUE(is_back());
}

TEST_F(ReplayListTest, TheRunMakesWayForAnOwedStepOnlyIfFaultsHaveTakenTheRoomForIt) {
  pass_seconds(100);
  disks = {.usable_bytes = 12 * bytes_of_a_step(0, 2), .used_share = 0.75, .tight = true};
  pass_seconds(100);
  const uint64_t owed = histories[kSecond].newest().step() - 5;
  const auto makes_way = [&] { return PoolRoom(config.retention(), inputs()).must_runs_make_way(kSecond); };
  EXPECT_FALSE(makes_way());
  disks = {.usable_bytes = 3 * bytes_of_a_step(0, 2), .used_share = 0.5, .tight = true};
  EXPECT_EQ(ask_for_owed(owed).outcome(), pb::Reply::DONE);
  EXPECT_TRUE(makes_way());
}

TEST_F(ReplayListTest, TheReplayOfAnOwedStepGivesWayToARunThatGoesOnWaitingForRoom) {
  disks = {.usable_bytes = 12 * bytes_of_a_step(0, 2), .used_share = 0.5, .tight = true};
  pass_seconds(100);
  const Step owed{histories[kSecond].newest().step() - 30};
  ASSERT_EQ(ask_for_owed(owed.value).outcome(), pb::Reply::DONE);
  disks.full = true;
  disks.full_for = std::chrono::seconds(2);
  pass_seconds(1);
  EXPECT_NE(find_replay(config, kSecond, owed), nullptr);
  disks.full_for = std::chrono::seconds(6);
  pass_seconds(1);
  EXPECT_EQ(find_replay(config, kSecond, owed), nullptr);
  EXPECT_TRUE(is_owed(config.retention(), kSecond, owed));
}

TEST_F(ReplayListTest, TheLongReplayOfAnOwedStepHoldsUpNoShortOneAndEndsWhenNobodyAsks) {
  disks = {.usable_bytes = 12 * bytes_of_a_step(0, 2), .used_share = 0.5, .tight = true};
  pass_seconds(2000);
  const uint64_t newest = histories[kSecond].newest().step();
  EXPECT_EQ(ask_for_owed(newest - 1000).outcome(), pb::Reply::DONE);
  EXPECT_EQ(ask_for_owed(newest - 500).outcome(), pb::Reply::REFUSED);
  EXPECT_EQ(ask_for_owed(newest - 5).outcome(), pb::Reply::DONE);
  config.mutable_retention()->clear_owed();
  pass_seconds(2);
  EXPECT_EQ(config.runs_size(), 2);
  EXPECT_EQ(ask_for_owed(newest - 1000).outcome(), pb::Reply::REFUSED);
}

TEST_F(ReplayListTest, WaitingForAReplayCountsAsAPin) {
  uint64_t granted = 0;
  for (uint64_t step = 1; step <= 40; ++step) {
    ASSERT_EQ(ask(100 * step, std::to_string(step)).outcome(), pb::Reply::DONE);
    granted += ask(100 * step, "ada").outcome() == pb::Reply::DONE ? 1 : 0;
  }
  EXPECT_EQ(granted, 32);
  EXPECT_EQ(ask(100, "ada").outcome(), pb::Reply::DONE);
}

TEST_F(ReplayListTest, APinnedReplayedStepHasTheCopiesOfItsRun) {
  config.mutable_runs(0)->set_copies(3);
  ask(3);
  pass_seconds(20);
  ASSERT_TRUE(is_ready(3));
  ask(3, "grace");
  const RunId replay = find_replay(config, kFirst, {3})->id();
  for (const char* owner : {"ada", "grace"}) EXPECT_EQ(find_pin(config.retention(), replay, {3}, owner)->copies(), 3U);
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

TEST_F(ReplayListTest, ARestartKeepsWhatClientsHaveAndWhatTheyWaitFor) {
  ask(3);
  pass_seconds(20);
  ask(40, "grace");
  ask(5000);
  find_run(config, last_id)->set_last_step(uint64_t{1} << 50);  // No honest leader would have begun that.
  restart_replays(config, inputs());
  EXPECT_TRUE(is_ready(3));
  EXPECT_EQ(std::ranges::count_if(config.runs(), &pb::Run::has_replay), 2);
  EXPECT_NE(find_replay(config, kFirst, {40})->id(), last_id - 1);
  pass_seconds(50);
  EXPECT_TRUE(is_ready(40));
}

TEST_F(ReplayListTest, TheActiveRunGoesOnThoughAnEarlierOneWaits) {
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

TEST_F(ReplayListTest, ReplayedStepsTakeTheRoomOfPins) {
  disks.usable_bytes = 20 * bytes_of_a_step(0, 2);
  int granted = 0;
  for (uint64_t step = 9999; step > 9980; --step, pass_seconds(4)) granted += ask(step).outcome() == pb::Reply::DONE;
  EXPECT_GE(granted, 1);
  EXPECT_LE(granted, 4);
}

TEST_F(ReplayListTest, AReplayedStepKeepsItsRoomAfterAReleaseOnlyIfAnotherProgramMayRenewThePin) {
  disks.usable_bytes = 20 * bytes_of_a_step(0, 2);
  const auto pin_and_release = [&](uint64_t step, int blocks) {
    ASSERT_EQ(ask(step).outcome(), pb::Reply::DONE);
    while (!is_ready(step)) pass_seconds(1);
    for (int i = 0; i < blocks; ++i) ASSERT_EQ(ask(step).outcome(), pb::Reply::DONE);
    pb::Command::Unpin release;
    release.set_owner("ada");
    release.set_is_ending(true);
    remove_pins(*config.mutable_retention(), inputs(), 0, release);
  };
  pin_and_release(9999, 1);
  EXPECT_EQ(PoolRoom(config.retention(), inputs()).taken_by_pins(), 0);
  pass_seconds(120);
  pin_and_release(9998, 2);
  for (uint64_t step = 9997; step > 9988; --step, pass_seconds(6)) ask(step, "grace");
  ASSERT_EQ(ask(9900, "grace").outcome(), pb::Reply::REFUSED);
  EXPECT_EQ(ask(9998).outcome(), pb::Reply::DONE);
}

TEST_F(ReplayListTest, ATokenWaitsForAReplayThroughEachRunThatItHasNamed) {
  for (const RunId through : {RunId{0}, kSecond}) {
    ASSERT_EQ(ask(9990, "ada", through).outcome(), pb::Reply::DONE);
    pass_seconds(1);
  }
  pb::Command release;
  release.set_run(find_replay(config, kFirst, {9990})->id());
  release.mutable_unpin()->set_owner("ada");
  release.mutable_unpin()->set_step(9990);
  stop_waiting_for_replay(config, release);
  pass_seconds(60);
  ASSERT_TRUE(is_ready(9990));
  EXPECT_THAT(asked_pins(config, release.run(), {9990}, "ada"),
              testing::ElementsAre(testing::Field(&AskedPin::through, kSecond)));
}

TEST_F(ReplayListTest, PinsOfOneMomentHaveNumbersOfTheirOwnByWhichAnOlderServerReleasesThem) {
  for (const uint64_t step : {0, 9990}) {
    const uint64_t first = ask(step, "ada", kFirst).pin_number();
    const uint64_t second = ask(step, "ada", kSecond).pin_number();
    ASSERT_NE(first, second);
    pb::Command release;
    release.set_run(step == 0 ? kFirst : find_replay(config, kFirst, {step})->id());
    release.mutable_unpin()->set_owner("ada");
    release.mutable_unpin()->set_step(step);
    release.mutable_unpin()->set_asked_until_ms(second);
    remove_pins(*config.mutable_retention(), inputs(), release.run(), release.unpin());
    stop_waiting_for_replay(config, release);
    EXPECT_THAT(asked_pins(config, release.run(), {step}, "ada"),
                testing::ElementsAre(testing::Field(&AskedPin::asked_ms, first)));
  }
}

TEST_F(ReplayListTest, AStepTakesOnePlaceOfATokenThroughAnyNumberOfRuns) {
  for (const RunId through : {kFirst, kSecond}) {
    for (uint64_t step = 1; step <= kMaxPinsOfAnOwner; ++step) {
      if (through == kFirst) keep({step});
      ASSERT_EQ(ask(step, "ada", through).outcome(), pb::Reply::DONE);
    }
  }
  EXPECT_THAT(ask(0, "ada", kSecond).message(), HasSubstr("which is the most"));
}

TEST_F(ReplayListTest, ReleasedReplaysMakeWayAndAreOwed) {
  for (uint64_t step = 9999; step >= 10'000 - kMaxReplays; --step) {
    ASSERT_EQ(ask(step).outcome(), pb::Reply::DONE);
    while (!is_ready(step)) pass_seconds(1);
    pb::Command::Unpin release;
    release.set_owner("ada");
    remove_pins(*config.mutable_retention(), inputs(), 0, release);
    for (pb::Hold& hold : *config.mutable_retention()->mutable_holds()) {
      if (hold.reason() == pb::Hold::UNPINNED)
        hold.set_expires_ms(hold.expires_ms() + 1'000'000);  // Steps are slow here.
    }
  }
  ASSERT_EQ(std::ranges::count_if(config.runs(), &pb::Run::has_replay), kMaxReplays);
  const pb::ClusterConfig unread = config;
  for (const pb::Run& run : unread.runs()) {
    if (!run.has_replay()) continue;
    pb::Hold& read = *config.mutable_retention()->add_holds();
    (read = hold_on_step(pb::Hold::PIN, run.id(), {run.last_step()}, 0)).set_charged_to("ada");
    read.set_expires_ms(clock_ms + 40'000);
  }
  EXPECT_EQ(ask(5, "bob").outcome(), pb::Reply::DONE) << "though the released steps are being read again";
  config = unread;
  EXPECT_EQ(ask(5, "bob").outcome(), pb::Reply::DONE);
  EXPECT_EQ(std::ranges::count_if(config.runs(), &pb::Run::has_replay), kMaxReplays);
  for (uint64_t step = 9999; step >= 10'000 - kMaxReplays; --step)
    EXPECT_TRUE(is_ready(step) || is_owed(config.retention(), kFirst, {step})) << step;
}

TEST_F(ReplayListTest, ATokensReplaysDoNotKeepOutThoseForSnapshots) {
  for (uint64_t step = 9999; step >= 10'000 - kMaxReplaysOfAnOwner; --step) {
    ASSERT_EQ(ask(step).outcome(), pb::Reply::DONE);
    while (!is_ready(step)) pass_seconds(1);
    for (pb::Hold& hold : *config.mutable_retention()->mutable_holds()) {
      if (is_clients_pin(hold)) hold.set_expires_ms(clock_ms + 3'600'000);
    }
  }
  ask(5, "");
  EXPECT_NE(find_replay(config, kFirst, {5}), nullptr);
}

TEST_F(ReplayListTest, ASnapshotIsGivenUpOnlyWhenItsSourcesAreSurelyLost) {
  *unreadable = {{kFirst, {0}}, {kFirst, {10'000}}};
  silent = {"absent"};
  take_inventory();
  EXPECT_EQ(ask(5, "").outcome(), pb::Reply::DONE);
  silent.clear();
  take_inventory();
  EXPECT_EQ(ask(5, "").outcome(), pb::Reply::REFUSED);
}

TEST_F(ReplayListTest, AReplayWhoseSourceIsLostStartsFromAnother) {
  ask(9990);
  unreadable->insert({kFirst, {10'000}});
  take_inventory();
  EXPECT_EQ(find_replay(config, kFirst, {9990})->replay().from_step(), 0);
  EXPECT_TRUE(is_awaited_by(find_replay(config, kFirst, {9990})->replay(), "ada"));
}

TEST_F(ReplayListTest, ALongReplayStartsAgainWhenTheNearerSourceReturns) {
  unreadable->insert({kFirst, {10'000}});
  ask(9990);
  unreadable->clear();
  take_inventory();
  EXPECT_EQ(find_replay(config, kFirst, {9990})->replay().from_step(), 10'000);
}

TEST_F(ReplayListTest, AReplayWithNoSourceLeftFails) {
  ask(9990);
  *unreadable = {{kFirst, {0}}, {kFirst, {10'000}}};
  take_inventory();
  pass_seconds(kWaitForSource.count() + 3);
  EXPECT_THAT(find_replay(config, kFirst, {9990})->failure(), HasSubstr("cannot be read"));
}

TEST_F(ReplayListTest, AReplayWaitsForTheAbsentHoldersOfItsOnlySource) {
  ask(9990);
  *unreadable = {{kFirst, {0}}, {kFirst, {10'000}}};
  silent = {"absent"};
  take_inventory();
  pass_seconds(10 * kWaitForSource.count());
  EXPECT_EQ(find_replay(config, kFirst, {9990})->failure(), "");
  unreadable->clear();
  take_inventory();
  pass_seconds(30);
  EXPECT_TRUE(is_ready(9990));
}

TEST_F(ReplayListTest, OneReplayRestoresAStretchOfLostStepsAndThenEnds) {
  keep({5, 6, 7, 8, 9000});
  *unreadable = {{kFirst, {6}}, {kFirst, {7}}, {kFirst, {8}}, {kFirst, {9000}}};
  EXPECT_THAT(take_inventory().alerts[kFirst], HasSubstr("Kept step 6 of run first is lost, like steps 7, 8, 9000"));
  const pb::Run& replay = *find_restoring_replay(config, kFirst, {6});
  EXPECT_EQ(replay.replay().from_step(), 5);
  EXPECT_THAT(replay.replay().lost_steps(), testing::ElementsAre(6, 7, 8));
  pass_seconds(20);
  EXPECT_EQ(replay.replay().stage(), pb::Replay::FINISHED);

  *unreadable = {{kFirst, {9000}}};
  take_inventory({{{kFirst, {6}}, 2}, {{kFirst, {7}}, 2}, {{kFirst, {8}}, 1}});
  EXPECT_THAT(replay.replay().lost_steps(), testing::ElementsAre(8));
  take_inventory({{{kFirst, {8}}, 2}});
  EXPECT_FALSE(replay.has_replay());
  EXPECT_EQ(find_restoring_replay(config, kFirst, {9000})->replay().from_step(), 10'000);
}

TEST_F(ReplayListTest, ALargePoolAsksAboutEveryKeptStepInSmallPages) {
  for (int i = 0; i < 600; ++i) config.add_members();
  for (uint64_t step = 100; step < 10'000; step += 100) keep({step});
  std::set<Step> asked;
  for (std::optional<Step> next = Step{UINT64_MAX}; next;) {
    FallbackPage page = fallback_steps(config, *find_run(config, kFirst), histories[kFirst], *next);
    EXPECT_LE(page.steps.size(), 10);
    asked.merge(page.steps);
    next = page.next_newest;
  }
  for (uint64_t step = 0; step < 10'000; step += 100) EXPECT_TRUE(asked.contains({step}));
}

TEST_F(ReplayListTest, AStepThatIsLostBeforeItsPinIsConfirmedIsRestored) {
  pb::Hold& pin = *config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::PIN, kFirst, {24}, 2);
  pin.set_owner("ada");
  pin.set_asked_ms(clock_ms);
  unreadable->insert({kFirst, {24}});
  take_inventory();
  EXPECT_TRUE(is_being_restored(config, kFirst, {24}));
}

TEST_F(ReplayListTest, ALostStepIsRestoredForAVisitorButNotForItsOwnSake) {
  *config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::PIN, kFirst, {20}, 2);
  *config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::UNPINNED, kFirst, {22}, 2);
  (*config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::PIN, kFirst, {24}, 2)).set_charged_to("ada");
  *unreadable = {{kFirst, {20}}, {kFirst, {22}}, {kFirst, {24}}};
  take_inventory();
  ASSERT_TRUE(is_being_restored(config, kFirst, {24}));
  EXPECT_THAT(find_restoring_replay(config, kFirst, {24})->replay().lost_steps(), testing::ElementsAre(24));
}

TEST_F(ReplayListTest, ALostStepThatAClientReadsWaitsForNoOther) {
  keep({3000, 6000, 9000});
  *unreadable = {{kFirst, {3000}}, {kFirst, {6000}}, {kFirst, {9000}}};
  take_inventory();
  const auto waits = [&](const RunStep& lost) { return !is_being_restored(config, lost.first, lost.second); };
  const auto wanted = std::ranges::find_if(*unreadable, waits);
  ASSERT_NE(wanted, unreadable->end());
  (*config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::PIN, kFirst, wanted->second, 2))
      .set_charged_to("ada");
  take_inventory();
  EXPECT_FALSE(waits(*wanted));
}

TEST_F(ReplayListTest, AReplayedStepStaysForAWhileAfterItsRelease) {
  ask(9995);
  pass_seconds(50);
  ASSERT_TRUE(is_ready(9995));
  pb::Command::Unpin release;
  release.set_step(9995);
  release.set_owner("ada");
  remove_pins(*config.mutable_retention(), inputs(), find_replay(config, kFirst, {9995})->id(), release);
  pass_seconds(35);
  EXPECT_TRUE(is_ready(9995));
  pass_seconds(30);
  EXPECT_FALSE(is_ready(9995));
}

TEST_F(ReplayListTest, ALostStepGetsHalfOfThePoolAndTheRunGoesOn) {
  keep({5000});
  *unreadable = {{kFirst, {5000}}};
  take_inventory();
  pass_seconds(900);
  EXPECT_EQ(steps[kSecond], 900);
  EXPECT_NEAR(share_of_the_active_run(), 0.5, 1e-9);
}

TEST_F(ReplayListTest, ClientsShortReplaysCannotHoldBackALostStep) {
  keep({9900});
  *unreadable = {{kFirst, {9900}}};
  take_inventory();
  for (uint64_t second = 0; second < 400; ++second) {
    ask(9999 - second % 60, fmt::format("client {}", second));
    pass_seconds(1);
  }
  EXPECT_EQ(find_restoring_replay(config, kFirst, {9900})->replay().stage(), pb::Replay::FINISHED);
}

TEST_F(ReplayListTest, ShortRestorationsCannotHoldBackALongOne) {
  keep({100});
  *unreadable = {{kFirst, {100}}};
  *slots_of(*config.mutable_retention(), *find_run(config, kFirst)).add_unsigned_schedules() =
      hold_on_step(pb::Hold::KEPT, kFirst, {0}, 2);
  take_inventory();
  const RunId long_one = find_restoring_replay(config, kFirst, {100})->id();
  for (uint64_t second = 0; second < 400; ++second) {
    const auto is_short_and_under_way = [&](const pb::Run& run) {
      return is_restoring(run) && run.id() != long_one && run.replay().stage() == pb::Replay::COMPUTING;
    };
    if (std::ranges::none_of(config.runs(), is_short_and_under_way)) {
      const auto route = route_to_lost_steps(inputs(), config.runs(0), {Step{9990}}, Sources::lasting);
      begin_restoring(config, inputs(), *route, kFirst);
    }
    pass_seconds(1);
  }
  EXPECT_EQ(find_run(config, long_one)->replay().stage(), pb::Replay::FINISHED);
}

TEST_F(ReplayListTest, ARestorationThatIsOvertakenGoesOn) {
  std::vector<RunId> replays;
  for (const uint64_t step : {5000, 9800, 9900}) {
    const auto route = route_to_lost_steps(inputs(), config.runs(0), {Step{step}}, Sources::lasting);
    replays.push_back(begin_restoring(config, inputs(), *route, kFirst).id());
    pass_seconds(5);
  }
  for (const RunId id : replays) EXPECT_FALSE(find_run(config, id)->has_suspended_at());
  EXPECT_GT(find_run(config, replays[2])->share(), 2 * find_run(config, replays[1])->share());
  EXPECT_NEAR(share_of_the_active_run(), 0.5, 1e-9);
}

TEST_F(ReplayListTest, NoRestorationRepeatsTheStretchThatItsResumedRunIsRecomputing) {
  keep({9000, 9950});
  *unreadable = {{kFirst, {9000}}, {kFirst, {9950}}, {kFirst, {10'000}}};
  for (const Step step : {Step{9000}, Step{9950}})
    begin_restoring(config, inputs(), *route_to_lost_steps(inputs(), config.runs(0), {step}, Sources::lasting), kFirst);
  config.mutable_runs(0)->set_last_step(20'000);
  activate_run(config, histories, kFirst);
  RetentionInputs recovering = inputs();
  recovering.recovery_step = Step{9900};
  review_replays_after_inventory([this]() -> pb::ClusterConfig& { return config; }, recovering, {});
  EXPECT_TRUE(is_being_restored(config, kFirst, {9000}));
  EXPECT_FALSE(is_being_restored(config, kFirst, {9950}));
}

TEST_F(ReplayListTest, TheRestorationForWhichARunWaitsGoesFirst) {
  keep({9900, 9950, 9990});
  const auto restore = [&](uint64_t step) {
    *unreadable = {{kFirst, {10'000}}, {kFirst, {9950}}, {kFirst, {9990}}};
    begin_restoring(config, inputs(), *route_to_lost_steps(inputs(), config.runs(0), {Step{step}}, Sources::lasting),
                    kFirst);
    return find_restoring_replay(config, kFirst, {step})->id();
  };
  const RunId shorter = restore(9950), awaited = restore(10'000);
  config.mutable_runs(0)->set_last_step(20'000);
  pass_seconds(40);
  EXPECT_GT(steps[awaited], 10);
  EXPECT_EQ(steps[shorter], 0);
}

TEST_F(ReplayListTest, TheRestorationForWhichABranchWaitsGoesFirst) {
  keep({9900, 9950, 9990});
  branch_from(9900);
  *unreadable = {{kFirst, {9900}}, {kFirst, {9990}}};
  const auto restore = [&](uint64_t step) {
    begin_restoring(config, inputs(), *route_to_lost_steps(inputs(), config.runs(0), {Step{step}}, Sources::lasting),
                    kFirst);
    return find_restoring_replay(config, kFirst, {step})->id();
  };
  const RunId shorter = restore(9990), awaited = restore(9900);
  (*config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::PIN, kFirst, {9990}, 2)).set_charged_to("ada");
  pass_seconds(40);
  EXPECT_GT(steps[awaited], 10);
  EXPECT_EQ(steps[shorter], 0);
}

TEST_F(ReplayListTest, ALongRestorationCannotHoldBackAClientsReplay) {
  keep({5000});
  *unreadable = {{kFirst, {5000}}};
  take_inventory();
  ask(9997);
  pass_seconds(45);
  EXPECT_TRUE(is_ready(9997));
}

TEST_F(ReplayListTest, ARunThatIsResumedBrieflyAdvancesEachTime) {
  pb::Run& run = *find_run(config, kSecond);
  for (uint64_t i = 0; i < 4; ++i) {
    run.set_state(pb::Run::PAUSED);
    ask(9990 - i, fmt::format("client {}", i));
    pass_seconds(1);
    run.set_state(pb::Run::RUNNING);
    const int before = steps[kSecond];
    pass_seconds(5);
    EXPECT_GT(steps[kSecond], before);
  }
}

TEST_F(ReplayListTest, RunsThatKeepTakingOverAdvanceAndLeaveALostStepItsShare) {
  keep({5000});
  *unreadable = {{kFirst, {5000}}};
  take_inventory();
  branch_from(10'000);
  for (int i = 0; i < 90; ++i) {
    const RunId chosen = i % 2 == 0 ? kBranch : kSecond;
    for (const RunId id : {kSecond, kBranch})
      find_run(config, id)->set_state(id == chosen ? pb::Run::RUNNING : pb::Run::PAUSED);
    const int before = steps[chosen];
    pass_seconds(10);
    EXPECT_GT(steps[chosen], before);
  }
  EXPECT_EQ(steps[find_restoring_replay(config, kFirst, {5000})->id()], 900);
}

TEST_F(ReplayListTest, AResumedRunDoesNotWaitForAWholeStretchOfLostSteps) {
  pb::Run& run = *find_run(config, kFirst);
  run.clear_last_step();
  run.set_state(pb::Run::PAUSED);
  keep({9949, 9950, 9960, 9970, 9980, 9988, 9990});
  for (const uint64_t step : {9950, 9960, 9970, 9980, 9988, 9990, 10'000}) unreadable->insert({kFirst, {step}});
  take_inventory();
  ASSERT_EQ(find_restoring_replay(config, kFirst, {10'000})->replay().from_step(), 9949);

  unreadable->erase({kFirst, {9988}});
  run.set_state(pb::Run::RUNNING);
  take_inventory({{{kFirst, {9988}}, 2}});
  EXPECT_EQ(find_restoring_replay(config, kFirst, {10'000})->replay().from_step(), 9988);
  EXPECT_EQ(find_restoring_replay(config, kFirst, {9950})->replay().from_step(), 9949);
}

// Pools of the tests below have kept every tenth step up to 400, and lost all but the first and the last of those.
class ManyLostStepsTest : public ReplayListTest {
 protected:
  ManyLostStepsTest() {
    for (uint64_t step = 10; step <= 400; step += 10) keep({step});
    for (uint64_t step = 10; step < 400; step += 10) unreadable->insert({kFirst, {step}});
  }

  // Each second has an inventory, which finds the steps that have been recomputed. Returns the run's longest pause.
  int restore_for(int seconds) {
    int pause = 0;
    int longest = 0;
    for (int i = 0; i < seconds; ++i) {
      std::map<RunStep, size_t> copies;
      std::erase_if(*unreadable, [&](const RunStep& lost) {
        const pb::Run* replay = find_restoring_replay(config, lost.first, lost.second);
        return replay && has_recomputed(config, histories, *replay, lost.second) && (copies[lost] = 2) > 0;
      });
      take_inventory(copies);
      const int before = steps[kSecond];
      pass_seconds(1);
      longest = std::max(longest, pause = steps[kSecond] > before ? 0 : pause + 1);
    }
    return longest;
  }

  void read(uint64_t step) {
    (*config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::PIN, kFirst, {step}, 2)).set_charged_to("ada");
    config.mutable_retention()->mutable_holds()->rbegin()->set_expires_ms(clock_ms + 3'600'000);
  }

  int steps_of_replays() {
    int sum = 0;
    for (const auto& [run, count] : steps) sum += run == kSecond ? 0 : count - 1;  // The first is only a copy.
    return sum;
  }
};

TEST_F(ManyLostStepsTest, NoStretchIsComputedTwiceWhicheverStepsClientsRead) {
  for (const uint64_t step : {200, 110, 330, 60, 250, 160}) {
    read(step);
    restore_for(20);
  }
  restore_for(560);
  EXPECT_THAT(*unreadable, testing::IsEmpty());
  EXPECT_LE(steps_of_replays(), 400);
}

TEST_F(ManyLostStepsTest, AStepThatAClientReadsComesFromTheNearerEndAndFirst) {
  restore_for(5);
  read(350);
  for (int i = 0; i < 90 && unreadable->contains({kFirst, {350}}); ++i) restore_for(1);
  EXPECT_FALSE(unreadable->contains({kFirst, {350}}));
  EXPECT_LE(steps_of_replays(), 60);
}

TEST_F(ManyLostStepsTest, TheRunNeverPauses) { EXPECT_EQ(restore_for(300), 0); }

TEST_F(ManyLostStepsTest, AClientsReplayWaitsForTheLostStepsOnItsWay) {
  restore_for(5);
  ASSERT_EQ(ask(155).outcome(), pb::Reply::DONE);
  int seconds = 0;
  for (; !is_ready(155) && seconds < 300; ++seconds) restore_for(1);
  EXPECT_TRUE(is_ready(155));
  EXPECT_FALSE(unreadable->contains({kFirst, {140}}));
  EXPECT_LE(steps_of_replays(), 200);
}

TEST_F(ManyLostStepsTest, NoStepWithAnotherDigestIsStoredOnTheWay) {
  wrong_bits = 1;
  restore_for(100);
  EXPECT_EQ(unreadable->size(), 39);
}

TEST_F(ReplayListTest, ShortReplaysCannotHoldBackALongerOne) {
  ask(9960);
  for (uint64_t second = 0; second < 600 && !is_ready(9960); ++second) {
    ask(5, fmt::format("client {}", second));
    pass_seconds(1);
    for (pb::Hold& hold : *config.mutable_retention()->mutable_holds()) {
      if (hold.reason() == pb::Hold::PIN && hold.first() < 10) hold.set_expires_ms(clock_ms);
    }
  }
  EXPECT_TRUE(is_ready(9960));
}

TEST_F(ManyLostStepsTest, ThoseBeyondASpoiledStepComeBackFromTheOtherSide) {
  spoiled = {35};
  read(40);
  restore_for(1200);
  EXPECT_THAT(*unreadable, testing::IsEmpty());
  EXPECT_LE(steps_of_replays(), 800);
}

TEST_F(ManyLostStepsTest, ThoseBetweenTwoSpoiledStepsAreGivenUp) {
  spoiled = {35, 55};
  restore_for(1500);
  EXPECT_THAT(*unreadable, testing::ElementsAre(RunStep(kFirst, {40}), RunStep(kFirst, {50})));
  const int computed = steps_of_replays();
  restore_for(200);
  EXPECT_EQ(steps_of_replays(), computed);
}

TEST_F(ReplayListTest, AClientsReplayGoesAroundASpoiledStep) {
  keep({1000, 1100});
  spoiled = {1005};
  ask(1010);
  for (int i = 0; i < 400 && !is_ready(1010); ++i) {
    pass_seconds(1);
    take_inventory();
  }
  ASSERT_TRUE(is_ready(1010));
  EXPECT_NE(find_pin(config.retention(), find_replay(config, kFirst, {1010})->id(), {1010}, "ada"), nullptr);
  EXPECT_THAT(alert_texts(config), testing::ElementsAre(HasSubstr("Step 1010 of run first is in doubt")));
}

TEST_F(ReplayListTest, AClientsReplayHasItsStepRestoredIfTheOtherSideIsFarOff) {
  keep({100});
  spoiled = {5, 12};
  ask(20);
  ask(10);
  pass_seconds(150);
  const RunId holder = find_replay(config, kFirst, {20})->id();
  ASSERT_TRUE(is_being_restored(config, holder, {20}));
  unreadable->insert({holder, {20}});
  for (int i = 0; i < 400; ++i) {
    pass_seconds(1);
    take_inventory();
  }
  EXPECT_FALSE(is_ready(20));
  EXPECT_THAT(find_replay(config, kFirst, {10})->failure(), HasSubstr("recomputed from step 100"));
  EXPECT_EQ(find_replay(config, kFirst, {10})->replay().stage(), pb::Replay::FAILED);

  unreadable->clear();
  take_inventory({{{holder, {20}}, 2}});
  pass_seconds(40);
  EXPECT_TRUE(is_ready(20));
}

TEST_F(ReplayListTest, AnOwedStepComesFromTheOtherSideOfASpoiledOneHoweverFarOffThatIs) {
  disks = {.usable_bytes = 12 * bytes_of_a_step(0, 2), .used_share = 0.72, .tight = true};
  pass_seconds(100);
  *slots_of(*config.mutable_retention(), *find_run(config, kSecond)).add_unsigned_schedules() =
      hold_on_step(pb::Hold::KEPT, kSecond, {150}, 2);
  spoiled = {5};
  (*config.mutable_retention()->add_owed() = hold_on_step(pb::Hold::PIN, kSecond, {20}, 0)).set_expires_ms(UINT64_MAX);
  ASSERT_EQ(ask_for_owed(20).outcome(), pb::Reply::DONE);
  for (int i = 0; i < 3000; ++i) {
    pass_seconds(1);
    ASSERT_NE(find_replay(config, kSecond, {20}), nullptr);
    ASSERT_EQ(find_replay(config, kSecond, {20})->replay().stage(), pb::Replay::COMPUTING);
  }
  const RunId holder = find_replay(config, kSecond, {20})->id();
  const pb::Run* restoring = find_restoring_replay(config, holder, {20});
  ASSERT_NE(restoring, nullptr);
  EXPECT_EQ(restoring->replay().stage(), pb::Replay::FINISHED);
  take_inventory({{{holder, {20}}, 2}});
  const auto is_back = [&] { return run_storing(config, config.runs(1), {20}).has_replay(); };
  for (int i = 0; i < 100 && !is_back(); ++i) pass_seconds(1);
  EXPECT_TRUE(is_back());
}

TEST_F(ReplayListTest, NoReplayFailsForLackOfAPlaceToTryTheOtherSide) {
  spoiled = {2};
  constexpr uint64_t kEnd = 3 + 2 * kMaxRestoringReplays;
  for (uint64_t step = 3; step < kEnd; ++step) ASSERT_EQ(ask(step, std::to_string(step)).outcome(), pb::Reply::DONE);
  pass_seconds(5000);
  EXPECT_EQ(std::ranges::count_if(config.runs(), is_restoring), kMaxRestoringReplaysForClients);
  for (uint64_t step = 3; step < kEnd; ++step) {
    ASSERT_NE(find_replay(config, kFirst, {step}), nullptr) << step;
    EXPECT_EQ(find_replay(config, kFirst, {step})->replay().stage(), pb::Replay::COMPUTING) << step;
  }
}

TEST_F(ReplayListTest, AStepThatIsKeptAgainIsCalledLostOnlyAfterItHasBeenBack) {
  keep({100, 200});
  pb::Retention::KeptAgain& again = *config.mutable_retention()->add_kept_again();
  again.set_run(kFirst);
  again.add_steps(100);
  disks.full = true;
  *unreadable = {{kFirst, {100}}, {kFirst, {200}}};
  EXPECT_THAT(take_inventory().alerts[kFirst], testing::AllOf(HasSubstr("Kept step 200 of run first is lost:"),
                                                              HasSubstr("Kept step 100 of run first is not back yet")));
  unreadable->erase({kFirst, {100}});
  take_inventory({{{kFirst, {100}}, 2}});
  unreadable->insert({kFirst, {100}});
  EXPECT_THAT(take_inventory().alerts[kFirst], HasSubstr("Kept step 100 of run first is lost, like step 200"));
}

TEST_F(ReplayListTest, ASnapshotWaitsForTheRestorationOfItsOnlySource) {
  *unreadable = {{kFirst, {0}}};
  take_inventory();
  ASSERT_TRUE(is_being_restored(config, kFirst, {0}));
  EXPECT_EQ(ask(5, "").outcome(), pb::Reply::DONE);
}

TEST_F(ReplayListTest, AReplayWaitsForTheRestorationOfItsOnlySource) {
  ask(5);
  *unreadable = {{kFirst, {0}}};
  take_inventory();
  pass_seconds(2 * kWaitForSource.count());
  EXPECT_EQ(find_replay(config, kFirst, {5})->failure(), "");
  unreadable->clear();
  take_inventory({{{kFirst, {0}}, 2}});
  pass_seconds(60);
  EXPECT_TRUE(is_ready(5));
}

TEST_F(ReplayListTest, ALostSnapshotOfABranchWaitsForTheRestorationOfItsFirstStep) {
  branch_from(40);
  find_run(config, kBranch)->set_last_step(45);
  find_run(config, kSecond)->set_state(pb::Run::PAUSED);
  pass_seconds(10);
  *unreadable = {{kBranch, {40}}, {kBranch, {45}}};
  take_inventory();
  ASSERT_TRUE(is_being_restored(config, kBranch, {40}));
  pb::Command command;
  command.set_run(kBranch);
  command.mutable_replay()->mutable_pin()->set_step(45);
  command.mutable_replay()->set_is_unreadable(true);
  EXPECT_EQ(request_replay(config, inputs(), command).message(), "");
}

TEST_F(ReplayListTest, ReplaysOutlastALongOutage) {
  keep({6});
  *unreadable = {{kFirst, {6}}};
  branch_from(6);
  take_inventory();
  ask(3, "");
  ask(4);
  clock_ms += std::chrono::milliseconds(std::chrono::days(3)).count();
  pass_seconds(60);
  EXPECT_THAT(take_inventory().failed_branches, testing::IsEmpty());
  EXPECT_EQ(find_restoring_replay(config, kFirst, {6})->replay().stage(), pb::Replay::FINISHED);
  EXPECT_TRUE(is_ready(3));
  EXPECT_TRUE(is_ready(4));
}

TEST_F(ReplayListTest, ABranchFromStep0OutlastsItsParentBeforeItsCopy) {
  *unreadable = {{kFirst, {0}}};
  branch_from(0);
  take_inventory();
  delete_run(config, histories, kFirst);
  pass_seconds(60);
  EXPECT_THAT(take_inventory().failed_branches, testing::IsEmpty());
  EXPECT_TRUE(is_held(config, kFirst, {0}));
  EXPECT_TRUE(is_being_restored(config, kFirst, {0}));
}

TEST_F(ReplayListTest, AStepWithAnotherDigestIsNotRestored) {
  keep({6, 13});
  unreadable->insert({kFirst, {6}});
  take_inventory();
  wrong_bits = 1;
  pass_seconds(40);
  EXPECT_THAT(take_inventory().alerts[kFirst], HasSubstr("its replay failed"));
  for (const pb::Hold& hold : config.retention().holds()) EXPECT_NE(hold.reason(), pb::Hold::RESTORING);
}

TEST_F(ReplayListTest, AbsentServersGetTimeToReturnUnlessABranchWaits) {
  keep({6, 5000});
  *unreadable = {{kFirst, {6}}, {kFirst, {5000}}};
  silent = {"s1"};
  EXPECT_THAT(take_inventory().alerts[kFirst], testing::AllOf(HasSubstr("s1"), testing::Not(HasSubstr("lost"))));
  pass_seconds(170);
  branch_from(5000);
  take_inventory();
  EXPECT_TRUE(is_being_restored(config, kFirst, {5000}));
  EXPECT_FALSE(is_being_restored(config, kFirst, {6}));

  unreadable->erase({kFirst, {5000}});
  pass_seconds(10);
  take_inventory({{{kFirst, {5000}}, 2}});
  EXPECT_FALSE(is_being_restored(config, kFirst, {5000}));
  EXPECT_TRUE(is_being_restored(config, kFirst, {6}));
}

TEST_F(ReplayListTest, ABranchFailsOnlyWhenItsSourceIsCertainlyBeyondRecomputing) {
  branch_from(10'000);
  *unreadable = {{kFirst, {0}}, {kFirst, {10'000}}};
  silent = {"s1"};
  EXPECT_THAT(take_inventory().failed_branches, testing::IsEmpty());
  silent.clear();
  EXPECT_THAT(take_inventory().failed_branches, testing::ElementsAre(kBranch));
  EXPECT_THAT(find_run(config, kBranch)->failure(), HasSubstr("step 10000 of run first is lost"));
  EXPECT_TRUE(is_blocked(config, kFirst));
}

TEST_F(ReplayListTest, ABranchGetsItsFirstStepBackFromItsParent) {
  keep({40});
  branch_from(40);
  erase_holds(*config.mutable_retention(), [](const pb::Hold& hold) { return hold.branch() == kBranch; });
  unreadable->insert({kBranch, {40}});
  take_inventory();
  const pb::Run& replay = *find_restoring_replay(config, kBranch, {40});
  EXPECT_EQ(replay.replay().run(), kFirst);
  EXPECT_EQ(steps_to_replay(replay), 0);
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
