// The parameters of one galaxy, and the densities that they ask for. docs/using/models.md explains them to users.
#pragma once

#include <cmath>
#include <optional>
#include <string>

#include "base/key_values.h"
#include "dynamics/galaxy/host_potential.h"

namespace driftwell::galaxy {

// A halo or a bulge. With x = r / scale, its density is proportional to
// x^-inner_slope (1 + x)^(inner_slope - outer_slope) exp(-t^2), where t rises evenly from 0 at `taper_start` to 1 at
// `cutoff`.
struct SpheroidShape {
  std::string name;  // For messages.
  double mass = 0;   // In all.
  double scale = 0;
  double cutoff = 0;
  double inner_slope = 1;
  double outer_slope = 4;
  double taper_start = 0;
  // The anisotropy is (r^2 + beta anisotropy_radius^2) / (r^2 + anisotropy_radius^2), after Cuddeford (1991).
  double beta = 0;
  double anisotropy_radius = INFINITY;
  double spin = 0;           // That of Bullock et al. (2001), within the virial radius.
  double virial_radius = 0;  // Set only if it was given or is needed.

  bool is_isotropic() const { return beta == 0 && std::isinf(anisotropy_radius); }
  double edge() const;
  // Up to a constant factor. It falls to zero at `edge`, which must be within a few percent of edge().
  double density(double r, double edge) const;
  double mass_within(double r) const;  // To about 1%.
};

// Its density is proportional to exp(-R / scale) sech^2(z / height).
struct DiscShape {
  double mass = 0;
  double scale = 0;
  double height = 0;
  double toomre_q = 0;
  bool has_usual_height = false;  // The height was not given, and follows from the potential.
  bool has_usual_q = false;

  double edge() const;
  double surface_density(double R) const;
};

// It has at least one of the first three components.
struct GalaxyShape {
  std::optional<SpheroidShape> halo;
  std::optional<DiscShape> disc;
  std::optional<SpheroidShape> bulge;
  double black_hole_mass = 0;
  std::optional<HostPotential> host;  // The external potentials, if it rests at their centre.

  // Sets `host`, and whatever default depends on that.
  void rest_in(const HostPotential& potential, double G);
  double mass() const;
  // A black hole with nothing about it. Its smallest scale is infinite, and its edge 0.
  bool is_point_mass() const { return !halo && !disc && !bulge; }
  double smallest_scale() const;
  double edge() const;
};

// The units of the defaults, a kiloparsec and 1e10 solar masses, measured in the run's units.
struct DefaultUnits {
  // From the keys `unit_length` and `unit_mass`, which are the run's units in CGS. Throws InputError.
  static DefaultUnits read(KeyValues& given);

  double length = 1;
  double mass = 1;
};

// Whatever is not given is like the Milky Way's. Throws InputError.
GalaxyShape read_shape(KeyValues& given, const DefaultUnits& units);

}  // namespace driftwell::galaxy
