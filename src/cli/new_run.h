// Turns initial conditions into a run, and those from a file into the slices of its step 0.
#pragma once

#include <functional>

#include "formats/initial_conditions.h"
#include "proto/pool.pb.h"
#include "store/store.h"

namespace driftwell {

// `settings` with a new ID, and all that comes from the initial conditions but for a file's tally.
pb::Run describe_run(const InitialConditions& ic, pb::Run settings);

// Gives bases along the curve, with IDs from 1 to at most `slices`, and returns their tally. Holds one in memory at a
// time, and the rest on `scratch`. Calls `poll` often, which may throw to give up.
Tally slice_initial_conditions(const InitialConditions& ic, RunId run, size_t slices, Disk& scratch,
                               const std::function<void()>& poll, const std::function<void(const SliceRecord&)>& sink);

}  // namespace driftwell
