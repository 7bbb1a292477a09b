#include "cluster/epoch/failure_reports.h"

#include <algorithm>

namespace driftwell {
namespace {

constexpr int kUnheardFailureReport = 3;  // In units of the suspicion timeout.

}  // namespace

// The forwarder may be the very server that has failed. Awaiting an answer makes the overlay look for another.
void FailureReports::send(const pb::FailureReport& failure_report) {
  pb::Datagram datagram;
  *datagram.mutable_failure_report() = failure_report;
  context_.notify(leader_, datagram, Lane::control, {.awaits_answer = true});
}

void FailureReports::make(pb::FailureReport failure_report) {
  failure_report.set_epoch(epoch_.value);
  const auto same = [&](const pb::FailureReport& other) {
    return other.kind_case() == failure_report.kind_case() && other.silent() == failure_report.silent() &&
           other.voter_died() == failure_report.voter_died();
  };
  if (std::any_of(made_.begin(), made_.end(), same)) return;
  send(failure_report);
  if (failure_report.has_stuck()) stuck_since_ = context_.now();
  made_.push_back(std::move(failure_report));
  last_sent_ = context_.now();
}

void FailureReports::mention_overdue(Step step) {
  pb::FailureReport failure_report;
  failure_report.set_epoch(epoch_.value);
  failure_report.set_step(step.value);
  failure_report.set_overdue(true);
  send(failure_report);
}

void FailureReports::repeat(const MetadataLog& metadata) {
  if (context_.now() - last_sent_ < context_.repeat_every()) return;
  last_sent_ = context_.now();
  std::erase_if(made_, [&](const pb::FailureReport& failure_report) {
    const pb::ClusterConfig& config = *metadata.config();
    const uint64_t etcd_cluster = failure_report.voter_died();
    return failure_report.has_voter_died() && etcd_cluster != config.etcd_cluster().id() &&
           etcd_cluster != config.next_etcd_cluster().id();
  });
  for (const pb::FailureReport& failure_report : made_) send(failure_report);
}

bool FailureReports::unheard() const {
  return stuck_since_ && context_.now() - *stuck_since_ > kUnheardFailureReport * context_.suspicion_timeout;
}

}  // namespace driftwell
