#include "run/reach.h"

#include <algorithm>

#include "world/hilbert.h"

namespace driftwell {
namespace {

// Descends the octree of the curve, as far as a cube both meets a box and holds a range that has not been found yet.
class RangeFinder {
 public:
  RangeFinder(const Cuts& cuts, std::span<const GridBox> boxes)
      : starts_(cuts.starts()), found_(starts_.size()), boxes_(boxes.begin(), boxes.end()) {
    if (!boxes.empty()) visit({.last_range = starts_.size() - 1}, 0);
  }

  std::vector<uint32_t> ranges() const {
    std::vector<uint32_t> ranges;
    for (uint32_t range = 0; range < found_.size(); ++range) {
      if (found_[range]) ranges.push_back(range);
    }
    return ranges;
  }

 private:
  struct Cube {
    int level = 0;
    uint8_t state = hilbert::kRootState;
    std::array<uint64_t, 3> corner{};  // In unsigned coordinates.
    Key first_key;
    size_t first_range = 0;
    size_t last_range = 0;
  };

  static Key first_key_of_child(const Cube& parent, unsigned rank) {
    Key key = parent.first_key;
    for (int digit = 0; digit < 3; ++digit) {
      const int bit = 3 * parent.level + digit;
      key.words[bit / 64] |= uint64_t{rank >> (2 - digit) & 1} << (63 - bit % 64);
    }
    return key;
  }

  Cube child_of(const Cube& parent, unsigned rank) const {
    const unsigned octant = hilbert::kOctant[parent.state][rank];
    Cube child{parent.level + 1, hilbert::kChild[parent.state][octant].state, parent.corner,
               first_key_of_child(parent, rank)};
    for (int axis = 0; axis < 3; ++axis) child.corner[axis] |= uint64_t{octant >> axis & 1} << (63 - parent.level);
    const Key* first = starts_.data() + parent.first_range;
    const Key* end = starts_.data() + parent.last_range + 1;
    child.first_range = std::upper_bound(first, end, child.first_key) - starts_.data() - 1;
    const Key* beyond = rank == 7 ? end : std::lower_bound(first, end, first_key_of_child(parent, rank + 1));
    child.last_range = beyond - starts_.data() - 1;
    return child;
  }

  static bool meets(const Cube& cube, const GridBox& box) {
    const uint64_t extent = cube.level == hilbert::kLevels ? 0 : UINT64_MAX >> cube.level;
    for (int axis = 0; axis < 3; ++axis) {
      if (hilbert::unsigned_coordinate(box.high[axis]) < cube.corner[axis]) return false;
      if (hilbert::unsigned_coordinate(box.low[axis]) > cube.corner[axis] + extent) return false;
    }
    return true;
  }

  // The boxes from `first_box` to the end of `boxes_` are those that meet the cube.
  void visit(const Cube& cube, size_t first_box) {
    if (cube.first_range == cube.last_range || cube.level == hilbert::kLevels) {
      for (size_t range = cube.first_range; range <= cube.last_range; ++range) found_[range] = true;
      return;
    }
    const size_t end_box = boxes_.size();
    for (unsigned rank = 0; rank < 8; ++rank) {
      const Cube child = child_of(cube, rank);
      if (all_found(child)) continue;
      for (size_t box = first_box; box < end_box; ++box) {
        if (meets(child, boxes_[box])) boxes_.push_back(boxes_[box]);
      }
      if (boxes_.size() > end_box) visit(child, end_box);
      boxes_.resize(end_box);
    }
  }

  bool all_found(const Cube& cube) const {
    for (size_t range = cube.first_range; range <= cube.last_range; ++range) {
      if (!found_[range]) return false;
    }
    return true;
  }

  const std::vector<Key>& starts_;
  std::vector<bool> found_;
  std::vector<GridBox> boxes_;  // A stack, with one run of boxes for each cube on the way down.
};

int64_t moved(int64_t coordinate, double distance) {
  const auto steps = static_cast<__int128>(std::clamp(distance, -0x1p64, 0x1p64));
  return static_cast<int64_t>(std::clamp<__int128>(coordinate + steps, INT64_MIN, INT64_MAX));
}

}  // namespace

GridBox widened(const GridBox& box, const std::array<double, 3>& distances) {
  GridBox wide;
  for (int axis = 0; axis < 3; ++axis) {
    wide.low[axis] = moved(box.low[axis], -distances[axis]);
    wide.high[axis] = moved(box.high[axis], distances[axis]);
  }
  return wide;
}

std::vector<uint32_t> ranges_touching(const Cuts& cuts, std::span<const GridBox> boxes) {
  return RangeFinder(cuts, boxes).ranges();
}

}  // namespace driftwell
