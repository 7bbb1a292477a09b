#include "dynamics/systems/mass_profile.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/errors.h"
#include "dynamics/unbinding.h"

namespace driftwell {
namespace {

// The k-th sphere that is kept holds the share (k / kSpheres)^2 of the bodies, so neighbours differ by under 1% of all.
constexpr size_t kSpheres = 256;

}  // namespace

MassProfile::MassProfile(double G, std::span<const Body> bodies, const Vector& centre) : G_(G) {
  DW_CHECK(!bodies.empty());
  const double total =
      std::accumulate(bodies.begin(), bodies.end(), 0.0, [](double sum, const Body& body) { return sum + body.mass; });
  const double softening = std::ranges::min(bodies, {}, &Body::softening).softening;
  std::vector<Sphere> all;
  double within = 0;
  for (const Body& body : nearest_of(bodies, centre, bodies.size()))
    all.push_back({distance(body.position, centre), within += body.mass});

  half_mass_radius_ = std::ranges::lower_bound(all, total / 2, {}, &Sphere::mass)->radius;
  for (const Sphere& sphere : std::span(all).subspan(std::min(kFewestInASystem, all.size()) - 1)) {
    const double radius = std::max(sphere.radius, softening), speed = std::sqrt(G * sphere.mass / radius);
    if (!(speed <= peak_.speed)) peak_ = {speed, radius};
  }
  size_t kept = 0;
  for (size_t k = 1; k <= kSpheres; ++k) {
    const size_t count = all.size() * k * k / (kSpheres * kSpheres);
    if (count > std::exchange(kept, count)) spheres_.push_back(all[count - 1]);
  }
}

double MassProfile::m200(double hubble) const {
  constexpr int kBisections = 40;
  const double mass_over_cube = 100 * hubble * hubble / G_;
  const auto is_dense = [&](const Sphere& sphere) {
    return sphere.mass >= mass_over_cube * sphere.radius * sphere.radius * sphere.radius;
  };
  const auto last_dense = std::find_if(spheres_.rbegin(), spheres_.rend(), is_dense);
  if (last_dense == spheres_.rend()) return 0;
  if (last_dense == spheres_.rbegin()) return last_dense->mass;
  Sphere inner = *last_dense, outer = *std::prev(last_dense);
  for (int round = 0; round < kBisections; ++round) {
    const Sphere middle{std::midpoint(inner.radius, outer.radius), std::midpoint(inner.mass, outer.mass)};
    (is_dense(middle) ? inner : outer) = middle;
  }
  return inner.mass;
}

}  // namespace driftwell
