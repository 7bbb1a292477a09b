#include "tests/sim/timeline.h"

#include <algorithm>

namespace driftwell::sim {

void Timeline::after(Duration delay, Task task, Actor* actor) {
  heap_.push_back({now_ + std::max(delay, Duration{}), scheduled_++, actor, std::move(task)});
  std::push_heap(heap_.begin(), heap_.end());
}

void Timeline::resume(Actor& actor) {
  actor.paused = false;
  for (Task& task : std::exchange(actor.held, {})) after({}, std::move(task), &actor);
}

void Timeline::drop(Actor& actor) {
  actor.held.clear();
  std::erase_if(heap_, [&](const Event& event) { return event.actor == &actor; });
  std::make_heap(heap_.begin(), heap_.end());
}

bool Timeline::run(Duration limit, const std::function<bool()>& done) {
  constexpr uint64_t kMaxEventsAtOnce = 1'000'000;
  const Instant end = now_ + limit;
  uint64_t at_once = 0;
  while (!done()) {
    if (heap_.empty() || heap_.front().when > end) {
      now_ = end;
      return false;
    }
    std::pop_heap(heap_.begin(), heap_.end());
    Event event = std::move(heap_.back());
    heap_.pop_back();
    at_once = event.when == now_ ? at_once + 1 : 0;
    require(at_once < kMaxEventsAtOnce, "a server spins without letting time pass");
    require(++events_run <= most_events, "the seed takes more than {} events", most_events);
    now_ = event.when;
    remember(now_.count());
    if (event.actor && event.actor->paused) {
      event.actor->held.push_back(std::move(event.task));
    } else {
      event.task();
    }
  }
  return true;
}

void Timeline::count(const std::string& who, const std::string& event) {
  ++counts_[event];
  remember(checksum(event));
  trace("{}: {}", who, event);
}

}  // namespace driftwell::sim
