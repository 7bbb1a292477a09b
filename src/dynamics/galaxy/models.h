// The built-in models `galaxy` and `encounter`. docs/using/models.md lists their parameters. Both throw InputError.
#pragma once

#include "base/key_values.h"
#include "dynamics/recipe.h"

namespace driftwell::galaxy {

Recipe single_galaxy(KeyValues& given, uint64_t count, double G);

// Runs keep their model's text and make step 0 from it again, so the particles of a text must never change. A change to
// either model therefore gets a new value of its key `version`. A text without that key is of version 1, whose orbits
// are those of point masses. From version 2 on they are solved in the galaxies' mass profiles. From version 3 on, the
// random velocities of a galaxy's particles give it no momentum. From version 5 on, a galaxy can be in equilibrium with
// external potentials, and a fine companion has its own softening. From version 6 on, a first galaxy from a file can
// rest at their centre too, and the orbits round such a galaxy are solved in them.
constexpr int kModelVersion = 6;
constexpr int kFirstVersionAtRest = 3;
constexpr int kFirstVersionAtRestAtAnySize = 4;
constexpr int kFirstVersionAmongOthers = 5;
constexpr int kFirstVersionWithOrbitsInPotentials = 6;

// The external potentials for which the galaxies are made.
Physics read_surroundings(KeyValues& given, double G);

// The keys of galaxy k start with "k.", as in "2.inclination=60". Each galaxy after the first approaches those before
// it, on an orbit with the given pericentre and eccentricity or from a given position and velocity.
Recipe encounter(KeyValues& given, uint64_t count, double G, const ImportedGalaxies& imported);

}  // namespace driftwell::galaxy
