#include "query/watch.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "net/test_pool.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

ViewPtr view_with_leader(ServerId leader) {
  PoolView view = *empty_view();
  view.leader = leader;
  return std::make_shared<const PoolView>(std::move(view));
}

TEST(ViewWatch, WakesAThreadOnlyForTheViewThatItWaitsFor) {
  net::TestPool clock{{}};
  ViewWatch watch(clock, system_threads());
  std::atomic<int> own_checks = 0;
  std::jthread waiter([&] {
    const auto has_leader_100 = [&, own_id = std::this_thread::get_id()](const PoolView& view) {
      if (std::this_thread::get_id() == own_id) ++own_checks;
      return view.leader == 100;
    };
    EXPECT_EQ(watch.wait(1min, has_leader_100)->leader, 100U);
  });
  while (own_checks == 0) std::this_thread::yield();
  for (ServerId leader = 1; leader <= 100; ++leader) {
    watch.update(view_with_leader(leader));
    std::this_thread::sleep_for(1ms);
  }
  waiter.join();
  EXPECT_LT(own_checks, 10);  // A condition variable may wake a thread for no reason.
}

}  // namespace
}  // namespace driftwell
