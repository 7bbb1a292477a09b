#include "dynamics/neighbours.h"

#include <utility>

#include "base/give_way.h"

namespace driftwell {
namespace {

struct Entry {
  Vector position;
  uint32_t index;
  uint32_t axis = 0;  // Along which it divides its part of the tree, if it is the middle one of that part.
};

using Found = std::pair<double, uint32_t>;  // A squared distance, and an index that breaks ties.

constexpr size_t kLeafSize = 12;

// Arranges the entries as a k-d tree: the middle one divides the others, and so on in each half.
void arrange(std::span<Entry> entries) {
  if (entries.size() <= kLeafSize) return;
  Vector low = entries.front().position, high = low;
  for (const Entry& entry : entries) {
    for (int axis = 0; axis < 3; ++axis) {
      low[axis] = std::min(low[axis], entry.position[axis]);
      high[axis] = std::max(high[axis], entry.position[axis]);
    }
  }
  uint32_t longest = 0;
  for (uint32_t axis = 1; axis < 3; ++axis) {
    if (high[axis] - low[axis] > high[longest] - low[longest]) longest = axis;
  }
  const size_t half = entries.size() / 2;
  std::ranges::nth_element(entries, entries.begin() + static_cast<ptrdiff_t>(half), {},
                           [longest](const Entry& entry) { return entry.position[longest]; });
  entries[half].axis = longest;
  arrange(entries.first(half));
  arrange(entries.subspan(half + 1));
}

// `nearest` is sorted, and stays so.
inline void offer(const Entry& entry, const Entry& target, std::span<Found> nearest) {
  const double squared = squared_distance(entry.position, target.position);
  const auto beats = [&](const Found& other) {
    return squared <= other.first && (squared < other.first || entry.index < other.second);
  };
  if (!beats(nearest.back()) || entry.index == target.index) return;
  size_t place = nearest.size() - 1;
  for (; place > 0 && beats(nearest[place - 1]); --place) nearest[place] = nearest[place - 1];
  nearest[place] = {squared, entry.index};
}

void search(std::span<const Entry> tree, const Entry& target, std::span<Found> nearest) {
  if (tree.size() <= kLeafSize) {
    for (const Entry& entry : tree) offer(entry, target, nearest);
    return;
  }
  const size_t half = tree.size() / 2;
  const Entry& middle = tree[half];
  const double beyond = target.position[middle.axis] - middle.position[middle.axis];
  search(beyond < 0 ? tree.first(half) : tree.subspan(half + 1), target, nearest);
  if (beyond * beyond > nearest.back().first) return;
  offer(middle, target, nearest);
  search(beyond < 0 ? tree.subspan(half + 1) : tree.first(half), target, nearest);
}

}  // namespace

Neighbours::Neighbours(std::span<const Vector> points, size_t count)
    : count_(std::min(count, points.size() - 1)), indices_(count_ * points.size()) {
  if (count_ == 0) return;
  std::vector<Entry> tree(points.size());
  for (uint32_t i = 0; i < points.size(); ++i) tree[i] = {points[i], i};
  arrange(tree);
  std::vector<Found> nearest;
  for (const Entry& target : tree) {
    give_way();
    nearest.assign(count_, {INFINITY, UINT32_MAX});
    search(tree, target, nearest);
    for (size_t k = 0; k < count_; ++k) indices_[target.index * count_ + k] = nearest[k].second;
  }
}

}  // namespace driftwell
