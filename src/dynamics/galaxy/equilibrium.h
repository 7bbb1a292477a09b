// Finds distribution functions for a galaxy's components that are in equilibrium in the potential of them all and of
// any host. As in GalactICS (Kuijken and Dubinski 1995) and AGAMA (Vasiliev 2019), it alternates between computing the
// densities in the present potential and the potential of those densities. It takes a few tenths of a second on one
// core.
#pragma once

#include "dynamics/galaxy/shape.h"
#include "dynamics/sampler.h"

namespace driftwell::galaxy {

// A sampler is empty if the galaxy lacks that component.
struct Equilibrium {
  Sampler halo;
  Sampler disc;
  Sampler bulge;
};

// The black hole, if there is one, is softened by a spline with this Plummer-equivalent length. The rest is not
// softened. Throws InputError, with the reason, if the shape has no equilibrium.
Equilibrium find_equilibrium(double G, const GalaxyShape& shape, double black_hole_softening);

}  // namespace driftwell::galaxy
