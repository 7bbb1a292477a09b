// What an outside walk (force_pass.h) needs besides the particles of its range.
#pragma once

#include <span>
#include <vector>

#include "gravity/exchange/buckets.h"
#include "gravity/exchange/top_tree.h"

namespace driftwell::fmm {

struct Brief {
  uint64_t count = 0;  // Of the whole world.
  // The branch nodes in which the range has particles. The outside walk builds those itself.
  uint32_t first_branch_node = 0;
  uint32_t end_branch_node = 0;
  BorderMessage edges;  // It claims each bucket that reaches beyond the range, and has their other particles.
  Bytes top;            // The summaries of all branch nodes.

  // For the i-th range of the domain, which has particles. `own_branch_nodes` has an entry for each bucket.
  static Brief of_range(const Domain& domain, size_t i, const Buckets& buckets, const TopTree& top,
                        std::span<const uint32_t> own_branch_nodes);

  Bytes encode() const;
  static Brief decode(ByteView bytes);  // Throws DataError.

  // Those of the whole tree, given the outside walk's own. Throws DataError unless these are just like the owner's.
  std::vector<Summary> branch_nodes(const Rules& rules, std::span<const Summary> own) const;
};

}  // namespace driftwell::fmm
