#include "dynamics/galaxy/orbit.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "dynamics/galaxy/tables.h"
#include "dynamics/portable_math.h"

namespace driftwell::galaxy {
namespace {

constexpr size_t kRadialNodes = 1024;
constexpr double kStepOverOrbitalTime = 0.01;
constexpr int kMaxSteps = 10'000;  // Enough to cross the whole range of lengths that a model accepts.
constexpr double kLongestPassage = 1.25 * std::numbers::pi;  // In radians. Without friction, none takes over pi.
constexpr int kBisections = 14;
// Below this eccentricity the two turning points are too close together to be told apart by their potentials.
constexpr double kNearlyCircular = 1e-6;
// This factor and the power in `friction_rate` were fitted to real runs. Changing anything in this file changes the
// particles of `encounter`, and needs a new version of it.
constexpr double kFrictionFactor = 1.5;

double length(const Vector& in_plane) { return std::sqrt(square(in_plane[0]) + square(in_plane[1])); }

struct Enclosed {
  double mass = 0;
  double mass_per_radius = 0;
};

// `profile` may have some of its mass at radius 0.
Enclosed enclosed(const Profile& profile, double radius) {
  const auto outer = std::ranges::upper_bound(profile.rows, radius, {}, &Profile::Row::radius);
  if (outer == profile.rows.end()) return {profile.mass, 0};
  const Profile::Row& inner = *(outer - 1);
  const double slope = (outer->share - inner.share) / (outer->radius - inner.radius);
  return {profile.mass * (inner.share + slope * (radius - inner.radius)), profile.mass * slope};
}

// One table for all the components, so that an encounter of many galaxies is quick to solve.
Profile combine(const MassModel& components) {
  Profile whole{.rows = {Profile::Row{}}};
  double innermost = INFINITY, edge = 0;
  for (const Profile& component : components) {
    whole.mass += component.mass;
    edge = std::max(edge, component.rows.back().radius);
    if (component.rows[1].radius > 0) innermost = std::min(innermost, component.rows[1].radius);
  }
  if (edge == 0) return {.mass = whole.mass, .rows = {{.share = 1}}};
  const double log_range = portable::log(edge / innermost);
  for (size_t node = 0; node < kRadialNodes; ++node) {
    whole.rows.push_back({.radius = innermost * portable::exp(log_range * node_at(node, kRadialNodes))});
  }
  for (Profile::Row& row : whole.rows) {
    for (const Profile& component : components) row.share += enclosed(component, row.radius).mass / whole.mass;
  }
  return whole;
}

// The forces that act on the separation of two nuclei.
class MutualGravity {
 public:
  MutualGravity(double G, const MassModel& first, const MassModel& second, Profile rigid)
      : G_(G), first_(combine(first)), second_(combine(second)), rigid_(std::move(rigid)) {}

  double gm_within(double radius) const {
    return G_ * (enclosed(first_, radius).mass + enclosed(second_, radius).mass + enclosed(rigid_, radius).mass);
  }

  // The rise of the potential between two separations. The outer one may be infinite.
  double rise(double inner, double outer) const {
    const double rigid_edge = rigid_.rows.empty() ? 0 : rigid_.rows.back().radius;
    const double edge =
        std::min(outer, std::max({inner, first_.rows.back().radius, second_.rows.back().radius, rigid_edge}));
    const double log_step = portable::log(edge / inner) / kRadialNodes;
    double sum = gm_within(edge) * (1 / edge - 1 / outer);
    for (size_t node = 0; node < kRadialNodes; ++node) {
      const double radius = inner * portable::exp((static_cast<double>(node) + 0.5) * log_step);
      sum += gm_within(radius) / radius * log_step;
    }
    return sum;
  }

  // The deceleration by dynamical friction, over the speed. As in Chandrasekhar's formula, each galaxy is slowed in
  // proportion to its own mass and the other's density. The dependence on speed and on the Coulomb logarithm is fitted.
  double friction_rate(double radius, double speed) const {
    const Enclosed a = enclosed(first_, radius), b = enclosed(second_, radius);
    const double circular_squared = gm_within(radius) / radius;
    const auto drag = [&](const Enclosed& body, const Enclosed& medium) {
      const double coulomb_logarithm = portable::log(1 + medium.mass / body.mass);
      const double base = coulomb_logarithm / ((square(speed) + circular_squared) * circular_squared);
      return body.mass * medium.mass_per_radius * std::sqrt(base * std::sqrt(base));
    };
    return kFrictionFactor * square(G_ / radius) * (drag(a, b) + drag(b, a));
  }

