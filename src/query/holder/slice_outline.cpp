#include "query/holder/slice_outline.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "base/errors.h"
#include "gravity/rules.h"

namespace driftwell {
namespace {

// A cell's error is under (mass / distance) (radius / distance)^3, and usually far less. Each of some
// hundred cells may have this much of it, over the error that is allowed in all.
constexpr double kShareOfError = 0.3;
constexpr double kWidestAngle = 0.75;

Vector offset_of(const Particles& slice, uint32_t i, const GridVector& from) {
  return {fmm::steps_beyond(from[0], slice.position[0][i]), fmm::steps_beyond(from[1], slice.position[1][i]),
          fmm::steps_beyond(from[2], slice.position[2][i])};
}

// Stops at the edge of the grid.
int64_t moved(int64_t position, double steps) {
  return static_cast<int64_t>(
      std::clamp<__int128>(position + static_cast<__int128>(std::rint(steps)), INT64_MIN, INT64_MAX));
}

struct Distances {
  double nearest;
  double farthest;
};

Distances distances_to(const GridBox& box, const GridVector& point) {
  double nearest = 0, farthest = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double below = fmm::steps_beyond(point[axis], box.low[axis]);
    const double above = fmm::steps_beyond(box.high[axis], point[axis]);
    const double gap = std::max({below, above, 0.0}), reach = std::min(below, above);
    nearest += gap * gap;
    farthest += reach * reach;
  }
  return {std::sqrt(nearest), std::sqrt(farthest)};
}

}  // namespace

SliceOutline::Node SliceOutline::describe(const Particles& slice, std::span<const uint32_t> members) {
  Node node{.centre = slice.get(members[0]).position, .type = slice.type[members[0]]};
  Vector moment{};
  for (const uint32_t i : members) {
    const Vector d = offset_of(slice, i, node.centre);
    node.mass += slice.mass[i];
    for (int axis = 0; axis < 3; ++axis) moment[axis] += slice.mass[i] * d[axis];
  }
  for (int axis = 0; axis < 3; ++axis) node.centre[axis] = moved(node.centre[axis], moment[axis] / node.mass);

  std::array<double, 6> second{};
  double squared_radius = 0;
  for (const uint32_t i : members) {
    const auto [x, y, z] = offset_of(slice, i, node.centre);
    const std::array terms{x * x, x * y, x * z, y * y, y * z, z * z};
    const double share = slice.mass[i] / node.mass;
    for (size_t k = 0; k < terms.size(); ++k) second[k] += share * terms[k];
    squared_radius = std::max(squared_radius, x * x + y * y + z * z);
  }
  // This much more on the diagonal keeps the factor finite for a flat cell, whatever the rounding.
  const double variance = second[0] + second[3] + second[5], slack = 1e-9 * (variance + 1);
  const auto root = [&](double square) { return std::sqrt(std::max(square, 0.0) + slack); };
  const double xx = root(second[0]), yx = second[1] / xx, zx = second[2] / xx;
  const double yy = root(second[3] - yx * yx), zy = (second[4] - yx * zx) / yy;
  std::ranges::transform(std::array{xx, yx, zx, yy, zy, root(second[5] - zx * zx - zy * zy)}, node.shape.begin(),
                         [](double value) { return static_cast<float>(value); });
  node.radius = static_cast<float>(1 + std::sqrt(std::max(squared_radius, 3 * variance)));  // It holds the points too.
  return node;
}

// Wide cells with many particles are halved first, which also isolates outliers.
SliceOutline::SliceOutline(const Particles& slice) {
  std::array<std::vector<uint32_t>, kTypes> by_type;
  for (uint32_t i = 0; i < slice.size(); ++i) {
    if (slice.mass[i] > 0) by_type.at(slice.type[i]).push_back(i);
  }
  std::vector<std::span<uint32_t>> members;
  std::vector<double> urgency;
  const auto add = [&](std::span<uint32_t> some) {
    nodes_.push_back(describe(slice, some));
    members.push_back(some);
    urgency.push_back(std::sqrt(static_cast<double>(some.size() - 1)) * nodes_.back().radius);
  };
  for (std::vector<uint32_t>& of_type : by_type) {
    if (!of_type.empty()) add(of_type);
  }
  for (Node& node : nodes_) node.is_root = 1;

  while (!nodes_.empty() && nodes_.size() + 2 <= kMostCells) {
    const size_t next = std::ranges::max_element(urgency) - urgency.begin();
    if (!(std::exchange(urgency[next], 0) > 0)) break;
    const std::array<float, 6>& shape = nodes_[next].shape;
    const std::array widths{shape[0], std::hypot(shape[1], shape[3]), std::hypot(shape[2], shape[4], shape[5])};
    const size_t axis = std::ranges::max_element(widths) - widths.begin();
    const std::span<uint32_t> all = members[next];
    const auto is_low = [&](uint32_t i) { return slice.position[axis][i] < nodes_[next].centre[axis]; };
    const size_t low = std::stable_partition(all.begin(), all.end(), is_low) - all.begin();
    if (low == 0 || low == all.size()) continue;
    nodes_[next].children = static_cast<uint16_t>(nodes_.size());
    add(all.first(low));
    add(all.subspan(low));
  }
}

