// The derivatives of the potentials that the far field is made of, in units of a block's side and with the sign of 1 /
// r. They use only operations that IEEE 754 defines exactly. The first two have the terms that `derivatives` gives.
#pragma once

#include "cosmology/periodic/blocks.h"
#include "cosmology/periodic/series.h"

namespace driftwell::periodic {

// Of a unit mass, at this place from it.
Series point_kernel(int order, const Triple& apart);

// At the coarsest level: of a unit mass and all its images, less a uniform background of the same mass (Ewald 1921).
// Images within the window are left out.
Series lattice_kernel(int order, const Triple& apart);
// The background gives that potential this Laplacian.
double laplacian_of_lattice_kernel();

// The local series of a window of unit density, at its centre.
Series uniform_window(int order);
// The moments of a block of unit density.
Series uniform_block(int order);

}  // namespace driftwell::periodic
