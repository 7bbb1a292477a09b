// The nearest neighbours of each of a set of points. The result depends only on the points and their order, even where
// distances tie, so it is the same with any compiler and library.
#pragma once

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

#include "world/physics.h"

namespace driftwell {

inline double squared_distance(const Vector& a, const Vector& b) {
  return (a[0] - b[0]) * (a[0] - b[0]) + (a[1] - b[1]) * (a[1] - b[1]) + (a[2] - b[2]) * (a[2] - b[2]);
}

// The half-width of the smallest cube about `centre` that holds `position`.
inline double reach_from(const Vector& centre, const Vector& position) {
  return std::max(
      {std::abs(position[0] - centre[0]), std::abs(position[1] - centre[1]), std::abs(position[2] - centre[2])});
}

inline Vector position_of(const Grid& grid, const Particles& particles, size_t i) {
  return {grid.position(0, particles.position[0][i]), grid.position(1, particles.position[1][i]),
          grid.position(2, particles.position[2][i])};
}

// A k-d tree.
class PointTree {
 public:
  using Found = std::pair<double, uint32_t>;  // A squared distance, and an index that breaks ties.
  struct Entry {
    Vector position;
    uint32_t index;
    uint32_t axis = 0;  // Along which it divides its part of the tree, if it is the middle one of that part.
  };

  explicit PointTree(std::span<const Vector> points);

  // The points in an order that keeps near ones together.
  uint32_t point_at(size_t place) const { return entries_[place].index; }
  // Fills `nearest` with that many points, or all if they are fewer, nearest first.
  void find_nearest(const Vector& place, size_t count, std::vector<Found>& nearest) const;

 private:
  std::vector<Entry> entries_;
};

class Neighbours {
 public:
  // Each point gets `count` neighbours, or all the others if they are fewer. There must be a point.
  Neighbours(std::span<const Vector> points, size_t count);

  // Nearest first, and without the point itself.
  std::span<const uint32_t> of(size_t point) const { return std::span(indices_).subspan(point * count_, count_); }

 private:
  size_t count_;
  std::vector<uint32_t> indices_;
};

}  // namespace driftwell
