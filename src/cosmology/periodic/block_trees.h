// The ordinary tree of gravity/tree, built for each block of a periodic box, and for the images that windows reach.
// The trees depend on the particles alone, and not on their order.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "cosmology/periodic/blocks.h"
#include "gravity/exchange/top_tree.h"
#include "gravity/workspace.h"

namespace driftwell::periodic {

class BlockTrees {
 public:
  // One of the ordinary tree's buckets, or the part of it that lies in one block.
  struct Bucket {
    size_t block;
    const fmm::Cell* root;
  };

  // Positions must be from 0 to below 2^bits.
  BlockTrees(const fmm::Rules& rules, const Particles& particles, int bits, int level, fmm::Workspace& workspace);

  int level() const { return level_; }
  float side() const;  // Of a block, in the tree's units.
  GridVector centre_of(size_t block) const;

  // Those of a block follow each other.
  std::span<const Bucket> buckets() const { return buckets_; }
  // The blocks that have particles, in the same order.
  std::span<const size_t> occupied() const { return occupied_; }
  // The particles' indices, in the same order.
  std::span<const uint32_t> slots() const { return slots_; }

  const fmm::Cell& root_of(size_t block) const { return *roots_[padded_index(place_of(block, level_))]; }
  std::vector<const fmm::Cell*> window_of(size_t block) const;

 private:
  struct Built {
    size_t block;
    fmm::Summary summary;
  };

  std::vector<Built> build_key_run(const fmm::Rules& rules, const Particles& particles, const fmm::Prefix& name,
                                   std::span<uint32_t> slots) const;
  void join_buckets(std::span<const size_t> blocks);
  void make_images();
  int padded_side() const { return (1 << level_) + 2 * kWindowReach; }
  size_t padded_index(const Triple& place) const;

  int bits_;
  int level_;
  fmm::Workspace& workspace_;
  fmm::Workspace::Lease lease_;
  std::span<uint32_t> slots_;
  std::vector<fmm::Summary> summaries_;  // Of the buckets.
  std::vector<Bucket> buckets_;
  std::vector<size_t> occupied_;
  std::vector<std::unique_ptr<fmm::TopTree>> tops_;  // For each occupied block. Null if it is one bucket.
  std::vector<const fmm::Cell*> roots_;              // With a margin for the images. Null for an empty block.
};

// Calls `visit` with each leaf's cell.
template <class Visit>
void for_leaves(const fmm::Cell& root, const Visit& visit) {
  std::vector<const fmm::Cell*> stack{&root};
  while (!stack.empty()) {
    const fmm::Cell& cell = *stack.back();
    stack.pop_back();
    if (cell.is_leaf) {
      visit(cell);
    } else {
      stack.insert(stack.end(), {cell.children + 1, cell.children});
    }
  }
}

}  // namespace driftwell::periodic
