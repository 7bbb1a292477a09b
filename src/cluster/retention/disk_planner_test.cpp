#include "cluster/retention/disk_planner.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMegabyte = 1'000'000;
constexpr ServerId kServers = 7;

class DiskPlannerTest : public testing::Test {
 protected:
  DiskPlannerTest() {
    for (ServerId server = 1; server <= kServers; ++server) {
      machines_[server] = std::to_string(server);
      report(server, 100, 1000);
    }
  }

  void report(ServerId server, uint64_t used_mb, uint64_t usable_mb) {
    pb::DiskReport disk;
    disk.set_server(server);
    disk.set_used_bytes(used_mb * kMegabyte);
    disk.set_usable_bytes(usable_mb * kMegabyte);
    planner_.take(disk);
  }

  // It is small, and not one that another program has filled. The planner forgets a guest that goes.
  void report_other_disk(ServerId server, uint64_t used_mb, uint64_t usable_mb) {
    planner_.set_guests({server});
    planner_.set_guests({});
    report(server, used_mb, usable_mb);
  }

  bool is_tight() {
    planner_.review(machines_, kServers, Instant(1h));
    return planner_.outlook().tight;
  }

  std::map<ServerId, std::string> machines_;
  DiskPlanner planner_{45s};
};

TEST_F(DiskPlannerTest, NoLabCountsForMoreThanTheOthersTogether) {
  std::map<ServerId, std::string> labs;
  for (ServerId server = 1; server <= kServers; ++server) labs[server] = server == 1 ? "small" : "large";
  planner_.set_labs(labs);
  planner_.review(machines_, kServers, Instant(1h));
  EXPECT_EQ(planner_.outlook().usable_bytes, 2000 * kMegabyte);
}

TEST_F(DiskPlannerTest, ADiskThatHasNotBeenReportedCountsLikeTheOthers) {
  for (ServerId server = kServers + 1; server <= 2 * kServers; ++server) machines_[server] = std::to_string(server);
  planner_.review(machines_, kServers, Instant(1h));
  EXPECT_EQ(planner_.outlook().usable_bytes, 1000 * kMegabyte * 2 * kServers);
}

TEST_F(DiskPlannerTest, DisksThatTheRunFillsEndTheWindowOfRecentStepsOnlyIfTheyAreMany) {
  report(1, 700, 1000);
  EXPECT_FALSE(is_tight());
  report(2, 700, 1000);
  report(3, 700, 1000);
  EXPECT_TRUE(is_tight());
}

TEST_F(DiskPlannerTest, DisksThatAnotherProgramFillsEndItOnlyIfTheyAreMany) {
  report(1, 100, 125);
  EXPECT_FALSE(is_tight());
  report(2, 100, 125);
  report(3, 100, 125);
  EXPECT_TRUE(is_tight());
}

TEST_F(DiskPlannerTest, ADiskThatWasFullFromTheStartTakesNoRoomFromReaders) {
  machines_[kServers + 1] = "full";
  report(kServers + 1, 30, 20);
  EXPECT_FALSE(is_tight());
  EXPECT_LT(planner_.outlook().fullest_share, 0.5);
}

TEST_F(DiskPlannerTest, AProgramThatTakesAllFreedRoomCostsKeptStepsOnlyOnce) {
  int thinnings = 0;
  uint64_t used_mb = 400;
  for (Instant now = 1h; now < 1h + 30min; now += 1s) {
    for (ServerId server = 1; server <= kServers; ++server) report(server, used_mb, used_mb);
    planner_.review(machines_, kServers, now);
    if (!planner_.take_outlook().stuck) continue;
    ++thinnings;
    used_mb = used_mb * 3 / 4;
  }
  EXPECT_EQ(thinnings, 1);
}

TEST_F(DiskPlannerTest, ARunIsStuckOnlyOnceItHasWaitedItselfHoweverLongManyDisksWereFull) {
  Instant now(1h);
  const auto review_after = [&](Duration time) {
    planner_.review(machines_, kServers, now += time);
    return planner_.take_outlook();
  };
  for (ServerId server = 3; server <= kServers; ++server) report(server, 950, 1000);
  review_after(0s);
  ASSERT_FALSE(review_after(10min).full);
  report(2, 950, 1000);
  const DiskOutlook waiting = review_after(1s);
  EXPECT_TRUE(waiting.full);
  EXPECT_FALSE(waiting.stuck);
  EXPECT_FALSE(review_after(89s).stuck);
  EXPECT_TRUE(review_after(1s).stuck);
}

