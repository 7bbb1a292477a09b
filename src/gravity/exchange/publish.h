// Chooses the nodes that a server publishes as its part of the top of the tree. Whoever has to open one of them must
// ask the server itself, so finer nodes mean fewer peers for everyone, and larger summaries.
#pragma once

#include <vector>

#include "gravity/exchange/top_tree.h"
#include "gravity/tree/domain.h"

namespace driftwell::fmm {

// From a tree of this server's buckets alone. The result covers them all.
std::vector<Summary> choose_summaries(const Domain& domain, const TopTree& own_tree);

}  // namespace driftwell::fmm
