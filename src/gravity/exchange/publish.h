// Chooses the nodes that a server publishes as its part of the top of the tree. Whoever has to open one of them must
// ask the server itself, so finer nodes mean fewer peers for everyone, and larger summaries.
#pragma once

#include <vector>

#include "gravity/exchange/top_tree.h"
#include "gravity/tree/domain.h"

namespace driftwell::fmm {

// Its nodes cover all of the buckets, of which there must be one at least.
struct Publication {
  Publication(const Domain& domain, std::span<const Summary> buckets);
  std::vector<Summary> summaries() const;

  TopTree tree;  // Of this server's buckets alone. From `nodes` down, it is a part of the global tree.
  std::vector<uint32_t> nodes;
};

}  // namespace driftwell::fmm
