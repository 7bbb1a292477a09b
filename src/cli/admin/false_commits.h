// Ends the commits that a revoked member has invented. A step that nobody stores may be true and lost, so it takes
// proof. One is a gap in the history that no honest leader leaves. The pool's recomputation with another result is
// none, since faulty hardware gives that too, unless the operator's machine gets the same result (second_opinion.h).
// Without proof, the operator is told how to go on.
//
// A run's commits are never taken back once clients have seen them. The run is replaced by a branch with the same name
// and settings, from its newest step that can be read. Whatever was true after that step is computed again.
#pragma once

#include "cli/admin/remote_pool.h"

namespace driftwell {

// Also brings back each run whose replacement turns out to have computed no step. Prints what it has done, and which
// runs the pool is still recomputing after a short wait. `check_for` limits how long this machine computes.
void end_false_commits(RemotePool& pool, std::chrono::seconds check_for);
// The same without waiting. A revocation has every failed step tried again, which may take longer than that wait. So a
// command that repeats one first acts on what the pool has found since.
void end_refuted_commits(RemotePool& pool, std::chrono::seconds check_for);

}  // namespace driftwell
