// Threads that block, such as those of HTTP requests. Code that waits only through this interface also runs in virtual
// time (lockstep_threads.h). Never wait on the loop, or while holding a mutex other than the condition's own.
#pragma once

#include <memory>
#include <mutex>

#include "env/runtime.h"

namespace driftwell {

// A condition variable. Any thread may notify.
class Condition {
 public:
  virtual ~Condition() = default;

  // Waits until `ready` is true, or for `longest`, and returns `ready()`. That is called only with the lock held.
  virtual bool wait_for(std::unique_lock<std::mutex>& lock, Duration longest, const std::function<bool()>& ready) = 0;
  virtual void notify_all() = 0;
};

// Any thread.
class Threads {
 public:
  using Handle = std::shared_ptr<void>;  // Destroying the last copy waits for the thread to end.

  virtual ~Threads() = default;

  virtual std::unique_ptr<Condition> make_condition() = 0;
  // `task` must not throw.
  virtual Handle start(Task task) = 0;
};

// The operating system's threads, in real time.
Threads& system_threads();

// An event that happens once, and for which threads can wait. Any thread.
class Latch {
 public:
  explicit Latch(Threads& threads) : changed_(threads.make_condition()) {}

  // A thread that has seen the latch open also sees all that was written before it was opened.
  void open();
  // Returns whether it is open.
  bool wait_for(Duration longest);

 private:
  std::mutex mutex_;
  const std::unique_ptr<Condition> changed_;
  bool is_open_ = false;
};

}  // namespace driftwell
