#include "platform/network/connection_pool.h"

#include <gtest/gtest.h>

#include "platform/test_bed.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

struct ManualClock final : Clock {
  Instant now() const override { return time; }
  void after(Duration, Task) override {}

  Instant time = 1h;
};

struct Endpoint {
  Endpoint(const Clock& clock, std::unique_ptr<Credentials> own,
           const std::shared_ptr<boost::asio::io_context>& context,
           NetworkConfig settings = {.listen = {"127.0.0.1", 0}})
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
    }
  }
  EXPECT_EQ(a.counters.open_links, 0U);
  EXPECT_EQ(b.counters.open_links, 0U);
}

// Joining a pool can take less time than the call to one's own address.
TEST(ConnectionPool, AProcessWhoseAddressLeadsToItsNamesakeYieldsEvenIfItHasJoinedMeanwhile) {
  const TestBed bed;
  const ManualClock clock;
  const auto context = std::make_shared<boost::asio::io_context>();
  const int pid = ::getpid();  // No other test has this address.
  const Address address{fmt::format("127.{}.{}.{}", 1 + (pid >> 16), (pid >> 8) % 256, pid % 256), 17399};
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
