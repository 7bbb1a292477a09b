// The pure parts of retention: the policy and the disk planner.
#include <gmock/gmock.h>

#include <random>

#include "cluster/catalog/config_size.h"
#include "cluster/catalog/upgrade.h"
#include "cluster/catalog/view.h"
#include "cluster/retention/admission.h"
#include "cluster/retention/floor.h"
#include "cluster/retention/pins.h"
#include "cluster/retention/retention_policy.h"
#include "cluster/retention/room.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr RunId kRun = 7;
constexpr uint64_t kParticles = 999;

class RetentionPolicyTest : public testing::Test {
 protected:
  void start(uint64_t keep_every, uint64_t room_for_steps) {
    pb::Run& run = *config.add_runs();
    run.set_id(kRun);
    run.set_keep_every(keep_every);
    run.set_keep_bytes(room_for_steps * (kParticles + 1) * kPackedBytesPerParticle * 2);
    open_slots(config, run);
  }

  RetentionInputs inputs() const {
    const Step end = history_of(histories, kRun).end();
    return {config, histories, timing, 1000 * end.value, disks, end - std::min<uint64_t>(end.value, 45), end - 1};
  }

  // One step a second.
  void commit_up_to(uint64_t last) {
    for (uint64_t step = histories[kRun].end().value; step <= last; ++step) {
      pb::Commit commit;
      commit.set_step(step);
      commit.set_interval_s(1);
      commit.mutable_tally()->set_count(particles);
      histories[kRun].add(commit);
      report_disks();
      review_holds(*config.mutable_retention(), inputs());
    }
  }

  // What the held steps take if each has bases, or else follows the one before it. The newest has the shortest log.
  double steps_on_disk() const {
    double steps = kMinStepsOfRoomToAdvance - 1;
    for (Step step; step < history_of(histories, kRun).end(); step = step + 1) {
      const bool follows = step > Step{} && is_held(config, kRun, step - 1);
      if (is_held(config, kRun, step)) steps += follows ? kChangeBytesPerParticle / kPackedBytesPerParticle : 1;
    }
    return steps;
  }
  void report_disks() {
    if (!disks_report) return;
    disks.used_share = steps_on_disk() * bytes_of_steps(1) / static_cast<double>(disks.usable_bytes);
    disks.fullest_share = disks.used_share;
  }

  void set_room_for_steps(uint64_t steps) {
    disks.usable_bytes = steps * (kParticles + 1) * kPackedBytesPerParticle * 2;
  }

  static double bytes_of_steps(uint64_t steps) { return static_cast<double>(steps * bytes_of_a_step(kParticles, 2)); }

  // These two return whether it is granted.
  bool pin(uint64_t step, const std::string& owner) { return ask(step, 3600, owner, ""); }
  bool read(uint64_t step, const std::string& token) { return ask(step, 75, "", token); }
  // As for a step that an answer is to name.
  bool name(uint64_t step, const std::string& token) { return ask(step, token.empty() ? 51 : 75, "", token, true); }
  bool ask(uint64_t step, uint32_t seconds, const std::string& owner, const std::string& charged_to,
           bool may_be_owed = false) {
    pb::Command::Pin pin;
    pin.set_may_be_owed(may_be_owed);
    pin.set_step(step);
    pin.set_seconds(seconds);
    pin.set_owner(owner);
    pin.set_charged_to(charged_to);
    report_disks();
    return add_pin(*config.mutable_retention(), inputs(), config.runs(0), pin).empty();
  }

  bool is_promised(uint64_t step) const {
    return is_held(config, kRun, {step}) || is_owed(config.retention(), kRun, {step});
  }
  std::vector<uint64_t> kept() const { return kept_step_numbers(config, config.runs(0), histories); }

  pb::ClusterConfig config;
  Histories histories;
  Timing timing;
  DiskOutlook disks{.usable_bytes = 1 << 30};
  uint64_t particles = kParticles;
  bool disks_report = false;
};

TEST_F(RetentionPolicyTest, ThinsKeptStepsEvenlyAndSaysSo) {
  start(10, 6);
  commit_up_to(59);
  EXPECT_THAT(kept(), ElementsAre(0, 10, 20, 30, 40, 50));
  EXPECT_EQ(describe_thinning(config.retention(), config.runs(0)), "");
  commit_up_to(70);
  EXPECT_THAT(kept(), ElementsAre(0, 20, 40, 50, 60, 70));
  EXPECT_NE(describe_thinning(config.retention(), config.runs(0)), "");
  EXPECT_TRUE(is_held(config, kRun, {30}));  // A client may just have been told of it.
  commit_up_to(810);
  EXPECT_THAT(kept(), ElementsAre(0, 160, 320, 480, 640, 800));
  EXPECT_FALSE(is_held(config, kRun, {30}));
}

TEST_F(RetentionPolicyTest, ThousandsOfStepsAreKeptInALargePoolIfTheyFit) {
  for (int server = 0; server < 600; ++server) config.add_members();
  disks.usable_bytes = uint64_t{1} << 40;
  start(1, 0);
  commit_up_to(9000);
  thin_history(histories[kRun], config, kRun);
  EXPECT_EQ(kept().size(), 9001);
  EXPECT_EQ(histories[kRun].since({}).size(), 9001);
}

