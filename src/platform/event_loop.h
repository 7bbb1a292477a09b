// The real clock and the real worker threads.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "env/runtime.h"
#include "platform/right_of_way.h"

namespace driftwell {

class ThreadActivity;

class EventLoop final : public Clock {
 public:
  EventLoop();
  ~EventLoop() override;

  Instant now() const override;
  void after(Duration delay, Task task) override;
  Duration thread_cpu_time() const override;

  // Runs `handler` on the loop each time the process gets that signal.
  void on_signal(int signal, Task handler);

  // Makes this thread the loop, until `stop` is called from any thread.
  void run();
  void stop();

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

// One thread that runs jobs in order. Jobs that have not begun when it is destroyed never run.
class JobThread {
 public:
  // A higher `niceness` makes it give way to the process's other threads.
  explicit JobThread(const char* name, int niceness = 0);
  ~JobThread();

  void submit(Task job);
  // For so long, the thread spins whenever it has no job.
  void stay_awake(Duration span);
  Duration cpu_time();

 private:
  Task take();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Task> jobs_;
  bool stopping_ = false;
  std::chrono::steady_clock::time_point awake_until_;
  std::thread thread_;
};

// Long jobs run at a lower priority, so that heartbeats and relays never wait for them on a one-core machine.
class ThreadWorkers final : public Executor {
 public:
  // No more than `threads` take part in any parallel loop of this process. While the step computes, the queues that
  // give way to it get `others_share` of those.
  ThreadWorkers(Clock& clock, unsigned threads, double others_share);
  ~ThreadWorkers() override;

  void submit(Queue queue, Task job, Task done) override;
  bool is_busy(Queue queue) const override { return unfinished_[static_cast<size_t>(queue)] > 0; }
  QueueActivity activity(Queue queue) override;
  void set_weight(Queue queue, double weight) override { weights_[static_cast<size_t>(queue)].wanted = weight; }
  Duration core_time(Queue queue) const override;
  void set_precedence(Queue queue, Precedence precedence) override;
  void cpu_probe(Duration span, std::function<void(double)> done) override;
  Duration process_cpu_time() const override;
  // Whether a late step computes now, with no core to spare for other work. Any thread.
  bool step_is_late() const { return is_busy(Queue::compute) && gate_.guards_late_step(); }

 private:
  class ComputePool;
  struct Weight {
    double wanted = 1;
    double of_thread = 0;
  };

  void start(Queue queue, const char* name, int niceness);
  Task as_side_job(Queue queue, Task job);

  Clock& clock_;
  std::unique_ptr<ComputePool> pool_;
  std::array<Weight, kQueues> weights_{};
  std::array<std::atomic<size_t>, kQueues> unfinished_{};
  std::array<std::atomic<uint64_t>, kQueues> ended_{};
  std::array<std::atomic<int64_t>, kQueues> core_us_{};
  StepGate gate_;
  std::array<StepGate::Waiter, kQueues> waiters_;
  std::array<std::unique_ptr<ThreadActivity>, kQueues> activities_;
  std::array<std::unique_ptr<JobThread>, kQueues> threads_;
};

}  // namespace driftwell