Sums SliceOutline::as_sums() const {
  Sums sums;
  sums.words.resize(1 + nodes_.size() * sizeof(Node) / sizeof(uint64_t));
  sums.words[0] = nodes_.size();
  if (!nodes_.empty()) std::memcpy(&sums.words[1], nodes_.data(), nodes_.size() * sizeof(Node));
  return sums;
}

SliceOutline::SliceOutline(const Sums& sums) {
  const std::vector<uint64_t>& words = sums.words;
  if (words.empty() || words[0] > kMostCells || words.size() != 1 + words[0] * sizeof(Node) / sizeof(uint64_t))
    throw DataError("the outline of a slice has a wrong size");
  nodes_.resize(words[0]);
  if (!nodes_.empty()) std::memcpy(static_cast<void*>(nodes_.data()), &words[1], nodes_.size() * sizeof(Node));
  std::vector<int> parents(nodes_.size());
  for (size_t i = 0; i < nodes_.size(); ++i) {
    const Node& node = nodes_[i];
    const size_t first = node.children;
    const bool is_tree =
        first == 0 || (first > i && first + 1 < nodes_.size() && ++parents[first] == 1 && ++parents[first + 1] == 1);
    if (!is_tree || node.type >= kTypes || !(node.mass > 0 && std::isfinite(node.mass)) ||
        !std::ranges::all_of(node.shape, [](float length) { return std::abs(length) < 0x1p66F; })) {
      throw DataError("the outline of a slice has a senseless cell");
    }
  }
}

template <class Takes>
bool SliceOutline::descend(const Takes& takes) const {
  std::array<uint16_t, kMostCells> pending;
  size_t count = 0;
  bool is_whole = true;
  for (size_t root = 0; root < nodes_.size() && nodes_[root].is_root != 0; ++root) {
    for (pending[count++] = root; count > 0;) {
      const Node& node = nodes_[pending[--count]];
      if (takes(node)) continue;
      is_whole &= node.children != 0;
      for (int child = 0; child < 2 && node.children != 0; ++child) pending[count++] = node.children + child;
    }
  }
  return is_whole;
}

// A cell that reaches into the box is left out, since a particle does not feel its own mass.
double SliceOutline::least_depth(const Physics& physics, const GridBox& box) const {
  const double softening = fmm::kSplineReach * std::ranges::max(physics.softening) / physics.grid.position_unit;
  double depth = 0;
  descend([&](const Node& node) {
    const auto [nearest, farthest] = distances_to(box, node.centre);
    if (nearest <= node.radius) return false;
    depth += node.mass / (farthest + node.radius + softening);
    return true;
  });
  return depth;
}

void SliceOutline::add_points(const Node& node, Particles& points) {
  const auto [xx, yx, zx, yy, zy, zz] = node.shape;
  for (const Vector& arm : {Vector{xx, yx, zx}, Vector{0, yy, zy}, Vector{0, 0, zz}}) {
    for (const double length : {std::sqrt(3.0), -std::sqrt(3.0)}) {
      Particle point{.id = points.size(), .type = static_cast<uint8_t>(node.type), .mass = node.mass / 6};
      for (int axis = 0; axis < 3; ++axis) point.position[axis] = moved(node.centre[axis], length * arm[axis]);
      points.push_back(point);
    }
  }
}

bool SliceOutline::stand_in(const Physics& physics, const GridBox& box, double depth, Particles& points) const {
  const size_t before = points.size();
  const bool is_far = descend([&](const Node& node) {
    const double distance = distances_to(box, node.centre).nearest, angle = node.radius / distance;
    // The second term is for the rounding of the points to the grid.
    const double error = node.mass / distance * (angle * angle * angle + 1 / distance);
    if (!(angle < kWidestAngle && error <= kShareOfError * physics.accuracy * depth)) return false;
    add_points(node, points);
    return true;
  });
  if (!is_far) points.resize(before);
  return is_far;
}

}  // namespace driftwell
