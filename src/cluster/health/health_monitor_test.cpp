// How many servers the leader leaves out on a guess, or for mere delays.
#include "cluster/health/health_monitor.h"

#include <gtest/gtest.h>

#include "cluster/consensus/test_environment.h"
#include "env/memory_disk.h"
#include "net/test_pool.h"
#include "query/test_executor.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr int kLabs = 6;
constexpr int kLabSize = 4;

// 24 servers in six labs, so a third of the pool is two labs. The leader is in lab 0.
class HealthMonitorTest : public testing::Test {
 protected:
  HealthMonitorTest() { begin_epoch(); }

  static pb::Server server(int lab, int machine) {
    pb::Server server;
    server.set_name(fmt::format("s{}-{}", lab, machine));
    server.set_lab(fmt::format("lab{}", lab));
    server.set_machine(server.name());
    return server;
  }
  static ServerId id(int lab, int machine) { return id_of(server(lab, machine)); }

  // In the prepare round, two servers of `failing_lab` report stalled links to two healthy labs.
  void begin_epoch(int failing_lab = -1, bool have_caught_up = true) {
    pb::ClusterConfig config;
    Participants present;
    for (int lab = 0; lab < kLabs; ++lab) {
      for (int machine = 0; machine < kLabSize; ++machine) {
        *config.add_members()->mutable_server() = server(lab, machine);
        if (!monitor.eligibility().may_work(id(lab, machine))) continue;
        pb::NodeStatus& status = present[id(lab, machine)];
        *status.mutable_server() = server(lab, machine);
        status.set_caught_up(have_caught_up);
        if (lab != failing_lab || machine >= 2) continue;
        for (const ServerId peer : {id(0, 1 + machine), id(4, machine), id(5, machine)}) status.add_stalled_links(peer);
      }
    }
    monitor.begin_epoch(config, present);
  }

  // Steps are late for a while, and servers of two labs say that they wait for this one. Returns whether it is
  // relieved.
  bool holds_up_the_steps(ServerId slow) {
    pb::Delays delays;
    delays.add_slow(slow);
    for (int tick = 0; tick < 200; ++tick) {
      pool.run(50ms);
      for (const ServerId reporter : {id(0, 1), id(5, 1)}) monitor.take_report(reporter, delays);
      if (monitor.tick(/*steps_are_late=*/true, [](const auto&) { return true; })) return true;
    }
    return false;
  }

  // Servers of other labs wait for all of this lab in a late step. Later a server loses its power.
  std::optional<HealthMonitor::Verdict> loses_power_after_delays(int lab, ServerId lost) {
    pb::Delays delays, slow, silent;
    for (int machine = 0; machine < kLabSize; ++machine) delays.add_slow(id(lab, machine));
    for (int tick = 0; tick < 40; ++tick) {
      pool.run(50ms);
      monitor.tick(/*steps_are_late=*/true, [](const auto&) { return false; });
      for (const ServerId reporter : {id(4, 1), id(5, 1)})
        monitor.take_report(reporter, tick < 20 ? delays : pb::Delays());
    }
    slow.add_slow(lost);
    monitor.take_report(id(2, 0), slow);
    silent.add_silent()->set_server(lost);
    silent.mutable_silent(0)->set_watched(true);
    return monitor.take_report(id(2, 0), silent);
  }

  net::TestPool pool{{1}};
  TestExecutor executor{pool};
  MemoryDisk disk;
  Store store{disk, {}};
  NoSignatures signatures;
  Context context{{pool, executor, pool[1], disk, store, signatures}, {.self = server(0, 0)}};
  HealthMonitor monitor{context, std::nullopt};
};

TEST_F(HealthMonitorTest, TheRestOfAFailingLabIsLeftOutOnlyUpToAThirdOfThePool) {
  begin_epoch(1);
  begin_epoch(2);
  EXPECT_EQ(monitor.eligibility().left_out(), 2 * kLabSize);
  begin_epoch(3);
  EXPECT_FALSE(monitor.eligibility().may_work(id(3, 0)) || monitor.eligibility().may_work(id(3, 1)));
  EXPECT_TRUE(monitor.eligibility().may_work(id(3, 2)) && monitor.eligibility().may_work(id(3, 3)));
}

