// How many servers the leader leaves out on a guess, or for mere delays.
#include "cluster/health/health_monitor.h"

#include <gtest/gtest.h>

#include "env/memory_disk.h"
#include "net/test_pool.h"
#include "query/test_executor.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr int kLabs = 6;
constexpr int kLabSize = 4;

struct NoConsensus final : Consensus {
  void found(uint64_t, const std::string&) override {}
  void join(uint64_t, const std::string&, const std::vector<EtcdMember>&) override {}
  void stop() override {}
  bool is_running() override { return false; }
  void admit(const std::map<ServerId, std::string>&) override {}
  void swap(const Bytes&, const Bytes&, const Keys&, std::function<void(std::optional<Bytes>)>) override {}
  void read_all(std::function<void(std::optional<Keys>)>) override {}
  void list_members(MembersCallback) override {}
  void add_learner(const std::string&, MembersCallback) override {}
  void promote(uint64_t, MembersCallback) override {}
  void remove(uint64_t, MembersCallback) override {}
};

struct NoSignatures final : Signatures {
  Order read_order(const pb::Command::SignedRequest&) override { return {}; }
  uint32_t read_enrolment(const pb::Server&, const pb::Enrolment&, const std::string&) override { return 0; }
  std::optional<pb::AccessRecord> read_note(const std::string&, const std::string&) override { return {}; }
  bool has_unsigned_past() const override { return false; }
  pb::Enrolment sign_enrolment(const pb::Server&) override { return {}; }
  std::vector<pb::Command::Note> notes_missing_from(const pb::ClusterConfig&) const override { return {}; }
};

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
  void begin_epoch(int failing_lab = -1) {
    pb::ClusterConfig config;
    Participants present;
    for (int lab = 0; lab < kLabs; ++lab) {
      for (int machine = 0; machine < kLabSize; ++machine) {
        *config.add_members()->mutable_server() = server(lab, machine);
        if (!monitor.eligibility().may_work(id(lab, machine))) continue;
        pb::NodeStatus& status = present[id(lab, machine)];
        *status.mutable_server() = server(lab, machine);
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

  // Steps of a second, in which the slowest server is busy for `busy_s`. Returns those who then get no slices.
  std::set<ServerId> take_steps(int steps, const std::function<double(ServerId from, ServerId to)>& overdue_s,
                                double busy_s = 0.1) {
    pb::Costs costs;
    costs.set_slowest_busy_s(busy_s);
    for (int from = 0; from < kLabs * kLabSize; ++from) {
      for (int to = 0; to < kLabs * kLabSize; ++to) {
        if (from == to) continue;
        pb::Costs::SlowLink& link = *costs.add_slow_links();
        link.set_sender(id(from / kLabSize, from % kLabSize));
        link.set_receiver(id(to / kLabSize, to % kLabSize));
        link.set_overdue_s(static_cast<float>(overdue_s(link.sender(), link.receiver())));
      }
    }
    for (int step = 0; step < steps; ++step) {
      pool.run(1s);
      monitor.tick(/*steps_are_late=*/false, {});
      monitor.take_step(costs, 1s);
    }
    return monitor.eligibility().with_slow_links(context.now());
  }

  static auto slow_between_others_and(const std::set<ServerId>& servers) {
    return [servers](ServerId from, ServerId to) { return servers.contains(from) != servers.contains(to) ? 0.7 : 0.1; };
  }
  static std::set<ServerId> lab(int lab) { return {id(lab, 0), id(lab, 1), id(lab, 2), id(lab, 3)}; }

  net::TestPool pool{{1}};
  TestExecutor executor{pool};
  NoConsensus consensus;
  MemoryDisk disk;
  Store store{disk, {}};
  NoSignatures signatures;
  Context context{{pool, executor, pool[1], consensus, disk, store, signatures}, {.self = server(0, 0)}};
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

TEST_F(HealthMonitorTest, AServerWithSlowLinksGetsNoSlicesButStaysInTheEpoch) {
  for (const ServerId slow : {id(3, 1), id(0, 0)}) {  // The second is the leader.
    EXPECT_FALSE(take_steps(2, slow_between_others_and({slow})).contains(slow));
    EXPECT_TRUE(take_steps(1, slow_between_others_and({slow})).contains(slow));
  }
  EXPECT_EQ(monitor.eligibility().with_slow_links(context.now()).size(), 2);
  EXPECT_EQ(monitor.eligibility().left_out(), 0);
}

TEST_F(HealthMonitorTest, SlowUplinksCostLabsTheirSlicesOnlyUpToHalfOfThePool) {
  EXPECT_EQ(take_steps(3, slow_between_others_and(lab(2))), lab(2));
  EXPECT_EQ(take_steps(3, slow_between_others_and(lab(0))).size(), 2 * kLabSize);
  EXPECT_EQ(take_steps(3, slow_between_others_and(lab(4))).size(), 3 * kLabSize);
  EXPECT_EQ(take_steps(9, slow_between_others_and(lab(5))).size(), 3 * kLabSize);
}

TEST_F(HealthMonitorTest, ThoseWithSlowLinksCountTowardTheThirdThatDelaysMayRelieve) {
  take_steps(3, slow_between_others_and(lab(1)));
  take_steps(3, slow_between_others_and(lab(2)));
  EXPECT_FALSE(holds_up_the_steps(id(3, 0)));
}

TEST_F(HealthMonitorTest, EachTryOfASlowLinkIsFollowedByTwiceTheRest) {
  const auto all_fast = slow_between_others_and({});
  for (const int rest_s : {24, 48, 96, 192, 384, 600, 600}) {
    take_steps(3, slow_between_others_and({id(3, 1)}));
    EXPECT_FALSE(take_steps(rest_s - 1, all_fast).empty());
    EXPECT_TRUE(take_steps(1, all_fast).empty());
  }
}

TEST_F(HealthMonitorTest, NobodyLosesSlicesIfThatWouldNotSpeedUpTheSteps) {
  const ServerId one = id(3, 1);
  const auto all_slow = [&](ServerId from, ServerId) { return from == one ? 0.9 : 0.4; };
  EXPECT_TRUE(take_steps(20, all_slow).empty());
  EXPECT_TRUE(take_steps(20, slow_between_others_and({one}), /*busy_s=*/0.6).empty());
  for (int large_move = 0; large_move < 5; ++large_move) {
    EXPECT_TRUE(take_steps(2, slow_between_others_and({one})).empty());
    take_steps(2, slow_between_others_and({}));
  }
}

}  // namespace
}  // namespace driftwell
