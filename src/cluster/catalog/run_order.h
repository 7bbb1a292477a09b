// The order in which runs are listed and take their turns, and which decides the default run. It is the order of their
// submission, except that the branch with which `driftwell revoke` mends a run takes that run's place.
#pragma once

#include <vector>

#include "proto/pool.pb.h"

namespace driftwell {

// The label of such a branch. Its value is the parent's ID, so it means nothing in a later branch that inherits it.
constexpr const char* kMendsLabel = "mends";
bool mends_its_parent(const pb::Run& run);

// With the hidden ones.
std::vector<const pb::Run*> runs_in_order(const pb::ClusterConfig& config);

}  // namespace driftwell
