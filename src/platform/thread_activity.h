// Tells whether a thread is at work or blocked, together with the threads of oneTBB that help it with its loops.
#pragma once

#include <sys/types.h>
#include <tbb/task_scheduler_observer.h>

#include <cstdint>
#include <ctime>
#include <map>
#include <mutex>

namespace driftwell {

class ThreadActivity final : tbb::task_scheduler_observer {
 public:
  ~ThreadActivity() override { observe(false); }

  // Call it once, on the thread that is to be watched.
  void watch_this_thread();
  // A number that has changed since the last call if any of the threads has run since, or waits for a core now.
  uint64_t effort();

 private:
  void on_scheduler_entry(bool is_helper) override;
  void on_scheduler_exit(bool is_helper) override;
  void add_this_thread();

  std::mutex mutex_;
  std::map<pid_t, clockid_t> threads_;  // With the clocks of their CPU time.
  uint64_t cpu_ns_ = 0;
  uint64_t effort_ = 0;
};

}  // namespace driftwell
