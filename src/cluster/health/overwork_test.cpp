// Time that is spent on computing is not held against links.
#include "cluster/health/overwork.h"

#include <gtest/gtest.h>

#include "cluster/health/delay_ledger.h"
#include "cluster/health/step_pace.h"
#include "cluster/health/suspicion_timeout.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart = 1h;

TEST(Overwork, ExplainsTheDelayOfOthersUntilItsStepIsStored) {
  Overwork overwork;
  overwork.take_report(1, 6s, 2s, kStart, 1s);
  overwork.take_report(2, 2500ms, 2s, kStart, 1s);
  EXPECT_EQ(overwork.delay(kStart + 1s), 4s);
  EXPECT_EQ(overwork.delay(kStart + 1s, 1), 500ms);
  EXPECT_EQ(overwork.delay(kStart + 5s), 0s);
  EXPECT_TRUE(overwork.is_swamped(1, kStart + 10s));
  EXPECT_FALSE(overwork.is_swamped(1, kStart + 30s));
  EXPECT_FALSE(overwork.is_swamped(2, kStart));
}

// Ten steps of 2 s, and then one of 6 s.
StepPace after_a_long_step(double slowest_busy_s, uint64_t epoch) {
  History history;
  for (uint64_t step = 0; step <= 10; ++step) {
    pb::Commit commit;
    commit.set_step(step);
    commit.set_epoch(step < 10 ? 1 : epoch);
    commit.set_interval_s(step < 10 ? 2 : 6);
    commit.mutable_costs()->set_slowest_busy_s(step < 10 ? 2 : slowest_busy_s);
    history.add(commit);
  }
  StepPace pace;
  pace.observe(history, kStart);
  return pace;
}

TEST(StepPace, ThePoolIsKeptWaitingOnlyIfNeitherWorkNorARecoveryExplainsTheTime) {
  EXPECT_TRUE(after_a_long_step(2, 1).is_kept_waiting(kStart, {}, {}));
  EXPECT_FALSE(after_a_long_step(2, 2).is_kept_waiting(kStart, {}, {}));
  const StepPace pace = after_a_long_step(5.8, 1);
  EXPECT_FALSE(pace.is_kept_waiting(kStart, {}, {}));
  EXPECT_TRUE(pace.is_kept_waiting(kStart + 5s, {}, {}));
  EXPECT_FALSE(pace.is_kept_waiting(kStart + 5s, {}, 3s));
  EXPECT_FALSE(pace.is_kept_waiting(kStart + 5s, kStart + 3s, {}));
}

TEST(DelayLedger, HarmlessDelaysOfALabMateDoNotGetAHungServersLabBlamed) {
  ServerPlaces places;
  for (ServerId id = 1; id <= 12; ++id) places[id] = {"", std::to_string((id - 1) / 2), std::to_string(id)};
  DelayLedger ledger(kStart);
  Instant now = kStart;
  const auto accuse = [&](const std::vector<ServerId>& accused, Duration span) {
    for (const Instant end = now + span; now < end; now += 50ms) {
      for (const ServerId accuser : {3, 5, 7}) ledger.report(accuser, accused, now, 1s);
      ledger.tick(now, 1s, false, places);
    }
  };
  accuse({11}, 1s);
  accuse({}, 4s);
  accuse({12}, 700ms);
  EXPECT_EQ(blame(ledger.evidence(), places, 1, {{3, 12}})->party, Party{.server = 12});
}

TEST(TimeoutController, WaitsOutAPauseOfASecondIfARecoveryWouldCostMore) {
  TimeoutController controller(900ms, kStart);
  EXPECT_LT(controller.after_tick(900ms, 8, kStart, 200ms), 1s);
  EXPECT_GT(controller.after_tick(900ms, 8, kStart, 2s), 1400ms);
  EXPECT_LT(controller.after_tick(900ms, 1000, kStart, 1min), 1700ms);
}

}  // namespace
}  // namespace driftwell
