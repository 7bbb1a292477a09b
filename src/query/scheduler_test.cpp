#include "query/scheduler.h"

#include <gtest/gtest.h>

#include "net/test_pool.h"
#include "query/params.h"
#include "query/test_executor.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

class SchedulerTest : public testing::Test {
 protected:
  // Virtual time has no CPU clock, so the work's whole cost is in the bytes that it sends.
  void submit(const std::string& user, WorkClass work_class, double seconds, std::function<bool()> is_wanted = {}) {
    scheduler.submit({.work_class = work_class,
                      .user = user,
                      .estimated_seconds = seconds,
                      .is_wanted = std::move(is_wanted),
                      .run = [=] { return static_cast<uint64_t>(seconds / price_of_sending(1)); },
                      .done = [this, user] { finished.push_back(user); }});
  }

  net::TestPool clock{{}};
  TestExecutor executor{clock};
  QueryScheduler scheduler{clock, executor, 1, 0.1};
  std::vector<std::string> finished;
};

TEST_F(SchedulerTest, TakesOnlyItsShareFromTheStepButAllTheIdleTime) {
  executor.is_computing = true;
  for (int piece = 0; piece < 1000; ++piece) submit("ada", WorkClass::wide, 0.01);
  clock.run(10s);
  EXPECT_NEAR(scheduler.usage().seconds_from_run, 1, 0.05);
  executor.is_computing = false;
  clock.run(1s);
  EXPECT_EQ(finished.size(), 1000U);
  EXPECT_NEAR(scheduler.usage().seconds_from_run, 1, 0.05);
}

TEST_F(SchedulerTest, TakesAShareOfWhatAThrottledMachineGets) {
  executor.is_computing = true;
  executor.speed = 0.2;
  for (int piece = 0; piece < 1000; ++piece) submit("ada", WorkClass::wide, 0.01);
  clock.run(1s);
  const double before = scheduler.usage().seconds_from_run;
  clock.run(10s);
  EXPECT_NEAR(scheduler.usage().seconds_from_run - before, 0.2, 0.02);
}

TEST_F(SchedulerTest, BulkWorkLeavesMostOfTheShareToOthers) {
  executor.is_computing = true;
  for (int piece = 0; piece < 1000; ++piece) submit("ada", WorkClass::bulk, 0.01);
  clock.run(10s);
  EXPECT_NEAR(scheduler.usage().seconds_from_run, query_params::kBulkPartOfShare, 0.05);
}

TEST_F(SchedulerTest, ForgivesNoDebtAndStillLetsSmallWorkPass) {
  executor.is_computing = true;
  submit("mallory", WorkClass::wide, 2);
  submit("mallory", WorkClass::wide, 2);
  clock.run(1s);
  submit("ada", WorkClass::small, 0.001);
  clock.run(18s);
  EXPECT_EQ(finished, (std::vector<std::string>{"mallory", "ada"}));
  clock.run(2s);
  EXPECT_EQ(finished.size(), 3U);
}

TEST_F(SchedulerTest, LongWorkCannotStartInEveryShortWaitOfTheStep) {
  constexpr int kSteps = 600;
  executor.job_time = 50ms;
  for (int piece = 0; piece < 1000; ++piece) submit("mallory", WorkClass::wide, 0.05);
  for (int step = 0; step < kSteps; ++step) {
    executor.is_computing = true;
    clock.run(80ms);
    executor.is_computing = false;
    clock.run(20ms);
  }
  EXPECT_LT(finished.size(), kSteps / 3U);
}

