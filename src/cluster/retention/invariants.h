// What every review of the holds must leave true. The leader checks it before each append. Each invariant compares the
// holds before and after, or is one that the review itself brings about. So no earlier leader can make the check fail.
#pragma once

#include "cluster/retention/inputs.h"

namespace driftwell {

// Returns the invariant that the change from `before` to `after` breaks, or nothing:
//
// 1. A pin stays on disk until it expires.
// 2. No lease is cut short, and no recent step is given up before its time.
// 3. A run that may advance has a stored claim.
// 4. While a run waits for room, only pins keep anything on disk for readers.
std::string broken_invariant(const pb::Retention& before, const pb::Retention& after, const RetentionInputs& inputs);

}  // namespace driftwell