 private:
  double G_;
  Profile first_;
  Profile second_;
  Profile rigid_;
};

double speed_at_pericentre(const OrbitShape& orbit, const MutualGravity& gravity) {
  const double inner = orbit.pericentre, outer = orbit.apocentre();
  if (orbit.eccentricity < kNearlyCircular) return std::sqrt(gravity.gm_within(inner) / inner);
  if (orbit.eccentricity < 1) return std::sqrt(2 * gravity.rise(inner, outer) / (1 - square(inner / outer)));
  return std::sqrt(2 * gravity.rise(inner, outer) + gravity.gm_within(INFINITY) * (orbit.eccentricity - 1) / inner);
}

struct Traced {
  Passage passage;
  Vector position;
};

// Follows an orbit that starts on the x axis with the leapfrog, to its first pericentre. It gives up early on one that
// passes inside `too_close`.
Traced trace(const Approach& start, double too_close, const MutualGravity& gravity) {
  auto [x, v] = start;
  const auto pull_over_radius = [&gravity](double r) { return gravity.gm_within(r) / (r * r * r); };
  double time = 0, angle = 0;
  for (int step = 0; step < kMaxSteps && angle < kLongestPassage && length(x) > too_close; ++step) {
    const double dt = kStepOverOrbitalTime / std::max(length(v) / length(x), std::sqrt(pull_over_radius(length(x))));
    for (int axis = 0; axis < 2; ++axis) x[axis] += v[axis] * dt / 2;
    const double pull = pull_over_radius(length(x)), friction = gravity.friction_rate(length(x), length(v));
    for (int axis = 0; axis < 2; ++axis) v[axis] = (v[axis] - pull * x[axis] * dt) / (1 + friction * dt);
    for (int axis = 0; axis < 2; ++axis) x[axis] += v[axis] * dt / 2;
    time += dt;
    angle += (x[0] * v[1] - x[1] * v[0]) / square(length(x)) * dt;
    if (x[0] * v[0] + x[1] * v[1] > 0) return {{time, length(x)}, x};
  }
  return {{time, length(x), false}, x};
}

}  // namespace

double OrbitShape::apocentre() const {
  return eccentricity < 1 ? pericentre * (1 + eccentricity) / (1 - eccentricity) : INFINITY;
}

Approach kepler_approach(const OrbitShape& orbit, double separation, double gm) {
  const double e = orbit.eccentricity;
  const double semi_latus_rectum = orbit.pericentre * (1 + e);
  const double cos = e > 0 ? std::clamp((semi_latus_rectum / separation - 1) / e, -1.0, 1.0) : 1;
  const double sin = -std::sqrt(1 - cos * cos);
  const double speed = std::sqrt(gm / semi_latus_rectum);
  return {{separation * cos, separation * sin, 0}, {-speed * sin, speed * (e + cos), 0}};
}

SolvedOrbit solve_orbit(const OrbitShape& orbit, double separation, double G, const MassModel& first,
                        const MassModel& second, const Profile& rigid) {
  const MutualGravity gravity(G, first, second, rigid);
  const double fastest = speed_at_pericentre(orbit, gravity);
  if (separation == orbit.pericentre) return {{{separation, 0, 0}, {0, fastest, 0}}, {0, separation}};

  double low = fastest * orbit.pericentre / separation;
  const double speed_squared = std::max(square(low), square(fastest) - 2 * gravity.rise(orbit.pericentre, separation));
  const double radial = -std::sqrt(speed_squared - square(low));
  double high = std::sqrt(std::max(speed_squared, gravity.gm_within(separation) / separation));
  const auto trace_with = [&](double tangential) {
    return trace({{separation, 0, 0}, {radial, tangential, 0}}, orbit.pericentre / 100, gravity);
  };
  for (int i = 0; i < kBisections; ++i) {
    const double middle = std::sqrt(low * high);
    (trace_with(middle).passage.separation < orbit.pericentre ? low : high) = middle;
  }

  const Traced traced = trace_with(high);
  const double cos = traced.position[0] / traced.passage.separation;
  const double sin = -traced.position[1] / traced.passage.separation;
  return {{{separation * cos, separation * sin, 0}, {radial * cos - high * sin, radial * sin + high * cos, 0}},
          traced.passage};
}

}  // namespace driftwell::galaxy
