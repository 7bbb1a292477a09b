#include "platform/network/bundle.h"

#include <gtest/gtest.h>

#include "platform/network/connection_pool.h"
#include "platform/network/test_loopback.h"
#include "platform/network/wire_version.h"
#include "platform/test_bed.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
namespace asio = boost::asio;
using asio::ip::tcp;

constexpr size_t kStripes = 4;

tcp::endpoint on_loopback(uint16_t port) { return {asio::ip::address_v4::loopback(), port}; }

// Passes connections on to a port, and harms them as it is told. The first one is the link.
class Relay {
 public:
  enum class Harm { none, cut, stall, swallow, half_open, garble };

  Relay(asio::io_context& context, uint16_t target) : acceptor_(context, on_loopback(0)), target_(target) {
    acceptor_.non_blocking(true);
  }

  uint16_t port() const { return acceptor_.local_endpoint().port(); }
  size_t calls() const { return passages_.size(); }
  uint16_t port_of_first_stripes_caller() const { return passages_.at(1).ends[0].remote_endpoint().port(); }
  void harm_stripes(Harm harm, size_t every) {
    for (size_t i = 1; i < passages_.size(); i += every) passages_[i].harm = harm;
  }

  void pass_bytes() {
    boost::system::error_code none_waiting;
    if (tcp::socket caller = acceptor_.accept(none_waiting); !none_waiting) {
      tcp::socket callee(acceptor_.get_executor());
      callee.connect(on_loopback(target_));
      passages_.push_back({{std::move(caller), std::move(callee)}});
      for (tcp::socket& end : passages_.back().ends) {
        end.non_blocking(true);
        end.set_option(tcp::no_delay(true));
      }
    }
    for (Passage& passage : passages_) {
      for (const size_t from : {0, 1}) pass(passage, from);
    }
  }

 private:
  struct Passage {
    std::array<tcp::socket, 2> ends;
    std::array<Bytes, 2> held;
    Harm harm = Harm::none;
  };

  static void pass(Passage& passage, size_t from) {
    if (passage.harm == Harm::stall || !passage.ends[from].is_open()) return;
    std::array<char, 50'000> buffer;
    boost::system::error_code error;
    const size_t size = passage.ends[from].read_some(asio::buffer(buffer), error);
    const bool has_ended = error && error != asio::error::would_block;
    if (passage.harm == Harm::half_open) return passage.ends[0].close();
    if (passage.harm == Harm::swallow) return;
    if (has_ended || (passage.harm == Harm::cut && size > 0)) {
      for (tcp::socket& end : passage.ends) end.close();
      return;
    }
    if (passage.harm == Harm::garble && size > 0) buffer[size / 2] ^= 1;
    Bytes& held = passage.held[from].append(buffer.data(), size);
    if (!held.empty()) held.erase(0, passage.ends[1 - from].write_some(asio::buffer(held), error));
  }

  tcp::acceptor acceptor_;
  uint16_t target_;
  std::deque<Passage> passages_;
};

struct Server {
  Server(const Clock& clock, std::unique_ptr<Credentials> own, const std::shared_ptr<asio::io_context>& context)
      : credentials(std::move(own)),
        config{.listen = {"127.0.0.1", 0},
               .stripe_rule = [](const TcpPath&, size_t burst_bytes) { return burst_bytes > 0 ? kStripes : 0; },
               .gauge = [this](int socket) { return measure(socket); },
               .judge = [this](const Identity&) { return refuses_all ? "revoked" : ""; }},
        pool(clock, *credentials, config, context,
             {.packet = [this](ServerId, Lane, const Packet& packet) { received.push_back(checksum(*packet.body)); },
              .hangup = [](ServerId) {},
              .refused = [](const std::string&) {}},
             counters) {}

  void send(const std::string& to, size_t size) {
    const SharedBytes body = share(random_bytes(size));
    sent.push_back(checksum(*body));
    pool.enqueue(server_id(to), Lane::store, {"", body});
    pool.flush();
  }

  TcpDelivery measure(int socket) const {
    tcp::endpoint local;
    socklen_t size = local.capacity();
    ::getsockname(socket, local.data(), &size);
    TcpDelivery delivery = measure_steady_path(socket);
    delivery.retransmissions = local.port() == lossy_port ? 1 : 0;
    if (round_trip) delivery.shortest_round_trip = delivery.present_round_trip = *round_trip;
    return delivery;
  }

