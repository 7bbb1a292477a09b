#include "env/lockstep_threads.h"

#include <algorithm>
#include <boost/interprocess/sync/interprocess_semaphore.hpp>
#include <thread>
#include <utility>

#include "base/errors.h"

namespace driftwell {
namespace {

struct Killed {};

// A semaphore that sleeps at once. The standard one spins first, which is wasted when only one thread can run.
using Baton = boost::interprocess::interprocess_semaphore;

}  // namespace

struct LockstepThreads::Thread : std::enable_shared_from_this<Thread> {
  // Called on this thread. Returns when the loop resumes it.
  void yield() {
    to_loop.post();
    to_thread.wait();
  }

  Baton to_thread{0};
  Baton to_loop{0};
  std::thread thread;
  uint64_t turns = 0;  // How often it has been resumed. A wake-up that was meant for an earlier wait is ignored.
  const Condition* waits_on = nullptr;
  std::function<bool()> is_ready;  // Set while it waits on a condition.
  bool is_killed = false;
  bool has_ended = false;
};

class LockstepThreads::LockstepCondition final : public Condition {
 public:
  explicit LockstepCondition(LockstepThreads& threads) : threads_(threads) {}

  bool wait_for(std::unique_lock<std::mutex>& lock, Duration longest, const std::function<bool()>& ready) override {
    if (ready()) return true;
    DW_CHECK(threads_.running_ != nullptr);
    Thread& self = *threads_.running_;
    self.waits_on = this;
    self.is_ready = [&] {
      const std::lock_guard held(*lock.mutex());
      return ready();
    };
    threads_.wake_after(longest, threads_.running_, /*only_if_ready=*/false);
    lock.unlock();
    if (!self.is_killed) self.yield();
    lock.lock();
    self.waits_on = nullptr;
    if (self.is_killed) throw Killed();
    return ready();
  }

  void notify_all() override {
    for (const std::shared_ptr<Thread>& thread : threads_.threads_) {
      if (thread->waits_on == this) threads_.wake_after({}, thread, /*only_if_ready=*/true);
    }
  }

 private:
  LockstepThreads& threads_;
};

std::unique_ptr<Condition> LockstepThreads::make_condition() { return std::make_unique<LockstepCondition>(*this); }

Threads::Handle LockstepThreads::start(Task task) {
  Thread& thread = *threads_.emplace_back(std::make_shared<Thread>());
  thread.thread = std::thread([&thread, task = std::move(task)]() mutable {
    thread.to_thread.wait();
    try {
      if (!thread.is_killed) task();
    } catch (const Killed&) {
      DW_CHECK(thread.is_killed);
    }
    task = nullptr;
    thread.has_ended = true;
    thread.to_loop.post();
  });
  wake_after({}, threads_.back(), /*only_if_ready=*/false);
  return nullptr;
}

void LockstepThreads::kill_all() {
  while (!threads_.empty()) {
    threads_.front()->is_killed = true;
    resume(*threads_.front());
  }
}

void LockstepThreads::wake_after(Duration delay, const std::shared_ptr<Thread>& thread, bool only_if_ready) {
  clock_.after(delay, [this, weak = std::weak_ptr(thread), turns = thread->turns, only_if_ready] {
    const std::shared_ptr<Thread> waiting = weak.lock();
    if (waiting && waiting->turns == turns && (!only_if_ready || waiting->is_ready())) resume(*waiting);
  });
}

void LockstepThreads::resume(Thread& thread) {
  DW_CHECK(running_ == nullptr);
  running_ = thread.shared_from_this();
  ++thread.turns;
  thread.to_thread.post();
  thread.to_loop.wait();
  const std::shared_ptr<Thread> ran = std::exchange(running_, nullptr);
  if (!ran->has_ended) return;
  ran->thread.join();
  threads_.remove(ran);
}

}  // namespace driftwell
