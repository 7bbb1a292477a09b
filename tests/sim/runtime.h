// One process's clock and workers, in virtual time. Its clock has its own offset and rate, and its jobs take a while.
#pragma once

#include <array>
#include <deque>

#include "tests/sim/core.h"

namespace driftwell::sim {

// Faults choose among these, since the later side queues seldom have work.
constexpr size_t kQueuesInUse = static_cast<size_t>(Queue::side) + 1;

class Runtime final : public Clock, public Executor {
 public:
  // A compute job takes up to `job_time`. `after_job` runs straight after each job, before its `done`.
  // Unless it keeps true time, its clock may run up to 25% fast or slow.
  // If it has a `core`, that decides how long a compute job takes, and when the loop can run.
  Runtime(Timeline& timeline, Duration job_time, Task after_job, bool keeps_true_time = false, Core* core = nullptr);
  ~Runtime() override { halt(); }

  Instant now() const override;
  void after(Duration delay, Task task) override;
  void submit(Queue queue, Task job, Task done) override;
  bool is_busy(Queue queue) const override { return !queues_[static_cast<size_t>(queue)].empty(); }
  QueueActivity activity(Queue queue) override;
  void cpu_probe(Duration span, std::function<void(double)> done) override;
  Duration process_cpu_time() const override { return (core_ ? core_->cpu_time() : cpu_time_) + time_spun(); }

  void pause() { actor_.paused = true; }
  void resume() { timeline_.resume(actor_); }
  bool paused() const { return actor_.paused; }
  // Drops all that is waiting to run.
  void halt();
  // Makes one queue's jobs, from now on, take this many times longer.
  void slow_down(Queue queue, int factor) { slowness_[static_cast<size_t>(queue)] = factor; }
  // From now on the jobs of side runs count as CPU time, as those of Queue::compute do.
  void charge_side_jobs() { charges_side_jobs_ = true; }
  // A queue that hangs begins no more jobs. Its thread either sleeps, or goes round in a loop.
  enum class Hang { none, blocked, spinning };
  void set_hang(Queue queue, Hang hang);

 private:
  struct Job {
    Task work;
    Task done;
  };

  void run_when_possible(Task task);
  void start_next(size_t queue);
  Duration duration_of(size_t queue);
  Duration time_spun() const;

  Timeline& timeline_;
  Timeline::Actor actor_;
  Duration job_time_;
  Task after_job_;
  Core* core_;
  Duration cpu_time_{};  // Of the compute jobs that have begun.
  Duration spun_{};      // Until `hangs_changed_`.
  Instant hangs_changed_{};
  Duration offset_;
  double rate_;
  std::array<std::deque<Job>, kQueues> queues_;  // The front of each is running.
  std::array<int, kQueues> slowness_;
  bool charges_side_jobs_ = false;
  std::array<Hang, kQueues> hangs_{};
  std::array<bool, kQueues> is_held_{};  // The front job has met a hang, and has not begun.
  std::array<uint64_t, kQueues> ended_jobs_{};
};

}  // namespace driftwell::sim
