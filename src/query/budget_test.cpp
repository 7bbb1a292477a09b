#include "query/budget.h"

#include <gtest/gtest.h>

#include <atomic>

#include "query/http.h"
#include "query/latest.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr size_t kDearBytes = size_t{1} << 30;  // More than the bucket holds.

struct HandClock final : Clock {
  Instant now() const override { return time; }
  void after(Duration, Task) override {}

  std::atomic<Instant> time = Instant(1h);
};

class BudgetTest : public testing::Test {
 protected:
  BudgetTest() { set_state(pb::Run::RUNNING); }

  void set_state(pb::Run::State state) {
    const auto charter = std::make_shared<pb::Charter>();
    charter->mutable_run()->set_id(1);
    charter->mutable_run()->set_state(state);
    watch_.update(std::make_shared<PoolView>(PoolView{.charter = charter}));
  }

  bool admits(pb::QueryTask::Urgency urgency) {
    try {
      budget_.take_turn("vera", urgency, clock_.now(), [] {});
      return true;
    } catch (const HttpError& error) {
      EXPECT_EQ(error.status, 429);
      return false;
    }
  }

  HandClock clock_;
  ViewWatch watch_{clock_};
  Budget budget_{watch_, 1, 0.1};
};

TEST_F(BudgetTest, RefillsForSmallQueriesBeforeLargeOnes) {
  EXPECT_TRUE(admits(pb::QueryTask::LARGE));
  budget_.charge_packet(kDearBytes);
  EXPECT_FALSE(admits(pb::QueryTask::SMALL));
  EXPECT_TRUE(admits(pb::QueryTask::UNMETERED));
  EXPECT_TRUE(admits(pb::QueryTask::ADMITTED));
  clock_.time = clock_.now() + 3s;
  EXPECT_TRUE(admits(pb::QueryTask::SMALL));
  EXPECT_FALSE(admits(pb::QueryTask::LARGE));
  clock_.time = clock_.now() + 3s;
  EXPECT_TRUE(admits(pb::QueryTask::LARGE));
}

TEST_F(BudgetTest, HoldsNothingBackFromARunThatIsPaused) {
  budget_.charge_packet(kDearBytes);
  set_state(pb::Run::PAUSED);
  EXPECT_TRUE(admits(pb::QueryTask::LARGE));
}

TEST(LatestVoter, HoldsAStepAgainstAllButItsProposer) {
  LatestVoter voter;
  const auto vote = [&](uint64_t step, uint64_t proposer, Duration hold, Instant now) {
    pb::Version version;
    version.set_step(step);
    pb::Census::Proposal proposal;
    proposal.set_proposer(proposer);
    proposal.set_hold_us(hold.count());
    return voter.vote(version, proposal, now).step();
  };
  EXPECT_EQ(vote(10, 1, 5s, 0s), 10U);
  EXPECT_EQ(vote(12, 2, 5s, 1s), 10U);
  EXPECT_EQ(vote(13, 1, 5s, 4s), 13U);
  EXPECT_EQ(vote(12, 2, 0s, 20s), 13U);
  EXPECT_EQ(vote(14, 2, 0s, 20s), 14U);
}

}  // namespace
}  // namespace driftwell
