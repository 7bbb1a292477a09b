#include "dynamics/systems/bodies.h"

#include <numeric>

#include "base/errors.h"

namespace driftwell {

Body body_of(const Physics& physics, const Particles& particles, size_t i) {
  Body body{{position_of(physics.grid, particles, i)}, particles.mass[i], physics.softening[particles.type[i]]};
  for (int axis = 0; axis < 3; ++axis) body.velocity[axis] = physics.grid.velocity(particles.velocity[axis][i]);
  return body;
}

std::vector<Body> bodies_of(const Physics& physics, const Particles& particles) {
  std::vector<Body> bodies(particles.size());
  for (size_t i = 0; i < bodies.size(); ++i) bodies[i] = body_of(physics, particles, i);
  return bodies;
}

Phase mean_of(std::span<const Body> bodies) {
  DW_CHECK(!bodies.empty());
  double mass = 0;
  for (const Body& body : bodies) mass += body.mass;
  Phase mean;
  for (const Body& body : bodies) {
    const double share = mass > 0 ? body.mass / mass : 1 / static_cast<double>(bodies.size());
    for (int axis = 0; axis < 3; ++axis) {
      mean.position[axis] += share * body.position[axis];
      mean.velocity[axis] += share * body.velocity[axis];
    }
  }
  return mean;
}

Phase median_of(std::span<const Body> bodies) {
  DW_CHECK(!bodies.empty());
  Phase median;
  std::vector<double> values(bodies.size());
  const auto middle = values.begin() + std::ssize(values) / 2;
  for (Vector Phase::*vector : {&Phase::position, &Phase::velocity}) {
    for (int axis = 0; axis < 3; ++axis) {
      std::ranges::transform(bodies, values.begin(), [&](const Body& body) { return (body.*vector)[axis]; });
      std::ranges::nth_element(values, middle);
      (median.*vector)[axis] = *middle;
    }
  }
  return median;
}

Phase median_by_mass(std::span<const Body> bodies) {
  double mass = 0;
  for (const Body& body : bodies) mass += body.mass;
  DW_CHECK(mass > 0);
  Phase median;
  std::vector<std::pair<double, double>> masses_by_value(bodies.size());
  for (Vector Phase::*vector : {&Phase::position, &Phase::velocity}) {
    for (int axis = 0; axis < 3; ++axis) {
      std::ranges::transform(bodies, masses_by_value.begin(),
                             [&](const Body& body) { return std::pair((body.*vector)[axis], body.mass); });
      std::ranges::sort(masses_by_value);
      double below = 0;
      for (auto next = masses_by_value.begin(); below < mass / 2; below += next++->second)
        (median.*vector)[axis] = next->first;
    }
  }
  return median;
}

double farthest(std::span<const Body> bodies, Vector Phase::*vector, const Vector& from) {
  double greatest = 0;
  for (const Body& body : bodies) greatest = std::max(greatest, distance(body.*vector, from));
  return greatest;
}

std::vector<size_t> least_of(std::span<const double> keys, size_t count) {
  std::vector<size_t> order(keys.size());
  std::iota(order.begin(), order.end(), 0);
  const auto end = order.begin() + static_cast<ptrdiff_t>(std::min(count, keys.size()));
  const auto key_of = [&](size_t i) { return std::pair(keys[i], i); };
  std::ranges::nth_element(order, end, {}, key_of);
  order.erase(end, order.end());
  std::ranges::sort(order, {}, key_of);
  return order;
}

std::vector<Body> gather(std::span<const Body> bodies, std::span<const size_t> indices) {
  std::vector<Body> some(indices.size());
  std::ranges::transform(indices, some.begin(), [&](size_t i) { return bodies[i]; });
  return some;
}

std::vector<Body> nearest_of(std::span<const Body> bodies, const Vector& place, size_t count) {
  std::vector<double> keys(bodies.size());
  std::ranges::transform(bodies, keys.begin(),
                         [&](const Body& body) { return squared_distance(body.position, place); });
  return gather(bodies, least_of(keys, count));
}

}  // namespace driftwell
