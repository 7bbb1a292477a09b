// Converts plans and loads to and from their Protocol Buffers form. Nonsense throws DataError.
#pragma once

#include "balance/balancer.h"
#include "proto/plan.pb.h"

namespace driftwell {

// Only what has changed. From an empty plan, that is all of `to`.
pb::PlanDelta plan_delta(const Plan& from, const Plan& to);
// The result has passed `validate`.
Plan apply_delta(const Plan& from, const pb::PlanDelta& delta);

// About 10 bytes a piece. Costs are rounded to single precision.
pb::ServerLoad to_wire(const ServerLoad& load);
ServerLoad from_wire(const pb::ServerLoad& wire);

// The keys come back sorted, and without the digits that are far too fine to matter for a cut.
Bytes preview_to_wire(std::vector<Key> keys);
std::vector<Key> preview_from_wire(ByteView wire);

}  // namespace driftwell
