// Virtual time: one queue of events for the whole simulated world, and the record of what happened in it.
#pragma once

#include <atomic>
#include <bit>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "tests/sim/chance.h"

namespace driftwell::sim {

// A promise was broken. Not an Error, so that the product cannot catch it.
struct Violation {
  std::string what;
};

template <class... Args>
void require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) throw Violation{fmt::format(format, std::forward<Args>(args)...)};
}

using Counts = std::map<std::string, uint64_t>;

class Timeline {
 public:
  // Something whose events can be held up or dropped together: a process.
  struct Actor {
    bool paused = false;
    std::vector<Task> held;
  };

  Timeline(uint64_t seed, bool tracing) : chance(seed), tracing_(tracing) {}

  Instant now() const { return now_; }
  void after(Duration delay, Task task, Actor* actor = nullptr);
  void resume(Actor& actor);
  void drop(Actor& actor);

  // Runs events until `done`, for at most `limit`. Returns whether it came true.
  bool run(
      Duration limit, const std::function<bool()>& done = [] { return false; });

  // Prints a line, if the run is traced. Changes nothing.
  template <class... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (tracing_) fmt::print("{:10.4f} {}\n", seconds(now_), fmt::format(format, std::forward<Args>(args)...));
  }

  // Notes that a path was reached.
  void count(const std::string& who, const std::string& event);
  const Counts& counts() const { return counts_; }

  // Two runs with the same fingerprint did the same things at the same times.
  void remember(uint64_t value) { fingerprint_ = (std::rotl(fingerprint_, 23) ^ value) * 0x9e3779b97f4a7c15; }
  uint64_t fingerprint() const { return fingerprint_; }

  // How many events all timelines of this process have run, and how many they may. A signal handler may read the first.
  static inline std::atomic<uint64_t> events_run = 0;
  static inline uint64_t most_events = UINT64_MAX;

  Chance chance;

 private:
  struct Event {
    Instant when;
    uint64_t order;
    Actor* actor;
    Task task;

    bool operator<(const Event& other) const { return std::pair(when, order) > std::pair(other.when, other.order); }
  };

  bool tracing_;
  Instant now_{};
  uint64_t scheduled_ = 0;
  std::vector<Event> heap_;
  Counts counts_;
  uint64_t fingerprint_ = 0;
};

// For a promise that an open bug breaks. The breach is counted and the seed goes on, so that all else is still checked.
// A test in tests/known_issues looks for that count.
inline void expect(Timeline& timeline, bool holds, const std::string& breach) {
  if (!holds) timeline.count("stage", "(known issue) " + breach);
}

}  // namespace driftwell::sim
