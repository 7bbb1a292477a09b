#include "dynamics/groups/patches.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

#include "dynamics/weights.h"

namespace driftwell {
namespace {

// Of patches, 95% had under 0.62. No satellite had under 0.77, even while it was torn apart.
constexpr double kLeastRoundness = 0.7;
constexpr double kDensityAtJacobiRadius = 3;  // In mean densities of the host within the orbit.
constexpr size_t kFewestInANucleus = 100;

// It is 1 for a sphere, and 0 for a sheet or a line. Far members count as if they lay at the half-mass radius.
double roundness_of(const GroupModel& group, std::span<const Body> members) {
  const std::vector<double> weights = weights_of(masses_of(members));
  const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
  Vector mean{};
  std::array<Vector, 3> m{};  // The covariance.
  for (size_t n = 0; n < members.size(); ++n) {
    const double unit =
        std::max(std::sqrt(squared_distance(members[n].position, group.centre)), group.half_mass_radius);
    Vector offset{};
    for (int i = 0; i < 3 && unit > 0; ++i) offset[i] = (members[n].position[i] - group.centre[i]) / unit;
    for (int i = 0; i < 3; ++i) {
      mean[i] += weights[n] / total * offset[i];
      for (int k = 0; k < 3; ++k) m[i][k] += weights[n] / total * offset[i] * offset[k];
    }
  }
  for (int i = 0; i < 3; ++i) {
    for (int k = 0; k < 3; ++k) m[i][k] -= mean[i] * mean[k];
  }
  const double determinant = m[0][0] * m[1][1] * m[2][2] + 2 * m[0][1] * m[1][2] * m[0][2] -
                             m[0][0] * m[1][2] * m[1][2] - m[1][1] * m[0][2] * m[0][2] - m[2][2] * m[0][1] * m[0][1];
  const double variance = (m[0][0] + m[1][1] + m[2][2]) / 3;
  return variance > 0 ? determinant / (variance * variance * variance) : 1;
}

// G M / r^3 for the mass within that radius, from the slope of the potential.
double squared_frequency(const GroupModel& host, double radius) {
  constexpr double kStep = 0.15;
  return (host.potential_at((1 + kStep) * radius) - host.potential_at((1 - kStep) * radius)) /
         (2 * kStep * radius * radius);
}

// For that squared frequency. There is none unless it holds half of the members, or enough for a nucleus.
std::optional<double> jacobi_radius(double G, const GroupModel& group, std::span<const Body> members, double tide) {
  std::vector<std::pair<double, double>> shells;
  for (const Body& body : members)
    shells.emplace_back(std::sqrt(squared_distance(body.position, group.centre)), body.mass);
  std::ranges::sort(shells);
  const size_t fewest = std::min(kFewestInANucleus, members.size() / 2);
  double within = 0;
  std::optional<double> widest;
  for (size_t k = 0; k < shells.size(); ++k) {
    const auto [radius, mass] = shells[k];
    within += mass;
    if (k >= fewest && G * within >= kDensityAtJacobiRadius * tide * radius * radius * radius) widest = radius;
  }
  return widest;
}

}  // namespace

std::vector<double> Windows::masses_about(const Body& middle, std::span<const Body> bodies) const {
  std::vector<double> masses;
  for (const Body& body : bodies) {
    if (squared_distance(body.position, middle.position) <= radius * radius &&
        squared_distance(body.velocity, middle.velocity) <= speed * speed)
      masses.push_back(body.mass);
  }
  return masses;
}

Windows windows_to_compare(const GroupModel& host, const GroupModel& group) {
  constexpr int kPlacesOnOrbit = 6;
  constexpr double kRadiusInCores = 2, kSpeedInDispersions = 1.3, kLeastShareOfTopSpeed = 0.1;
  Windows windows{std::min(kRadiusInCores * group.core_radius, group.half_mass_radius),
                  std::max(kSpeedInDispersions * group.dispersion, kLeastShareOfTopSpeed * group.top_speed())};
  for (int place = 0; place < kPlacesOnOrbit; ++place)
    windows.middles.push_back(turned_about(host, group, static_cast<double>(place) / kPlacesOnOrbit));
  const double way = std::min(0.5, 2 * windows.radius / std::sqrt(squared_distance(group.centre, host.centre)));
  const auto toward = [way](Vector from, const Vector& to) {
    for (int axis = 0; axis < 3; ++axis) from[axis] += way * (to[axis] - from[axis]);
    return from;
  };
  windows.middles.push_back({toward(group.centre, host.centre), toward(group.velocity, host.velocity)});
  return windows;
}

double mean_on_orbit(std::span<const double> amounts) {
  return std::accumulate(amounts.begin() + 1, amounts.end() - 1, 0.0) / static_cast<double>(amounts.size() - 2);
}

bool Contrast::is_met(std::span<const double> amounts, double particles) const {
  const double sure = amounts.front() * std::max(1 - noise / std::sqrt(particles), 0.0);
  return sure >= with_orbit * mean_on_orbit(amounts) && amounts.front() >= with_side * amounts.back();
}

bool is_flat(const GroupModel& group, std::span<const Body> members) {
  return roundness_of(group, members) < kLeastRoundness;
}

bool is_patch(double G, const GroupModel& group, std::span<const Body> members, std::span<const Contender> others) {
  double tide = 0;
  for (const Contender& other : others) {
    const double distance = std::sqrt(squared_distance(group.centre, other.model.centre));
    if (other.model.mass > group.mass && distance > 0) tide = std::max(tide, squared_frequency(other.model, distance));
  }
  return !jacobi_radius(G, group, members, tide) && is_flat(group, members);
}

bool Skirt::is_the_hosts(std::span<const double> masses) const {
  constexpr double kMostOverTheHost = 1.5;
  return masses.front() - mass_within < kMostOverTheHost * mean_on_orbit(masses);
}

std::optional<Skirt> find_skirt(double G, const GroupModel& group, std::span<const Body> members,
                                const GroupModel& host) {
  const double distance = std::sqrt(squared_distance(group.centre, host.centre));
  if (!(distance > 0)) return std::nullopt;
  const std::optional<double> radius = jacobi_radius(G, group, members, squared_frequency(host, distance));
  // Windows of half the distance just touch each other.
  if (!radius || !(*radius > 0 && *radius < distance / 2)) return std::nullopt;
  Skirt skirt{*radius, 0, windows_to_compare(host, group)};
  skirt.windows.radius = distance / 2;
  skirt.windows.speed = std::sqrt(-2 * group.potentials.front());
  std::vector<Body> beyond;
  for (const Body& body : members) {
    if (std::sqrt(squared_distance(body.position, group.centre)) > *radius) {
      beyond.push_back(body);
    } else {
      skirt.mass_within += body.mass;
    }
  }
  if (effective_count(masses_of(beyond)) < kFewestInANucleus || !is_flat(group, beyond)) return std::nullopt;
  return skirt;
}

}  // namespace driftwell
