// The distribution function of a warm stellar disc, in a given potential:
//
//   f = F(L) exp(-(E - E_c(L) - E_z) / sigma_R(L)^2) exp(-E_z / sigma_z(L)^2)
//
// E is the energy, L the angular momentum about the axis, and E_c(L) the energy of the circular orbit with that L. This
// is the form of Shu (1969) and of Kuijken and Dubinski (1995), but E_z is not their vertical energy, which is poorly
// conserved. It is the third integral of a Staeckel potential fitted near that circular orbit (Bienayme, Robin and
// Famaey 2015), scaled to equal the vertical energy there.
//
// At a given position and L, f is a Gaussian in v_R and v_z. So the density is an integral over v_phi alone.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "dynamics/galaxy/params.h"
#include "dynamics/galaxy/potential.h"
#include "dynamics/galaxy/shape.h"

namespace driftwell::galaxy {

// The free functions of f, at the angular momenta of the circular orbits at the disc's radial nodes.
struct DiscFit {
  std::array<double, kDiscRadialNodes> log_amplitude{};  // The correction to a first guess of ln F.
  std::array<double, kDiscRadialNodes> log_vertical{};   // The correction to a first guess of ln sigma_z^2.
  double radial_factor = 1;                              // The correction to a first guess of sigma_R.
};

// The radius of a node. They are densest near the centre.
inline double disc_radius(const DiscShape& shape, size_t node) {
  return shape.edge() * square(node_at(node, kDiscRadialNodes));
}

// It can be read from several threads.
class DiscDistribution {
 public:
  DiscDistribution(double G, const DiscShape& shape, const DiscFit& fit, std::shared_ptr<const Potential> potential);

  // The stars at one position that have one value of v_phi.
  struct Stream {
    double density;  // For each unit of v_phi.
    // Their L lies between those of two radial nodes: this one, and by this fraction the next.
    size_t node;
    double toward_next;
    // The inverse of the covariance matrix of their v_R and v_z.
    double precision_RR;
    double precision_Rz;
    double precision_zz;

    double determinant() const { return precision_RR * precision_zz - precision_Rz * precision_Rz; }
  };
  // The streams at the nodes of the integral over v_phi. Their densities include its weights, so they add up to the
  // density at this position.
  std::array<Stream, kDiscSpeedNodes> streams(double R, double z) const;

  MeridionalPoint draw_velocity(double R, double z, RandomStream& random) const;

  // The radial dispersion that gives the shape's Q, at the radius where Q is set.
  double wanted_radial_dispersion() const { return wanted_radial_dispersion_; }
  // There, the sigma_z that the shape's height needs, over that radial dispersion.
  double vertical_over_radial() const { return vertical_over_radial_; }

 private:
  // What f needs to know about the circular orbit at a radial node.
  struct Ring {
    double radius;
    double speed;
    double energy;
    double frequency;  // Omega, which is also dE_c / dL.
    double radial_dispersion;
    double log_amplitude;
    double radial_coldness;    // 1 / sigma_R^2.
    double vertical_coldness;  // What the third integral is multiplied by in the exponent.
    double focus_squared;      // The focal distance of the Staeckel potential's coordinates.
  };
  struct Site {
    double R;
    double z;
    double potential;
  };
  // The nodes of the integral are v_phi = centre + width sinh(t), with t evenly spaced.
  struct SpeedNodes {
    double centre;
    double width;
    double first_t;
    double step;
  };

  double in_plane(double R) const { return in_plane_(std::sqrt(R / in_plane_extent_)); }
  double circular_speed(double R) const;
  double epicyclic_frequency(double R) const;
  double thin_layer_dispersion(double R) const;
  double fit_focus(double R) const;
  void add_ring(size_t node, const DiscFit& fit);

  SpeedNodes speed_nodes(double R) const;
  std::array<Stream, kDiscSpeedNodes> streams(const Site& site, const SpeedNodes& nodes) const;
  Stream stream(const Site& site, double v_phi) const;
  double circular_energy(size_t node, double toward_next) const;

  DiscShape shape_;
  std::shared_ptr<const Potential> potential_;
  double in_plane_extent_;
  Table1D in_plane_;  // The potential in the plane, against the square root of the radius.
  double wanted_radial_dispersion_;
  double vertical_over_radial_;
  std::vector<Ring> rings_;
  std::vector<double> angular_momenta_;  // Of the rings.
};

}  // namespace driftwell::galaxy
