// Particles in the user's units, for the work on systems.
#pragma once

#include <span>
#include <vector>

#include "dynamics/neighbours.h"

namespace driftwell {

// A place in phase space.
struct Phase {
  Vector position{};
  Vector velocity{};
};

struct Body : Phase {
  double mass = 0;
  double softening = 0;
};

Body body_of(const Physics& physics, const Particles& particles, size_t i);
std::vector<Body> bodies_of(const Physics& physics, const Particles& particles);

inline double distance(const Vector& a, const Vector& b) { return std::sqrt(squared_distance(a, b)); }
inline Vector minus(const Vector& a, const Vector& b) { return {a[0] - b[0], a[1] - b[1], a[2] - b[2]}; }
inline Vector cross(const Vector& a, const Vector& b) {
  return {a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]};
}

// By mass, or by count if they have none. There must be a body.
Phase mean_of(std::span<const Body> bodies);
// Along each axis, by count. There must be a body.
Phase median_of(std::span<const Body> bodies);
// The same by mass, which they must have.
Phase median_by_mass(std::span<const Body> bodies);

// The greatest distance of their positions, or of their velocities, from that one.
double farthest(std::span<const Body> bodies, Vector Phase::*vector, const Vector& from);

// The `count` bodies with the least keys, least first, or all if they are fewer. Ties go by the order.
std::vector<size_t> least_of(std::span<const double> keys, size_t count);
std::vector<Body> gather(std::span<const Body> bodies, std::span<const size_t> indices);
std::vector<Body> nearest_of(std::span<const Body> bodies, const Vector& place, size_t count);

}  // namespace driftwell
