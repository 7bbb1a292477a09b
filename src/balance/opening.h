// The cuts and owners with which an epoch opens. Neither function completes the followers or makes a relay tree.
#pragma once

#include <vector>

#include "balance/draft.h"

namespace driftwell::balance {

struct Opening {
  Plan plan;
  std::vector<double> counts;  // Of each slice.
};

// Shares out `count` particles, of which `sample` is a sorted fair sample, in proportion to speed.
Opening divide_sample(const Draft& draft, const std::vector<Key>& sample, uint64_t count, SliceIds& ids);

// Keeps the found slices and their holders. Each stays with its owner in `previous` if it can, and otherwise goes to
// the holder that would finish first.
Opening adopt_found(const Draft& draft, const std::vector<FoundSlice>& found, const Plan& previous);

}  // namespace driftwell::balance
