// The leader's account of every server, for `driftwell status`.
#pragma once

#include "cluster/leader/run_driver.h"

namespace driftwell {

// An entry of the driver's epoch must have been shown.
pb::Reply pool_status(const Draft& draft, const RunDriver& driver, const Roster& roster, const Voters& voters,
                      Instant now);

}  // namespace driftwell
