// The potential of a system, taken as spherical, and the particles that lie deep enough in it. A well names a set of
// particles that is too large to be listed.
#pragma once

#include "dynamics/systems/bodies.h"

namespace driftwell {

// All that lies within a distance of a point, and within a speed of its velocity.
struct Ball {
  Phase middle;
  double radius = INFINITY;
  double speed = INFINITY;

  bool holds(const Phase& body) const {
    return squared_distance(body.position, middle.position) <= radius * radius &&
           squared_distance(body.velocity, middle.velocity) <= speed * speed;
  }
};

class Well {
 public:
  Well() = default;
  // The potential of the bodies about that place, which must have mass. It holds all that it binds within `reach`.
  Well(double G, std::span<const Body> bodies, const Phase& middle, double reach);

  double mass() const { return mass_; }
  const Phase& middle() const { return middle_; }
  double half_mass_radius() const;
  double potential_at(double radius) const;
  // For each unit of mass, if the well were at that place.
  double energy_about(const Phase& middle, const Phase& body) const;
  double energy_of(const Phase& body) const { return energy_about(middle_, body); }

  // From here on, it holds only what has less than this energy.
  void set_limit(double energy) { limit_ = energy; }
  // Sets the limit so that what it holds of these bodies has that mass, as nearly as can be.
  void limit_to_mass(std::span<const Body> bodies, double mass);
  bool holds(const Phase& body) const;
  // It holds nothing outside this.
  Ball ball() const;

 private:
  // A thin shell. Its radius includes the softening.
  struct Shell {
    double radius = 0;
    double mass_within = 0;      // Times G, without the shell itself.
    double outer_potential = 0;  // Of it and of all shells beyond.
  };

  Phase middle_;
  double mass_ = 0;
  double softening_ = 0;
  double reach_ = 0;
  double limit_ = 0;
  std::vector<Shell> shells_;  // From the inside out. The last is infinitely far, and has no mass.
};

// A region about a system reaches this many times as far as the members that a sample shows.
constexpr double kMarginOfASample = 1.5;

// The well of a system with these members.
Well well_of(double G, std::span<const Body> members, const Phase& middle);

}  // namespace driftwell
