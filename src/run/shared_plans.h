// The two parts of a layout that grow with the pool, and are the same on every server. driftwell_day links its own
// definitions, with which thousands of simulated servers keep one copy between them.
#pragma once

#include <memory>

#include "balance/plan.h"
#include "gravity/force_pass.h"
#include "proto/plan.pb.h"

namespace driftwell {

// `before` is null if the delta is from nothing. Throws DataError.
std::shared_ptr<const Plan> share_plan(const std::shared_ptr<const Plan>& before, const pb::PlanDelta& delta);

std::shared_ptr<const Decomposition> share_decomposition(Decomposition decomposition);

}  // namespace driftwell
