#include "net/overlay.h"

#include <gtest/gtest.h>

#include "net/test_pool.h"

namespace driftwell::net {
namespace {

std::vector<size_t> labs(size_t count, size_t size) { return std::vector<size_t>(count, size); }

void send_datagram(TestPool& pool, ServerId from, ServerId to, SharedBytes body = share("x"), SendOptions how = {}) {
  pb::Frame frame;
  frame.set_datagram(true);
  pool[from].overlay.send(to, Lane::step, std::move(frame), std::move(body), how);
}

// Sends a datagram, checks that it arrives without any new link, and returns the number of its legs.
size_t legs(TestPool& pool, ServerId from, ServerId to) {
  size_t count = 0;
  ServerId reached = 0;
  const Duration latency = std::exchange(pool.latency, {});
  pool.filter = [&](ServerId sender, ServerId receiver, const pb::Frame& frame, const SharedBytes&) {
    if (!frame.has_datagram()) return true;
    const Overlay& overlay = pool[sender].overlay;
    EXPECT_TRUE(overlay.health().is_warm(receiver) || overlay.is_connected(receiver)) << sender << " to " << receiver;
    EXPECT_EQ(std::count(pool.active.begin(), pool.active.end(), receiver), 1);
    ++count;
    reached = receiver;
    return true;
  };
  send_datagram(pool, from, to);
  pool.run({});
  pool.filter = {};
  pool.latency = latency;
  EXPECT_EQ(reached, to);
  return count;
}

size_t longest_path(TestPool& pool) {
  size_t most = 0;
  for (size_t i = 0; i < pool.active.size(); i += 7) {
    for (const ServerId to : pool.active) {
      if (to != pool.active[i]) most = std::max(most, legs(pool, pool.active[i], to));
    }
  }
  return most;
}

size_t most_contacts(const TestPool& pool) {
  size_t most = 0;
  for (const auto& [server, contacts] : pool.contacts) most = std::max(most, contacts.size());
  return most;
}

TEST(Overlay, ASmallPoolIsOneGroupAndSendsEverythingDirectly) {
  TestPool pool({10, 10, 10});
  pool.run(2s);
  EXPECT_EQ(pool[1].overlay.topology().groups().size(), 1U);
  EXPECT_EQ(longest_path(pool), 1U);
}

TEST(Overlay, AThousandServersNeedTwoLegsAndFewPeersWhateverTheirLabs) {
  std::vector<size_t> uneven{300, 1, 2, 150, 3};
  for (size_t size = 1; size <= 32; ++size) uneven.push_back(size);
  for (const auto& sizes : {labs(40, 25), labs(500, 2), labs(1, 1000), uneven}) {
    TestPool pool(sizes);
    pool.run(10s);
    EXPECT_EQ(longest_path(pool), 2U);
    EXPECT_LE(most_contacts(pool), 128U);
  }
}

TEST(Overlay, WarmLinksStandInAtOnceForAServerThatLeavesOrJoins) {
  TestPool pool(labs(20, 10));
  pool.run(10s);
  std::erase(pool.active, 151);
  pool.announce();
  EXPECT_LE(longest_path(pool), 3U);

  pool.contacts.clear();
  pool.add("lab003");
  pool.announce();
  pool.run(10s);
  EXPECT_EQ(longest_path(pool), 2U);
  EXPECT_LE(most_contacts(pool), 50U);
}

TEST(Overlay, BrokenLinksAreAvoided) {
  TestPool pool(labs(20, 10));
  pool.run(10s);
  pool.cut(71, 72);
  pool.cut(71, 121);
  pool.run(12s);
  EXPECT_EQ(longest_path(pool), 3U);
}

TEST(Overlay, AServerKnowsWhichOfItsLinksAreBroken) {
  TestPool pool(labs(20, 10));
  const Overlay& overlay = pool[71].overlay;
  EXPECT_FALSE(overlay.is_established(156));
  pool.run(10s);
  EXPECT_TRUE(overlay.is_established(156));
  pool.cut(71, 72);
  pool.cut(71, 121);
  pool.run(12s);
  EXPECT_EQ(overlay.broken_links(3s), (std::vector<ServerId>{72, 121}));
  pool.dead_links.clear();
  pool.run(2s);
  EXPECT_TRUE(overlay.broken_links(3s).empty());
}

TEST(Overlay, ARefusedCallEndsOnlyAPeerThatIsNotReachedThroughOthers) {
  TestPool pool({1, 1, 1});
  pool.cut(1, 3);
  std::vector<ServerId> gone;
  pool[1].overlay.on_hangup([&](ServerId peer) { gone.push_back(peer); });
  send_datagram(pool, 1, 3, share("x"), {.awaits_answer = true});
  pool.run(2s);
  ASSERT_EQ(legs(pool, 1, 3), 2U);

  pool.refuse_call(1, 3);
  pool.refuse_call(1, 2);
  EXPECT_EQ(gone, std::vector<ServerId>{2});
  EXPECT_FALSE(pool[1].overlay.health().is_suspect(3));
}

TEST(Overlay, APeerThatAnswersAfterARefusalIsNotEndedByTheNext) {
  TestPool pool({1, 1, 1});
  pool.run(2s);
  pool.cut(1, 3);
  size_t hangups = 0;
  pool[1].overlay.on_hangup([&](ServerId) { ++hangups; });
  pool.run(10ms);
  pool.refuse_call(1, 3);
  send_datagram(pool, 1, 3, share("x"), {.first_hop = 2});
  pool.run(10ms);
  send_datagram(pool, 3, 1, share("y"), {.first_hop = 2});
  pool.run(10ms);
  pool.refuse_call(1, 3);
  EXPECT_EQ(hangups, 1U);
}

TEST(Overlay, LabsThatCannotCallEachOtherKeepDetoursAndReportNoFault) {
  for (const size_t count : {5, 10}) {  // One group, and ten.
    TestPool pool(labs(count, count));
    const auto lab_of = [&](ServerId server) { return (server - 1) / count; };
    for (ServerId a = 1; a <= pool.size(); ++a) {
      for (ServerId b = 1; b < a; ++b) {
        if (lab_of(b) >= 2 && lab_of(a) != lab_of(b)) pool.cut(a, b);
      }
    }
    pool.run(10s);
    for (int look = 0; look < 8; ++look) {
      pool.run(3s);
      EXPECT_LE(longest_path(pool), 3U);
      for (const ServerId server : pool.active) EXPECT_TRUE(pool[server].overlay.broken_links(1s).empty());
    }
    pool.dead_links.clear();
    pool.run(3s);
    EXPECT_LE(longest_path(pool), 2U);
  }
}

TEST(Overlay, AServerThatTestsItsLinksIsCalledBackFromBehindAFirewall) {
  TestPool pool(labs(3, 2));
  const ServerId relieved = 3;
  std::set<ServerId> have_called;
  pool.filter = [&](ServerId from, ServerId to, const pb::Frame&, const SharedBytes&) {
    if (from >= 5 && to == relieved) have_called.insert(from);
    return from != relieved || to < 5 || have_called.contains(to);
  };
  pool.run(10s);
  pool.silent = {relieved};
  std::erase(pool.active, relieved);
  for (const ServerId server : pool.active) pool[server].overlay.set_active(pool.active, {});
  pool.run(26s);
  pool.silent.clear();
  have_called.clear();
  pool.run(5s);
  Overlay& overlay = pool[relieved].overlay;
  ASSERT_EQ(overlay.broken_links(1s), (std::vector<ServerId>{5, 6}));

  overlay.test_links_for(2s);
  pool.run(2s);
  EXPECT_TRUE(overlay.broken_links(1s).empty());
}

TEST(Overlay, BulkGetsItsOwnLinksButNoServerDrawsACrowd) {
  TestPool pool(labs(20, 15));
  const ServerId popular = 201;
  const SharedBytes bulk = share(Bytes(1 << 20, 'x'));
  pool.run(10s);
  ASSERT_EQ(legs(pool, 102, 300), 2U);
  for (int round = 0; round < 100; ++round) {
    send_datagram(pool, 102, 300, bulk);
    for (ServerId server = 1; server <= pool.size(); ++server) send_datagram(pool, server, popular, bulk);
    pool.run(100ms);
  }
  EXPECT_EQ(legs(pool, 102, 300), 1U);
  EXPECT_LE(pool.contacts.at(popular).size(), kMaxLinks);
}

TEST(Overlay, BulkGetsLinksEvenIfTheGroupsNeedNearlyAll) {
  TestPool pool(labs(40, 50));
  const SharedBytes bulk = share(Bytes(1 << 20, 'x'));
  std::vector<ServerId> backups;
  for (ServerId lab = 1; lab <= 16; ++lab) backups.push_back(50 * lab + 7);
  pool.run(8s);
  for (int round = 0; round < 4; ++round) {
    for (const ServerId backup : backups) send_datagram(pool, 1, backup, bulk);
    pool.run(1s);
  }
  for (const ServerId backup : backups) EXPECT_EQ(legs(pool, 1, backup), 1U);
  EXPECT_LE(most_contacts(pool), 128U);
}

TEST(Overlay, ALinkThatFailsInEitherDirectionIsGoneAroundUntilItWorksAgain) {
  for (const auto& dead : {std::pair<ServerId, ServerId>(1, 2), {2, 1}}) {
    TestPool pool({2, 2});
    pool.run(2s);
    pool.dead_links = {dead};
    send_datagram(pool, 1, 2, share("x"), {.awaits_answer = true});
    pool.run(kDefaultMaxSilence);
    EXPECT_FALSE(pool[1].overlay.health().is_suspect(2));
    EXPECT_EQ(legs(pool, 1, 2), 2U);
    EXPECT_EQ(legs(pool, 2, 1), 2U);

    pool.dead_links.clear();
    pool.run(2 * kProbeEvery);
    EXPECT_EQ(legs(pool, 1, 2), 1U);
    EXPECT_EQ(legs(pool, 2, 1), 1U);
  }
}

TEST(Overlay, AProbeIsNotAnsweredByAWayThatOtherAnswersDoNotTake) {
  TestPool pool(labs(20, 10));
  pool.run(10s);
  pool.cut(155, pool[155].overlay.next_hop(1));
  bool is_answered = false;
  pool[155].overlay.on_frame(pb::Frame::kDatagram, [&](const Arrival&) { send_datagram(pool, 155, 1); });
  pool[1].overlay.on_frame(pb::Frame::kDatagram, [&](const Arrival&) { is_answered = true; });
  for (int question = 0; question < 4; ++question) {
    send_datagram(pool, 1, 155, share("x"), {.awaits_answer = true});
    pool.run(250ms);
  }
  EXPECT_TRUE(is_answered);
}

TEST(Overlay, ADetourAndTheOwnTrafficOfItsSecondForwarderDoNotMoveEachOther) {
  TestPool pool({2, 2});
  pool.run(2s);
  const auto go_around = [&](ServerId from, ServerId to) {
    send_datagram(pool, from, to, share("x"), {.awaits_answer = true});
    pool.run(1500ms);
  };
  pool.cut(1, 3);
  pool.cut(1, 4);
  pool.cut(2, 4);
  go_around(2, 4);
  go_around(1, 4);
  pool.dead_links.erase({1, 3});
  pool.dead_links.erase({3, 1});

  ASSERT_EQ(legs(pool, 1, 4), 3U);
  EXPECT_EQ(legs(pool, 4, 1), 3U);
  EXPECT_EQ(legs(pool, 3, 1), 1U);
  EXPECT_EQ(legs(pool, 1, 3), 1U);
  EXPECT_EQ(legs(pool, 4, 1), 3U);
}

TEST(Overlay, ADeadGatewayIsGoneAround) {
  TestPool pool(labs(20, 10));
  pool.run(10s);
  const ServerId gateway = pool[1].overlay.next_hop(155);
  pool.silent = {gateway};
  send_datagram(pool, 1, 155, share("x"), {.awaits_answer = true});
  pool.run(1s);
  EXPECT_FALSE(pool[1].overlay.health().is_suspect(155));
  EXPECT_TRUE(pool[1].overlay.health().is_suspect(gateway));
  EXPECT_NE(pool[1].overlay.next_hop(156), gateway);
}

TEST(Overlay, AServerThatIsLeftOutIsNotDialledByThoseWhoPassOnItsProbes) {
  TestPool pool(labs(20, 10));
  pool.run(10s);
  std::erase(pool.active, 1);
  pool.announce();
  std::set<ServerId> last_forwarders;
  pool.filter = [&](ServerId from, ServerId to, const pb::Frame& frame, const SharedBytes&) {
    if (to == 1 && frame.origin() != 0) last_forwarders.insert(from);
    return true;
  };
  pb::Frame probe;
  probe.mutable_probe();
  for (const ServerId to : pool.active) pool[1].overlay.send(to, Lane::control, probe, nullptr, {.first_hop = 2});
  const Instant asked = pool.now();
  pool.run(10ms);
  for (const ServerId to : pool.active) EXPECT_GT(pool[1].overlay.health().last_answer(to), asked);
  EXPECT_EQ(last_forwarders, std::set<ServerId>{2});
}

TEST(Overlay, ANewcomerIsAnsweredByTheWayThatItCame) {
  TestPool pool(labs(20, 10));
  pool.run(10s);
  const ServerId newcomer = pool.add("new");
  ServerId heard = 0;
  pool[newcomer].overlay.on_frame(pb::Frame::kDatagram, [&](const Arrival& arrival) { heard = arrival.from; });
  send_datagram(pool, newcomer, 155, share("x"), {.first_hop = 1});
  pool.run(10ms);
  send_datagram(pool, 155, newcomer);
  pool.run(10ms);
  EXPECT_EQ(heard, 155U);
  EXPECT_FALSE(pool.contacts.at(155).contains(newcomer));
}

}  // namespace
}  // namespace driftwell::net