TEST_F(DiskPlannerTest, TheExcessIsWhatTheSecondEmptiestMachineMustLose) {
  for (ServerId server = 1; server <= kServers; ++server) report(server, 900 + 10 * server, 1000);
  planner_.review(machines_, kServers, Instant(1h));
  EXPECT_DOUBLE_EQ(planner_.outlook().excess_bytes, (920 - 750) * kMegabyte * kServers);
}

TEST_F(DiskPlannerTest, OneLargeDiskCountsOnlyAsFarAsTheOthersCanHoldSecondCopies) {
  report(1, 100, 100'000);
  planner_.review(machines_, kServers, Instant(1h));
  EXPECT_EQ(planner_.outlook().usable_bytes, 1000 * kMegabyte * 2 * (kServers - 1));
}

TEST_F(DiskPlannerTest, ServersThatAreNoLongerFullGetStepsIfNoOthersCan) {
  for (ServerId server = 1; server <= kServers; ++server) report(server, 900, 1000);
  planner_.review(machines_, kServers, Instant(1h));
  for (ServerId server = 2; server <= kServers; ++server) report(server, 800, 1000);
  planner_.review(machines_, kServers, Instant(1h + 1s));
  EXPECT_FALSE(planner_.outlook().full);
  EXPECT_EQ(planner_.full_servers(), std::set<ServerId>{1});
}

TEST_F(DiskPlannerTest, TheRunDoesNotWaitForFullServersWhileTheOthersHaveAmpleRoom) {
  for (ServerId server = 1; server <= 3; ++server) report(server, 900, 1000);
  planner_.review(machines_, kServers, Instant(1h));
  EXPECT_FALSE(planner_.outlook().full);
  EXPECT_TRUE(planner_.is_relieved(1));
}

TEST_F(DiskPlannerTest, TheRoomOnLargeDisksCountsOnlyIfTheRunCanDoWithoutTheSmallOnes) {
  for (ServerId server = 1; server <= 4; ++server) report_other_disk(server, 45, 50);
  const auto needs = [](size_t servers) {
    return [servers](const std::set<ServerId>& without) { return kServers - without.size() >= servers; };
  };
  std::set<ServerId> all;
  for (const auto& entry : machines_) all.insert(entry.first);

  planner_.review(machines_, kServers, Instant(1h), needs(3));
  EXPECT_LT(planner_.outlook().pooled_share(), 0.2);
  EXPECT_EQ(planner_.reachable_bytes(all, needs(3)), planner_.outlook().usable_bytes);
  planner_.review(machines_, kServers, Instant(1h), needs(4));
  EXPECT_GT(planner_.outlook().pooled_share(), 0.85);
  EXPECT_EQ(planner_.reachable_bytes(all, needs(4)), 50 * kMegabyte * kServers);
}

TEST_F(DiskPlannerTest, SmallDisksThatALossWouldMakeNecessaryAreNotPlannedToFill) {
  for (ServerId server = 1; server <= 4; ++server) report_other_disk(server, 0, 50);
  std::map<ServerId, std::string> labs = machines_;
  const auto room_for = [&](double needed_bytes) {
    planner_.set_labs(labs);
    planner_.review(machines_, kServers, Instant(1h));
    return planner_.bytes_to_outlast_a_loss(needed_bytes);
  };
  EXPECT_EQ(room_for(1e6), 3200 * kMegabyte);
  labs[6] = labs[7];
  EXPECT_EQ(room_for(1e6), 50 * kMegabyte * kServers);
  EXPECT_EQ(room_for(500e6), 2400 * kMegabyte);  // Even empty ones would not help.
}

TEST_F(DiskPlannerTest, OneTightDiskEndsTheWindowOfRecentStepsIfALossWouldMakeItNecessary) {
  machines_.erase(machines_.find(4), machines_.end());
  planner_.set_labs(machines_);
  EXPECT_FALSE(is_tight());
  report(1, 700, 1000);
  EXPECT_TRUE(is_tight());
}

}  // namespace
}  // namespace driftwell