TEST_F(SchedulerTest, OneUsersOverrunsDoNotKeepAnotherFromTheIdleTime) {
  const auto run_steps = [&](int count) {
    for (int step = 0; step < count; ++step) {
      executor.is_computing = false;
      clock.run(40ms);
      executor.is_computing = true;
      clock.run(80ms);
    }
  };
  executor.job_time = 50ms;
  for (int piece = 0; piece < 100; ++piece) submit("mallory", WorkClass::bulk, 1);
  run_steps(50);
  executor.job_time = 1ms;
  for (int piece = 0; piece < 20; ++piece) submit("ada", WorkClass::bulk, 0.001);
  run_steps(2);
  EXPECT_EQ(std::ranges::count(finished, "ada"), 20);
}

// The slowest of 80 servers waited for about a fifth of each step.
TEST_F(SchedulerTest, TheSlowestServerIndexesAPublishedStepBeforeTheNextOne) {
  constexpr size_t kSlices = 22;
  executor.speed = 0.5;
  executor.job_time = 100ms;
  const auto run_step = [&] {
    for (int wait = 0; wait < 3; ++wait) {
      executor.is_computing = true;
      clock.run(650ms);
      executor.is_computing = false;
      clock.run(150ms);
    }
  };
  for (size_t published = 1; published <= 5; ++published) {
    for (size_t slice = 0; slice < kSlices; ++slice) submit("", WorkClass::indexing, 0.1);
    for (int step = 0; step < 5; ++step) run_step();
    EXPECT_EQ(finished.size(), published * kSlices);
  }
}

class SteppingSchedulerTest : public SchedulerTest {
 protected:
  // Returns what a flood takes of the second of computing that follows such a wait.
  double seconds_taken_after(Duration wait) {
    executor.is_computing = false;
    submit("ada", WorkClass::small, 0);
    clock.run(wait);
    executor.is_computing = true;
    const double before = scheduler.usage().seconds_from_run;
    const Instant end = clock.now() + 1s;
    for (int piece = 0; piece < 1000; ++piece)
      submit("ada", WorkClass::wide, 0.01, [=, this] { return clock.now() < end; });
    clock.run(1100ms);
    return scheduler.usage().seconds_from_run - before;
  }
};

TEST_F(SteppingSchedulerTest, AnEarlyServerGivesHalfOfItsWaitAndALateOneOnlyItsShare) {
  EXPECT_NEAR(seconds_taken_after(0ms), 0.12, 0.03);
  EXPECT_NEAR(seconds_taken_after(600ms), 0.32, 0.05);
  EXPECT_NEAR(seconds_taken_after(4s), 0.12 + query_params::kMaxSlackSeconds, 0.05);
  EXPECT_NEAR(seconds_taken_after(0ms), 0.12, 0.03);
}

TEST_F(SteppingSchedulerTest, AWaitThatQueriesHaveUsedGivesNoSlack) {
  executor.job_time = 10ms;
  for (int piece = 0; piece < 100; ++piece) submit("mallory", WorkClass::bulk, 0.01);
  EXPECT_NEAR(seconds_taken_after(1005ms), 0.12, 0.03);
}

TEST_F(SchedulerTest, ACrowdBorrowsForOverdueWorkAndTheShareHoldsInTheLongRun) {
  executor.is_computing = true;
  for (int user = 0; user < 200; ++user) submit(std::to_string(user), WorkClass::wide, 0.01);
  clock.run(900ms);
  EXPECT_LT(finished.size(), 15U);
  clock.run(500ms);
  EXPECT_EQ(finished.size(), 200U);
  for (int user = 0; user < 500; ++user) submit(std::to_string(user), WorkClass::wide, 0.05);
  clock.run(18600ms);
  EXPECT_NEAR(scheduler.usage().seconds_from_run, 2 + query_params::kMaxDebtSeconds, 0.1);
}

TEST_F(SchedulerTest, AQueryOfManyPiecesIsHeldBackOnlyOnce) {
  executor.is_computing = true;
  for (const WorkClass work_class : {WorkClass::wide, WorkClass::bulk}) {
    submit("mallory", work_class, 1);
    clock.run(1s);
    int pieces_left = 20;
    const Instant asked = clock.now();
    const std::function<void()> go_on = [&] {
      if (--pieces_left == 0) return;
      scheduler.submit(
          {.work_class = work_class, .user = "ada", .asked = asked, .run = [] { return 0; }, .done = go_on});
    };
    go_on();
    clock.run(1500ms);
    ASSERT_EQ(pieces_left, 0);
  }
}

