// The newest view of the pool, for threads that want to read it or wait for it to change.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "query/engine/common.h"

namespace driftwell {

// Any thread.
class ViewWatch {
 public:
  explicit ViewWatch(Clock& clock);

  Instant now() const { return clock_.now(); }
  void update(ViewPtr view);
  ViewPtr view() const;
  // The same, but throws a 503 if this server may not answer for the pool.
  ViewPtr trusted_view() const;

  // Returns the view that satisfies `ready`, or the newest once the time is up. Both throw a 503 after `stop`.
  ViewPtr wait(Duration longest, const std::function<bool(const PoolView&)>& ready) const;
  void sleep(Duration duration) const;

  void stop();
  void throw_if_stopped() const;
  bool stopped() const;

 private:
  Clock& clock_;
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  ViewPtr view_;
  bool stopped_ = false;
};

bool has_shown(const PoolView& view, Step step);

}  // namespace driftwell
