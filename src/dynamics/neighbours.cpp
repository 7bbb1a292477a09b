#include "dynamics/neighbours.h"

#include <utility>

#include "base/give_way.h"

namespace driftwell {
namespace {

using Entry = PointTree::Entry;
using Found = PointTree::Found;

constexpr size_t kLeafSize = 12;

// Arranges the entries as a k-d tree: the middle one divides the others, and so on in each half.
void arrange(std::span<Entry> entries) {
  if (entries.size() <= kLeafSize) {
    std::ranges::sort(entries, {}, &Entry::index);  // Libraries differ in how they leave them.
    return;
  }
  give_way();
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
                           [longest](const Entry& entry) { return std::pair(entry.position[longest], entry.index); });
  entries[half].axis = longest;
  arrange(entries.first(half));
  arrange(entries.subspan(half + 1));
}

// Keeps the nearest points so far, in order.
struct Search {
  const Vector& place;
  const size_t count;
  std::vector<Found>& found;
  double limit = INFINITY;

  void offer(const Entry& entry) {
    const Found offered{squared_distance(entry.position, place), entry.index};
    if (offered.first > limit || (found.size() == count && !(offered < found.back()))) return;
    if (found.size() < count) found.emplace_back();
    size_t rank = found.size() - 1;
    for (; rank > 0 && offered < found[rank - 1]; --rank) found[rank] = found[rank - 1];
    found[rank] = offered;
    if (found.size() == count) limit = found.back().first;
  }

  // `gaps` has the distance from the place to that part of the tree along each axis.
  void visit(std::span<const Entry> tree, Vector gaps) {
    if (tree.size() <= kLeafSize) {
      for (const Entry& entry : tree) offer(entry);
      return;
    }
    const size_t half = tree.size() / 2;
    const Entry& middle = tree[half];
    const double beyond = place[middle.axis] - middle.position[middle.axis];
    visit(beyond < 0 ? tree.first(half) : tree.subspan(half + 1), gaps);
    gaps[middle.axis] = beyond;
    if (squared_distance(gaps, {}) > limit) return;
    offer(middle);
    visit(beyond < 0 ? tree.subspan(half + 1) : tree.first(half), gaps);
  }
};

}  // namespace

PointTree::PointTree(std::span<const Vector> points) : entries_(points.size()) {
  for (uint32_t i = 0; i < points.size(); ++i) entries_[i] = {points[i], i};
  arrange(entries_);
}

void PointTree::find_nearest(const Vector& place, size_t count, std::vector<Found>& nearest) const {
  nearest.clear();
  if (count > 0) Search{place, count, nearest}.visit(entries_, {});
}

Neighbours::Neighbours(std::span<const Vector> points, size_t count)
    : count_(std::min(count, points.size() - 1)), indices_(count_ * points.size()) {
  const PointTree tree(points);
  std::vector<Found> nearest;
  for (size_t place = 0; place < points.size(); ++place) {
    give_way();
    const uint32_t point = tree.point_at(place);
    tree.find_nearest(points[point], count_ + 1, nearest);
    std::erase(nearest, Found{0, point});
    for (size_t k = 0; k < count_; ++k) indices_[point * count_ + k] = nearest[k].second;
  }
}

}  // namespace driftwell
