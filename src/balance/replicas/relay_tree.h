// The tree through which the leader sends plans and receives reports.
#pragma once

#include <map>
#include <vector>

#include "balance/draft.h"

namespace driftwell::balance {

using Parents = std::map<ServerId, ServerId>;

// A tree of all the draft's workers, rooted at the leader. Subtrees mostly keep labs together. Slow and leaving servers
// are leaves, and the servers that relay in `current` go on relaying if they are fit to.
Parents relay_tree(const Draft& draft, const Parents& current);

}  // namespace driftwell::balance
