#include "platform/network/connection_pool.h"

#include <gtest/gtest.h>

#include "platform/network/test_loopback.h"
#include "platform/test_bed.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

struct Endpoint {
  Endpoint(const Clock& clock, std::unique_ptr<Credentials> own,
           const std::shared_ptr<boost::asio::io_context>& context,
           NetworkConfig settings = {.listen = {"127.0.0.1", 0}, .gauge = measure_steady_path})
      : credentials(std::move(own)),
        config(std::move(settings)),
        pool(clock, *credentials, config, context,
             {.packet = [this](auto&&...) { ++packets; },
              .hangup = [](ServerId) {},
              .namesake = [this](const std::string&) { has_yielded = true; }},
             counters) {}

  const std::unique_ptr<Credentials> credentials;
  const NetworkConfig config;
  ConnectionPool::Counters counters;
  ConnectionPool pool;
  int packets = 0;
  bool has_yielded = false;
};

TEST(ConnectionPool, ALinkThatThePeerClosesAsIdleIsNotDialledAgain) {
  const TestBed bed;
  ManualClock clock;
  const auto context = std::make_shared<boost::asio::io_context>();
  Endpoint a(clock, bed.enrol("a"), context);
  Endpoint b(clock, bed.enrol("b"), context);
  a.pool.set_address(server_id("b"), fmt::format("127.0.0.1:{}", b.pool.port()));
  a.pool.enqueue(server_id("b"), Lane::control, {"once"});
  a.pool.flush();
  while (b.packets == 0) context->run_one();

  for (const Instant end = clock.time + 70s; clock.time < end; clock.time += 500ms) {
    for (Endpoint* endpoint : {&b, &a}) {
      endpoint->pool.tick();
      context->run_for(5ms);
      await_kernel();
      context->poll();
    }
  }
  EXPECT_EQ(a.counters.open_links, 0U);
  EXPECT_EQ(b.counters.open_links, 0U);
}

// The second server has a context of its own, so that it can hang.
class LinkedPools : public testing::Test {
 protected:
  LinkedPools() {
    a_.pool.set_address(server_id("b"), fmt::format("127.0.0.1:{}", b_.pool.port()));
    send(Lane::step);
    while (b_.packets == 0) exchange();
  }

  void send(Lane lane, size_t bytes = 1) {
    a_.pool.enqueue(server_id("b"), lane, {"head", share(Bytes(bytes, 0))});
    a_.pool.flush();
  }
  static void serve(boost::asio::io_context& context) {
    context.run_for(1ms);
    context.poll();  // On crowded cores, that millisecond can be over before anything was done.
    await_kernel();
  }
  void exchange() {
    serve(*first_context_);
    if (!hangs_) serve(*second_context_);
  }
  void run(Duration span, std::optional<Lane> sends_on = {}) {
    for (const Instant end = clock_.time + span; clock_.time < end; exchange()) {
      clock_.time += ConnectionPool::kTick;
      if (sends_on) send(*sends_on);
      a_.pool.tick();
      if (!hangs_) b_.pool.tick();
    }
  }

  const TestBed bed_;
  ManualClock clock_;
  const std::shared_ptr<boost::asio::io_context> first_context_ = std::make_shared<boost::asio::io_context>();
  const std::shared_ptr<boost::asio::io_context> second_context_ = std::make_shared<boost::asio::io_context>();
  Endpoint a_{clock_, bed_.enrol("a"), first_context_};
  Endpoint b_{clock_, bed_.enrol("b"), second_context_};
  bool hangs_ = false;
};

TEST_F(LinkedPools, APeerBeatsOnlyWhenUrgentPacketsBringNoAnswer) {
  run(5s, Lane::step);
  EXPECT_EQ(b_.counters.bytes_sent, 0U);
  run(4s, Lane::control);
  EXPECT_GT(b_.counters.bytes_sent, 0U);
  EXPECT_EQ(a_.counters.open_links, 1U);
}

TEST_F(LinkedPools, ASecondLinkIsDialledAfterTwoSecondsWithoutAnAnswer) {
  hangs_ = true;
  run(1900ms, Lane::control);
  EXPECT_EQ(a_.counters.open_links, 1U);
  run(300ms, Lane::control);
  EXPECT_EQ(a_.counters.open_links, 2U);
}

TEST_F(LinkedPools, SaysThatItHasDeliveredOnlyWhileNothingIsStuck) {
  run(kLossDoubtedFor + 3s);
  EXPECT_EQ(a_.counters.delivered, std::vector{server_id("b")});
  hangs_ = true;
  send(Lane::store, 50 << 20);
  run(kLossNoticedWithin);
  EXPECT_TRUE(a_.counters.delivered.empty());
}

// Joining a pool can take less time than the call to one's own address.
TEST(ConnectionPool, AProcessWhoseAddressLeadsToItsNamesakeYieldsEvenIfItHasJoinedMeanwhile) {
  const TestBed bed;
  const ManualClock clock;
  const auto context = std::make_shared<boost::asio::io_context>();
  const HeldPort port;
  const Address address{"127.0.0.1", port.number()};
  Endpoint first(clock, bed.enrol("c"), context,
                 {.listen = address, .advertised = address.text(), .last_epoch = [] { return 6; }});
  Endpoint second(clock,
                  std::make_unique<Credentials>(bed.folder / "second", bed.authority.invite("lab", 1h, {}), "c",
                                                std::vector<std::string>{"127.0.0.1"}),
                  context, {.listen = {"127.0.0.1", 0}, .advertised = address.text(), .last_epoch = [] { return 7; }});
  const auto tick = [&] {
    for (Endpoint* endpoint : {&first, &second}) endpoint->pool.tick();
    return first.counters.open_links + second.counters.open_links;
  };
  tick();
  while (tick() > 0) context->run_for(5ms);
  EXPECT_TRUE(second.has_yielded);
  EXPECT_FALSE(first.has_yielded);
}

}  // namespace
}  // namespace driftwell
