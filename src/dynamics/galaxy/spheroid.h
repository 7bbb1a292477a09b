// A halo or a bulge whose distribution function depends on the energy alone. Its density is therefore a function of the
// potential, and it is slightly flattened where a disc flattens the potential. The function is chosen so that the
// density would be exactly that of the shape if the potential were replaced by its spherical average.
#pragma once

#include <memory>

#include "dynamics/galaxy/potential.h"
#include "dynamics/galaxy/shape.h"

namespace driftwell::galaxy {

// The density as a function of the potential, up to a constant factor.
struct DensityLaw {
  DensityLaw(const SpheroidShape& shape, const Potential& potential);

  double operator()(double potential) const;

  // At the potential's radii, out to the spheroid's edge.
  std::vector<double> potentials;
  std::vector<double> densities;
};

// The result may be called from several threads. Throws InputError if the spheroid has no distribution function that
// is positive everywhere.
Sampler spheroid_sampler(const SpheroidShape& shape, std::shared_ptr<const Potential> potential);

}  // namespace driftwell::galaxy
