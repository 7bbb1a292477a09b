#include "dynamics/systems/peak.h"

namespace driftwell {

std::vector<Point> points_of(const Physics& physics, const Particles& particles, std::span<const double> stands_for) {
  std::vector<Point> points;
  for (size_t i = 0; i < particles.size(); ++i) {
    const double mass = particles.mass[i];
    points.push_back({position_of(physics.grid, particles, i), mass, mass > 0 ? mass / stands_for[i] : 0});
  }
  return points;
}

double least_radius_for(const Physics& physics, const Particles& particles) {
  double softening = INFINITY;
  for (size_t i = 0; i < particles.size(); ++i)
    softening = std::min(softening, body_of(physics, particles, i).softening);
  return kMinRadiusInSoftenings * softening;
}

Peak peak_near(const Physics& physics, const Particles& particles, std::span<const double> stands_for,
               const Vector& start) {
  const Sphere nucleus =
      nucleus_of(points_of(physics, particles, stands_for), start, least_radius_for(physics, particles));
  return {nucleus, shells_of(physics, particles, stands_for, nucleus.centre, nucleus.radius)};
}

}  // namespace driftwell
