// The expansion of a homogeneous universe, from Friedmann's equation. It gives the same bits on every CPU.
#pragma once

namespace driftwell {

struct Universe {
  // Today's densities, over the critical one. Curvature makes up the rest.
  double omega_matter = 0;
  double omega_radiation = 0;
  double omega_lambda = 0;  // Of dark energy, whose pressure over its density is w0 + wa (1 - a).
  double w0 = -1;
  double wa = 0;
  double h = 1;  // Today's Hubble rate, in 100 km/s/Mpc. No step depends on it, since it is part of the units.

  // The Hubble rate at the scale factor a, over today's. Not a number where the universe cannot be.
  double expansion_rate(double a) const;
  // The integral of dt / a^power between two close scale factors, times today's Hubble rate. Swapping them changes only
  // its sign.
  double integral(int power, double from, double to) const;

  bool operator==(const Universe&) const = default;
};

inline double redshift_at(double a) { return 1 / a - 1; }
inline double scale_factor_at(double redshift) { return 1 / (1 + redshift); }

}  // namespace driftwell
