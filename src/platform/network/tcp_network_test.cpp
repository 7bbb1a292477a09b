#include "platform/network/tcp_network.h"

#include <gmock/gmock.h>

#include "platform/network/test_loopback.h"
#include "platform/test_bed.h"

namespace driftwell {
namespace {

struct Received {
  ServerId from;
  Lane lane;
  Packet packet;
};

struct Station {
  Station(EventLoop& loop, std::unique_ptr<Credentials> own, NetworkConfig config)
      : credentials(std::move(own)), id(server_id(credentials->identity().name)) {
    config.listen.host = "127.0.0.1";
    config.on_refused = [this](const std::string& why) { refusal = why; };
    network.emplace(loop, *credentials, config);
    address = fmt::format("127.0.0.1:{}", network->port());
    network->on_hangup([this](ServerId peer) { hung_up = peer; });
    for (const Lane lane : {Lane::control, Lane::store}) {
      network->on_packet(lane, [this, lane](ServerId from, Packet packet) {
        received.push_back({from, lane, packet});
      });
    }
  }

  void call(const Station& other, Lane lane, Packet packet) {
    network->set_address(other.id, other.address);
    network->send(other.id, lane, std::move(packet));
  }

  std::unique_ptr<Credentials> credentials;
  ServerId id;
  std::optional<TcpNetwork> network;
  std::string address;
  std::vector<Received> received;
  ServerId hung_up = 0;
  std::string refusal;
};

class NetworkTest : public testing::TestWithParam<bool> {
 protected:
  Station start(const std::string& name, NetworkConfig config = {}) {
    config.tls = GetParam();
    return {loop_, pool_.enrol(name), config};
  }

  TestBed pool_;
  EventLoop loop_;
};

TEST_P(NetworkTest, AnswersACallerWhoseAddressWasNeverSet) {
  Station a = start("a");
  Station b = start("b");
  a.call(b, Lane::control, {"question"});
  ASSERT_TRUE(run_until(loop_, [&] { return !b.received.empty(); }));
  EXPECT_EQ(b.received[0].from, a.id);
  EXPECT_EQ(b.received[0].packet.head, "question");
  EXPECT_EQ(b.received[0].packet.body, nullptr);

  b.network->send(a.id, Lane::control, {"answer"});
  ASSERT_TRUE(run_until(loop_, [&] { return !a.received.empty(); }));
  EXPECT_EQ(a.received[0].from, b.id);
}

TEST_P(NetworkTest, ReachesAPeerByNameThoughAnotherNameDoesNotResolve) {
  Station a = start("a");
  Station b = start("b");
  a.network->set_address(server_id("c"), "no..such..host:7400");
  a.network->send(server_id("c"), Lane::control, {"lost"});
  b.address = fmt::format("localhost:{}", b.network->port());
  a.call(b, Lane::control, {"found"});
  EXPECT_TRUE(run_until(loop_, [&] { return !b.received.empty(); }));
}

TEST_P(NetworkTest, CarriesMoreThanTheSocketsHoldBothWaysAtOnce) {
  Station a = start("a");
  Station b = start("b");
  const SharedBytes large = share(random_bytes(30 << 20));
  a.call(b, Lane::store, {"", large});
  b.call(a, Lane::store, {"", large});
  ASSERT_TRUE(run_until(loop_, [&] { return !a.received.empty() && !b.received.empty(); }));
  EXPECT_TRUE(*a.received[0].packet.body == *large && *b.received[0].packet.body == *large);
}

TEST_P(NetworkTest, DeliversNothingFromAPeerThatDisagreesAboutTls) {
  Station a(loop_, pool_.enrol("a"), {.tls = !GetParam()});
  Station b = start("b");
  a.call(b, Lane::control, {"hello"});
  ASSERT_TRUE(run_until(loop_, [&] { return a.network->packets_dropped() > 0; }));
  EXPECT_TRUE(b.received.empty());
}

TEST_P(NetworkTest, AnUrgentPacketOvertakesALargeOne) {
  Station a = start("a", {.bytes_per_second = 20 << 20});
  Station b = start("b");
  const SharedBytes large = share(random_bytes(10 << 20));
  a.call(b, Lane::store, {"large", large});
  a.call(b, Lane::control, {"urgent"});
  ASSERT_TRUE(run_until(loop_, [&] { return b.received.size() == 2; }));
  EXPECT_EQ(b.received[0].packet.head, "urgent");
  EXPECT_TRUE(*b.received[1].packet.body == *large);
  // The sender's thread counts its bytes only after it has written them.
  EXPECT_TRUE(run_until(loop_, [&] { return a.network->bytes_sent() > large->size(); }));
}

TEST_P(NetworkTest, ReportsAPeerThatIsGoneAndReachesItsSuccessor) {
  const HeldPort port;
  Station a = start("a");
  Station b = start("b", {.listen = {.port = port.number()}});
  a.call(b, Lane::control, {"first"});
  ASSERT_TRUE(run_until(loop_, [&] { return !b.received.empty(); }));
  b.network.reset();
  ASSERT_TRUE(run_until(loop_, [&] { return a.hung_up == b.id; }));

  Station successor = start("b");
  EXPECT_TRUE(run_until(loop_, [&] {
    a.call(successor, Lane::control, {"again"});
    return !successor.received.empty();
  }));
}

TEST_P(NetworkTest, CutsAnOpenLinkOnceThePeerIsUnwelcome) {
  std::atomic<bool> revoked = false;
  Station a = start("a");
  Station b = start("b", {.judge = [&](const Identity& peer) { return revoked ? peer.lab + " is revoked" : ""; }});
  a.call(b, Lane::control, {"first"});
  ASSERT_TRUE(run_until(loop_, [&] { return !b.received.empty(); }));
  revoked = true;
  ASSERT_TRUE(run_until(loop_, [&] { return !a.refusal.empty(); }));
  EXPECT_THAT(a.refusal, testing::HasSubstr("lab is revoked"));
}

TEST_P(NetworkTest, CutsALinkWhoseUnfinishedPacketOutgrowsItsLabsRoom) {
  Station a = start("a", {.bytes_per_second = 5 << 20});
  Station b = start("b", {.max_unfinished_bytes = 1 << 20});
  a.call(b, Lane::store, {"large", share(random_bytes(10 << 20))});
  ASSERT_TRUE(run_until(loop_, [&] { return !b.received.empty() || a.network->bytes_sent() > (12 << 20); }));
  EXPECT_TRUE(b.received.empty());
}

TEST_P(NetworkTest, DeliversNothingFromAnotherPool) {
  const TestBed other;
  Station stranger(loop_, other.enrol("a"), {.tls = GetParam()});
  Station b = start("b");
  stranger.call(b, Lane::control, {"hello"});
  ASSERT_TRUE(run_until(loop_, [&] { return stranger.network->packets_dropped() > 0; }));
  EXPECT_TRUE(b.received.empty());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, NetworkTest, testing::Bool());

}  // namespace
}  // namespace driftwell
