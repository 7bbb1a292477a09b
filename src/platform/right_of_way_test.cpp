#include "platform/right_of_way.h"

#include <gtest/gtest.h>

#include <vector>

#include "platform/event_loop.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// One core, on which niceness does nothing: any thread that may run takes the next millisecond from the step.
class RightOfWayTest : public testing::Test {
 protected:
  struct Thread {
    bool is_awaited = false;
    Duration turn{};
    Duration taken{};
  };

  void compute(Duration span) {
    rule.set_computing(true, now);
    for (const Instant end = now + span; now < end; now += slowness * 1ms) {
      for (Thread& thread : threads) {
        if (!rule.may_run(thread.is_awaited, thread.turn, step_cpu, now)) continue;
        thread.taken += 1ms;
        thread.turn = rule.next_turn(thread.is_awaited, thread.turn, 1ms, step_cpu);
        now += slowness * 1ms;
      }
      step_cpu += 1ms;
    }
    rule.set_computing(false, now);
  }

  RightOfWay rule{0.1};
  std::vector<Thread> threads;
  int slowness = 1;
  Instant now = 1h;
  Duration step_cpu = 1min;
};

TEST_F(RightOfWayTest, AnAwaitedThreadGetsATenthOfWhatTheMachineGets) {
  for (const int times : {1, 10}) {
    slowness = times;
    threads.assign(1, {.is_awaited = true});
    compute(times * 3s);
    EXPECT_NEAR(seconds(threads[0].taken), 0.3, 0.01);
  }
}

TEST_F(RightOfWayTest, OtherWorkTakesNothingFromAStepThatLeavesItTime) {
  threads.resize(2);
  for (int step = 0; step < 20; ++step) {
    compute(1500ms);
    now += 200ms;
  }
  EXPECT_EQ(threads[0].taken + threads[1].taken, Duration{});
}

TEST_F(RightOfWayTest, NoWorkStarvesBesideAStepThatHardlyWaits) {
  threads.resize(2);
  for (int step = 0; step < 100; ++step) {
    compute(1s);
    now += 1ms;
  }
  for (const Thread& thread : threads) EXPECT_NEAR(seconds(thread.taken), 5, 0.2);
}

TEST_F(RightOfWayTest, AwaitedWorkDoesNotPayForOtherWorkThatCouldNotStop) {
  rule.next_turn(false, {}, 1s, step_cpu);
  threads = {{.is_awaited = true}};
  compute(1s);
  EXPECT_GE(threads[0].taken, 100ms);
}

TEST_F(RightOfWayTest, AStepThatIsBlockedHoldsUpNothing) {
  rule.set_computing(true, now);
  const Duration turn = rule.next_turn(true, {}, 1s, step_cpu);
  EXPECT_FALSE(rule.may_run(true, turn, step_cpu, now));
  rule.notice_standstill(step_cpu);
  EXPECT_TRUE(rule.may_run(false, turn, step_cpu, now));
  EXPECT_FALSE(rule.may_run(true, turn, step_cpu + 1ms, now));
}

TEST_F(RightOfWayTest, ALateStepHoldsOtherWorkUpForLongerButNotForEver) {
  rule.set_computing(true, now);
  EXPECT_TRUE(rule.may_run(false, {}, step_cpu, now + 3s));
  EXPECT_FALSE(rule.may_run(false, {}, step_cpu, now + 3s, true));
  EXPECT_TRUE(rule.may_run(false, {}, step_cpu, now + 5s, true));
}

TEST(StepGate, NoWorkIsUrgentBesideALateStepAndSomeGetsNoShare) {
  const EventLoop clock;
  StepGate gate(clock, 0.1);
  const StepGate::Waiter scan{.precedence = Precedence::urgent}, scrub;
  const StepGate::Waiter download{.precedence = Precedence::urgent, .most_if_late = Precedence::none};
  gate.set_late(true);
  EXPECT_EQ(gate.precedence_of(scan), Precedence::share);
  EXPECT_EQ(gate.precedence_of(scrub), Precedence::none);
  EXPECT_EQ(gate.precedence_of(download), Precedence::none);
  gate.set_late(false);
  EXPECT_EQ(gate.precedence_of(scan), Precedence::urgent);
  EXPECT_EQ(gate.precedence_of(download), Precedence::urgent);
}

}  // namespace
}  // namespace driftwell
