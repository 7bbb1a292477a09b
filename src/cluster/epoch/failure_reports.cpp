#include "cluster/epoch/failure_reports.h"

#include <algorithm>

namespace driftwell {
namespace {

constexpr int kUnheardFailureReport = 3;  // In units of the suspicion timeout.

pb::Datagram datagram_of(const pb::FailureReport& failure_report) {
  pb::Datagram datagram;
  *datagram.mutable_failure_report() = failure_report;
  return datagram;
}

}  // namespace

void FailureReports::make(pb::FailureReport failure_report) {
  failure_report.set_epoch(epoch_.value);
  const auto same = [&](const pb::FailureReport& other) {
    return other.kind_case() == failure_report.kind_case() && other.silent() == failure_report.silent() &&
           other.voter_died() == failure_report.voter_died();
  };
  if (std::any_of(made_.begin(), made_.end(), same)) return;
  context_.notify_by_route(leader_, datagram_of(failure_report));
  if (made_.empty()) first_sent_ = context_.now();
  if (failure_report.has_stuck()) stuck_since_ = context_.now();
  made_.push_back(std::move(failure_report));
  last_sent_ = context_.now();
}

void FailureReports::mention_overdue(Step step) {
  pb::FailureReport failure_report;
  failure_report.set_epoch(epoch_.value);
  failure_report.set_step(step.value);
  failure_report.set_overdue(true);
  context_.notify_by_route(leader_, datagram_of(failure_report));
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
  for (const pb::FailureReport& failure_report : made_) {
    const pb::Datagram datagram = datagram_of(failure_report);
    // The go-between may be the very server that has failed. But long silences are met by many servers at once.
    const bool directly =
        !failure_report.long_silence() && context_.now() - first_sent_ > context_.suspicion_timeout / 4;
    directly ? context_.notify(leader_, datagram) : context_.notify_by_route(leader_, datagram);
    // This server may be cut off from all other labs, and yet keep its place in the tree by detours.
    const ServerId group_peer = failure_report.long_silence() ? context_.routes.any_group_peer(context_.random()) : 0;
    if (group_peer != 0) context_.notify_through(group_peer, leader_, datagram);
  }
}

bool FailureReports::unheard() const {
  return stuck_since_ && context_.now() - *stuck_since_ > kUnheardFailureReport * context_.suspicion_timeout;
}

}  // namespace driftwell
