#include "query/budget.h"

#include <gtest/gtest.h>

#include <atomic>

#include "query/http.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr size_t kExpensiveBytes = size_t{1} << 30;  // More than the bucket holds.

struct HandClock final : Clock {
  Instant now() const override { return time; }
  void after(Duration, Task) override {}

  std::atomic<Instant> time = Instant(1h);
};

class BudgetTest : public testing::Test {
 protected:
  BudgetTest() { set_state(pb::Run::RUNNING); }

  void set_state(pb::Run::State state, int members = 0, bool leads = false) {
    const auto config = std::make_shared<pb::ClusterConfig>();
    while (config->members_size() < members) config->add_members();
    config->add_runs()->set_id(1);
    config->mutable_runs(0)->set_state(state);
    const auto view = std::make_shared<PoolView>(PoolView{.config = config});
    view->selected = 1;
    view->self = 1;
    view->leader = leads ? 1 : 2;
    watch_.update(view);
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
  budget_.charge_packet(kExpensiveBytes);
  EXPECT_FALSE(admits(pb::QueryTask::SMALL));
  EXPECT_TRUE(admits(pb::QueryTask::UNMETERED));
  EXPECT_TRUE(admits(pb::QueryTask::ADMITTED));
  clock_.time = clock_.now() + 3s;
  EXPECT_TRUE(admits(pb::QueryTask::SMALL));
  EXPECT_FALSE(admits(pb::QueryTask::LARGE));
  clock_.time = clock_.now() + 3s;
  EXPECT_TRUE(admits(pb::QueryTask::LARGE));
}

TEST_F(BudgetTest, OnlyTheLeaderOfALargePoolRefillsFaster) {
  EXPECT_TRUE(admits(pb::QueryTask::SMALL));  // Starts the bucket's clock.
  for (const auto& [members, leads] : {std::pair{600, true}, {600, false}, {8, true}}) {
    set_state(pb::Run::RUNNING, members, leads);
    budget_.charge_packet(kExpensiveBytes);
    EXPECT_FALSE(admits(pb::QueryTask::SMALL));
    clock_.time = clock_.now() + 1s;
    EXPECT_EQ(admits(pb::QueryTask::SMALL), members == 600 && leads);
  }
}

TEST_F(BudgetTest, HoldsNothingBackFromARunThatIsPaused) {
  budget_.charge_packet(kExpensiveBytes);
  set_state(pb::Run::PAUSED);
  EXPECT_TRUE(admits(pb::QueryTask::LARGE));
}

}  // namespace
}  // namespace driftwell
