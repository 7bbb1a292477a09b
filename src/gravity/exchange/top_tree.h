// The tree above the buckets. It travels as a list of disjoint nodes, and everyone rebuilds what lies above them, with
// the same result whichever nodes the list has.
#pragma once

#include <span>
#include <vector>

#include "gravity/exchange/bit_stream.h"
#include "gravity/tree/cell.h"

namespace driftwell::fmm {

// A box around a cell's particles, from its centre in 127ths of its radius.
struct Outline {
  std::array<int8_t, 3> low{};
  std::array<int8_t, 3> high{};

  static Outline around(const Float3& low, const Float3& high, float radius);
  static float unit(float radius) { return radius * (1.0F / 127); }

  void put(BitWriter& writer) const;
  static Outline get(BitReader& reader);
};

// A bucket, or a node above the buckets.
struct Summary {
  Prefix name;
  uint64_t count = 0;
  Outline outline;
  Cell cell;  // Its keeper is 0 if all that is below it is here.
};

// `sender` stands in where there is no keeper.
Bytes encode_summaries(std::span<const Summary> summaries, ServerId sender);
std::vector<Summary> decode_summaries(ByteView bytes);

// Puts them in the order of the curve. Of several with one name, the first stays. Throws DataError if others overlap.
void sort_summaries(std::vector<Summary>& summaries);

class TopTree {
 public:
  struct Node {
    Prefix name;
    uint64_t count;
    Outline outline;
    uint32_t first_tip;  // The run of the summaries that it was built from.
    uint32_t end_tip;
    uint32_t children;  // The first of two nodes, or 0 for a tip.
    uint32_t depth;
  };
  static constexpr uint32_t kRoot = 0;

  // From sorted summaries, at least one.
  explicit TopTree(std::span<const Summary> tips);
  TopTree(const TopTree&) = delete;

  const Node& node(uint32_t index) const { return nodes_[index]; }
  const Cell& cell(uint32_t index) const { return cells_[index]; }
  const Node& tip(uint32_t tip) const { return nodes_[tips_[tip]]; }
  uint64_t count() const { return nodes_[kRoot].count; }
  Summary summary(uint32_t index) const;

  // Null for a cell below the tips.
  const Node* node_of(const Cell& cell) const;
  const Cell* find(const Prefix& name) const;

 private:
  void build(uint32_t index, std::span<const Summary> tips, uint32_t first_tip, uint32_t children, uint32_t depth);
  void join(uint32_t index);

  std::vector<Node> nodes_;
  std::vector<Cell> cells_;
  std::vector<uint32_t> tips_;
};

}  // namespace driftwell::fmm
