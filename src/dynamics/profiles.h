// The radial structure of the spheres and discs that the built-in models are made of, as tables.
#pragma once

#include <cstddef>
#include <vector>

#include "dynamics/sampler.h"

namespace driftwell {

// How a component is laid out and how its particles move.
enum class Shape {
  cold_sphere,     // At rest.
  jeans_sphere,    // Gaussian velocities, with the dispersion of the isotropic Jeans equation.
  plummer_sphere,  // Plummer's exact distribution function.
  disc,            // Exponential in radius and sech^2 in height, on warm circular orbits.
  // These two are drawn by the profile's sampler. The rows only lay out the blocks, and need not be exact.
  sampled_sphere,
  sampled_disc,
};

struct Profile {
  struct Row {
    double share = 0;  // Of the mass, within this radius.
    double radius = 0;
    double dispersion = 0;  // Along one axis; for a disc, the vertical one.
    double rotation = 0;
    double escape_speed = 0;
  };

  Shape shape = Shape::cold_sphere;
  double mass = 0;
  double height = 0;      // A disc's scale height.
  std::vector<Row> rows;  // `share` rises strictly from 0 to 1.
  Sampler sampler;
  bool is_isotropic = true;  // False if the sampler's velocities prefer some directions.

  bool is_disc() const { return shape == Shape::disc || shape == Shape::sampled_disc; }

  // The last row whose share is not greater, and never the very last.
  size_t row_below(double share) const;
  // Interpolates. The search starts at row `from`, which must not lie above the share.
  Row at(double share, size_t from) const;
  double radius_at(double share) const { return at(share, row_below(share)).radius; }
};

// A disc's radial dispersion over its vertical one, as near the Sun. It makes Toomre's Q about 1.4.
constexpr double kDiscRadialOverVertical = 2;

Profile uniform_sphere(double mass, double radius);
Profile plummer_sphere(double G, double mass, double scale_radius);

// The speed, over the escape speed, that this share of a Plummer sphere's particles stay below at any radius.
double plummer_speed_quantile(double share);

// In kiloparsecs and 1e10 solar masses. Weight 1 is about the Milky Way; lengths go with its cube root.
struct Galaxy {
  Profile halo;
  Profile disc;
  Profile bulge;
};
Galaxy disc_galaxy(double G, double weight);

}  // namespace driftwell
