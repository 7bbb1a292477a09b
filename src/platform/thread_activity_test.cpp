#include "platform/thread_activity.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

TEST(ThreadActivity, ChangesWhileAThreadRunsAndNotWhileItIsBlocked) {
  ThreadActivity activity;
  std::atomic<bool> spins = true;
  std::latch started(1);
  std::latch released(1);
  const std::jthread thread([&] {
    activity.watch_this_thread();
    started.count_down();
    while (spins) continue;
    released.wait();
  });
  started.wait();
  const auto has_changed = [&] {
    const uint64_t before = activity.effort();
    std::this_thread::sleep_for(1ms);
    return activity.effort() != before;
  };
  // However seldom the thread gets a core.
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(has_changed());

  spins = false;
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (has_changed() && std::chrono::steady_clock::now() < deadline) continue;
  EXPECT_FALSE(has_changed());
  released.count_down();
}

}  // namespace
}  // namespace driftwell
