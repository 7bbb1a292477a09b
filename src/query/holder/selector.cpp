#include "query/holder/selector.h"

#include <algorithm>
#include <cmath>

namespace driftwell {
namespace {

// The first integer whose position is at least `value`; one past the last if there is none. Positions never fall as
// the integer rises, rounding included.
__int128_t first_at_least(const Grid& grid, int axis, double value) {
  __int128_t low = INT64_MIN, high = __int128_t{INT64_MAX} + 1;
  while (low < high) {
    const __int128_t middle = (low + high) >> 1;
    if (grid.position(axis, static_cast<int64_t>(middle)) >= value) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return low;
}

GridBox bounds_of(const pb::Selection& selection, const Grid& grid) {
  GridBox bounds;
  for (int axis = 0; axis < 3; ++axis) {
    double low = -INFINITY, high = INFINITY;
    if (!selection.sphere().empty()) {
      const double centre = selection.sphere(axis);
      const double reach = selection.sphere(3) + 1e-12 * (selection.sphere(3) + std::abs(centre));
      low = centre - reach;
      high = std::nextafter(centre + reach, INFINITY);
    }
    if (!selection.box().empty()) {
      low = std::max(low, selection.box(axis));
      high = std::min(high, selection.box(3 + axis));
    }
    const __int128_t first = first_at_least(grid, axis, low), end = first_at_least(grid, axis, high);
    if (first >= end) return {};
    bounds.low[axis] = static_cast<int64_t>(first);
    bounds.high[axis] = static_cast<int64_t>(end - 1);
  }
  return bounds;
}

// Spreads IDs evenly, whatever pattern they have (the finaliser of SplitMix64). Subsamples depend on it.
constexpr uint64_t scatter_id(uint64_t id) {
  id += 0x9e3779b97f4a7c15;
  id = (id ^ id >> 30) * 0xbf58476d1ce4e5b9;
  id = (id ^ id >> 27) * 0x94d049bb133111eb;
  return id ^ id >> 31;
}

// Without a branch, since the outcome is as good as random.
template <class Test>
std::span<uint32_t> keep_if(std::span<uint32_t> indices, const Test& test) {
  size_t kept = 0;
  for (const uint32_t index : indices) {
    indices[kept] = index;
    kept += test(index) ? 1 : 0;
  }
  return indices.first(kept);
}

}  // namespace

Selector::Selector(const pb::Selection& selection, const Grid& grid) : selection_(selection), grid_(grid) {
  const int sphere = selection.sphere_size(), box = selection.box_size();
  if ((sphere != 0 && sphere != 4) || (box != 0 && box != 6) || !(selection.sample() >= 0)) {
    throw DataError("a selection is malformed");
  }
  bounds_ = bounds_of(selection, grid);
}

void Selector::scan(const CachedSlice& slice, const std::function<void(IndexSpan)>& visit) const {
  const Particles& particles = slice.particles();
  const auto offer = [&](std::span<uint32_t> candidates) {
    const IndexSpan selected = refine(particles, candidates);
    if (!selected.empty()) visit(selected);
  };
  if (!selection_.ids().empty()) {
    std::vector<uint32_t> found = slice.find({selection_.ids().data(), static_cast<size_t>(selection_.ids_size())});
    std::erase_if(found, [&](uint32_t index) { return !is_within(bounds_, particles, index); });
    std::sort(found.begin(), found.end());
    for (size_t begin = 0; begin < found.size(); begin += kSelectionBlock) {
      offer(std::span(found).subspan(begin, std::min(kSelectionBlock, found.size() - begin)));
    }
    return;
  }
  std::array<uint32_t, kSelectionBlock> block;
  for (size_t begin = 0; begin < particles.size(); begin += kSelectionBlock) {
    offer(std::span(block).first(slice.find(bounds_, begin, block.data())));
  }
}

std::span<uint32_t> Selector::refine(const Particles& particles, std::span<uint32_t> indices) const {
  if (const uint32_t types = selection_.types(); types != 0) {
    indices = keep_if(indices, [&](uint32_t index) { return (types >> particles.type[index] & 1) != 0; });
  }
  if (selection_.has_sample() && selection_.sample() < 1) {
    const auto limit = static_cast<uint64_t>(std::ldexp(selection_.sample(), 64));
    indices = keep_if(indices, [&](uint32_t index) { return scatter_id(particles.id[index]) < limit; });
  }
  if (selection_.sphere().empty()) return indices;
  const std::array centre{selection_.sphere(0), selection_.sphere(1), selection_.sphere(2)};
  const double radius = selection_.sphere(3);
  return keep_if(indices, [&](uint32_t index) {
    double squared = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const double offset = grid_.position(axis, particles.position[axis][index]) - centre[axis];
      squared += offset * offset;
    }
    return squared <= radius * radius;
  });
}

bool may_touch(const pb::Selection& selection, const pb::StepMap::Slice& slice) {
  if (slice.box_size() != 6) return true;
  double squared = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double low = slice.box(axis), high = slice.box(3 + axis);
    if (!selection.box().empty() && (high < selection.box(axis) || low >= selection.box(3 + axis))) return false;
    if (selection.sphere().empty()) continue;
    const double gap = std::max({low - selection.sphere(axis), selection.sphere(axis) - high, 0.0});
    squared += gap * gap;
  }
  return selection.sphere().empty() || squared <= selection.sphere(3) * selection.sphere(3);
}

void blank(std::array<std::vector<int64_t>, 3>& columns) {
  for (auto& column : columns) std::fill(column.begin(), column.end(), 0);
}

}  // namespace driftwell
