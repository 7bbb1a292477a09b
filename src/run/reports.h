// Merges the reports that go up the relay tree to the leader.
#pragma once

#include "proto/step.pb.h"

namespace driftwell {

// Both must be of one kind and one step. Throws DataError.
void merge_report(pb::Report& into, pb::Report from);

// The costs of a whole pool's step, with means in place of the sums that were merged.
pb::Costs mean_costs(const pb::Report::Stored& stored);

}  // namespace driftwell
