#include "platform/network/send_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

class SendWindowTest : public testing::Test {
 protected:
  // Sends all that the window allows for a time. Returns the share of the link's speed that the last second used.
  double fill(double bytes_per_s, Duration round_trip, Duration time = 3s) {
    constexpr Duration kLookEvery = 4ms;
    uint64_t before_last_second = 0;
    for (const Instant end = now_ + time; now_ < end; now_ += kLookEvery) {
      if (end - now_ == 1s) before_last_second = acknowledged_;
      for (; !arrivals_.empty() && arrivals_.front().first + round_trip <= now_; arrivals_.pop_front()) {
        acknowledged_ = arrivals_.front().second;
      }
      shortest_ = std::min(shortest_, round_trip);
      const std::chrono::duration<double> queue(static_cast<double>(written_ - sent_) / bytes_per_s);
      window_.observe(
          {acknowledged_ + 1, shortest_, round_trip + (is_queue_on_the_path_ ? duration_cast<Duration>(queue) : 0s)},
          now_);
      written_ += window_.room();
      window_.note_written(window_.room());
      sent_ = std::min(written_, sent_ + static_cast<uint64_t>(bytes_per_s * seconds(kLookEvery)));
      arrivals_.emplace_back(now_, sent_);
    }
    return static_cast<double>(acknowledged_ - before_last_second) / bytes_per_s;
  }

  SendWindow window_;
  bool is_queue_on_the_path_ = false;  // Otherwise it is in the socket, and no part of the round trip.
  Duration shortest_ = Duration::max();
  Instant now_ = 1h;
  uint64_t written_ = 0;
  uint64_t sent_ = 0;
  uint64_t acknowledged_ = 0;
  std::deque<std::pair<Instant, uint64_t>> arrivals_;
};

TEST_F(SendWindowTest, FillsALinkOfAnySpeedAndKeepsAnUrgentPacketWaitingOnlyAMoment) {
  for (const double bytes_per_s : {3e5, 1e6, 1e9, 1e8, 1e7, 1e6, 3e5}) {
    EXPECT_GT(fill(bytes_per_s, 1ms), 0.95) << bytes_per_s;
    EXPECT_LT(static_cast<double>(window_.outstanding()) / bytes_per_s, 0.15) << bytes_per_s;
  }
}

TEST_F(SendWindowTest, FillsAGigabitLinkToAnotherContinent) { EXPECT_GT(fill(1.25e8, 100ms), 0.95); }

TEST_F(SendWindowTest, FillsALinkAgainWhoseRoundTripHasGrown) {
  fill(1e7, 10ms);
  EXPECT_GT(fill(1e7, 250ms, 10s), 0.95);
  for (const Duration round_trip : {10ms, 110ms, 290ms, 10ms, 80ms}) {
    EXPECT_GT(fill(1e7, round_trip, 40s), 0.95) << seconds(round_trip);
    EXPECT_LT(static_cast<double>(window_.outstanding()) / 1e7, 2 * seconds(round_trip) + 0.15) << seconds(round_trip);
  }
}

TEST_F(SendWindowTest, DoesNotTakeItsOwnQueueForALongerPath) {
  is_queue_on_the_path_ = true;
  EXPECT_GT(fill(1e6, 10ms, 60s), 0.95);
  EXPECT_LT(static_cast<double>(window_.outstanding()) / 1e6, 0.15);
}

TEST_F(SendWindowTest, DoesNotTakeAQueueThatOtherLinksFillForAWhileForALongerPath) {
  fill(3e5, 1ms);
  fill(3e5, 130ms, 20s);
  EXPECT_LT(window_.outstanding(), 64U << 10);
}

TEST_F(SendWindowTest, KeepsItsSizeWhileTheLinkIsIdle) {
  fill(1e8, 1ms);
  for (int tick = 0; tick < 100; ++tick) window_.observe({written_, 1ms, 1ms}, now_ += 100ms);
  EXPECT_GT(window_.room(), 4U << 20);
}

}  // namespace
}  // namespace driftwell
