#include "dynamics/external_step.h"

#include <algorithm>
#include <cmath>

#include "dynamics/diagnostics.h"
#include "dynamics/external_field.h"

namespace driftwell {
namespace {

// Radii are tried in steps of this factor, down to this share of the first.
constexpr double kRadialStep = 0.98;
constexpr double kInnermost = 1e-9;
constexpr double kEscapeOverStart = 1e6;  // A body that can get this many times as far away is not bound.

double length(const Vector& v) { return std::sqrt(v[0] * v[0] + v[1] * v[1] + v[2] * v[2]); }

Vector scaled(const Vector& v, double factor) { return {factor * v[0], factor * v[1], factor * v[2]}; }

// As if the potential were everywhere what it is along the line to the body's start.
double closest_approach(const Physics& physics, const ExtendedBody& body) {
  const Vector &x = body.centre, &v = body.motion;
  const double start = length(x), speed = length(v);
  const auto potential_at = [&](double share) { return external_force(physics, scaled(x, share)).potential; };
  const double energy = speed * speed / 2 + potential_at(1);
  if (start == 0 || energy > potential_at(kEscapeOverStart)) return start;
  const double across =
      length({x[1] * v[2] - x[2] * v[1], x[2] * v[0] - x[0] * v[2], x[0] * v[1] - x[1] * v[0]}) / start;
  double share = kRadialStep;
  while (share > kInnermost && across * across / (2 * share * share) + potential_at(share) <= energy)
    share *= kRadialStep;
  return share * start;
}

}  // namespace

double external_time_step(const Physics& physics, const ExtendedBody& body) {
  double step = INFINITY;
  if (physics.external.empty()) return step;
  const double outermost = length(body.centre) + body.radius;
  const double innermost = std::max(closest_approach(physics, body) - body.radius, kInnermost * outermost);
  for (double radius = outermost; radius > kRadialStep * innermost; radius *= kRadialStep) {
    const double smooth = std::max(physics.softening[body.type], kExternalLengthOverRadius * radius);
    for (int axis = 0; axis < 3; ++axis) {
      Vector place{};
      place[axis] = radius;
      step = std::min(step, advised_time_step(smooth, length(external_force(physics, place).acceleration)));
    }
  }
  return step;
}

}  // namespace driftwell
