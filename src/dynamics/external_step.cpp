#include "dynamics/external_step.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "dynamics/diagnostics.h"
#include "dynamics/external_field.h"

namespace driftwell {
namespace {

// Radii are tried in steps of this factor, down to this share of the first.
constexpr double kRadialStep = 0.98;
constexpr double kInnermost = 1e-9;
constexpr double kEscapeOverStart = 1e6;  // A body that can get this many times as far away is not bound.
// About one particle in a thousand has under this share of the usual angular momentum.
constexpr double kRadialOrbit = 0.03;

double length(const Vector& v) { return std::sqrt(v[0] * v[0] + v[1] * v[1] + v[2] * v[2]); }

Vector scaled(const Vector& v, double factor) { return {factor * v[0], factor * v[1], factor * v[2]}; }

Vector cross(const Vector& a, const Vector& b) {
  return {a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]};
}

// As if the potential were everywhere what it is along the line to the body's start.
double closest_approach(const Physics& physics, const ExtendedBody& body) {
  const Vector &x = body.centre, &v = body.motion;
  const double start = length(x), speed = length(v);
  const auto potential_at = [&](double share) { return external_force(physics, scaled(x, share)).potential; };
  const double energy = speed * speed / 2 + potential_at(1);
  if (start == 0 || !is_bound(physics, body)) return start;
  const double across = length(cross(x, v)) / start;
  double share = kRadialStep;
  while (share > kInnermost && across * across / (2 * share * share) + potential_at(share) <= energy)
    share *= kRadialStep;
  return share * start;
}

// How near the centre the body's most radial orbits come, in its own field and that of the potentials.
double deepest_plunge(const Physics& physics, const ExtendedBody& body) {
  const double size = body.half_mass_radius;
  const double start = std::max(size, closest_approach(physics, body));
  const double spin =
      kRadialOrbit * (length(cross(body.centre, body.motion)) + std::sqrt(physics.G * body.mass / 2 * size));
  const auto energy_at = [&](double radius) {
    return spin * spin / (2 * radius * radius) + external_force(physics, {radius, 0, 0}).potential -
           physics.G * body.mass / std::sqrt(radius * radius + size * size);
  };
  double radius = start * kRadialStep;
  while (radius > kInnermost * start && energy_at(radius) <= energy_at(start)) radius *= kRadialStep;
  return radius;
}

// `squared_speed_at` is that of the particles at a place, and is given for a sharp core (see `core_of`).
double least_step_between(const Physics& physics, double innermost, double outermost, double least_length,
                          const std::function<double(const Vector&)>& squared_speed_at = nullptr) {
  double step = INFINITY;
  innermost = std::max(innermost, kInnermost * outermost);
  for (double radius = outermost; radius > kRadialStep * innermost; radius *= kRadialStep) {
    for (int axis = 0; axis < 3; ++axis) {
      Vector place{};
      place[axis] = radius;
      const double pull = length(external_force(physics, place).acceleration);
      const double of_path = squared_speed_at && pull > 0 ? squared_speed_at(place) / pull : 0;
      const double smooth = std::max(least_length, kExternalLengthOverRadius * std::max(radius, of_path));
      step = std::min(step, advised_time_step(smooth, pull));
    }
  }
  return step;
}

double step_through_cusp(const Physics& physics, const ExternalPotential& term, double start, double reached) {
  if (!has_cusp(term)) return INFINITY;
  const Physics alone = with_only(physics, term);
  const double squared_speed =
      2 * (external_force(alone, {start, 0, 0}).potential - external_force(alone, {reached, 0, 0}).potential);
  const double size = core_of(term) + reached;
  return squared_speed > 0 ? advised_time_step(kExternalLengthOverRadius * size, squared_speed / size) : INFINITY;
}

}  // namespace

bool is_bound(const Physics& physics, const ExtendedBody& body) {
  const double speed = length(body.motion);
  return !(speed * speed / 2 + external_force(physics, body.centre).potential >
           external_force(physics, scaled(body.centre, kEscapeOverStart)).potential);
}

// The force in a sharp core has no useful bound, so such a term counts only as far in as particles are likely to get.
double external_time_step(const Physics& physics, const ExtendedBody& body) {
  if (physics.external.empty()) return INFINITY;
  const double softening = physics.softening[body.type];
  const double outermost = length(body.centre) + body.radius, innermost = closest_approach(physics, body) - body.radius;
  const double reached = std::max(innermost, deepest_plunge(physics, body));
  double step = least_step_between(physics, reached, outermost, softening);
  const Vector start = length(body.centre) > body.half_mass_radius ? body.centre : Vector{body.half_mass_radius, 0, 0};
  const double energy = length(body.motion) * length(body.motion) / 2 + external_force(physics, start).potential;
  const auto squared_speed_at = [&](const Vector& place) {
    return 2 * (energy - external_force(physics, place).potential);
  };
  Physics smooth = physics;
  smooth.external = {};
  for (const ExternalPotential& term : physics.external.terms()) {
    step = std::min(step, step_through_sheet(term, reached));
    if (core_of(term) < softening) {
      step = std::min(step, least_step_between(with_only(physics, term), reached, outermost, core_of(term),
                                               can_be_flown_past(term) ? std::function(squared_speed_at) : nullptr));
    } else {
      smooth.external.add(term);
      step = std::min(step, step_through_cusp(physics, term, length(start), reached));
    }
  }
  return std::min(step, least_step_between(smooth, innermost, outermost, softening));
}

}  // namespace driftwell
