// Checks a step of several leapfrog steps. No single kick can be read from it, so this machine computes it again from
// the step before, and compares the result with what each server has stored.
#pragma once

#include "cli/watch/step_check.h"

namespace driftwell {

// Throws Error if the step is too large for this machine, and Inconclusive if it is wrong but no lab stands out.
StepCheck check_by_recomputing(const PoolServers& servers, RemoteStep& step);

}  // namespace driftwell
