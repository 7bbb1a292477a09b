#include "gravity/exchange/top_tree.h"

#include <tbb/parallel_invoke.h>

#include <functional>
#include <numeric>

#include "gravity/exchange/cell_codec.h"

namespace driftwell::fmm {
namespace {

constexpr size_t kTipsWorthATask = 256;

// Rounds up, and gives the limit for what is not a number.
int8_t outward(float units) { return units < 126 && units > -126 ? static_cast<int8_t>(std::ceil(units)) : 127; }

}  // namespace

Outline Outline::around(const Float3& low, const Float3& high, float radius) {
  Outline outline;
  for (int axis = 0; radius > 0 && axis < 3; ++axis) {
    outline.low[axis] = static_cast<int8_t>(-outward(-low[axis] / unit(radius)));
    outline.high[axis] = outward(high[axis] / unit(radius));
  }
  return outline;
}

void Outline::put(BitWriter& writer) const {
  for (int axis = 0; axis < 3; ++axis) {
    for (const int8_t side : {low[axis], high[axis]}) writer.put(static_cast<uint8_t>(side), 8);
  }
}

Outline Outline::get(BitReader& reader) {
  Outline outline;
  for (int axis = 0; axis < 3; ++axis) {
    for (int8_t* side : {&outline.low[axis], &outline.high[axis]}) *side = static_cast<int8_t>(reader.get(8));
  }
  return outline;
}

Bytes encode_summaries(std::span<const Summary> summaries, ServerId sender) {
  BitWriter writer = start_message(Message::summaries);
  writer.put_number(summaries.size());
  float heaviest = 0;
  for (const Summary& summary : summaries) {
    writer.put_name(summary.name);
    writer.put_number(summary.count);
    summary.outline.put(writer);
    put_moments(writer, summary.cell);
    writer.put_flag(summary.cell.heaviest != heaviest);
    if (summary.cell.heaviest != heaviest) writer.put_float(heaviest = summary.cell.heaviest);
    writer.put_server(summary.cell.keeper != 0 ? summary.cell.keeper : sender);
  }
  return writer.take();
}

std::vector<Summary> decode_summaries(ByteView bytes) {
  BitReader reader = open_message(bytes, Message::summaries);
  std::vector<Summary> summaries(reader.get_count(kLeastMomentBytes));
  float heaviest = 0;
  for (Summary& summary : summaries) {
    summary = {reader.get_name(), reader.get_number(), Outline::get(reader), get_moments(reader)};
    if (reader.get_flag()) heaviest = reader.get_float();
    summary.cell.heaviest = heaviest;
    summary.cell.keeper = reader.get_server();
    if (summary.cell.keeper == 0) throw DataError("a part of the tree has no keeper");
  }
  check_disjoint(summaries);
  return summaries;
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

TopTree::TopTree(std::span<const Summary> tips)
    : nodes_(2 * tips.size() - 1), cells_(nodes_.size()), tips_(tips.size()) {
  build(kRoot, tips, 0, 1, 0);
}

void TopTree::build(uint32_t index, std::span<const Summary> tips, uint32_t first_tip, uint32_t children,
                    uint32_t depth) {
  Node& node = nodes_[index];
  node = {common_prefix(tips),
          tips[0].count,
          tips[0].outline,
          first_tip,
          static_cast<uint32_t>(first_tip + tips.size()),
          0,
          depth};
  if (tips.size() == 1) {
    cells_[index] = tips[0].cell;
    tips_[first_tip] = index;
    return;
  }
  node.children = children;
  const uint32_t lower = count_in_lower(tips, node.name);
  const auto build_lower = [&] { build(children, tips.first(lower), first_tip, children + 2, depth + 1); };
  const auto build_upper = [&] {
    build(children + 1, tips.subspan(lower), first_tip + lower, children + 2 * lower, depth + 1);
  };
  if (tips.size() >= kTipsWorthATask) {
    tbb::parallel_invoke(build_lower, build_upper);
  } else {
    build_lower();
    build_upper();
  }
  join(index);
}

// The radius is the lesser of two bounds: from the children's spheres, and from the corners of their outlines.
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
    const float unit = Outline::unit(cells_[child].radius);
    Float3 corner;
    for (int axis = 0; axis < 3; ++axis) {
      const float from = offset[axis] + unit * nodes_[child].outline.low[axis];
      const float to = offset[axis] + unit * nodes_[child].outline.high[axis];
      low[axis] = std::min(low[axis], from);
      high[axis] = std::max(high[axis], to);
      corner[axis] = std::max(-from, to);
    }
    radius = std::max(radius, std::min(norm(offset) + cells_[child].radius, norm(corner)));
  }
  set_radius(cell, radius);
  node.outline = Outline::around(low, high, cell.radius);
}

Summary TopTree::summary(uint32_t index) const {
  const Node& node = nodes_[index];
  Summary summary{node.name, node.count, node.outline, cells_[index]};
  // Whoever has a particle in a node knows its children.
  while (nodes_[index].children != 0) index = nodes_[index].children;
  summary.cell.keeper = cells_[index].keeper;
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
