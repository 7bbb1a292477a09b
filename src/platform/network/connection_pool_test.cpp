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
           const std::shared_ptr<boost::asio::io_context>& context)
      : credentials(std::move(own)),
        pool(clock, *credentials, config, context,
             {.packet = [this](auto&&...) { ++packets; }, .hangup = [](ServerId) {}}, counters) {}

  const std::unique_ptr<Credentials> credentials;
  const NetworkConfig config{.listen = {"127.0.0.1", 0}};
  ConnectionPool::Counters counters;
  ConnectionPool pool;
  int packets = 0;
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

}  // namespace
}  // namespace driftwell
