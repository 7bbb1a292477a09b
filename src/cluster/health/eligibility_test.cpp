#include "cluster/health/eligibility.h"

#include <gmock/gmock.h>

#include <random>

#include "cluster/health/suspicion_timeout.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using Fault = Eligibility::Fault;

constexpr Duration kTimeout = 1s;
constexpr size_t kPoolSize = 60;

class EligibilityTest : public testing::Test {
 protected:
  void strike_server() { table_.strike({{7}, {7}, 1, Fault::silence, "s7 keeps falling silent"}, kPoolSize, now_); }
  void strike_lab() {
    table_.strike({{.lab = "a"}, {1, 2, 3}, 0, Fault::links, "lab a has failing links"}, kPoolSize, now_);
  }

  // The server asks to return three times a second. Returns how long that takes, or the limit.
  Duration time_to_return(ServerId server, size_t stalled_links = 0, Duration limit = 300s) {
    const Instant began = now_;
    for (; now_ - began < limit; now_ += 333ms) {
      table_.sighted(server, 1, now_, kTimeout);
      table_.asks_to_return(server, stalled_links, now_, kTimeout);
      table_.forget_old_strikes(now_);
      if (table_.may_work(server)) return now_ - began;
    }
    return limit;
  }

  Instant now_ = 1h;
  Eligibility table_{kTimeout};
};

TEST_F(EligibilityTest, TheFirstSilenceIsFreeAndEachFurtherOneCostsTwiceAsMuch) {
  strike_server();
  EXPECT_EQ(time_to_return(7), 0s);
  for (const Duration rest : {24s, 48s, 96s}) {
    strike_server();
    EXPECT_NEAR(seconds(time_to_return(7)), seconds(rest), 0.4);
  }
}

TEST_F(EligibilityTest, ARestartOrALongQuietWipesTheRecord) {
  strike_server();
  strike_server();
  table_.sighted(7, 2, now_, kTimeout);
  EXPECT_TRUE(table_.may_work(7));

  strike_server();
  time_to_return(7);
  table_.forget_old_strikes(now_ += 200s);
  strike_server();
  EXPECT_TRUE(table_.may_work(7));
}

TEST_F(EligibilityTest, OnlyAQuickReturnIsAFalseAlarm) {
  strike_server();
  EXPECT_TRUE(table_.sighted(7, 1, now_ + 1s, kTimeout));
  EXPECT_FALSE(table_.sighted(7, 1, now_ + 1s, kTimeout));
  strike_server();
  EXPECT_FALSE(table_.sighted(7, 1, now_ + 5s, kTimeout));
}

TEST_F(EligibilityTest, ALabStaysOutWhileItsLinksStallAndTheLivingDoNotWaitForTheDead) {
  strike_lab();
  EXPECT_EQ(table_.left_out(), 3U);
  EXPECT_THAT(table_.explain(2, now_), testing::HasSubstr("lab a has failing links"));
  EXPECT_EQ(time_to_return(1, 2, 60s), 60s);
  EXPECT_NEAR(seconds(time_to_return(1, 1)), 3, 0.7);
  EXPECT_TRUE(table_.may_work(2));
}

TEST_F(EligibilityTest, AProbationEndsAlthoughTheServerAsksSeldom) {
  strike_lab();
  for (const Instant end = now_ + health::kLongestProbation + 10s; now_ < end; now_ += 5s) {
    table_.asks_to_return(1, 0, now_, kTimeout);
  }
  EXPECT_TRUE(table_.may_work(1));
}

TEST_F(EligibilityTest, AProbationBeginsOnlyOnceTheLabIsHeard) {
  strike_lab();
  table_.forget_old_strikes(now_ += 200s);
  EXPECT_NEAR(seconds(time_to_return(1)), 3, 0.4);
}

TEST_F(EligibilityTest, AnUnfitServerIsLeftOutUntilItSaysOtherwise) {
  table_.set_unfit(7, "its disk fails");
  EXPECT_EQ(time_to_return(7, 0, 60s), 60s);
  EXPECT_EQ(table_.explain(7, now_), "its disk fails");
  table_.set_unfit(7, "");
  EXPECT_TRUE(table_.may_work(7));
}

// Hiccups come once in 5 s, and their length falls off exponentially. With a fixed timeout of 1.1 s there would be two
// false alarms a minute, as among 64 virtual machines.
TEST(TimeoutController, KeepsFalseAlarmsWithinTheirBudget) {
  std::mt19937 random(1);
  std::exponential_distribution<double> hiccup_s(1.6);
  Instant now = 1h;
  TimeoutController controller(900ms, now);
  Duration timeout = least_suspicion_timeout(900ms, 64);
  int false_alarms = 0;
  for (const Instant end = now + 10h; now < end; now += 5s) {
    timeout = controller.after_tick(timeout, 64, now);
    if (hiccup_s(random) < seconds(timeout)) continue;
    ++false_alarms;
    timeout = controller.after_false_alarm(timeout);
  }
  EXPECT_LT(false_alarms * 1.5 / seconds(10h), 0.01);
  EXPECT_EQ(controller.after_tick(timeout, 64, now + 1h), least_suspicion_timeout(900ms, 64));
}

}  // namespace
}  // namespace driftwell
