#include "run/meter.h"

#include <utility>

namespace driftwell {
namespace {

const char* purpose_of(const pb::StepMessage& message) {
  if (message.has_cells()) return "remote_mass";
  return message.has_migrants() || message.has_offer() || message.has_request() ? "migrants" : "relayed";
}

}  // namespace

Meter::Meter(const Clock& clock, const Executor& executor)
    : clock_(clock), executor_(executor), mark_(clock.now()), cpu_mark_(executor.process_cpu_time()) {}

void Meter::charge_wait(const char* phase) {
  const Instant now = clock_.now();
  (*costs_.mutable_seconds())[phase] += seconds(now - std::exchange(mark_, now));
}

void Meter::charge_work(const char* phase) {
  busy_s_ += uncharged_s();
  charge_wait(phase);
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
  const Duration cpu_time = executor_.process_cpu_time();
  costs.set_mean_cpu_s(seconds(cpu_time - std::exchange(cpu_mark_, cpu_time)));
  costs.set_slowest_cpu_s(costs.mean_cpu_s());
  return costs;
}

}  // namespace driftwell
