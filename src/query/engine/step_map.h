// Works out, from what servers say that they hold, where one whole version of a committed step is, and which holder
// should serve each slice.
#pragma once

#include <optional>

#include "query/engine/common.h"

namespace driftwell {

// Takes a version of the view's run only if its slices' tallies add up exactly to the commit's. Of several it takes
// the one with the most copies. A barred server computes nothing, so its copies do not count. Throws DataError on
// nonsense.
std::optional<pb::StepMap> map_step(const PoolView& view, const pb::Commit& commit, const pb::Inventory& inventory);

// Whether a map from another server is well formed, and is of that commit.
bool is_map_of(const pb::StepMap& map, const StepKey& key, const pb::Commit& commit);

// Null if the map has no such slice.
const pb::StepMap::Slice* find_slice(const pb::StepMap& map, SliceId id);

// Every slice, given to the holder that is asked first.
std::map<ServerId, pb::Share> first_holders(const pb::StepMap& map);

}  // namespace driftwell
