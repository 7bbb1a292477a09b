#include "cosmology/universe.h"

#include "dynamics/portable_math.h"

namespace driftwell {

double Universe::expansion_rate(double a) const {
  const double curvature = 1 - omega_matter - omega_radiation - omega_lambda;
  const double dark_energy = omega_lambda * portable::exp(-3 * ((1 + w0 + wa) * portable::log(a) + wa * (1 - a)));
  return std::sqrt(((omega_radiation / a + omega_matter) / a + curvature) / (a * a) + dark_energy);
}

// Gauss's rule of three points, which is good to 1e-12 over 2% of the scale factor.
double Universe::integral(int power, double from, double to) const {
  const auto integrand = [&](double a) {
    double divisor = a * expansion_rate(a);
    for (int i = 0; i < power; ++i) divisor *= a;
    return 1 / divisor;
  };
  const double middle = (from + to) / 2, half = (to - from) / 2, node = half * std::sqrt(0.6);
  return half * (8 * integrand(middle) + 5 * (integrand(middle - node) + integrand(middle + node))) / 9;
}

}  // namespace driftwell
