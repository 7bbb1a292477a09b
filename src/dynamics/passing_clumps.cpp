#include "dynamics/passing_clumps.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "dynamics/density_peaks.h"

namespace driftwell {
namespace {

// More particles are grouped into about this many parcels. That bounds the cost, and still shows a clump of 1%.
constexpr size_t kParcels = 2048;
constexpr double kIsolation = 8;  // An island is so many times smaller than the box from which it was cut.
constexpr size_t kFewestInIsland = 4, kMostParcelsInIsland = 100;

struct Point {
  Vector position;
  size_t index;
};

// A group of particles, taken as a point mass.
struct Body {
  double mass = 0;
  Vector centre{};
  Vector velocity{};

  void add(const Body& other) {
    mass += other.mass;
    for (int axis = 0; axis < 3; ++axis) {
      centre[axis] += other.mass / mass * (other.centre[axis] - centre[axis]);
      velocity[axis] += other.mass / mass * (other.velocity[axis] - velocity[axis]);
    }
  }
};

using Clumps = std::map<uint32_t, Body>;  // By the number of their peak.

struct Division {
  std::vector<std::span<const Point>> groups;
  std::vector<std::span<const Point>> islands;  // Clumps that lie apart, and are too small to have a significant peak.
};

// Halves the points' box across its longest side, until no group has more than `most`. `outer_side` is that of the box
// from which this one was cut.
void divide(std::span<Point> points, size_t most, double outer_side, Division& division) {
  Vector sides{}, middle{};
  for (int axis = 0; axis < 3; ++axis) {
    const auto [low, high] = std::ranges::minmax(points, {}, [axis](const Point& each) { return each.position[axis]; });
    sides[axis] = high.position[axis] - low.position[axis];
    middle[axis] = low.position[axis] + sides[axis] / 2;
  }
  const auto longest = std::ranges::max_element(sides) - sides.begin();
  const bool is_island = kIsolation * sides[longest] < outer_side && points.size() >= kFewestInIsland &&
                         points.size() <= kMostParcelsInIsland * most;
  if (points.size() <= most) {
    division.groups.emplace_back(points);
  } else {
    const auto is_below = [&](const Point& each) { return each.position[longest] < middle[longest]; };
    size_t below = std::stable_partition(points.begin(), points.end(), is_below) - points.begin();
    if (below == 0) below = points.size() / 2;  // They coincide.
    divide(points.first(below), most, sides[longest], division);
    divide(points.subspan(below), most, sides[longest], division);
  }
  if (is_island) division.islands.emplace_back(points);
}

Body body_of(const Grid& grid, const Particles& particles, std::span<const Point> group) {
  Body body;
  for (const Point& point : group) {
    Body one{.mass = particles.mass[point.index], .centre = point.position};
    for (int axis = 0; axis < 3; ++axis) one.velocity[axis] = grid.velocity(particles.velocity[axis][point.index]);
    body.add(one);
  }
  return body;
}

Parcel parcel_of(const Body& body, const Particles& particles, std::span<const Point> group) {
  Parcel parcel{.centre = body.centre, .mass = body.mass, .count = static_cast<double>(group.size())};
  for (const Point& point : group) {
    const double mass = particles.mass[point.index];
    parcel.variance += mass / body.mass * squared_distance(point.position, body.centre);
    parcel.squared_masses += mass * mass;
  }
  return parcel;
}

// Whether the clumps within this squared distance of a point would, together, escape from all the others.
bool escapes(const Clumps& clumps, const Vector& point, double squared_reach, const Vector& frame, double G) {
  const auto is_near = [&](const Body& clump) { return squared_distance(clump.centre, point) <= squared_reach; };
  Body near;
  for (const auto& [peak, clump] : clumps) {
    if (is_near(clump)) near.add(clump);
  }
  double depth = 0, other_mass = 0;
  for (const auto& [peak, clump] : clumps) {
    if (is_near(clump)) continue;
    depth += G * clump.mass / std::sqrt(squared_distance(clump.centre, near.centre));
    other_mass += clump.mass;
  }
  return squared_distance(near.velocity, frame) / 2 * other_mass / (other_mass + near.mass) > depth;
}

// Two passing clumps can hold each other, so each is also judged together with those that are near it.
void remove_escaping(Clumps& clumps, uint32_t own_peak, double G) {
  const Body own = clumps.at(own_peak);
  std::vector<uint32_t> escaping;
  do {
    escaping.clear();
    for (const auto& [peak, clump] : clumps) {
      const double squared_half_way = squared_distance(clump.centre, own.centre) / 4;
      if (peak != own_peak && (escapes(clumps, clump.centre, 0, own.velocity, G) ||
                               escapes(clumps, clump.centre, squared_half_way, own.velocity, G))) {
        escaping.push_back(peak);
      }
    }
    for (const uint32_t peak : escaping) clumps.erase(peak);
  } while (!escaping.empty());
}

}  // namespace

Particles without_passing_clumps(const Physics& physics, const Particles& particles, size_t inner) {
  std::vector<Point> points;
  double softening = INFINITY;
  for (size_t i = 0; i < particles.size(); ++i) {
    if (particles.mass[i] > 0) points.push_back({position_of(physics.grid, particles, i), i});
    softening = std::min(softening, physics.softening[particles.type[i]]);
  }
  Division division;
  divide(points, 1 + points.size() / kParcels, 0, division);
  const auto& groups = division.groups;
  std::vector<Parcel> parcels;
  for (const auto group : groups) {
    parcels.push_back(parcel_of(body_of(physics.grid, particles, group), particles, group));
  }

  const std::vector<uint32_t> basins = find_basins(parcels, softening);
  std::vector<uint32_t> peak_of(particles.size());
  for (size_t i = 0; i < groups.size(); ++i) {
    for (const Point& point : groups[i]) peak_of[point.index] = basins[i];
  }
  auto next_peak = static_cast<uint32_t>(parcels.size());
  for (const auto island : division.islands) {
    for (const Point& point : island) peak_of[point.index] = next_peak;
    ++next_peak;
  }
  Clumps clumps;
  for (const Point& point : points) clumps[peak_of[point.index]].add(body_of(physics.grid, particles, {&point, 1}));
  remove_escaping(clumps, peak_of[inner], physics.G);

  Particles kept;
  for (size_t i = 0; i < particles.size(); ++i) {
    if (particles.mass[i] == 0 || clumps.contains(peak_of[i])) kept.push_back(particles.get(i));
  }
  return kept;
}

}  // namespace driftwell
