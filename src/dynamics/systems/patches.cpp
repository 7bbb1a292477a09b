#include "dynamics/systems/patches.h"

#include "dynamics/systems/clumps.h"

namespace driftwell {
namespace {

// The angular momentum of the bodies between that centre and the far side of the well, over the most that their speeds
// allow. It is nearly 1 about the middle of a disc, and 0 in a sphere.
double turning_about(const Phase& centre, const Well& well, std::span<const Body> bodies) {
  const double reach = distance(well.middle().position, centre.position) + well.half_mass_radius();
  Vector spin{};
  double most = 0;
  for (const Body& body : bodies) {
    const double radius = distance(body.position, centre.position);
    if (radius > reach) continue;
    const Vector own = cross(minus(body.position, centre.position), minus(body.velocity, centre.velocity));
    for (int axis = 0; axis < 3; ++axis) spin[axis] += body.mass * own[axis];
    most += body.mass * radius * distance(body.velocity, centre.velocity);
  }
  return most > 0 ? distance(spin, {}) / most : 0;
}

// A control overlaps a well that is near the centre, so only the bodies that one of the two holds tell them apart.
// Where nothing turns, a well that shares most of its bodies with its controls is at the centre, and no patch.
bool has_its_like_at_controls(const Well& well, std::span<const Body> bodies, const Phase& centre, bool turns) {
  std::vector<bool> is_own;
  for (const Body& body : bodies) is_own.push_back(well.energy_of(body) < 0);
  size_t alike = 0;
  for (size_t control = 0; control < kControls; ++control) {
    const Phase place = control_place(centre, well.middle(), control);
    double only_own = 0, only_other = 0, both = 0;
    for (size_t i = 0; i < bodies.size(); ++i) {
      const bool is_other = well.energy_about(place, bodies[i]) < 0;
      if (is_own[i] || is_other) (!is_other ? only_own : !is_own[i] ? only_other : both) += bodies[i].mass;
    }
    if (2 * only_other > only_own && (turns || only_other > both)) ++alike;
  }
  return 2 * alike > kControls;
}

}  // namespace

std::optional<Phase> centre_of_its_disc(const Well& well, std::span<const Body> bodies, const Phase& peak) {
  const Phase mean = mean_of(bodies);  // A ring has no peak, and that of a disc may be a knot in an arm.
  const double about_peak = turning_about(peak, well, bodies), about_mean = turning_about(mean, well, bodies);
  const bool turns = std::max(about_peak, about_mean) > 0.5;
  const Phase& centre = turns && about_mean > about_peak ? mean : peak;
  const bool is_one_side = turns && distance(well.middle().position, centre.position) < well.half_mass_radius();
  return is_one_side || has_its_like_at_controls(well, bodies, centre, turns) ? std::optional(centre) : std::nullopt;
}

}  // namespace driftwell
