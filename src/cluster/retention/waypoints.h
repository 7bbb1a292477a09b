// An owed step is recomputed from the nearest stored one. So a run that cannot keep all of its recent steps leaves one
// behind every few seconds, which is called a waypoint. `submit` reserves room for some, but they have the lowest rank:
// where they have less room, they lie farther apart.
#pragma once

#include "cluster/retention/inputs.h"

namespace driftwell {

// Leaves a waypoint if one is due, and gives up those that have lost their room. The run must not be suspended.
void review_waypoints(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run);

}  // namespace driftwell
