#include "gravity/exchange/top_tree.h"

#include <tbb/parallel_invoke.h>

#include <functional>
#include <numeric>

#include "gravity/exchange/cell_codec.h"
#include "gravity/threads.h"

namespace driftwell::fmm {
namespace {

constexpr size_t kBranchNodesWorthATask = 256;

// Rounds up, and gives the limit for what is not a number.
int8_t outward(float units) { return units < 126 && units > -126 ? static_cast<int8_t>(std::ceil(units)) : 127; }

}  // namespace

QuantizedBox QuantizedBox::around(const Float3& low, const Float3& high, float radius) {
  QuantizedBox quantized_box;
  for (int axis = 0; radius > 0 && axis < 3; ++axis) {
    quantized_box.low[axis] = static_cast<int8_t>(-outward(-low[axis] / unit(radius)));
    quantized_box.high[axis] = outward(high[axis] / unit(radius));
  }
  return quantized_box;
}

void QuantizedBox::put(BitWriter& writer) const {
  for (int axis = 0; axis < 3; ++axis) {
    for (const int8_t side : {low[axis], high[axis]}) writer.put(static_cast<uint8_t>(side), 8);
  }
}

QuantizedBox QuantizedBox::get(BitReader& reader) {
  QuantizedBox quantized_box;
  for (int axis = 0; axis < 3; ++axis) {
    for (int8_t* side : {&quantized_box.low[axis], &quantized_box.high[axis]})
      *side = static_cast<int8_t>(reader.get(8));
  }
  return quantized_box;
}

Bytes encode_summaries(std::span<const Summary> summaries, ServerId sender) {
  BitWriter writer = start_message(Message::summaries);
  writer.put_number(summaries.size());
  CellWriter cells(writer);
  float heaviest = 0;
  for (const Summary& summary : summaries) {
    writer.put_name(summary.name);
    writer.put_number(summary.count);
    summary.quantized_box.put(writer);
    cells.put_moments(summary.cell);
    writer.put_flag(summary.cell.heaviest != heaviest);
    if (summary.cell.heaviest != heaviest) writer.put_float(heaviest = summary.cell.heaviest);
    writer.put_server(summary.cell.owner != 0 ? summary.cell.owner : sender);
  }
  return writer.take();
}

std::vector<Summary> decode_summaries(const Rules& rules, ByteView bytes) {
  BitReader reader = open_message(bytes, Message::summaries);
  std::vector<Summary> summaries(reader.get_count(kMinMomentBytes));
  CellReader cells(reader, rules);
  float heaviest = 0;
  for (Summary& summary : summaries) {
    summary = {reader.get_name(), reader.get_number(), QuantizedBox::get(reader), cells.get_moments()};
    if (reader.get_flag()) heaviest = reader.get_float();
    summary.cell.heaviest = heaviest;
    summary.cell.owner = reader.get_server();
    if (summary.cell.owner == 0) throw DataError("a part of the tree has no owner");
  }
  check_disjoint(summaries);
  return summaries;
}

std::vector<Summary> decode_summaries(const Rules& rules, std::span<const Bytes> messages) {
  std::vector<std::vector<Summary>> parts(messages.size());
  deal(messages.size(), [&](size_t i) { parts[i] = decode_summaries(rules, messages[i]); });
  std::vector<Summary> all;
  for (const std::vector<Summary>& part : parts) all.insert(all.end(), part.begin(), part.end());
  return all;
}

void sort_summaries(std::vector<Summary>& summaries) {
  std::vector<uint32_t> order(summaries.size());
  std::iota(order.begin(), order.end(), 0);
  std::stable_sort(order.begin(), order.end(),
                   [&](uint32_t a, uint32_t b) { return summaries[a].name < summaries[b].name; });
  std::vector<Summary> sorted;
  sorted.reserve(summaries.size());
  for (const uint32_t i : order) {
    if (sorted.empty() || sorted.back().name != summaries[i].name) sorted.push_back(summaries[i]);
  }
  check_disjoint(sorted);
  summaries = std::move(sorted);
}

TopTree::TopTree(std::span<const Summary> branch_nodes)
    : nodes_(2 * branch_nodes.size() - 1), cells_(nodes_.size()), branch_nodes_(branch_nodes.size()) {
  build(kRoot, branch_nodes, 0, 1, 0);
}

void TopTree::build(uint32_t index, std::span<const Summary> branch_nodes, uint32_t first_branch_node,
                    uint32_t children, uint32_t depth) {
  Node& node = nodes_[index];
  node = {common_prefix(branch_nodes),
          branch_nodes[0].count,
          branch_nodes[0].quantized_box,
          first_branch_node,
          static_cast<uint32_t>(first_branch_node + branch_nodes.size()),
          0,
          depth};
  if (branch_nodes.size() == 1) {
    cells_[index] = branch_nodes[0].cell;
    branch_nodes_[first_branch_node] = index;
    return;
  }
  node.children = children;
  const uint32_t lower = count_in_lower(branch_nodes, node.name);
  const auto build_lower = [&] {
    build(children, branch_nodes.first(lower), first_branch_node, children + 2, depth + 1);
  };
  const auto build_upper = [&] {
    build(children + 1, branch_nodes.subspan(lower), first_branch_node + lower, children + 2 * lower, depth + 1);
  };
  if (branch_nodes.size() >= kBranchNodesWorthATask) {
    tbb::parallel_invoke(build_lower, build_upper);
  } else {
    build_lower();
    build_upper();
  }
  join(index);
}

// The radius is the lesser of two bounds: from the children's spheres, and from the corners of their boxes.
void TopTree::join(uint32_t index) {
  Node& node = nodes_[index];
  Cell& cell = make_parent(&cells_[node.children], &cells_[index]);
  cell.is_upper = true;
  cell.count = 0;
  node.count = 0;
  Float3 low{}, high{};
  float radius = 0;
  for (const uint32_t child : {node.children, node.children + 1}) {
    node.count += nodes_[child].count;
    const Float3 offset = separation(cell.centre, cells_[child].centre);
    const float unit = QuantizedBox::unit(cells_[child].radius);
    Float3 corner;
    for (int axis = 0; axis < 3; ++axis) {
      const float from = offset[axis] + unit * nodes_[child].quantized_box.low[axis];
      const float to = offset[axis] + unit * nodes_[child].quantized_box.high[axis];
      low[axis] = std::min(low[axis], from);
      high[axis] = std::max(high[axis], to);
      corner[axis] = std::max(-from, to);
    }
    radius = std::max(radius, std::min(norm(offset) + cells_[child].radius, norm(corner)));
  }
  set_radius(cell, radius);
  node.quantized_box = QuantizedBox::around(low, high, cell.radius);
}

Summary TopTree::summary(uint32_t index) const {
  const Node& node = nodes_[index];
  Summary summary{node.name, node.count, node.quantized_box, cells_[index]};
  // Whoever has a particle in a node knows its children.
  while (nodes_[index].children != 0) index = nodes_[index].children;
  summary.cell.owner = cells_[index].owner;
  return summary;
}

const TopTree::Node* TopTree::node_of(const Cell& cell) const {
  const bool is_here = !std::less{}(&cell, &cells_.front()) && !std::less{}(&cells_.back(), &cell);
  return is_here ? &nodes_[&cell - cells_.data()] : nullptr;
}

const Cell* TopTree::find(const Prefix& name) const {
  uint32_t index = kRoot;
  while (nodes_[index].children != 0 && nodes_[index].name.length < name.length) {
    index = nodes_[index].children + bit_of(name.first, nodes_[index].name.length);
  }
  return nodes_[index].name == name ? &cells_[index] : nullptr;
}

}  // namespace driftwell::fmm
