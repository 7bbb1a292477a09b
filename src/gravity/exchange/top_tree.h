// The tree above the buckets. It travels as a list of disjoint nodes, and everyone rebuilds what lies above them, with
// the same result whichever nodes the list has.
#pragma once

#include <span>
#include <vector>

#include "gravity/exchange/bit_stream.h"
#include "gravity/rules.h"
#include "gravity/tree/cell.h"

namespace driftwell::fmm {

// A box around a cell's particles, from its centre in 127ths of its radius.
struct QuantizedBox {
  std::array<int8_t, 3> low{};
  std::array<int8_t, 3> high{};

  static QuantizedBox around(const Float3& low, const Float3& high, float radius);
  static float unit(float radius) { return radius * (1.0F / 127); }

  void put(BitWriter& writer) const;
  static QuantizedBox get(BitReader& reader);
};

// A bucket, or a node above the buckets.
struct Summary {
  Prefix name;
  uint64_t count = 0;
  QuantizedBox quantized_box;
  Cell cell;  // Its owner is 0 if all that is below it is here.
};

// `sender` stands in where there is no owner.
Bytes encode_summaries(std::span<const Summary> summaries, ServerId sender);
std::vector<Summary> decode_summaries(const Rules& rules, ByteView bytes);
// Those of several messages, one after another.
std::vector<Summary> decode_summaries(const Rules& rules, std::span<const Bytes> messages);

// Puts them in the order of the curve. Of several with one name, the first stays. Throws DataError if others overlap.
void sort_summaries(std::vector<Summary>& summaries);

class TopTree {
 public:
  struct Node {
    Prefix name;
    uint64_t count;
    QuantizedBox quantized_box;
    uint32_t first_branch_node;  // The run of the summaries that it was built from.
    uint32_t end_branch_node;
    uint32_t children;  // The first of two nodes, or 0 for a branch node.
    uint32_t depth;
  };
  static constexpr uint32_t kRoot = 0;

  // From sorted summaries, at least one.
  explicit TopTree(std::span<const Summary> branch_nodes);
  TopTree(const TopTree&) = delete;

  const Node& node(uint32_t index) const { return nodes_[index]; }
  const Cell& cell(uint32_t index) const { return cells_[index]; }
  const Node& branch_node(uint32_t branch_node) const { return nodes_[branch_nodes_[branch_node]]; }
  uint32_t index_of_branch_node(uint32_t branch_node) const { return branch_nodes_[branch_node]; }
  uint64_t count() const { return nodes_[kRoot].count; }
  Summary summary(uint32_t index) const;

  // Null for a cell below the branch nodes.
  const Node* node_of(const Cell& cell) const;
  const Cell* find(const Prefix& name) const;

 private:
  void build(uint32_t index, std::span<const Summary> branch_nodes, uint32_t first_branch_node, uint32_t children,
             uint32_t depth);
  void join(uint32_t index);

  std::vector<Node> nodes_;
  std::vector<Cell> cells_;
  std::vector<uint32_t> branch_nodes_;
};

}  // namespace driftwell::fmm
