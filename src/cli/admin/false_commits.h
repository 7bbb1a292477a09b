// Ends the commits that a revoked member has invented. A step that nobody stores may be true and lost, so it takes
// proof: the pool has recomputed it with another result, or the history has a gap that no honest leader leaves.
//
// A run's commits are never taken back once clients have seen them. The run is replaced by a branch with the same name
// and settings, from its newest step that can be read. Whatever was true after that step is computed again.
#pragma once

#include "cli/admin/remote_pool.h"

namespace driftwell {

// Also brings back each run whose replacement turns out to have computed no step. Prints what it has done, and which
// runs the pool is still recomputing.
void end_false_commits(RemotePool& pool);

}  // namespace driftwell
