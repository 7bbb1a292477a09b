// A periodic box is cut into equal cubes, the *blocks*. A block's *window* is the 5^3 blocks around it, or their
// images. The tree's walk adds the pulls from a particle's window, and the far field adds all the rest.
#pragma once

#include <array>
#include <cstddef>

namespace driftwell::periodic {

using Triple = std::array<int, 3>;

constexpr int kWindowReach = 2;  // In blocks. With 1, the far field would need twice the order.
// The box has 2^level blocks a side. At the coarsest level, no window holds an image of its own block.
constexpr int kCoarsestLevel = 2;
constexpr int kFinestLevel = 9;

constexpr size_t blocks_at(int level) { return size_t{1} << 3 * level; }

// `place` may lie outside the box.
constexpr size_t block_at(const Triple& place, int level) {
  const int last = (1 << level) - 1;
  return static_cast<size_t>(((place[0] & last) << level | (place[1] & last)) << level | (place[2] & last));
}

constexpr Triple place_of(size_t block, int level) {
  const int last = (1 << level) - 1, whole = static_cast<int>(block);
  return {whole >> 2 * level, whole >> level & last, whole & last};
}

constexpr Triple plus(const Triple& a, const Triple& b) { return {a[0] + b[0], a[1] + b[1], a[2] + b[2]}; }
constexpr Triple minus(const Triple& a, const Triple& b) { return {a[0] - b[0], a[1] - b[1], a[2] - b[2]}; }

constexpr bool is_within(const Triple& apart, int reach) {
  const auto fits = [&](int axis) { return -reach <= apart[axis] && apart[axis] <= reach; };
  return fits(0) && fits(1) && fits(2);
}

// Calls `visit` with each triple that `is_within` this reach.
template <class Visit>
void for_cube(int reach, const Visit& visit) {
  for (int x = -reach; x <= reach; ++x) {
    for (int y = -reach; y <= reach; ++y) {
      for (int z = -reach; z <= reach; ++z) visit(Triple{x, y, z});
    }
  }
}

}  // namespace driftwell::periodic
