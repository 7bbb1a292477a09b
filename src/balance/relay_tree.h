// The tree through which the leader speaks.
#pragma once

#include <map>
#include <vector>

#include "balance/draft.h"

namespace driftwell::balance {

using Parents = std::map<ServerId, ServerId>;

// A tree of all the draft's workers, rooted at the leader. Subtrees are runs of `order`, which need not list everyone,
// and end where labs do. Slow and leaving servers are leaves, and those that relay in `current` go on relaying.
Parents relay_tree(const Draft& draft, const std::vector<WorkerIndex>& order, const Parents& current);

// Lowers the speeds of the relays in `tree`, so that they are given less other work.
void spare_relays(Draft& draft, const Parents& tree);

}  // namespace driftwell::balance
