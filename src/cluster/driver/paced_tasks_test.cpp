#include "cluster/driver/paced_tasks.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// A loop whose tasks can take time.
struct BusyLoop final : Clock {
  Instant now() const override { return time; }
  void after(Duration delay, Task task) override { due.emplace(time + delay, std::move(task)); }
  void run() {
    while (!due.empty()) {
      const auto next = due.extract(due.begin());
      time = std::max(time, next.key());
      next.mapped()();
    }
  }

  Instant time{};
  std::multimap<Instant, Task> due;
};

TEST(PacedTasks, LetAHeartbeatPassAFloodAndKeepTheirOrder) {
  BusyLoop loop;
  PacedTasks tasks(loop);
  int done = 0;
  for (int number = 0; number < 256; ++number) {
    loop.after({}, [&, number] {
      tasks.add([&, number] {
        EXPECT_EQ(done++, number);
        loop.time += 20ms;
      });
    });
  }
  Duration longest_delay{};
  for (Duration beat = 1ms; beat < 12s; beat += 100ms)
    loop.after(beat, [&, beat] { longest_delay = std::max<Duration>(longest_delay, loop.time - Instant{} - beat); });
  loop.run();
  EXPECT_EQ(done, 256);
  EXPECT_LE(longest_delay, 60ms);
}

}  // namespace
}  // namespace driftwell