  const std::unique_ptr<Credentials> credentials;
  NetworkConfig config;
  ConnectionPool::Counters counters;
  ConnectionPool pool;
  std::vector<uint64_t> sent;
  std::vector<uint64_t> received;
  bool refuses_all = false;
  std::optional<uint16_t> lossy_port;  // Its connection has sent a packet again.
  std::optional<Duration> round_trip;
};

class Stripes : public testing::Test {
 protected:
  Stripes() { a_.pool.set_address(server_id("b"), fmt::format("127.0.0.1:{}", relay_.port())); }

  void tick() {
    clock_.time += ConnectionPool::kTick;
    a_.pool.tick();
    b_.pool.tick();
    for (int turn = 0; turn < 8; ++turn) {
      relay_.pass_bytes();
      context_->run_for(500us);
      context_->poll();
      await_kernel();
    }
  }

  // `b` knows no address of `a`, as if that were behind a firewall.
  void exchange(Duration span, bool a_sends = true) {
    while (b_.received.empty()) {
      if (a_.sent.empty()) a_.send("b", 1);
      tick();
    }
    for (const Instant end = clock_.time + span; clock_.time < end; tick()) {
      if (a_sends) a_.send("b", 1 + 7919 * a_.sent.size() % 200'000);
      b_.send("a", 1 + 7919 * b_.sent.size() % 200'000);
    }
  }

  void expect_that_all_comes() {
    const auto has_all_come = [&] {
      return a_.received.size() >= b_.sent.size() && b_.received.size() >= a_.sent.size();
    };
    for (int ticks = 0; ticks < 100 && !has_all_come(); ++ticks) tick();
    EXPECT_EQ(b_.received, a_.sent);
    EXPECT_EQ(a_.received, b_.sent);
  }

  const TestBed bed_;
  ManualClock clock_;
  const std::shared_ptr<asio::io_context> context_ = std::make_shared<asio::io_context>();
  Server a_{clock_, bed_.enrol("a"), context_};
  Server b_{clock_, bed_.enrol("b"), context_};
  Relay relay_{*context_, b_.pool.port()};
};

class HarmedStripes : public Stripes, public testing::WithParamInterface<Relay::Harm> {};

TEST_P(HarmedStripes, LoseAndReorderNothing) {
  exchange(4s);
  ASSERT_GE(a_.counters.open_stripes, kStripes);
  for (const size_t every : {2, 1}) {
    const size_t calls = relay_.calls();
    relay_.harm_stripes(GetParam(), every);
    exchange(5s);
    expect_that_all_comes();
    EXPECT_GT(relay_.calls(), calls);
  }
  EXPECT_EQ(a_.counters.open_links, 1U);
}

INSTANTIATE_TEST_SUITE_P(EveryHarm, HarmedStripes,
                         testing::Values(Relay::Harm::cut, Relay::Harm::stall, Relay::Harm::swallow,
                                         Relay::Harm::half_open, Relay::Harm::garble));

TEST_F(Stripes, AreDialledForAPeerThatCannotCallAndEndWhenItsBurstsDo) {
  exchange(4s, false);
  EXPECT_GE(b_.counters.open_stripes, kStripes);
  expect_that_all_comes();
  for (const Instant end = clock_.time + 35s; clock_.time < end;) tick();
  EXPECT_EQ(a_.counters.open_stripes + b_.counters.open_stripes, 0U);
  EXPECT_EQ(b_.counters.open_links, 1U);
  exchange(1s);
  expect_that_all_comes();
}

TEST_F(Stripes, OneThatHasLostAPacketIsReplaced) {
  exchange(4s);
  ASSERT_EQ(relay_.calls(), 1 + kStripes);
  a_.lossy_port = relay_.port_of_first_stripes_caller();
  exchange(5s);
  expect_that_all_comes();
  EXPECT_EQ(relay_.calls(), 2 + kStripes);
  EXPECT_EQ(a_.counters.open_stripes, kStripes);
}

// The product's rule, for ordinary packets. It opens no stripe at all where the machine's TCP is BBR.
size_t stripes_needed_without_bbr(const TcpPath& path, size_t burst_bytes) {
  return stripes_needed({.round_trip = path.round_trip, .segment_bytes = 1448}, burst_bytes);
}

TEST_F(Stripes, AreNotOpenedOnAShortPath) {
  a_.config.stripe_rule = b_.config.stripe_rule = stripes_needed_without_bbr;
  exchange(4s);
  EXPECT_EQ(relay_.calls(), 1U);
}

TEST_F(Stripes, AreOpenedOnALongPath) {
  a_.config.stripe_rule = b_.config.stripe_rule = stripes_needed_without_bbr;
  a_.round_trip = b_.round_trip = 30ms;
  exchange(4s);
  EXPECT_GT(a_.counters.open_stripes, 0U);
}

TEST_F(Stripes, KeepToTheSmallerBudget) {
  b_.config.max_stripes = 3;
  exchange(4s);
  EXPECT_GT(b_.counters.open_stripes, 0U);
  EXPECT_LE(a_.counters.open_stripes, 3U);
  expect_that_all_comes();
}

TEST_F(Stripes, AreDialledOnlyOnceASecondWhereNoneLasts) {
  exchange(3s);
  for (int ticks = 0; ticks < 100; ++ticks) {
    relay_.harm_stripes(Relay::Harm::cut, 1);
    exchange(ConnectionPool::kTick);
  }
  EXPECT_LE(relay_.calls(), 1 + stripes::kMaxOfALink + 13);
  expect_that_all_comes();
}

TEST_F(Stripes, EndOnceThePeerIsUnwelcome) {
  exchange(4s);
  ASSERT_GT(b_.counters.open_stripes, 0U);
  b_.refuses_all = true;
  for (int ticks = 0; ticks < 15; ++ticks) tick();
  EXPECT_EQ(a_.counters.open_stripes + b_.counters.open_stripes, 0U);
}

// Makes one call by hand.
struct Caller final : Link::Owner {
  Caller(const Clock& clock, asio::io_context& context, const Credentials& credentials, const std::string& name)
      : link(std::make_shared<Link>(*this, clock, Link::Socket(context), credentials.link_context(),
                                    measure_steady_path)) {
    greeting.set_name(name);
    greeting.set_pool(credentials.pool());
    greeting.set_wire_version(kWireVersion);
  }
  ~Caller() override { link->close(); }

  void on_greeting(Link&, const pb::Greeting&) override { link->identity.emplace(); }
  void on_bytes(Link&, ByteView bytes) override { gatherer.feed(reader, bytes, nullptr); }
  void on_writable(Link&) override {}
  void on_broken(Link&, Link::Fault, const std::string&) override { is_broken = true; }

  const std::shared_ptr<Link> link;
  pb::Greeting greeting;
  Gatherer gatherer;
  EnvelopeReader reader;
  bool is_broken = false;
};

TEST_F(Stripes, NeedTheLinksTicketAndKeyAndAWelcome) {
  const auto own = bed_.enrol("c");
  Caller first(clock_, *context_, *own, "c");
  first.link->dial({on_loopback(b_.pool.port())}, first.greeting);
  while (!first.link->identity) tick();
  first.link->write(report_frame({.need = kStripes, .grant = kStripes}));
  while (!first.gatherer.last_report()) tick();
  const uint64_t ticket = first.gatherer.last_report()->ticket;

  const auto is_admitted = [&](const Credentials& credentials, uint64_t shown) {
    Caller caller(clock_, *context_, credentials, "c");
    caller.link->dial_stripe(*first.link, shown, caller.greeting);
    while (!caller.is_broken && !caller.link->identity) context_->run_one();
    return !caller.is_broken;
  };
  const Credentials other_key(bed_.folder / "other", bed_.authority.invite("lab", 1h, {}), "c", {"127.0.0.1"});
  EXPECT_TRUE(is_admitted(*own, ticket));
  EXPECT_FALSE(is_admitted(*own, ticket + 1));
  EXPECT_FALSE(is_admitted(*a_.credentials, ticket));
  EXPECT_FALSE(is_admitted(other_key, ticket));
  b_.refuses_all = true;
  EXPECT_FALSE(is_admitted(*own, ticket));
}

}  // namespace
}  // namespace driftwell
