// The tree inside a bucket. It is split by softening class, and then across the longest axis at multiples of 256 and
// of 16 particles, so that leaves and packets are full. The result does not depend on the order of the particles.
#pragma once

#include <functional>
#include <vector>

#include "gravity/rules.h"
#include "gravity/tree/leaf.h"

namespace driftwell::fmm {

// Columns of equal length, at least 1.
struct BucketParticles {
  std::array<std::vector<int64_t>, 3> position;
  std::vector<float> mass;
  std::vector<float> lost_mass;  // May be empty: see Cell::lost_mass.
  std::vector<uint32_t> slot;
  std::vector<uint8_t> softening;
  std::function<uint64_t(size_t)> id;  // Needed only to order coincident particles.

  void resize(size_t size);
};

// One thread's working memory.
struct KdMemory {
  std::vector<std::vector<int32_t>> levels;
  std::vector<int32_t> sides;

  // Splitting comes first and only plans the cells. Making them is then a few long loops with no branch to mispredict.
  struct PlannedLeaf {
    Lanes<int32_t> order;  // Indices in the bucket.
    Cell* cell;
    int count;
    uint8_t softening;
  };
  struct PlannedParent {
    Cell* cell;
    const Cell* children;
    size_t first_leaf;
    size_t end_leaf;
  };
  std::vector<PlannedLeaf> leaves;
  std::vector<PlannedParent> parents;  // Each after its children.
  std::array<LeafParticles, 16> gathered;
};

struct KdTree {
  Cell root;
  GridBox box;
};

KdTree build_kd_tree(const Rules& rules, const BucketParticles& particles, KdMemory& memory, TreeMemory& tree);

}  // namespace driftwell::fmm