TEST_F(RetentionPolicyTest, OverTenThousandStepsAreKeptIfEveryMemberHasTheMemory) {
  disks.usable_bytes = uint64_t{1} << 40;
  start(1, 0);
  for (const auto& [megabytes, steps] : {std::pair(8000, 100'000), std::pair(1600, 50'000), std::pair(100, 10'000)}) {
    config.add_members()->mutable_server()->set_memory_bytes(uint64_t{1'000'000} * megabytes);
    EXPECT_EQ(kept_steps_that_fit(config.retention(), inputs(), config.runs(0), kParticles), steps);
  }
}

TEST_F(RetentionPolicyTest, AnOwedRecentStepLiesSecondsFromAStoredOneIfTheDisksHaveRoom) {
  constexpr uint64_t kStepsASecond = 20;
  start(0, 0);
  set_room_for_steps(28);
  disks_report = true;
  for (uint64_t now = 0; now < 90 * kStepsASecond; ++now) {
    pb::Commit commit;
    commit.set_step(now);
    commit.set_interval_s(1.0 / kStepsASecond);
    commit.mutable_tally()->set_count(particles);
    histories[kRun].add(commit);
    RetentionInputs given = inputs();
    given.clock_ms = 1000 * now / kStepsASecond;
    given.oldest_owed = {now - std::min(now, 45 * kStepsASecond)};
    review_holds(*config.mutable_retention(), given);
    if (now % 50 != 0) continue;
    report_disks();
    ASSERT_LE(disks.used_share, kReadersShare);
    for (uint64_t step = now - std::min(now, 35 * kStepsASecond), gap = 0; step <= now; ++step) {
      gap = is_held(config, kRun, {step}) ? 0 : gap + 1;
      ASSERT_LE(gap, 8 * kStepsASecond) << step << " at " << now;
    }
  }
}

// The largest run that `submit` accepts. Its logs keep the disks two thirds full, until something takes their room.
class WaypointTest : public RetentionPolicyTest {
 protected:
  WaypointTest() {
    start(0, 0);
    config.mutable_runs(0)->set_model("plummer");
    config.mutable_runs(0)->set_last_step(1999);
    const double needed = room_for_run(config.retention(), inputs(), config.runs(0), kParticles).needed;
    disks = {.usable_bytes = static_cast<uint64_t>(needed / kFullShare) + 1, .used_share = 0.66, .tight = true};
    disks.fullest_share = disks.used_share;
  }

  void pass_seconds(uint64_t seconds) {
    for (uint64_t left = 1000 * seconds / step_ms; left > 0; --left) {
      const uint64_t now = histories[kRun].end().value;
      pb::Commit commit;
      commit.set_step(now);
      commit.set_interval_s(static_cast<double>(step_ms) / 1000);
      commit.mutable_tally()->set_count(particles);
      histories[kRun].add(commit);
      RetentionInputs given = inputs();
      given.clock_ms = now * step_ms;
      given.oldest_owed = {now - std::min(now, 45'000 / step_ms)};
      review_holds(*config.mutable_retention(), given);
    }
  }

  // The most that must be recomputed for a step of the last 30 s.
  uint64_t longest_way_ms() const {
    const uint64_t newest = history_of(histories, kRun).newest().step();
    uint64_t longest = 0;
    for (uint64_t step = newest - std::min(newest, 30'000 / step_ms); step <= newest; ++step) {
      uint64_t way = 0;
      while (!is_held(config, kRun, {step - way}) && !is_held(config, kRun, {step + way})) ++way;
      longest = std::max(longest, way);
    }
    return longest * step_ms;
  }

  auto count_waypoints() const { return std::ranges::count_if(config.retention().holds(), is_waypoint); }

  uint64_t step_ms = 100;
};

class WaypointsAtEachPace : public WaypointTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(WaypointsAtEachPace, EveryShownStepLiesSecondsFromAStoredOne) {
  step_ms = GetParam();
  for (int round = 0; round < 30; ++round) {
    pass_seconds(3);
    ASSERT_LE(longest_way_ms(), 6000) << round;
    ASSERT_LE(count_waypoints(), 3);
  }
}
INSTANTIATE_TEST_SUITE_P(Milliseconds, WaypointsAtEachPace, testing::Values(50, 300, 1000));

TEST_F(WaypointTest, BriefPinsLeaveTheRoomOfTheReplayBesideTheServersMetadata) {
  pass_seconds(1);
  for (int server = 0; server < 3; ++server) config.add_members();
  for (uint64_t steps = 8; steps < 16; ++steps) {
    set_room_for_steps(steps);
    const RetentionInputs given = inputs();
    const double left = room_for_run(config.retention(), given, config.runs(0), kParticles).left / bytes_of_steps(1);
    const auto pins = static_cast<double>(PoolRoom(config.retention(), given).slots_for_latest(kRun));
    EXPECT_LE(1 + kMinStepsOfRoomToAdvance + kStepsOfRoomToRecompute + pins, left) << steps;
  }
}

TEST_F(WaypointTest, ASlowRunKeepsAllOfItsRecentSteps) {
  step_ms = 3000;
  pass_seconds(120);
  EXPECT_EQ(longest_way_ms(), 0);
}

TEST_F(WaypointTest, NoServerPromisesThatOneWillStay) {
  pass_seconds(100);
  PoolView view;
  view.config = std::make_shared<const pb::ClusterConfig>(config);
  view.histories = histories;
  view.selected = kRun;
  const auto oldest = std::ranges::find_if(config.retention().holds(), is_waypoint);
  ASSERT_NE(oldest, config.retention().holds().end());
  EXPECT_TRUE(view.is_held({oldest->first()}));
  EXPECT_EQ(view.available_for({oldest->first()}, Instant{}), Duration{});
}

TEST_F(WaypointTest, TheyGiveWayWhileAServerIsAwayOrTheDisksAreFull) {
  for (disks.servers = 0; disks.servers < 5; ++disks.servers) config.add_members();
  disks.usable_bytes = disks.usable_bytes * 6 / 5;  // For the servers' metadata.
  pass_seconds(40);
  EXPECT_EQ(count_waypoints(), 3);
  disks.servers = 4;
  pass_seconds(1);
  EXPECT_EQ(count_waypoints(), 1);
  disks.full = true;
  pass_seconds(1);
  EXPECT_EQ(count_waypoints(), 0);
  for (uint64_t step = 0; step < 420; ++step) EXPECT_TRUE(is_promised(step)) << step;
}

TEST_F(RetentionPolicyTest, KeptStepsAreCountedWithoutBeingListed) {
  start(3, 7);
  for (uint64_t step = 0; step < 400; ++step) {
    commit_up_to(step);
    if (step == 100) {
      const pb::Run before = config.runs(0);
      config.mutable_runs(0)->set_keep_every(5);
      begin_new_schedule(*config.mutable_retention(), before, *config.mutable_runs(0), {step + 1});
    }
    ASSERT_EQ(count_kept_steps(kept_ranges(config.retention(), config.runs(0)), {step + 1}), kept().size());
    ASSERT_EQ(newest_kept_step(kept_ranges(config.retention(), config.runs(0)), {step + 1}), Step{kept().back()});
  }
}

TEST_F(RetentionPolicyTest, ANewScheduleKeepsTheOldStepsAndBothAreThinned) {
  start(10, 8);
  commit_up_to(35);
  const pb::Run before = config.runs(0);
  config.mutable_runs(0)->set_keep_every(4);
  begin_new_schedule(*config.mutable_retention(), before, *config.mutable_runs(0), {36});
  commit_up_to(48);
  EXPECT_THAT(kept(), testing::UnorderedElementsAre(0, 10, 20, 30, 36, 40, 44, 48));
  commit_up_to(1030);
  EXPECT_THAT(kept(), testing::AllOf(testing::SizeIs(8), testing::Contains(0), testing::Contains(1024)));
}

TEST_F(RetentionPolicyTest, DisksThatAreCrowdedForAWhileCostOneKeptStepForEachNewOne) {
  start(10, 100);
  commit_up_to(95);
  disks.crowded = true;
  disks.used_share = 0.8;
  commit_up_to(115);
  EXPECT_EQ(kept().size(), 10);
}

TEST_F(RetentionPolicyTest, ARunGetsCheckpointsOnCrowdedDisks) {
  start(0, 0);
  disks.tight = disks.crowded = true;
  disks.used_share = 0.8;
  commit_up_to(700);
  EXPECT_THAT(steps_held_for(config, kRun, {pb::Hold::CHECKPOINT}, {701}), ElementsAre(Step{600}));
}

TEST_F(RetentionPolicyTest, TheHistoryIsBoundedEvenIfNoCheckpointIsEverCompleted) {
  start(0, 0);
  commit_up_to(12'000);
  thin_history(histories[kRun], config, kRun);
  EXPECT_LT(histories[kRun].since({}).size(), 5200);
}

TEST_F(RetentionPolicyTest, TightDisksShrinkTheWindowOnlyAfterItsPromisesHaveRunOut) {
  start(0, 0);
  commit_up_to(100);
  EXPECT_EQ(oldest_recent_step(config, kRun), Step{56});
  disks.tight = true;
  commit_up_to(144);
  EXPECT_TRUE(is_held(config, kRun, {100}));
  EXPECT_FALSE(is_held(config, kRun, {120}));
  commit_up_to(150);
  EXPECT_FALSE(is_held(config, kRun, {100}));
  EXPECT_EQ(oldest_recent_step(config, kRun), Step{149});  // One second is for a pin to arrive.
}

TEST_F(RetentionPolicyTest, RecentStepsThatDoNotFitAreOwedForTheirTime) {
  start(0, 0);
  commit_up_to(100);
  EXPECT_EQ(config.retention().owed_size(), 0);
  disks.tight = true;
  for (uint64_t now = 101; now <= 300; ++now) {
    disks.tight = now < 200;
    commit_up_to(now);
    for (uint64_t step = now - 44; step <= now; ++step) ASSERT_TRUE(is_promised(step)) << step << " at " << now;
    ASSERT_FALSE(is_promised(now - 50));
  }
  EXPECT_EQ(config.retention().owed_size(), 0);
}

TEST_F(RetentionPolicyTest, RecentStepsThatWerePromisedWhileTheRunWasSuspendedStayWhenItResumes) {
  start(0, 0);
  commit_up_to(100);
  config.mutable_runs(0)->set_suspended_at(101);
  review_holds(*config.mutable_retention(), inputs());
  config.mutable_runs(0)->clear_suspended_at();
  commit_up_to(140);
  EXPECT_TRUE(is_held(config, kRun, {60}));
  commit_up_to(150);
  EXPECT_FALSE(is_held(config, kRun, {60}));
}

TEST_F(RetentionPolicyTest, TheStepThatACutOffServerShowsIsOwedForAsLongAsItMayBeAskedFor) {
  start(0, 0);
  commit_up_to(100);
  owe_steps_that_absent_servers_show(*config.mutable_retention(), inputs(), config.runs(0).id());
  commit_up_to(150);
  EXPECT_TRUE(is_promised(99) && is_promised(100));
  commit_up_to(160);
  EXPECT_FALSE(is_promised(100));
}

TEST_F(RetentionPolicyTest, AStepThatWasNamedIsNeverRefusedAndTakesNoRoomThatIsNotThere) {
  start(0, 0);
  set_room_for_steps(20);
  disks_report = true;
  std::vector<uint64_t> named;
  for (uint64_t now = 12; now <= 600; now += 12) {
    commit_up_to(now);
    ASSERT_TRUE(name(named.emplace_back(now), ""));
    for (const uint64_t step : named) ASSERT_TRUE(is_promised(step) && name(step, "greedy")) << step << " at " << now;
    EXPECT_LE(steps_on_disk(), kFullShare * 20);
  }
  EXPECT_FALSE(name(13, "greedy"));
  commit_up_to(700);
  EXPECT_FALSE(is_promised(12));
}

TEST_F(RetentionPolicyTest, TheFirstPromisesOfAFastRunAndItsKeptStepsCrowdNoDisk) {
  timing.retention = 1000s;
  start(40, 0);
  set_room_for_steps(43);
  for (uint64_t step = 0; step < 900; ++step) {
    pb::Commit commit;
    commit.set_step(step);
    commit.set_interval_s(0.5);
    commit.mutable_tally()->set_count(particles);
    histories[kRun].add(commit);
    RetentionInputs given = inputs();
    given.oldest_owed = {};
    review_holds(*config.mutable_retention(), given);
  }
  EXPECT_LE(steps_on_disk(), kReadersShare * 43 - kMinServedSteps);
}

TEST_F(RetentionPolicyTest, LatestKeepsItsPaceWithRoomForTwoSteps) {
  start(0, 0);
  set_room_for_steps(10);
  disks_report = true;
  for (uint64_t now = 12; now <= 300; now += 12) {
    commit_up_to(now);
    ASSERT_TRUE(name(now, "") && find_pin(config.retention(), kRun, {now}, ""));
    if (now < 60) continue;
    EXPECT_TRUE(is_held(config, kRun, {now - 12}));
    EXPECT_FALSE(is_held(config, kRun, {now - 24}));
    EXPECT_TRUE(is_promised(now - 24) && is_promised(now - 48));
  }
}

TEST_F(RetentionPolicyTest, ReadersGetNoRoomThatTheRunNeedsToAdvance) {
  start(0, 0);
  set_room_for_steps(7);
  disks.tight = disks_report = true;
  commit_up_to(50);
  EXPECT_TRUE(name(50, "") && is_owed(config.retention(), kRun, {50}));
  EXPECT_EQ(find_pin(config.retention(), kRun, {50}, ""), nullptr);

  const auto can_recompute = [&](double stored_steps) {
    disks.used_share = stored_steps * bytes_of_steps(1) / static_cast<double>(disks.usable_bytes);
    const RetentionInputs given = inputs();
    return PoolRoom(config.retention(), given).has_room_to_recompute(kRun);
  };
  EXPECT_TRUE(can_recompute(steps_on_disk()));  // Beside the shortest logs.
  set_room_for_steps(5);
  EXPECT_FALSE(can_recompute(steps_on_disk()));
  const double with_no_step_under_way = steps_on_disk() - 0.25;
  EXPECT_FALSE(can_recompute(with_no_step_under_way));
  config.mutable_runs(0)->set_state(pb::Run::PAUSED);
  EXPECT_TRUE(can_recompute(with_no_step_under_way));
}

TEST_F(RetentionPolicyTest, FullDisksCostKeptStepsOnlyIfTheRunWantsToGoOn) {
  start(10, 100);
  commit_up_to(115);
  disks.stuck = true;
  disks.excess_bytes = 2 * bytes_of_steps(1);
  for (const pb::Run::State state : {pb::Run::PAUSED, pb::Run::STOPPED, pb::Run::RUNNING}) {
    config.mutable_runs(0)->set_state(state);
    review_holds(*config.mutable_retention(), inputs());
    EXPECT_EQ(kept().size(), state == pb::Run::RUNNING ? 9 : 12);
  }
}

TEST_F(RetentionPolicyTest, ADeletedRunIsNotThinned) {
  start(10, 6);
  commit_up_to(59);
  config.mutable_runs(0)->set_hidden(true);
  commit_up_to(60);  // It was under way.
  EXPECT_THAT(kept(), testing::IsSupersetOf({0, 10, 20, 30, 40, 50}));
}

TEST_F(RetentionPolicyTest, AStoppedRunIsThinnedOnlyOnceItIsResumed) {
  start(10, 6);
  commit_up_to(59);
  config.mutable_runs(0)->set_state(pb::Run::STOPPED);
  commit_up_to(60);  // It was under way.
  EXPECT_THAT(kept(), ElementsAre(0, 10, 20, 30, 40, 50, 60));
  config.mutable_runs(0)->set_state(pb::Run::RUNNING);
  commit_up_to(61);
  EXPECT_THAT(kept(), ElementsAre(0, 20, 30, 40, 50, 60));
}

TEST_F(RetentionPolicyTest, StepsThatWereUnderWayWhenTheDisksFilledPushOutNoKeptStep) {
  start(1, 0);
  commit_up_to(100);
  set_room_for_steps(4);
  disks = {.usable_bytes = disks.usable_bytes, .used_share = 3, .tight = true, .crowded = true, .full = true};
  commit_up_to(102);
  EXPECT_EQ(kept().size(), 103);
}

TEST_F(RetentionPolicyTest, EveryKeptStepThatAStatusHasListedIsPromisedForItsTime) {
  start(1, 0);
  set_room_for_steps(30);
  std::map<uint64_t, uint64_t> last_listed;
  for (uint64_t now = 0; now <= 400; ++now) {
    commit_up_to(now);
    for (const uint64_t step : kept()) last_listed[step] = now;
    for (const auto& [step, then] : last_listed) {
      if (now - then > 44 && now - then < 60) continue;
      ASSERT_EQ(is_promised(step), now - then <= 44) << step << " at " << now;
    }
    ASSERT_LT(config.retention().owed_size(), 16);
  }
}

TEST_F(RetentionPolicyTest, NoKeptStepGoesIfAllOfThemCouldNotMakeRoom) {
  start(10, 100);
  commit_up_to(115);
  disks.stuck = true;
  disks.excess_bytes = bytes_of_steps(12);
  review_holds(*config.mutable_retention(), inputs());
  EXPECT_EQ(kept().size(), 12);
}

TEST_F(RetentionPolicyTest, NoMoreKeptStepsGoUntilADropHasLedToACommit) {
  start(10, 100);
  commit_up_to(115);
  disks.stuck = true;
  disks.excess_bytes = bytes_of_steps(1) / 2;
  for (int wait = 0; wait < 5; ++wait) review_holds(*config.mutable_retention(), inputs());
  EXPECT_EQ(kept().size(), 11);
  commit_up_to(116);
  EXPECT_EQ(kept().size(), 10);
}

TEST_F(RetentionPolicyTest, AnUpgradeHoldsExactlyTheStepsThatTheOldVersionKept) {
  const std::vector<uint64_t> old_steps{7, 14, 21, 28, 35, 39, 50, 60};
  for (const uint64_t keep_every : {10, 0}) {
    config.Clear();
    start(keep_every, 2);
    commit_up_to(61);
    config.clear_retention();
    config.mutable_legacy_kept()->Add(old_steps.begin(), old_steps.end());
    config = upgrade_config(config, {61});
    disks.crowded = true;
    disks.used_share = 0.8;
    review_holds(*config.mutable_retention(), inputs());
    EXPECT_EQ(kept(), old_steps);
  }
}

TEST_F(RetentionPolicyTest, AnUpgradeWantsExactlyTheStepsThatTheListedHoldsCovered) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    config.Clear();
    pb::Run& run = *config.add_runs();
    run.set_id(kRun);
    run.set_keep_every(random() % 4);
    run.set_hidden(random() % 4 == 0);
    std::vector<pb::Hold> listed;
    if (random() % 4 > 0) listed.push_back(hold_on_step(pb::Hold::INITIAL, kRun, {0}, 2));
    if (!run.hidden()) listed.push_back(hold_on_steps(pb::Hold::RECENT, kRun, {{90}, {95}}, 0));
    for (uint64_t left = random() % 4; left > 0; --left) {
      StepRange range{{random() % 2 == 0 ? 0 : random() % 60}};
      range.stride = trial % 2 == 0 ? std::max<uint64_t>(run.keep_every(), 1) << random() % 3 : 1 + random() % 9;
      if (run.hidden() || random() % 2 == 0) range.last = range.first + random() % 50;
      listed.push_back(hold_on_steps(pb::Hold::KEPT, kRun, range, 2));
    }
    config.mutable_retention()->mutable_holds()->Add(listed.begin(), listed.end());
    config = upgrade_config(upgrade_config(config, {}), {});
    ASSERT_EQ(config.retention().holds_size(), 0);
    for (Step step; step < Step{150}; step = step + 1) {
      const auto covered_it = [&](const pb::Hold& hold) { return range_of(hold).contains(step); };
      ASSERT_EQ(is_held(config, kRun, step), std::ranges::any_of(listed, covered_it)) << trial << " " << step.value;
    }
  }
}

TEST_F(RetentionPolicyTest, AFinishedRunNeedsNoEntryAndGoesOnFromItsLastStep) {
  start(10, 0);
  pb::Run& run = *config.mutable_runs(0);
  run.set_last_step(105);
  commit_up_to(105);
  slots_of(*config.mutable_retention(), run).clear_first_step_awaits_copies();
  run.set_suspended_at(106);
  RetentionInputs later = inputs();
  for (int review = 0; review < 2; ++review, later.clock_ms += 60'000) review_holds(*config.mutable_retention(), later);
  EXPECT_EQ(config.retention().slots_size() + config.retention().holds_size(), 0);
  for (const bool is_extended : {false, true}) {
    if (is_extended) wake_run(config, run);
    for (uint64_t step = 0; step <= 105; ++step)
      EXPECT_EQ(is_held(config, kRun, {step}), step % 10 == 0 || step == 105);
    EXPECT_EQ(is_held(config, kRun, {106}), is_extended);
  }
}

TEST_F(RetentionPolicyTest, KeptStepsDoNotGiveWayToPins) {
  start(10, 100);
  set_room_for_steps(100);
  commit_up_to(95);
  for (uint64_t step = 71; step < 90; ++step) ASSERT_TRUE(pin(step, "ada"));
  disks = {.usable_bytes = disks.usable_bytes, .used_share = 0.8, .tight = true, .crowded = true};
  commit_up_to(115);
  EXPECT_EQ(kept().size(), 12);

  disks.full = disks.stuck = true;
  disks.excess_bytes = bytes_of_steps(1);
  commit_up_to(116);
  EXPECT_EQ(kept().size(), 12);
  EXPECT_FALSE(pin(71, "ada"));
  EXPECT_TRUE(is_held(config, kRun, {71}));
}

TEST_F(RetentionPolicyTest, KeptStepsDoNotGiveWayToAReplay) {
  start(10, 100);
  set_room_for_steps(30);
  commit_up_to(5);
  const uint64_t fit = kept_steps_that_fit(config.retention(), inputs(), config.runs(0), kParticles);
  pb::Run& replay = *config.add_runs();
  replay.set_id(kRun + 1);
  replay.set_suspended_at(0);
  replay.mutable_replay()->set_run(kRun);
  open_slots(config, replay, kParticles);
  commit_up_to(10 * (fit - 1));
  EXPECT_EQ(kept().size(), fit);
}

TEST_F(RetentionPolicyTest, PinsGetOnlyTheRoomThatKeptStepsWillNotNeed) {
  start(10, 100);
  set_room_for_steps(50);
  int granted = 0;
  for (uint64_t step = 11; step < 20; ++step) {
    commit_up_to(step);
    granted += pin(step, "ada");
  }
  // Of the 42.5 steps that may be used, 22.5 are for the kept steps and the checkpoint to come, 9.2 for the run's logs,
  // and 3 for readers.
  EXPECT_EQ(granted, 7);
  EXPECT_TRUE(pin(11, "ada"));
  EXPECT_TRUE(pin(0, "ada"));  // The first step stays anyway.
}

TEST_F(RetentionPolicyTest, APinThatGivesUpItsPlaceKeepsItsRoomUntilItEnds) {
  start(10, 100);
  set_room_for_steps(50);
  commit_up_to(11);
  ASSERT_TRUE(ask(11, 60, "ada", ""));
  pb::Command::Unpin unpin;
  unpin.set_owner("ada");
  unpin.set_is_ending(true);
  remove_pins(*config.mutable_retention(), inputs(), kRun, unpin);
  for (uint64_t step = 12; step < 20; ++step) {
    commit_up_to(step);
    pin(step, "grace");
  }
  EXPECT_FALSE(pin(19, "grace"));
  EXPECT_TRUE(ask(11, 60, "ada", ""));
}

TEST_F(RetentionPolicyTest, OneCrowdedDiskAndAFewServedStepsKeepNoPinOut) {
  start(0, 0);
  set_room_for_steps(900);
  commit_up_to(40);
  for (uint64_t step = 20; step < 35; ++step) ASSERT_TRUE(read(step, "visitor"));
  disks.used_share = 0.6;
  disks.fullest_share = kFullShare - 0.001;
  EXPECT_FALSE(read(39, "visitor"));
  EXPECT_TRUE(pin(40, "ada"));
}

TEST_F(RetentionPolicyTest, ARunNeedsRoomToRecomputeAStepAfterTheLossOfAMachine) {
  start(0, 0);
  config.mutable_runs(0)->set_last_step(100);
  disks.share_at_risk = 1.0 / 3;
  const double needed = room_for_run(config.retention(), inputs(), config.runs(0), kParticles).needed;
  const double steps_left = needed * 2 / 3 / static_cast<double>(bytes_of_a_step(kParticles, 2));
  EXPECT_GE(steps_left + 1e-9, 1 + kMinStepsOfRoomToAdvance + kStepsOfRoomToRecompute);
}

// Seven disks of 100 steps each, of which `present` take part and hold `used` steps each.
class KeptStepsAndAbsentServersTest : public RetentionPolicyTest {
 protected:
  KeptStepsAndAbsentServersTest() {
    for (size_t i = 0; i < sizes.size(); ++i) config.add_members();
  }

  void run_for(uint64_t seconds, ServerId present, uint64_t used) {
    for (const uint64_t end = histories[kRun].end().value + seconds; histories[kRun].end().value < end;) {
      std::map<ServerId, std::string> machines;
      for (ServerId server = 1; server <= present; ++server) {
        machines[server] = std::to_string(server);
        pb::DiskReport report;
        report.set_server(server);
        report.set_used_bytes(used * bytes_of_a_step(kParticles, 2));
        report.set_usable_bytes(sizes[server - 1] * bytes_of_a_step(kParticles, 2));
        planner->take(report);
      }
      planner->review(machines, sizes.size(), Instant(std::chrono::seconds(histories[kRun].end().value)),
                      [&](const std::set<ServerId>& without) { return without.size() + 2 <= present; });
      disks = planner->outlook();
      commit_up_to(histories[kRun].end().value);
    }
  }
  bool is_thinned() const { return !describe_thinning(config.retention(), config.runs(0)).empty(); }

  std::vector<uint64_t> sizes = std::vector<uint64_t>(7, 100);
  std::optional<DiskPlanner> planner{45s};
};

TEST_F(KeptStepsAndAbsentServersTest, CrowdedDisksCostAKeptStepOnlyIfTheyStaySo) {
  start(5, 0);
  run_for(300, 7, 50);
  run_for(60, 4, 84);
  run_for(10, 7, 50);
  planner.emplace(45s);  // A new leader.
  run_for(60, 4, 84);
  EXPECT_FALSE(is_thinned());
  run_for(40, 4, 84);
  EXPECT_TRUE(is_thinned());
}

TEST_F(KeptStepsAndAbsentServersTest, AbsencesThatFollowEachOtherCountOnlyWhileRoomIsLacking) {
  start(5, 0);
  run_for(300, 7, 50);
  run_for(80, 6, 50);
  run_for(30, 4, 84);
  EXPECT_FALSE(is_thinned());
}

TEST_F(KeptStepsAndAbsentServersTest, FullDisksCostNoKeptStepWhileTheOthersHaveRoom) {
  sizes = {55, 55, 55, 200, 200, 200, 200};
  start(5, 0);
  run_for(300, 7, 50);
  EXPECT_FALSE(is_thinned());
}

TEST_F(KeptStepsAndAbsentServersTest, ANewLeaderKeepsNoMoreThanTheLastOneHadRoomFor) {
  start(1, 0);
  run_for(400, 7, 50);
  const size_t at_the_limit = kept().size();
  for (int leader = 0; leader < 3; ++leader) {
    planner.emplace(45s);
    run_for(60, 6, 50);
  }
  EXPECT_EQ(kept().size(), at_the_limit);
}

TEST_F(KeptStepsAndAbsentServersTest, LargeDisksThatAreAwayCostAKeptStepOnlyIfTheyStayAway) {
  sizes = {20, 20, 20, 20, 500, 500, 500};
  start(2, 0);
  run_for(300, 7, 5);
  run_for(40, 4, 5);
  planner.emplace(45s);
  run_for(40, 4, 5);
  EXPECT_FALSE(is_thinned());
  run_for(40, 4, 5);
  EXPECT_TRUE(is_thinned());
}

TEST_F(RetentionPolicyTest, OneTokenCannotTakeAllTheRoomForReaders) {
  start(0, 0);
  set_room_for_steps(30);
  int granted = 0;
  for (uint64_t step = 1; step <= 30; ++step) {
    commit_up_to(step);
    granted += read(step, "greedy");
  }
  EXPECT_THAT(granted, testing::AllOf(testing::Gt(1), testing::Le(7)));
  EXPECT_TRUE(read(30, "modest"));
  commit_up_to(31);
  EXPECT_TRUE(read(31, ""));
}

TEST_F(RetentionPolicyTest, PinsOnAnIdlePoolLeaveRoomForTheNextRun) {
  start(0, 0);
  config.mutable_runs(0)->set_last_step(40);
  set_room_for_steps(50);
  commit_up_to(40);
  int granted = 0;
  for (uint64_t step = 1; step < 33; ++step) granted += pin(step, "ada") ? 1 : 0;
  EXPECT_GE(granted, 1);
  EXPECT_LE(granted, (kFullShare - kLastingShare) * 50 - kStepsOfRoomToAdvance);
}

TEST_F(RetentionPolicyTest, ARunThatPinsWouldStallIsRefusedAndThePinsRunOut) {
  start(0, 0);
  config.mutable_runs(0)->set_last_step(40);
  set_room_for_steps(100);
  commit_up_to(40);
  for (uint64_t step = 1; step <= 20; ++step) ASSERT_TRUE(pin(step, "ada"));
  pb::Run large;
  large.set_id(kRun + 1);
  const auto admit = [&] { return admit_run(*config.mutable_retention(), inputs(), large, 8 * kParticles); };
  EXPECT_THAT(admit(), testing::HasSubstr("end within 62 min"));
  review_holds(*config.mutable_retention(), inputs());
  for (uint64_t step = 1; step <= 20; ++step) EXPECT_FALSE(pin(step, "ada"));
  erase_holds(*config.mutable_retention(), is_clients_pin);
  EXPECT_EQ(admit(), "");
}

TEST_F(RetentionPolicyTest, ASubmittersRecentStepsStayWithinItsLimit) {
  start(0, 0);
  config.mutable_runs(0)->set_submitter("ada");
  config.mutable_runs(0)->set_last_step(1000);
  pb::AccessRecord record;
  record.mutable_submitter()->set_disk_bytes(static_cast<uint64_t>(bytes_of_steps(5)));
  pb::SignedRecord sealed;
  sealed.set_record(record.SerializeAsString());
  (*config.mutable_notes())["token/ada"] = sealed.SerializeAsString();
  for (uint64_t step = 1; step <= 200; ++step) {
    commit_up_to(step);
    ASSERT_LE(steps_on_disk(), 5.1) << step;
  }
}

TEST_F(RetentionPolicyTest, RecentStepsInWhichAllParticlesMigrateCountAsWholeSteps) {
  start(0, 0);
  set_room_for_steps(40);
  const auto has_room_after = [&](uint64_t migrants) {
    for (int i = 0; i < 50; ++i) {
      pb::Commit commit;
      commit.set_step(histories[kRun].end().value);
      commit.set_interval_s(1);
      commit.mutable_tally()->set_count(kParticles);
      commit.mutable_costs()->set_migrants(migrants);
      histories[kRun].add(commit);
      review_holds(*config.mutable_retention(), inputs());
    }
    return !config.retention().lacks_recent_steps();
  };
  EXPECT_TRUE(has_room_after(0));
  EXPECT_FALSE(has_room_after(kParticles));
}

class AdmissionTest : public RetentionPolicyTest {
 protected:
  static pb::Run from_a_file(RunId id, std::optional<uint64_t> last_step) {
    pb::Run run;
    run.set_id(id);
    run.set_suspended_at(0);
    if (last_step) run.set_last_step(*last_step);
    return run;
  }
  bool admits(const pb::Run& run) { return admit_run(*config.mutable_retention(), inputs(), run, kParticles).empty(); }
  bool announce(RunId id, bool renews = false) {
    pb::Command command;
    command.set_expect_run(id);
    command.set_particles(kParticles);
    command.set_renews_upload(renews);
    *command.mutable_expected_settings() = from_a_file(id, 10);
    return expect_upload(*config.mutable_retention(), inputs(), command).empty();
  }
  void set_room_for_copies(double copies) {
    disks.usable_bytes = static_cast<uint64_t>(copies * bytes_of_steps(1) / 2 / kFullShare);
  }
};

TEST_F(AdmissionTest, ANewRunDoesNotGetTheRoomInWhichAnotherRecomputesItsSteps) {
  start(0, 0);
  commit_up_to(1);
  const double needed = room_for_run(config.retention(), inputs(), config.runs(0), kParticles).needed;
  disks.usable_bytes = static_cast<uint64_t>((needed + bytes_of_steps(1)) / kFullShare);
  EXPECT_FALSE(admits(from_a_file(1, 0)));
  EXPECT_EQ(admit_run(*config.mutable_retention(), inputs(), from_a_file(1, 0), kParticles, kRun), "");
  disks.usable_bytes += static_cast<uint64_t>(bytes_of_steps(1));
  EXPECT_TRUE(admits(from_a_file(1, 0)));
}

TEST_F(AdmissionTest, ALongRunNeedsRoomForThreeCopiesOfItsFirstStepAndOfACheckpoint) {
  set_room_for_copies(10.5);
  EXPECT_TRUE(admits(from_a_file(1, 10)));
  EXPECT_FALSE(admits(from_a_file(1, std::nullopt)));
  set_room_for_copies(19.5);
  EXPECT_FALSE(admits(from_a_file(1, std::nullopt)));
  set_room_for_copies(20.5);
  EXPECT_TRUE(admits(from_a_file(1, std::nullopt)));
}

TEST_F(AdmissionTest, ARunThatWaitsForItsTurnCounts) {
  set_room_for_copies(12.5);
  open_slots(config, *config.add_runs() = from_a_file(1, 10), kParticles);
  EXPECT_FALSE(admits(from_a_file(2, 10)));
  set_room_for_copies(13.5);
  EXPECT_TRUE(admits(from_a_file(2, 10)));
}

TEST_F(AdmissionTest, TheUploadThatHasBeenSilentLongestGivesWayToANewRun) {
  set_room_for_copies(11.5);
  for (const RunId id : {1, 2, 3}) EXPECT_TRUE(announce(id));
  EXPECT_FALSE(announce(1, true));
  EXPECT_TRUE(announce(2, true));
  EXPECT_TRUE(announce(3, true));
}

TEST_F(AdmissionTest, AFifthUploadWaitsUntilAnotherHasBeenAbandoned) {
  start(0, 0);
  for (const RunId id : {11, 12, 13, 14}) ASSERT_TRUE(announce(id));
  for (uint64_t minute = 1; minute <= 4; ++minute) {
    EXPECT_FALSE(announce(15)) << minute;
    commit_up_to(minute < 4 ? 50 * minute : 240);
    for (const RunId id : {11, 13, 14}) ASSERT_TRUE(announce(id, true));
  }
  EXPECT_TRUE(announce(15));
  EXPECT_FALSE(announce(12, true));
  EXPECT_TRUE(announce(11, true));
}

TEST_F(AdmissionTest, AnUploadLastsOnlyWhileItIsRenewed) {
  start(0, 0);
  ASSERT_TRUE(announce(1) && announce(2));
  for (uint64_t minute = 1; minute <= 20; ++minute) {
    commit_up_to(60 * minute);
    ASSERT_TRUE(announce(1, true));
  }
  EXPECT_FALSE(announce(2, true));
}

TEST_F(AdmissionTest, ARunThatWaitsForRoomEndsUploadsBeforeItDropsKeptSteps) {
  start(10, 100);
  commit_up_to(115);
  ASSERT_TRUE(announce(1));
  disks.stuck = true;
  disks.excess_bytes = bytes_of_steps(1);
  review_holds(*config.mutable_retention(), inputs());
  EXPECT_EQ(kept().size(), 12);
  EXPECT_FALSE(announce(1, true));
}

TEST_F(RetentionPolicyTest, VisitorsGiveWayToLatestAndTogetherTheyStayWithinTheirRoom) {
  start(0, 0);
  set_room_for_steps(40);
  disks_report = true;
  std::set<uint64_t> visited;
  size_t most_visited = 0;
  for (uint64_t now = 12; now <= 900; now += 12) {
    commit_up_to(now);
    EXPECT_TRUE(read(now, "")) << "`latest` could not move on to step " << now;
    // No visitor ever leaves.
    std::erase_if(visited, [&](uint64_t step) { return !read(step, fmt::format("visitor {}", step)); });
    visited.insert(now);
    most_visited = std::max(most_visited, visited.size());
    EXPECT_LE(steps_on_disk(), kFullShare * 40 - kStepsOfRoomToRecompute);
  }
  EXPECT_THAT(most_visited, testing::AllOf(testing::Ge(10U), testing::Le(40U)));
  EXPECT_TRUE(visited.contains(900 - 5 * 12)) << "the oldest steps must be the ones that go";
}

TEST_F(RetentionPolicyTest, LatestKeepsItsPaceOnDisksWithRoomForElevenSteps) {
  start(0, 0);
  set_room_for_steps(14);
  for (uint64_t now = 11; now <= 900; now += 11 + now % 2) {
    commit_up_to(now);
    ASSERT_TRUE(ask(now, kShortestPinForLatest.count(), "", "")) << "`latest` could not move on to step " << now;
  }
}

TEST_F(RetentionPolicyTest, LatestMovesToTheNewestStepOfARunThatWaitsForRoom) {
  start(0, 0);
  disks.tight = disks.crowded = disks.full = true;
  commit_up_to(100);
  EXPECT_TRUE(read(100, ""));
}

TEST_F(RetentionPolicyTest, VisitorsGetNoMoreStepsOnceTheFullestDisksHaveNoRoom) {
  start(0, 0);
  set_room_for_steps(1000);
  commit_up_to(40);
  disks.used_share = 0.3;
  for (uint64_t step = 1; step <= 20; ++step) ASSERT_TRUE(read(step, std::to_string(step)));
  disks.fullest_share = kFullShare;
  EXPECT_FALSE(read(21, "ada"));
}

TEST_F(RetentionPolicyTest, AVisitedStepThatIsOnlyOwedStaysUntilItsRoomIsNeeded) {
  start(0, 0);
  set_room_for_steps(50);
  commit_up_to(40);
  const auto visit_until = [&](uint64_t now) {
    for (uint64_t step = 1; step <= 30; ++step) ASSERT_TRUE(name(step, std::to_string(step)));
    commit_up_to(now);
  };
  visit_until(50);
  disks.used_share = 0.57;
  disks.fullest_share = 0.8;
  for (uint64_t now = 80; now <= 200; now += 30) visit_until(now);
  for (uint64_t step = 1; step <= 30; ++step) EXPECT_TRUE(is_held(config, kRun, {step})) << step;
  disks.fullest_share = 0.82;
  visit_until(203);
  for (uint64_t step = 1; step <= 30; ++step) EXPECT_EQ(is_held(config, kRun, {step}), step != 1) << step;
  EXPECT_TRUE(is_promised(1));
}

TEST_F(RetentionPolicyTest, TheReserveForLatestDoesNotLowerTheShareUpToWhichVisitorsAreServed) {
  start(0, 0);
  set_room_for_steps(100);
  commit_up_to(40);
  disks.used_share = disks.fullest_share = kReadersShare - 0.03;
  EXPECT_TRUE(read(21, "ada"));
}

TEST_F(RetentionPolicyTest, ThePoolGrantsNoMorePinsThanSurviveARevocation) {
  start(0, 0);
  commit_up_to(40);
  ASSERT_TRUE(pin(1, "ada"));
  const auto pin_in_other_run = [&](uint64_t step, const std::string& owner) {
    (*config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::PIN, kRun + 1, {step}, 2)).set_owner(owner);
  };
  for (uint64_t step = 0; step < kMaxPinsOfAnOwner; ++step) pin_in_other_run(step, "grace");
  EXPECT_FALSE(pin(2, "grace"));
  while (config.retention().holds_size() < kMaxHolds / 4) pin_in_other_run(0, "crowd");
  EXPECT_FALSE(pin(2, "ada"));
  EXPECT_TRUE(pin(1, "ada"));
  EXPECT_TRUE(read(2, "ada"));
}

TEST_F(RetentionPolicyTest, ALargeRunHasAsManyPinsAsTheDisksHaveRoomFor) {
  disks.usable_bytes = uint64_t{1} << 50;
  particles = kMaxPinnedParticles;
  start(0, 0);
  for (uint64_t step = 1; step <= 3 * kMaxPinsOfALargeRun; ++step) {
    commit_up_to(step);
    ASSERT_TRUE(pin(step, fmt::format("token {}", step % 10))) << step;
  }
}

TEST_F(RetentionPolicyTest, AReleaseThatMayBeLateLeavesItsStepOwedInAListThatStaysShort) {
  start(0, 0);
  const auto pin_and_release = [&](uint64_t step, bool may_be_late) {
    commit_up_to(step);
    ASSERT_TRUE(pin(step, "ada"));
    pb::Command::Unpin release;
    release.set_step(step);
    release.set_owner("ada");
    release.set_may_be_late(may_be_late);
    remove_pins(*config.mutable_retention(), inputs(), kRun, release);
  };
  pin_and_release(1, false);
  for (uint64_t step = 3; step <= 3000; step += 3) pin_and_release(step, true);
  commit_up_to(3600);
  EXPECT_FALSE(is_promised(1));
  EXPECT_FALSE(is_held(config, kRun, {3}));
  for (uint64_t step = 3; step <= 3000; step += 3) ASSERT_TRUE(is_promised(step)) << step;
  EXPECT_LE(config.retention().owed_size(), kMaxOwedAfterReleases);
  commit_up_to(6700);
  EXPECT_EQ(config.retention().owed_size(), 0);
}

TEST_F(RetentionPolicyTest, OneTokenGetsAQuarterOfTheBriefPins) {
  start(0, 0);
  commit_up_to(1);
  pb::Hold& every_step = *config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::BRANCH, kRun, {}, 2);
  every_step.clear_last();
  commit_up_to(kMaxPinsOfASmallRun);
  uint64_t granted = 0;
  for (uint64_t step = 1; step <= kMaxPinsOfASmallRun / 2; ++step) granted += read(step, "greedy");
  EXPECT_EQ(granted, kMaxPinsOfASmallRun / 4);
  EXPECT_TRUE(read(kMaxPinsOfASmallRun, "modest"));
}

TEST_F(RetentionPolicyTest, FastThinningOnSmallDisksEndsTheNoticeAfterItsPromisesHaveRunOut) {
  start(1, 0);
  commit_up_to(5);
  set_room_for_steps(30);
  disks.tight = true;
  commit_up_to(40);
  EXPECT_TRUE(is_held(config, kRun, {5}));
  EXPECT_FALSE(is_held(config, kRun, {7}));
  commit_up_to(52);
  EXPECT_FALSE(is_held(config, kRun, {5}));
}

TEST(DiskPlanner, RelievesAFewFullServersAndWaitsForMany) {
  DiskPlanner planner(45s);
  const std::map<ServerId, std::string> machines{{1, "a"}, {2, "b"}, {3, "c"}, {4, "d"}, {5, "e"}};
  const auto fill = [&](ServerId server, uint64_t per_cent, Instant now) {
    pb::DiskReport report;
    report.set_server(server);
    report.set_used_bytes(per_cent);
    report.set_usable_bytes(100);
    planner.take(report);
    planner.review(machines, machines.size(), now);
  };
  fill(1, 90, 0s);
  EXPECT_TRUE(planner.is_relieved(1));
  EXPECT_FALSE(planner.outlook().full);
  fill(2, 90, 1s);
  EXPECT_TRUE(planner.outlook().full);
  fill(2, 90, 50s);
  EXPECT_FALSE(planner.outlook().full);
  fill(1, 80, 51s);
  EXPECT_TRUE(planner.is_relieved(1));
  fill(1, 70, 52s);
  EXPECT_FALSE(planner.is_relieved(1));
}

TEST(DiskPlanner, LimitsOnlyADiskThatIsMuchSlowerThanTheOthers) {
  DiskPlanner planner(45s);
  const auto measure = [&](std::vector<float> speeds) {
    std::map<ServerId, std::string> machines;
    for (ServerId server = 1; server <= speeds.size(); ++server) {
      pb::DiskReport report;
      report.set_server(server);
      report.set_write_bytes_per_s(speeds[server - 1]);
      planner.take(report);
      machines[server] = std::to_string(server);
    }
    planner.review(machines, machines.size(), 0s);
  };
  measure({10e6, 300e6, 400e6});
  EXPECT_DOUBLE_EQ(planner.store_limit_bytes(1, 2), kSlowDiskBusyShare * 20e6);
  EXPECT_EQ(planner.store_limit_bytes(2, 2), 0);
  EXPECT_THAT(planner.slow_to_sync(), ElementsAre(1));
  measure({10e6, 12e6, 15e6});
  EXPECT_EQ(planner.store_limit_bytes(1, 2), 0);
}

}  // namespace
}  // namespace driftwell
