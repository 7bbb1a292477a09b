#include "cluster/health/slow_links.h"

#include <gmock/gmock.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class SlowLinksTest : public testing::Test {
 protected:
  static constexpr Duration kTick = 50ms;
  static constexpr Duration kTimeout = 900ms;
  static constexpr ServerId kServers = 7;

  // The first `slow` servers have full queues for that share of each step.
  void run(Duration time, ServerId slow, double share = 1, Duration step = 500ms) {
    for (const Instant end = now + time; now < end; now += kTick) {
      const bool is_sending = seconds(now % step) < share * seconds(step);
      for (ServerId server = 1; server <= kServers; ++server) {
        if (watches[server].observe({.is_congested = server <= slow && is_sending}, now, step, kTimeout)) {
          links.take_report(server, kServers, now, kTimeout);
        } else if (server > slow && are_others_busy) {
          links.take_busy_report(server, now, kTimeout);
        }
      }
    }
  }

  Instant now = Instant{} + 1h;
  std::map<ServerId, CongestionWatch> watches;
  SlowLinks links;
  bool are_others_busy = false;
};

TEST_F(SlowLinksTest, AServerIsSparedAndThenTriedAgainAfterEverLongerTimes) {
  run(6s, 1);
  EXPECT_THAT(links.spared(now), ElementsAre(1));
  run(60s, 0);
  EXPECT_THAT(links.spared(now), IsEmpty());
  run(6s, 1);
  run(100s, 0);
  EXPECT_THAT(links.spared(now), ElementsAre(1));
  run(20s, 0);
  EXPECT_THAT(links.spared(now), IsEmpty());
}

TEST_F(SlowLinksTest, ALinkThatIsFullForHalfOfEachLongStepIsFastEnough) {
  for (int step = 0; step < 20; ++step) {
    run(20s, 1, 0.5, 20s);
    EXPECT_THAT(links.spared(now), IsEmpty());
  }
}

TEST_F(SlowLinksTest, NobodyIsSparedIfManyShareOneSlowLink) {
  run(30s, 3);
  EXPECT_THAT(links.spared(now), IsEmpty());
}

TEST_F(SlowLinksTest, NorIfTheOtherLinksAreAlmostAsFull) {
  are_others_busy = true;
  run(30s, 1);
  EXPECT_THAT(links.spared(now), IsEmpty());
}

// Links that each step fills for a part of its time hold it up alike, so relieving one of them would not help.
TEST_F(SlowLinksTest, ManyBusyLinksCountAsSlow) {
  links.take_busy_report(1, now, kTimeout);
  EXPECT_FALSE(links.are_many_slow(4, now));
  links.take_busy_report(2, now, kTimeout);
  EXPECT_TRUE(links.are_many_slow(4, now));
}

TEST_F(SlowLinksTest, AServerWhoseOwnLimitHoldsUpALateStepSaysSoAtOnce) {
  for (const bool is_late : {false, true}) {
    CongestionWatch watch;
    bool has_reported = watch.observe({}, now, 1min, kTimeout);
    for (const Instant end = now + kTimeout; now < end; now += kTick) {
      has_reported |=
          watch.observe({.is_congested = true, .is_held_back = true, .steps_are_late = is_late}, now, 1min, kTimeout);
    }
    EXPECT_EQ(has_reported, is_late);
    EXPECT_TRUE(watch.was_lately_congested(now));
  }
}

}  // namespace
}  // namespace driftwell
