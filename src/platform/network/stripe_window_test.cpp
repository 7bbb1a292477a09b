#include "platform/network/stripe_window.h"

#include <gtest/gtest.h>

#include <random>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kPacketBytes = 1448;

class StripeWindowTest : public testing::Test {
 protected:
  // A step sends 10 MB, at most `burst_bytes` of it at once. The path loses what exceeds `path_bytes`, and a share of
  // the rest. Returns what the stripes had on their way.
  int64_t step(int64_t burst_bytes, int64_t path_bytes, double loss) {
    constexpr int64_t kStepBytes = 10'000'000;
    now_ += 1s;
    int64_t sent = 0;
    for (; sent < burst_bytes && window_.is_open() && window_.has_room(Lane::step); sent += stripes::kPieceBytes) {
      window_.note_outstanding(stripes::kPieceBytes, now_);
    }
    const int64_t lost = std::max<int64_t>(sent - path_bytes, 0) / kPacketBytes +
                         std::binomial_distribution<int64_t>(kStepBytes / kPacketBytes, loss)(random_);
    window_.note_outstanding(-sent, now_);
    window_.note_delivered(kStepBytes, now_);
    window_.note_lost(lost, now_);
    lost_share_ += static_cast<double>(lost * kPacketBytes) / kStepBytes;
    return sent;
  }

  StripeWindow window_;
  Instant now_ = 1h;
  std::mt19937 random_{1};
  double lost_share_ = 0;  // Summed over the steps.
};

TEST_F(StripeWindowTest, StaysWideThroughThousandsOfStepsWithChanceLosses) {
  int narrow_steps = 0;
  for (int i = 0; i < 10'000; ++i) narrow_steps += step(3'000'000, 10'000'000, 1e-4) < 3'000'000;
  EXPECT_LT(narrow_steps, 50);
}

TEST_F(StripeWindowTest, SettlesBelowWhatAQueueHoldsAndSeldomOverflowsIt) {
  constexpr int kSteps = 2000;
  int64_t sent = 0;
  for (int i = 0; i < kSteps; ++i) sent += step(10'000'000, 3'000'000, 1e-4);
  EXPECT_GT(sent / kSteps, 2'000'000);
  EXPECT_LT(lost_share_ / kSteps, 1.2e-3);
}

TEST_F(StripeWindowTest, ClosesOnACongestedUplinkAndOpensWhenThatIsOver) {
  for (int i = 0; i < 10; ++i) step(3'000'000, 10'000'000, 2e-3);
  for (int i = 0; i < 1000; ++i) ASSERT_EQ(step(3'000'000, 10'000'000, 2e-3), 0) << i;
  for (int i = 0; i < 70; ++i) step(3'000'000, 10'000'000, 1e-4);
  EXPECT_GE(step(3'000'000, 10'000'000, 1e-4), 3'000'000);
}

TEST_F(StripeWindowTest, IsWideAgainSoonAfterASingleSpellOfOverflows) {
  for (int i = 0; i < 10; ++i) step(3'000'000, 10'000'000, 1e-4);
  for (int i = 0; i < 8; ++i) step(3'000'000, 10'000'000, 0.1);
  for (int i = 0; i < 10; ++i) step(3'000'000, 10'000'000, 1e-4);
  EXPECT_GE(step(3'000'000, 10'000'000, 1e-4), 3'000'000);
}

TEST_F(StripeWindowTest, DoesNotGrowUnusedAndKeepsRoomForTheStep) {
  for (int i = 0; i < 100; ++i) step(100'000, 10'000'000, 0);
  window_.note_outstanding(stripes::kFirstSharedBytes - 1, now_);
  EXPECT_TRUE(window_.has_room(Lane::step));
  EXPECT_FALSE(window_.has_room(Lane::store));
  window_.note_outstanding(1, now_);
  EXPECT_FALSE(window_.has_room(Lane::step));
}

}  // namespace
}  // namespace driftwell
