#include "cluster/driver/failure_reports.h"

#include "cluster/health/params.h"

namespace driftwell {
namespace {

constexpr int kUnheardTimeouts = 3;
constexpr Duration kLongestCall = std::chrono::hours(1);  // In practice, until the epoch ends.

}  // namespace

net::Handle FailureReports::call(pb::FailureReport failure_report) {
  failure_report.set_epoch(epoch_.value);
  return context_.net.rpc.call(leader_, pb::METHOD_FAILURE_REPORT, share(failure_report.SerializeAsString()),
                               {.timeout = kLongestCall, .max_silence = kLongestCall}, [](const net::CallResult&) {});
}

void FailureReports::make(pb::FailureReport failure_report) {
  const auto [entry, is_new] = made_.try_emplace({failure_report.kind_case(), failure_report.stint()});
  if (!is_new) return;
  if (failure_report.has_stuck() && failure_report.stint() == 0) stuck_since_ = context_.now();
  entry->second = call(std::move(failure_report));
}

void FailureReports::mention_overdue(uint32_t stint, Step step) {
  pb::FailureReport failure_report;
  failure_report.set_stint(stint);
  failure_report.set_step(step.value);
  failure_report.set_overdue(true);
  overdue_ = call(std::move(failure_report));
}

void FailureReports::report_delays(const pb::Delays& delays) {
  const auto is_empty = [](const pb::Delays& each) { return each.slow().empty() && each.silent().empty(); };
  const bool is_urgent =
      (last_delays_.silent().empty() || last_delays_.take() != delays.take()) && !delays.silent().empty();
  if ((is_empty(delays) && is_empty(last_delays_)) || (context_.now() < delays_due_ && !is_urgent)) return;
  last_delays_ = delays;
  delays_due_ = context_.now() + times(health::kReportEvery, context_.suspicion_timeout);
  pb::Datagram datagram;
  *datagram.mutable_delays() = delays;
  datagram.mutable_delays()->set_epoch(epoch_.value);
  // The forwarder may be the very server that has failed. Awaiting an answer makes the overlay look for another.
  context_.notify(leader_, datagram, Lane::control, {.awaits_answer = !is_empty(delays)});
}

bool FailureReports::unheard() const {
  return stuck_since_ && context_.now() - *stuck_since_ > kUnheardTimeouts * context_.suspicion_timeout;
}

}  // namespace driftwell
