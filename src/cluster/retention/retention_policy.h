// Decides which of the steps that the runs compute stay on disk.
#pragma once

#include "cluster/retention/inputs.h"

namespace driftwell {

// Moves the holds along: the claims, the leases, the recent steps, the checkpoints, and the kept steps, which are
// thinned out evenly when they outgrow their room.
void review_holds(pb::Retention& retention, const RetentionInputs& inputs);

// What the operator must know if some of the run's k-th steps were dropped, or else nothing.
std::string describe_thinning(const pb::Retention& retention, const pb::Run& run);

}  // namespace driftwell
