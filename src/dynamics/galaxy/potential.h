// The gravitational potential of an axisymmetric density that is symmetric about the plane z = 0, by a multipole
// expansion (Binney and Tremaine 2008, section 2.4). Enough multipoles are kept to resolve a thin disc directly.
#pragma once

#include <functional>
#include <vector>

#include "dynamics/galaxy/tables.h"

namespace driftwell::galaxy {

// It is zero at infinity. Inside the first radius and outside the last, it stays at the value that it has there.
class Potential {
 public:
  double operator()(double R, double z) const;

  Potential& operator+=(const Potential& other);  // Both must come from one solver.

  const std::vector<double>& radii() const { return radii_; }
  // The average over the sphere of each of those radii.
  const std::vector<double>& monopole() const { return monopole_; }

 private:
  friend class PoissonSolver;
  explicit Potential(const std::vector<double>& radii);

  std::vector<double> radii_;
  std::vector<double> monopole_;
  Table2D table_;  // Against the logarithm of the radius, and the square root of |z| / r.
};

class PoissonSolver {
 public:
  // A quantity at each of the solver's points.
  using Samples = std::vector<double>;

  // Multipoles up to `order` are kept. The density must vanish outside `outermost`.
  PoissonSolver(double G, double innermost, double outermost, size_t order);

  Samples sample(const std::function<double(double R, double z)>& function) const;
  double mass_of(const Samples& density) const;
  Potential solve(const Samples& density) const;
  // A potential that is known at every point, and is to be added to solutions.
  Potential tabulate(const std::function<double(double R, double z)>& function) const;

 private:
  // At each radius, r^2 times the mean over the sphere of the density times Legendre polynomial 2 * `term`.
  std::vector<double> project(const Samples& density, size_t term) const;

  double G_;
  size_t terms_;  // Only the even multipoles exist.
  std::vector<double> radii_;
  // The nodes and weights of Gauss-Legendre quadrature in z / r, over the upper hemisphere.
  std::vector<double> cosines_;
  std::vector<double> weights_;
  // The even Legendre polynomials, indexed [term][node], at those nodes and at the columns of the potential's table.
  std::vector<std::vector<double>> at_cosines_;
  std::vector<std::vector<double>> at_columns_;
};

}  // namespace driftwell::galaxy
