// Measures where one server's time and bytes go, step by step.
#pragma once

#include "env/runtime.h"
#include "proto/step.pb.h"

namespace driftwell {

class Meter {
 public:
  Meter(const Clock& clock, const Executor& executor);

  // These charge the time since the last of them to a phase.
  void charge_wait(const char* phase);
  void charge_work(const char* phase);
  // Counts the bytes of a message that goes to this many servers.
  void count(const pb::StepMessage& message, size_t receivers);

  // In this step so far: the time in which it had a job, and the CPU time of the whole process.
  double busy_s() const { return busy_s_; }
  double cpu_s() const { return seconds(executor_.process_cpu_time() - cpu_mark_); }
  double time_s(const char* phase) const;
  double uncharged_s() const { return seconds(clock_.now() - mark_); }

  // Ends a step's account, and starts the next.
  pb::Costs take();

 private:
  const Clock& clock_;
  const Executor& executor_;
  pb::Costs costs_;
  double busy_s_ = 0;
  Instant mark_;
  Duration cpu_mark_;
};

}  // namespace driftwell
