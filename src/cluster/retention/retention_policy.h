// Decides which of the steps that the runs compute stay on disk.
#pragma once

#include "cluster/retention/inputs.h"

namespace driftwell {

// Ends the holds that have expired, and moves the others along: the recent steps, the checkpoints, and the kept steps,
// which are thinned out evenly when they outgrow their room.
void review_holds(pb::Retention& retention, const RetentionInputs& inputs);

// For an epoch that lacks some members. One that is cut off goes on showing its last step for kViewLasts, so that step
// is owed for longer than the recent steps stay.
void owe_steps_that_absent_servers_show(pb::Retention& retention, const RetentionInputs& inputs, RunId run);

// What the operator must know if some of the run's k-th steps were dropped, or else nothing.
std::string describe_thinning(const pb::Retention& retention, const pb::Run& run);

}  // namespace driftwell
