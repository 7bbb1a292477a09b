// The newest view of the pool, for threads that want to read it or wait for it to change.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "env/http.h"
#include "env/threads.h"
#include "query/engine/common.h"

namespace driftwell {

// Any thread.
class ViewWatch {
 public:
  ViewWatch(Clock& clock, Threads& threads);

  Instant now() const { return clock_.now(); }
  Threads& threads() const { return threads_; }
  void update(ViewPtr view);
  ViewPtr view() const;
  // The same, but throws a 503 if this server may not answer for the pool.
  ViewPtr trusted_view() const;

  // Returns the view that satisfies `ready`, or the newest once the time is up. Both throw a 503 after `stop`.
  // `update` calls `ready` too, on its own thread and under the lock, so it must be quick and must not use this watch.
  ViewPtr wait(Duration longest, const std::function<bool(const PoolView&)>& ready) const;
  void sleep(Duration duration) const;
  // For a latch that the loop or a worker opens. Throws a 503 after `stop`, since those may have ended.
  // `meanwhile` is called at once, and then twice a second.
  void await(Latch& latch, const Task& meanwhile = nullptr) const;

  void stop();
  void throw_if_stopped() const;
  bool stopped() const;

 private:
  struct Waiter {
    const std::function<bool(const PoolView&)>& ready;
    std::unique_ptr<Condition> woken;
  };

  Clock& clock_;
  Threads& threads_;
  mutable std::mutex mutex_;
  mutable std::list<Waiter> waiters_;
  mutable Latch stopping_;
  ViewPtr view_;
  bool stopped_ = false;
};

// The 503 of a server that cannot answer for the pool. It says what the server waits for.
HttpError out_of_touch(const PoolView& view);

bool has_shown(const PoolView& view, Step step);

}  // namespace driftwell
