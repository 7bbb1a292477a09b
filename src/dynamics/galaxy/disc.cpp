#include "dynamics/galaxy/disc.h"

#include <cmath>
#include <numbers>

namespace driftwell::galaxy {
namespace {

// Where the logarithm of the density falls off a cliff, interpolation would overshoot. This floor, relative to the
// shape's density in the plane, is too low to matter.
constexpr double kDensityFloor = 1e-10;
// Next to a heavy black hole it overshoots even so. This ceiling is that of a layer fifty times too thin.
constexpr double kDensityCeiling = 25;
// Where the wanted thickness cannot be reached, the correction to ln sigma_z^2 would grow without these limits.
constexpr double kMaxVerticalCorrection = 1;
// A thicker layer also has weaker gravity at a given height. So the height follows sigma_z^2 between its first power
// (a self-gravitating layer) and its square root (a light one), and this power of its error corrects most of it.
constexpr double kVerticalGain = 1.3;

double height_at(double top, size_t node) { return top * square(node_at(node, kDiscVerticalNodes)); }

}  // namespace

Disc::Disc(double G, const DiscShape& shape)
    : G_(G), shape_(shape), log_density_(kDiscRadialNodes, kDiscVerticalNodes) {
  for (size_t i = 0; i < kDiscRadialNodes; ++i) {
    for (size_t j = 0; j < kDiscVerticalNodes; ++j) {
      const double decay = portable::exp(-height_at(top(), j) / shape.height);
      const double sech = 2 * decay / (1 + decay * decay);
      log_density_.at(i, j) = portable::log(shape.surface_density(disc_radius(shape, i)) * sech * sech);
    }
  }
}

double Disc::density(double R, double z) const {
  if (R > shape_.edge() || std::abs(z) > top()) return 0;
  const double log_density = log_density_(std::sqrt(R / shape_.edge()), std::sqrt(std::abs(z) / top()));
  return std::min(portable::exp(log_density), kDensityCeiling * shape_.surface_density(0) / shape_.height);
}

Disc::Column Disc::integrate_column(size_t node) {
  const double R = disc_radius(shape_, node);
  const double floor = kDensityFloor * shape_.surface_density(R) / shape_.height;
  Column column;
  double radial_pressure = 0;
  for (size_t j = 0; j < kDiscVerticalNodes; ++j) {
    const double z = height_at(top(), j);
    // The trapezoidal rule in the square root of z, for both sides of the plane.
    const double thickness = 4 * top() * node_at(j, kDiscVerticalNodes) / (kDiscVerticalNodes - 1);
    double density = floor;
    for (const DiscDistribution::Stream& stream : distribution_->streams(R, z)) {
      const double mass = stream.density * thickness;
      density += stream.density;
      radial_pressure += mass * stream.precision_zz / stream.determinant();
      column.from_ring[stream.node] += mass * (1 - stream.toward_next);
      column.from_ring[stream.node + 1] += mass * stream.toward_next;
    }
    log_density_.at(node, j) = portable::log(density);
    column.surface_density += density * thickness;
    column.mean_height += density * thickness * z;
  }
  column.mean_height /= column.surface_density;
  column.radial_dispersion = std::sqrt(radial_pressure / column.surface_density);
  return column;
}

void Disc::respond_to(std::shared_ptr<const Potential> potential) {
  distribution_.emplace(G_, shape_, fit_, std::move(potential));
  columns_.clear();
  for (size_t node = 0; node < kDiscRadialNodes; ++node) columns_.push_back(integrate_column(node));
}

double Disc::radial_dispersion_at(double R) const {
  Table1D dispersions;
  for (const Column& column : columns_) dispersions.values.push_back(column.radial_dispersion);
  return dispersions(std::sqrt(R / shape_.edge()));
}

// Each ring is corrected by the mean error at the radii that its stars visit, as in Richardson-Lucy deconvolution. That
// keeps the corrections smooth in the hot centre, where many rings overlap.
void Disc::improve_fit() {
  const double wanted_height = std::numbers::ln2 * shape_.height;  // The mean |z| of a sech^2 layer.
  PerNode masses{}, density_errors{}, height_errors{};
  for (size_t node = 1; node < kDiscRadialNodes; ++node) {
    const Column& column = columns_[node];
    const double R = disc_radius(shape_, node);
    const double density_error = portable::log(column.surface_density / shape_.surface_density(R));
    const double height_error = portable::log(column.mean_height / wanted_height);
    for (size_t ring = 0; ring < kDiscRadialNodes; ++ring) {
      const double mass = column.from_ring[ring] * R * std::sqrt(R);  // The spacing of the nodes grows as the root.
      masses[ring] += mass;
      density_errors[ring] += mass * density_error;
      height_errors[ring] += mass * height_error;
    }
  }
  for (size_t ring = 0; ring < kDiscRadialNodes; ++ring) {
    if (!(masses[ring] > 0)) continue;
    fit_.log_amplitude[ring] -= density_errors[ring] / masses[ring];
    fit_.log_vertical[ring] = std::clamp(fit_.log_vertical[ring] - kVerticalGain * height_errors[ring] / masses[ring],
                                         -kMaxVerticalCorrection, kMaxVerticalCorrection);
  }
  // In a hot disc the dispersion follows this factor more than in proportion, so only half of the error is corrected.
  const double dispersion = radial_dispersion_at(kToomreRadiusInScales * shape_.scale);
  fit_.radial_factor *= std::sqrt(distribution_->wanted_radial_dispersion() / dispersion);
}

void Disc::check_shape() const {
  const double ratio = distribution_->vertical_over_radial();
  const double dispersion = radial_dispersion_at(kToomreRadiusInScales * shape_.scale);
  const double q_factor = dispersion / distribution_->wanted_radial_dispersion();
  if (ratio > 1 || q_factor > 1 + kMaxToomreError) {
    throw InputError(
        "its disc cannot be both so thick and so cold, because the vertical dispersion would exceed the radial one; "
        "raise toomre_q to about {:.2g}, or lower disc_height",
        shape_.toomre_q * std::max(ratio, q_factor) / kUsualVerticalOverRadial);
  }
  if (!(q_factor > 1 - kMaxToomreError)) {
    throw InputError("its disc cannot be so hot and still rotate; lower toomre_q to below {:.2g}",
                     shape_.toomre_q * q_factor);
  }
  for (size_t node = 0; node < kDiscRadialNodes; ++node) {
    const double R = disc_radius(shape_, node);
    const double error = std::abs(columns_[node].surface_density / shape_.surface_density(R) - 1);
    if (R > 0.5 * shape_.scale && R < 4 * shape_.scale && !(error < kMaxSurfaceDensityError)) {
      throw InputError(
          "its disc is too hot to stay exponential: no distribution function was found that gives its surface density "
          "at radius {:.3g}; lower toomre_q or disc_mass",
          R);
    }
  }
}

Sampler Disc::sampler() const {
  check_shape();
  std::vector<double> edges;
  for (size_t i = 0; i <= kRadialCells; ++i) edges.push_back(shape_.edge() * square(node_at(i, kRadialCells + 1)));
  PositionTable positions(std::move(edges), top(), kDiscVerticalCells,
                          [&](double R, double z) { return R * density(R, z); });
  // The nodes near the centre are too few to show every failure there, so the mass that will be drawn is checked too.
  constexpr double kMassWithinOneScale = 0.264;
  const double radius = positions.at({.radial = kMassWithinOneScale, .vertical = 0.5}).radius;
  if (!(std::abs(radius / shape_.scale - 1) < kMaxSurfaceDensityError / 3)) {
    throw InputError(
        "no exponential disc was found for so steep a central potential; lower black_hole_mass or bulge_mass");
  }
  return
      [positions = std::move(positions), distribution = *distribution_](MassFractions fractions, RandomStream& random) {
        const auto [R, z] = positions.at(fractions);
        return distribution.draw_velocity(R, z, random);
      };
}

}  // namespace driftwell::galaxy
