// What one server tells the leader about one epoch: which peers keep it waiting, and why it cannot go on.
#pragma once

#include <optional>
#include <vector>

#include "cluster/consensus/context.h"

namespace driftwell {

class FailureReports {
 public:
  FailureReports(Context& context, Epoch epoch, ServerId leader) : context_(context), epoch_(epoch), leader_(leader) {}

  // Delivers the report reliably, unless one of the same kind has been made about its stint before.
  void make(pb::FailureReport failure_report);
  // Says that this server has turned slow in a step.
  void mention_overdue(uint32_t stint, Step step);
  // Call this at every tick. Delays come and go, so the present ones are simply sent again every so often.
  void report_delays(const pb::Delays& delays);
  // Whether the epoch has long been stuck here, and the leader has done nothing about it.
  bool unheard() const;

 private:
  net::Handle call(pb::FailureReport failure_report);

  Context& context_;
  const Epoch epoch_;
  const ServerId leader_;
  std::map<std::pair<pb::FailureReport::KindCase, uint32_t>, net::Handle> made_;
  net::Handle overdue_;
  std::optional<Instant> stuck_since_;
  pb::Delays last_delays_;
  Instant delays_due_{};
};

}  // namespace driftwell
