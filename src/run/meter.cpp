#include "run/meter.h"

#include <algorithm>
#include <utility>

namespace driftwell {
namespace {

const char* purpose_of(const pb::StepMessage& message) {
  if (message.has_cells()) return "remote_mass";
  return message.has_migrants() || message.has_offer() || message.has_request() ? "migrants" : "relayed";
}

}  // namespace

Meter::Meter(const Clock& clock, const Executor& executor, Queue queue)
    : clock_(clock), executor_(executor), queue_(queue), mark_(clock.now()), cpu_mark_(executor.process_cpu_time()) {}

void Meter::charge_wait(const char* phase) {
  const Instant now = clock_.now();
  (*costs_.mutable_seconds())[phase] += seconds(now - std::exchange(mark_, now));
}

void Meter::charge_work(const char* phase) {
  busy_s_ += uncharged_s();
  charge_wait(phase);
}

Meter::CpuTimes Meter::cpu_times() const {
  CpuTimes times{executor_.process_cpu_time(), executor_.core_time(queue_)};
  using enum Queue;
  for (const Queue queue :
       {background, small_queries, wide_queries, bulk_queries, lookups, preparing, answering, indexing}) {
    times.queries += executor_.core_time(queue);
  }
  return times;
}

Meter::CpuTimes Meter::while_computing() const {
  if (!computing_since_) return computed_;
  const CpuTimes now = cpu_times();
  return {computed_.process + now.process - computing_since_->process,
          computed_.step + now.step - computing_since_->step,
          computed_.queries + now.queries - computing_since_->queries};
}

void Meter::start_computing() {
  if (!computing_since_) computing_since_ = cpu_times();
}

void Meter::stop_computing() {
  computed_ = while_computing();
  computing_since_.reset();
}

// A machine that gives the process only a part of a core stretches all threads' times alike. On one with cores to
// spare, the step's thread has run all the time, and has lost nothing.
double Meter::lost_to_queries_s() const {
  const CpuTimes used = while_computing();
  if (used.process <= used.queries) return 0;
  const double stretched_s = busy_s_ * seconds(used.queries) / seconds(used.process);
  return std::max(std::min(stretched_s, busy_s_ - seconds(used.step)), 0.0);
}

double Meter::time_s(const char* phase) const {
  return costs_.seconds().contains(phase) ? costs_.seconds().at(phase) : 0;
}

void Meter::count(const pb::StepMessage& message, size_t receivers) {
  if (receivers > 0) (*costs_.mutable_bytes())[purpose_of(message)] += receivers * message.ByteSizeLong();
}

pb::Costs Meter::take() {
  pb::Costs costs = std::exchange(costs_, {});
  for (const char* purpose : {"migrants", "remote_mass", "relayed"}) (*costs.mutable_bytes())[purpose] += 0;
  costs.set_mean_busy_s(busy_s_);
  costs.set_slowest_busy_s(std::exchange(busy_s_, 0));
  computed_ = {};
  computing_since_.reset();
  const Duration cpu_time = executor_.process_cpu_time();
  costs.set_mean_cpu_s(seconds(cpu_time - std::exchange(cpu_mark_, cpu_time)));
  costs.set_slowest_cpu_s(costs.mean_cpu_s());
  return costs;
}

}  // namespace driftwell
