#include "platform/thread_activity.h"

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <utility>

namespace driftwell {
namespace {

// The state follows the thread's name, which is in brackets. If it cannot be read, the thread is not accused.
bool is_runnable(pid_t thread) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread)), line);
  const size_t end_of_name = line.rfind(") ");
  return end_of_name == std::string::npos || line[end_of_name + 2] == 'R';
}

}  // namespace

void ThreadActivity::watch_this_thread() {
  add_this_thread();
  observe(true);
}

void ThreadActivity::add_this_thread() {
  clockid_t clock{};
  if (::pthread_getcpuclockid(::pthread_self(), &clock) != 0) return;
  const std::lock_guard lock(mutex_);
  threads_[::gettid()] = clock;
}

void ThreadActivity::on_scheduler_entry(bool is_helper) {
  if (is_helper) add_this_thread();
}

void ThreadActivity::on_scheduler_exit(bool is_helper) {
  const std::lock_guard lock(mutex_);
  if (is_helper) threads_.erase(::gettid());
}

// The caller is the loop, which must not wait for a thread that was stopped while it held the lock.
uint64_t ThreadActivity::effort() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return ++effort_;
  uint64_t cpu_ns = 0;
  for (const auto& [thread, clock] : threads_) {
    timespec time{};
    ::clock_gettime(clock, &time);
    cpu_ns += static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec;
  }
  const bool has_run = std::exchange(cpu_ns_, cpu_ns) != cpu_ns;
  if (has_run || std::ranges::any_of(threads_, [](const auto& entry) { return is_runnable(entry.first); })) ++effort_;
  return effort_;
}

}  // namespace driftwell
