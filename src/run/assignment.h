// One step, as the leader has planned it for one server.
#pragma once

#include <optional>

#include "balance/balancer.h"
#include "run/layout.h"
#include "store/store.h"

namespace driftwell {

struct Assignment {
  Version version;
  SharedLayout layout;
  // Of the step before. The layout is null when an epoch opens, and for a server that has just joined.
  Version previous_version;
  SharedLayout previous_layout;
  // If this is not 0, the next plan waits for a preview of this share of the particles.
  double preview_share = 0;
  // How many particles this server may take. A plan that was made from a preview sets no limit for anyone.
  std::optional<Allowance> allowance;
  // The groups in which summaries are exchanged. Every worker is in one.
  std::vector<std::vector<ServerId>> groups;
  uint32_t repeated_in = 0;  // See pb::StepPlan.
  // It is the first step that a take has begun anew, so the workers of the step before may have been others.
  bool is_first_repeat = false;
};

using SharedAssignment = std::shared_ptr<const Assignment>;

}  // namespace driftwell