TEST_F(SchedulerTest, ScansThatUseUpTheShareLeaveSomeForTheirAnswers) {
  executor.is_computing = true;
  for (int user = 0; user < 2000; ++user) submit(std::to_string(user), WorkClass::wide, 0.01);
  clock.run(5s);
  for (int answer = 0; answer < 20; ++answer) submit(fmt::format("answer {}", answer), WorkClass::answering, 0.01);
  clock.run(10s);
  EXPECT_EQ(std::ranges::count_if(finished, [](const std::string& user) { return user.starts_with("answer"); }), 20);
}

TEST_F(SchedulerTest, IndexingThatHasBegunBecomesUrgentWhenASmallQueryWaitsForIt) {
  executor.is_computing = true;
  executor.job_time = 10s;
  const auto id = scheduler.submit({.work_class = WorkClass::indexing, .is_awaited = false, .run = [] { return 0; }});
  EXPECT_EQ(executor.precedence[Queue::indexing], Precedence::none);
  scheduler.promote(id, WorkClass::indexing);
  EXPECT_EQ(executor.precedence[Queue::indexing], Precedence::share);
  scheduler.promote(id, WorkClass::preparing);
  EXPECT_EQ(executor.precedence[Queue::indexing], Precedence::urgent);
}

TEST_F(SchedulerTest, OneUsersQueueDoesNotHoldUpAnother) {
  for (int piece = 0; piece < 100; ++piece) submit("mallory", WorkClass::wide, 0.01);
  submit("ada", WorkClass::wide, 0.01);
  clock.run(3ms);
  EXPECT_EQ(std::count(finished.begin(), finished.end(), "ada"), 1);
}

TEST_F(SchedulerTest, DropsWorkThatNobodyWants) {
  submit("ada", WorkClass::wide, 0.01);
  submit("gone", WorkClass::wide, 0.01, [] { return false; });
  clock.run(1s);
  EXPECT_EQ(finished, std::vector<std::string>{"ada"});
  EXPECT_EQ(scheduler.delay(WorkClass::wide), Duration{});
}

TEST_F(SchedulerTest, LargePiecesTakeTurnsIfTheMemoryIsShortAndSmallOnesPass) {
  constexpr uint64_t kLimit = 1'000'000'000;
  MemoryAccount account;
  account.measured(0, kLimit);
  QueryScheduler limited(clock, executor, 1, 0.1, account);
  executor.job_time = 1s;
  const auto submit_all = [&] {
    finished.clear();
    for (const auto& [name, work_class] : {std::pair("wide", WorkClass::wide),
                                           {"wide", WorkClass::wide},
                                           {"indexing", WorkClass::indexing},
                                           {"small", WorkClass::small}}) {
      limited.submit({.work_class = work_class,
                      .memory_bytes = work_class == WorkClass::small ? 1000 : kLimit / 10,
                      .run = [] { return 0; },
                      .done = [this, done = name] { finished.emplace_back(done); }});
    }
    clock.run(1500ms);
  };
  submit_all();
  EXPECT_EQ(finished.size(), 3U);
  clock.run(1s);

  MemoryAccount::Claim particles(account, MemoryUse::particles);
  particles.set(kLimit / 4 * 3);
  submit_all();
  EXPECT_EQ(account.claimed(MemoryUse::work), kLimit / 10);
  clock.run(2s);
  EXPECT_EQ(finished, (std::vector<std::string>{"wide", "small", "indexing", "wide"}));
  EXPECT_EQ(account.claimed(MemoryUse::work), 0U);
}

}  // namespace
}  // namespace driftwell
