// The orbit on which one galaxy of an encounter approaches others. Like everything in this folder it has the same bits
// on every machine. journal/decisions/orbits-of-encounters.md compares it with what the nuclei do in real runs.
#pragma once

#include <vector>

#include "dynamics/profiles.h"
#include "world/physics.h"

namespace driftwell::galaxy {

struct OrbitShape {
  double pericentre = 0;
  // Below 1 it sets the apocentre. From 1 on it sets the speed at infinity to that of two point masses.
  double eccentricity = 0;

  double apocentre() const;  // Infinite if the orbit is not bound.
};

// A place on the way in. The angular momentum points along z, and the pericentre lies on the x axis.
struct Approach {
  Vector position{};
  Vector velocity{};
};

// The orbit of two point masses. `gm` is G times their sum.
Approach kepler_approach(const OrbitShape& orbit, double separation, double gm);

// What is expected of the first passage.
struct Passage {
  double time = 0;
  double separation = 0;
  bool is_pericentre = true;  // False if friction is still drawing the galaxies together after most of a revolution.
};

struct SolvedOrbit {
  Approach start;
  Passage passage;
};

// The components of a galaxy, which are taken as rigid and spherical.
using MassModel = std::vector<Profile>;

// The orbit of the nuclei of two galaxies that may overlap. Each nucleus is pulled by the mass of the other galaxy that
// lies within their separation. The radial speed at the start is that of the given orbit in this field. The tangential
// speed is raised to make up for dynamical friction, but never so far that the galaxies would first move apart. An
// orbit that starts at its pericentre, as a circle does, is not changed. `rigid` is a further mass round the first
// nucleus, which causes no friction.
SolvedOrbit solve_orbit(const OrbitShape& orbit, double separation, double G, const MassModel& first,
                        const MassModel& second, const Profile& rigid = {});

}  // namespace driftwell::galaxy
