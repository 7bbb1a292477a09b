// The external potentials as a galaxy feels them that rests at their centre, and their place in a model's text.
#pragma once

#include <string>

#include "dynamics/component.h"
#include "world/physics.h"

namespace driftwell::galaxy {

// The potentials are averaged round the galaxy's axis, since its equilibrium is axisymmetric.
class HostPotential {
 public:
  // `physics` gives G and the potentials, and `placement` the galaxy's axis.
  HostPotential(const Physics& physics, const Placement& placement) : physics_(physics), placement_(placement) {}

  // In the galaxy's cylindrical coordinates.
  double operator()(double R, double z) const;

  bool is_spherical() const;
  // Whether the average is the potential itself.
  bool is_axisymmetric() const;

 private:
  Physics physics_;
  Placement placement_;
};

// Whether a body with this placement can never get farther from the potentials' centre than `radius`.
bool is_held_within(const Physics& physics, const Placement& placement, double radius);

// The greatest tidal acceleration at that radius from the body's centre.
double tide_at(const Physics& physics, const Placement& placement, double radius);

// The value of a model's key `external` is that of the flags, with semicolons between them and in place of their
// commas. Without any potential it is "none". The second throws InputError.
std::string external_as_value(const ExternalPotentials& external);
ExternalPotentials external_from_value(const std::string& value);

}  // namespace driftwell::galaxy
