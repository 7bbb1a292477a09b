// What one server tells the leader about one epoch: who is silent, and why it cannot go on. A notice may be lost, so
// each failure report is repeated until the epoch ends.
#pragma once

#include <optional>
#include <vector>

#include "cluster/common/context.h"
#include "cluster/server/metadata_log.h"

namespace driftwell {

class FailureReports {
 public:
  FailureReports(Context& context, Epoch epoch, ServerId leader) : context_(context), epoch_(epoch), leader_(leader) {}

  // Sends it, unless the same has been made before.
  void make(pb::FailureReport failure_report);
  // Says that this server has turned slow in a step. Only once: if it is lost, the balancer hears when the step ends.
  void mention_overdue(Step step);
  // Sends them again if that is due, but for those about an etcd cluster that the cluster configuration no longer
  // names.
  void repeat(const MetadataLog& metadata);
  // This server has long been stuck, and the leader has done nothing about it.
  bool unheard() const;

 private:
  void send(const pb::FailureReport& failure_report);

  Context& context_;
  const Epoch epoch_;
  const ServerId leader_;
  std::vector<pb::FailureReport> made_;
  Instant last_sent_{};
  std::optional<Instant> stuck_since_;
};

}  // namespace driftwell
