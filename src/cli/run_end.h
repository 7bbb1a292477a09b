// Where a run ends. The pool knows only its last step. If the user gave a time, a label keeps that too, so that a
// branch with another time step can end at the same time.
#pragma once

#include <optional>

#include "proto/pool.pb.h"

namespace driftwell {

// The first step that reaches this time. Throws InputError if the run never gets there.
uint64_t step_at_time(const pb::Run& run, double time);

// Without `last_step` the run has no end, until its caller has worked that step out from `time`.
void set_end(pb::Run& run, std::optional<uint64_t> last_step, std::optional<double> time);

// Gives a branch its parent's end, if that lies ahead, and says where it ends if its time step differs.
pb::Run with_end_of(const pb::Run& parent, pb::Run branch);

}  // namespace driftwell
