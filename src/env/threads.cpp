#include "env/threads.h"

#include <condition_variable>
#include <thread>

namespace driftwell {
namespace {

class SystemCondition final : public Condition {
 public:
  bool wait_for(std::unique_lock<std::mutex>& lock, Duration longest, const std::function<bool()>& ready) override {
    return variable_.wait_for(lock, longest, ready);
  }
  void notify_all() override { variable_.notify_all(); }

 private:
  std::condition_variable variable_;
};

class SystemThreads final : public Threads {
 public:
  std::unique_ptr<Condition> make_condition() override { return std::make_unique<SystemCondition>(); }
  Handle start(Task task) override { return std::make_shared<std::jthread>(std::move(task)); }
};

}  // namespace

Threads& system_threads() {
  static SystemThreads threads;
  return threads;
}

void Latch::open() {
  const std::lock_guard lock(mutex_);
  is_open_ = true;
  changed_->notify_all();
}

bool Latch::wait_for(Duration longest) {
  std::unique_lock lock(mutex_);
  return changed_->wait_for(lock, longest, [this] { return is_open_; });
}

}  // namespace driftwell
