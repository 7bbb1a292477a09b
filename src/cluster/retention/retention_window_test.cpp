#include "cluster/retention/retention_window.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = 1, kReplay = 2;

// One step a second.
History history_up_to(uint64_t last) {
  History history;
  for (uint64_t step = 0; step <= last; ++step) {
    pb::Commit commit;
    commit.set_step(step);
    commit.set_interval_s(1);
    history.add(commit);
  }
  return history;
}

TEST(RetentionWindow, AServerThatHasJustStartedLetsOldStepsGoAndNoRecentOne) {
  RetentionWindow window(45s);
  window.shown(kRun, history_up_to(200), 0s);
  EXPECT_GE(window.floor(kRun, 0s), Step{145});
  EXPECT_LE(window.floor(kRun, 0s), Step{155});
  EXPECT_LE(window.floor(kRun, 20s), Step{175});
  EXPECT_EQ(window.floor(kRun, 46s), Step{200});
}

TEST(RetentionWindow, StepsGoOnAgingDuringTheTurnOfAReplay) {
  RetentionWindow window(45s);
  window.shown(kRun, history_up_to(3), 0s);
  window.shown(kRun, history_up_to(4), 30s);
  window.shown(kReplay, history_up_to(0), 31s);
  window.shown(kRun, history_up_to(5), 46s);
  EXPECT_EQ(window.floor(kRun, 46s), Step{3});
}

}  // namespace
}  // namespace driftwell
