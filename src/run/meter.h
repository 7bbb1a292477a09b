// Measures where one server's time and bytes go, step by step.
#pragma once

#include <optional>

#include "env/runtime.h"
#include "proto/step.pb.h"

namespace driftwell {

class Meter {
 public:
  // `queue` has the jobs of the step.
  Meter(const Clock& clock, const Executor& executor, Queue queue);

  // These charge the time since the last of them to a phase.
  void charge_wait(const char* phase);
  void charge_work(const char* phase);
  // These enclose each unbroken series of jobs. Either may be repeated.
  void start_computing();
  void stop_computing();
  // Counts the bytes of a message that goes to this many servers.
  void count(const pb::StepMessage& message, size_t receivers);

  // In this step so far: the time in which it had a job, and the CPU time of the whole process.
  double busy_s() const { return busy_s_; }
  double cpu_s() const { return seconds(executor_.process_cpu_time() - cpu_mark_); }
  // The part of `busy_s` in which the threads of queries and of background work had the step's core.
  double lost_to_queries_s() const;
  double time_s(const char* phase) const;
  double uncharged_s() const { return seconds(clock_.now() - mark_); }
  Instant now() const { return clock_.now(); }

  // Ends a step's account, and starts the next.
  pb::Costs take();

 private:
  struct CpuTimes {
    Duration process{};
    Duration step{};
    Duration queries{};
  };

  // `computed_` and what has been used since `computing_since_`.
  CpuTimes while_computing() const;
  CpuTimes cpu_times() const;

  const Clock& clock_;
  const Executor& executor_;
  const Queue queue_;
  pb::Costs costs_;
  double busy_s_ = 0;
  Instant mark_;
  Duration cpu_mark_;
  CpuTimes computed_;  // In this step's series of jobs that have ended.
  std::optional<CpuTimes> computing_since_;
};

}  // namespace driftwell
