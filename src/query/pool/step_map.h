// Works out, from what servers say that they hold, where one whole version of a committed step is.
#pragma once

#include <optional>

#include "cluster/view.h"
#include "proto/query_tasks.pb.h"

namespace driftwell {

// Takes a version only if its slices' tallies add up exactly to the commit's, and of several the best replicated.
std::optional<pb::StepMap> map_step(const PoolView& view, const pb::Commit& commit, const pb::PartialResult& inventory);

// Every slice, given to the holder that is asked first.
std::vector<pb::Share> first_holders(const pb::StepMap& map);

}  // namespace driftwell