// Left out, the lab would not catch up, and could not help to make a quorum when another is lost.
TEST_F(HealthMonitorTest, LinksThatStalledWhileThePoolWasStartingAreHeldAgainstNoLab) {
  begin_epoch(1, /*have_caught_up=*/false);
  EXPECT_EQ(monitor.eligibility().left_out(), 0);
}

TEST_F(HealthMonitorTest, ALabWhoseRoundTripsStayLongDoesNotPassItsProbation) {
  begin_epoch(1);
  pb::NodeStatus status;
  *status.mutable_server() = server(1, 0);
  const auto returns_within = [&](Duration span) {
    for (const Instant end = pool.now() + span; pool.now() < end;) {
      pool.run(300ms);
      monitor.take_join_request(status, [](ServerId) { return true; });
    }
    return monitor.eligibility().may_work(id(1, 0));
  };
  pool.expected_stalls[id(1, 0)] = 1500ms;
  EXPECT_FALSE(returns_within(1min));
  pool.expected_stalls[id(1, 0)] = 300ms;
  EXPECT_TRUE(returns_within(4s));
}

TEST_F(HealthMonitorTest, ALabThatStallsIsNamedBeforeItIsRelieved) {
  EXPECT_TRUE(monitor.servers_of_stalling_lab().empty());
  pb::Delays delays;
  for (int machine = 0; machine < 2; ++machine) delays.add_slow(id(3, machine));
  for (const ServerId reporter : {id(1, 1), id(2, 1), id(5, 1)}) EXPECT_FALSE(monitor.take_report(reporter, delays));
  EXPECT_EQ(monitor.servers_of_stalling_lab(), (std::set{id(3, 0), id(3, 1), id(3, 2), id(3, 3)}));
}

TEST_F(HealthMonitorTest, AServerThatExitsDoesNotTakeItsLabWithIt) {
  pb::Delays brief;
  brief.add_slow(id(3, 1));
  brief.add_slow(id(3, 2));
  for (const ServerId reporter : {id(1, 1), id(5, 1)}) monitor.take_report(reporter, brief);
  pb::Delays exit;
  exit.add_silent()->set_server(id(3, 0));
  exit.mutable_silent(0)->set_watched(true);
  const auto verdict = monitor.take_report(id(2, 0), exit);
  ASSERT_TRUE(verdict);
  EXPECT_EQ(verdict->suspected, std::set{id(3, 0)});
  EXPECT_EQ(monitor.eligibility().left_out(), 0);
}

TEST_F(HealthMonitorTest, ASilentServerDoesNotTakeItsLabWithItForEarlierDelays) {
  const auto verdict = loses_power_after_delays(3, id(3, 0));
  ASSERT_TRUE(verdict);
  EXPECT_EQ(verdict->suspected, std::set{id(3, 0)});
}

TEST_F(HealthMonitorTest, AFaultElsewhereCostsABusyLeaderNotItsLead) {
  ASSERT_TRUE(loses_power_after_delays(0, id(3, 0)));
  EXPECT_FALSE(monitor.own_lab_at_fault());
}

TEST_F(HealthMonitorTest, DelaysRelieveAServerOnlyUpToAThirdOfThePool) {
  for (int lab = 1; lab <= 2; ++lab) {
    for (int machine = 0; machine < kLabSize; ++machine) {
      if (monitor.eligibility().may_work(id(lab, machine))) {
        EXPECT_TRUE(holds_up_the_steps(id(lab, machine)));
      }
      begin_epoch();
    }
  }
  EXPECT_EQ(monitor.eligibility().left_out(), 2 * kLabSize);
  EXPECT_FALSE(holds_up_the_steps(id(3, 0)));
}

TEST_F(HealthMonitorTest, GuestsThatVanishTogetherAreNotHeldAgainstTheirWatcher) {
  std::set<ServerId> guests;
  pb::Delays delays;
  for (int lab = 1; lab < kLabs; ++lab) {
    pb::Server guest = server(lab, kLabSize);
    guest.set_is_guest(true);
    monitor.add(guest);
    guests.insert(id_of(guest));
    pb::Delays::Silent& silent = *delays.add_silent();
    silent.set_server(id_of(guest));
    silent.set_watched(true);
  }
  EXPECT_EQ(monitor.take_report(id(2, 1), delays).value().suspected, guests);
}

}  // namespace
}  // namespace driftwell
