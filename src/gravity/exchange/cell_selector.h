// Predicts which cells a server's walk will open, from a rough description of its targets. A wrong prediction costs
// bytes or one more request, and never changes a force.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "gravity/exchange/target_blocks.h"
#include "gravity/exchange/top_tree.h"
#include "gravity/rules.h"

namespace driftwell::fmm {

struct Target {
  enum class Kind : uint8_t {
    lane,    // Just this cell, as a lane of a packet above the buckets.
    bucket,  // That, and all the lanes and particles inside it.
    region,  // The same for a node of many buckets.
  };

  Kind kind;
  GridVector centre;
  float radius;
  QuantizedBox quantized_box;
  float tolerance;

  void put(BitWriter& writer) const;
  static Target get(BitReader& reader);
};

Bytes encode_targets(std::span<const Target> targets);
std::vector<Target> decode_targets(ByteView bytes);  // Throws DataError.

// Describes the walk for some of the branch nodes of a tree, given in rising order. Nodes of at most `region_size`
// particles that hold only such branch nodes are not described in more detail.
std::vector<Target> describe_targets(const Rules& rules, const TopTree& tree, std::span<const uint32_t> branch_nodes,
                                     uint64_t region_size);

// Describes the walk for new buckets, in the field of a tree that may be a little older.
std::vector<Target> describe_buckets(const Rules& rules, const TopTree& field, std::span<const Summary> buckets);

// Describes a leaf's own walk of the whole tree, as it is likely to be in the next pass.
Target describe_leaf(const Cell& leaf, float tolerance);

// How many of these branch nodes, in rising order, a node holds.
size_t branch_nodes_within(const TopTree::Node& node, std::span<const uint32_t> branch_nodes);

// Follows a descent of the tree of sources, depth first, and keeps the targets that would open each cell on the way.
// Targets are tested in blocks of neighbours, one to a SIMD lane.
class CellSelector {
 public:
  struct Openers {
    size_t begin;
    size_t end;

    bool empty() const { return begin == end; }
  };

  // A copy shares the targets, and may follow another descent on another thread.
  CellSelector(const Rules& rules, std::span<const Target> targets);

  Openers everyone() const { return {0, targets_->blocks.size()}; }
  // Those of `parents` that open this cell. Ends the life of all Openers that came after `parents`.
  Openers openers(const Cell& cell, Openers parents);
  // The same for both children of a cell, in less time than one after the other. Those of the first come last.
  std::array<Openers, 2> openers_of_children(const Cell& cell, Openers parents);
  // Openers in a form that outlasts the descent, and suits any selector with as many targets.
  std::span<const LiveBlock> blocks_of(Openers openers) const {
    return {stack_.data() + openers.begin, openers.end - openers.begin};
  }
  // Begins a descent from such blocks of another selector. Ends the life of all Openers but `everyone`.
  Openers resume(std::span<const LiveBlock> blocks);
  // Sets the flags of these targets.
  void mark(Openers openers, std::vector<bool>& flags) const;

 private:
  // Makes room for so many lists after these.
  std::span<const LiveBlock> candidates(Openers parents, size_t lists);

  std::shared_ptr<const TargetBlocks> targets_;
  std::vector<LiveBlock> stack_;
};

}  // namespace driftwell::fmm
