// The mass of a system within each distance of its centre, and the figures by which halo finders describe it.
#pragma once

#include "dynamics/systems/bodies.h"

namespace driftwell {

// Its size does not grow with the number of bodies.
class MassProfile {
 public:
  // The greatest circular speed, sqrt(G M(r) / r), and where it is.
  struct Peak {
    double speed = NAN;
    double radius = NAN;
  };

  MassProfile() = default;
  // There must be a body.
  MassProfile(double G, std::span<const Body> bodies, const Vector& centre);

  double half_mass_radius() const { return half_mass_radius_; }
  // A sphere with fewer bodies than a system needs is noise, and one within the softening does not pull like that.
  const Peak& peak() const { return peak_; }
  // The mass of the largest sphere whose mean density is 200 times the critical one. The Hubble constant is in the
  // run's units. It is 0 if no sphere is so dense.
  double m200(double hubble) const;

 private:
  struct Sphere {
    double radius;
    double mass;
  };

  double G_ = 0;
  double half_mass_radius_ = 0;
  Peak peak_;
  std::vector<Sphere> spheres_;  // From the inside out. The last holds all bodies.
};

}  // namespace driftwell
