// A disc's density, and the fitting of its distribution function to its shape. The density is always the integral of
// the distribution function, so whatever the fit misses changes the disc's shape a little and not its equilibrium.
#pragma once

#include <memory>
#include <optional>

#include "dynamics/galaxy/disc_distribution.h"

namespace driftwell::galaxy {

class Disc {
 public:
  // At first the density is exactly that of the shape.
  Disc(double G, const DiscShape& shape);

  // Up to a constant factor.
  double density(double R, double z) const;

  // Computes the density that the distribution function has in this potential.
  void respond_to(std::shared_ptr<const Potential> potential);
  // Moves the distribution function toward the shape, from what the last response found.
  void improve_fit();

  // Draws from the last response. The result may be called from several threads. Throws InputError if the disc could
  // not be given its shape.
  Sampler sampler() const;

 private:
  using PerNode = std::array<double, kDiscRadialNodes>;

  // The integrals over z at one radial node.
  struct Column {
    double surface_density = 0;
    double mean_height = 0;  // Of |z|.
    double radial_dispersion = 0;
    PerNode from_ring{};  // The part of the surface density that comes from each ring of the distribution function.
  };

  double top() const { return kDiscTopInHeights * shape_.height; }
  Column integrate_column(size_t node);
  double radial_dispersion_at(double R) const;
  void check_shape() const;

  double G_;
  DiscShape shape_;
  DiscFit fit_;
  Table2D log_density_;  // Against the square roots of R and |z|.
  std::optional<DiscDistribution> distribution_;
  std::vector<Column> columns_;
};

}  // namespace driftwell::galaxy
