// A halo or a bulge whose distribution function depends on the energy alone. Its density is therefore a function of the
// potential, and it is slightly flattened where a disc flattens the potential. The function is chosen so that the
// density would be exactly that of the shape if the potential were replaced by its spherical average.
//
// An anisotropic one has L^(-2 beta) f(E + L^2 / (2 anisotropy_radius^2)) instead (Cuddeford 1991). Its density is then
// a function of the potential times one of the radius. Beside a disc L is only nearly conserved, and so is that
// density.
#pragma once

#include <memory>

#include "dynamics/galaxy/potential.h"
#include "dynamics/galaxy/shape.h"

namespace driftwell::galaxy {

// The density as a function of the potential and the radius, up to a constant factor.
struct DensityLaw {
  DensityLaw(const SpheroidShape& shape, const Potential& potential);

  double operator()(double potential, double r) const;
  // The factor that depends on the radius. It is 1 for an isotropic spheroid.
  double radial_factor(double r) const;

  double beta;
  double anisotropy_radius;
  // At the potential's radii, out to the spheroid's edge.
  std::vector<double> potentials;
  std::vector<double> densities;  // Without that factor.
};

// The result may be called from several threads. Throws InputError if the spheroid has no distribution function that
// is positive everywhere, or cannot turn so fast.
Sampler spheroid_sampler(double G, const SpheroidShape& shape, std::shared_ptr<const Potential> potential);

}  // namespace driftwell::galaxy
