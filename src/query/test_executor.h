// An Executor in virtual time, for unit tests.
#pragma once

#include <algorithm>
#include <array>
#include <map>

#include "env/runtime.h"

namespace driftwell {

// Each job takes `job_time`.
class TestExecutor final : public Executor {
 public:
  explicit TestExecutor(Clock& clock) : clock_(clock) {}

  void submit(Queue queue, Task job, Task done) override {
    Instant& free_at = free_at_[static_cast<size_t>(queue)];
    free_at = std::max(free_at, clock_.now()) + job_time;
    clock_.after(free_at - clock_.now(), [job = std::move(job), done = std::move(done)] {
      job();
      done();
    });
  }
  bool is_busy(Queue queue) const override { return queue == Queue::compute && is_computing; }
  void set_precedence(Queue queue, Precedence given) override { precedence[queue] = given; }
  void cpu_probe(Duration, std::function<void(double)>) override {}
  Duration process_cpu_time() const override { return std::chrono::duration_cast<Duration>(clock_.now() * speed); }

  Duration job_time = std::chrono::milliseconds(1);
  bool is_computing = false;
  double speed = 1;
  std::map<Queue, Precedence> precedence;

 private:
  Clock& clock_;
  std::array<Instant, kQueues> free_at_{};
};

}  // namespace driftwell
