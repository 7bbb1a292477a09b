// The mass of one slice as a small tree of cells, each of one type and with its moments up to the second. From far
// enough, a few points with those moments give the slice's potential to the run's accuracy. So the holder need be asked
// only about the particles that lie nearer.
#pragma once

#include <vector>

#include "query/holder/sums.h"
#include "world/physics.h"

namespace driftwell {

class SliceOutline {
 public:
  static constexpr size_t kMostCells = 192;
  static constexpr size_t kMostBytes = kMostCells * 72;

  explicit SliceOutline(const Particles& slice);

  // Outlines cannot be added, so a task may ask for only one. The constructor throws DataError.
  Sums as_sums() const;
  explicit SliceOutline(const Sums& sums);

  // A lower bound of the slice's mass over distance, in grid steps, that any particle in the box feels from others.
  double least_depth(const Physics& physics, const GridBox& box) const;
  // Adds points that stand for the slice throughout the box, where the whole run gives at least that depth. Adds none,
  // and returns false, if the box is too near for that.
  bool stand_in(const Physics& physics, const GridBox& box, double depth, Particles& points) const;

 private:
  struct Node {
    GridVector centre{};
    double mass = 0;
    float radius = 0;
    std::array<float, 6> shape{};  // The Cholesky factor of the second moments: xx, yx, zx, yy, zy, zz.
    uint16_t type = 0;
    uint16_t children = 0;  // The place of the first of two, or 0.
    uint64_t is_root = 0;
  };
  static_assert(sizeof(Node) * kMostCells == kMostBytes);

  static Node describe(const Particles& slice, std::span<const uint32_t> members);
  static void add_points(const Node& node, Particles& points);
  // Goes down from the roots until `takes` returns true. Returns false if it has refused a leaf.
  template <class Takes>
  bool descend(const Takes& takes) const;

  std::vector<Node> nodes_;  // The roots come first, and children after their parent.
};

}  // namespace driftwell
