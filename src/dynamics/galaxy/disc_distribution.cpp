#include "dynamics/galaxy/disc_distribution.h"

#include <cmath>

namespace driftwell::galaxy {
namespace {

constexpr size_t kInPlaneNodes = 1024;
constexpr double kDifferenceStep = 0.03;  // Relative. It is about one step of the potential's table.
constexpr double kLowestExponent = -600;  // portable::exp takes nothing much lower.

// The integral over v_phi reaches this many dispersions: the local one above the circular speed, and the central one
// below zero, since the slowest stars at any radius are visitors from the hot centre.
constexpr double kDispersionsAbove = 5;
constexpr double kDispersionsBelow = 3.5;

double asinh(double x) { return portable::log(x + std::sqrt(x * x + 1)); }  // For x >= 0.

}  // namespace

DiscDistribution::DiscDistribution(double G, const DiscShape& shape, const DiscFit& fit,
                                   std::shared_ptr<const Potential> potential)
    : shape_(shape),
      potential_(std::move(potential)),
      in_plane_extent_(shape.edge() * (1 + kDifferenceStep) + kDiscTopInHeights * shape.height) {
  for (size_t i = 0; i < kInPlaneNodes; ++i) {
    in_plane_.values.push_back((*potential_)(in_plane_extent_ * square(node_at(i, kInPlaneNodes)), 0));
  }
  const double toomre_radius = kToomreRadiusInScales * shape.scale;
  wanted_radial_dispersion_ =
      shape.toomre_q * kToomreConstant * G * shape.surface_density(toomre_radius) / epicyclic_frequency(toomre_radius);
  vertical_over_radial_ = thin_layer_dispersion(toomre_radius) / wanted_radial_dispersion_;
  for (size_t node = 0; node < kDiscRadialNodes; ++node) add_ring(node, fit);
}

double DiscDistribution::circular_speed(double R) const {
  const double rise = in_plane(R * (1 + kDifferenceStep)) - in_plane(R * (1 - kDifferenceStep));
  return std::sqrt(std::max(0.0, rise / (2 * kDifferenceStep)));
}

// kappa^2 is the derivative of L^2 with respect to R, over R^3.
double DiscDistribution::epicyclic_frequency(double R) const {
  const auto squared_momentum = [&](double radius) { return square(radius * circular_speed(radius)); };
  const double rise = squared_momentum(R * (1 + kDifferenceStep)) - squared_momentum(R * (1 - kDifferenceStep));
  return std::sqrt(rise / (2 * kDifferenceStep)) / (R * R);
}

// The sigma_z with which an isothermal layer would thin out over one height as much as a sech^2 layer does.
double DiscDistribution::thin_layer_dispersion(double R) const {
  return std::sqrt(((*potential_)(R, shape_.height) - (*potential_)(R, 0)) / kLayerExponent);
}

// In spheroidal coordinates (lambda, nu), a Staeckel potential has the property that
// (lambda - nu) Phi(lambda, nu) - lambda Phi(lambda, 0) does not depend on lambda. This finds the focal distance for
// which that holds between the inner and outer ends of a typical orbit, at a typical height.
double DiscDistribution::fit_focus(double R) const {
  constexpr double kOrbitHalfWidth = 0.2;  // Relative to R.
  constexpr double kMaxSineSquared = 0.5;  // Near the centre, the typical height is above the whole spheroid.
  constexpr int kBisections = 16;
  const auto mismatch = [&](double focus) {
    const double sine_squared = std::min(kMaxSineSquared, square(shape_.height) / (R * R + focus * focus));
    const auto invariant = [&](double radius) {
      const double lambda = radius * radius + focus * focus, nu = focus * focus * sine_squared;
      const double above = (*potential_)(radius * std::sqrt(1 - sine_squared), std::sqrt(lambda * sine_squared));
      return (lambda - nu) * above - lambda * (*potential_)(radius, 0);
    };
    return invariant(R * (1 + kOrbitHalfWidth)) - invariant(R * (1 - kOrbitHalfWidth));
  };
  double low = shape_.height / 2, high = 4 * shape_.scale;
  for (int step = 0; step < kBisections; ++step) {
    const double middle = (low + high) / 2;
    (mismatch(middle) > 0 ? low : high) = middle;
  }
  return low;
}

void DiscDistribution::add_ring(size_t node, const DiscFit& fit) {
  const double R = disc_radius(shape_, node);
  const double beyond_toomre_radius = R / shape_.scale - kToomreRadiusInScales;
  double radial = fit.radial_factor * wanted_radial_dispersion_ * portable::exp(-beyond_toomre_radius / 2);
  const double limit = kMaxDispersionOverCircularSpeed * circular_speed(kToomreRadiusInScales * shape_.scale);
  radial /= std::sqrt(std::sqrt(1 + square(square(radial / limit))));
  double vertical = thin_layer_dispersion(R) * portable::exp(fit.log_vertical[node] / 2);
  // f could not be normalised if sigma_z exceeded sigma_R. So the centre is left thinner than the shape asks, and the
  // outskirts hotter.
  if (beyond_toomre_radius < 0) {
    vertical = std::min(vertical, radial);
  } else {
    radial = std::max(radial, vertical);
  }

  const double speed = circular_speed(R);
  const double focus_squared = square(fit_focus(R));
  rings_.push_back({
      .radius = R,
      .speed = speed,
      .energy = in_plane(R) + speed * speed / 2,
      .frequency = node == 0 ? 0 : speed / R,
      .radial_dispersion = radial,
      .log_amplitude = portable::log(shape_.surface_density(R) / (shape_.height * radial * radial * vertical)) +
                       fit.log_amplitude[node],
      .radial_coldness = 1 / square(radial),
      .vertical_coldness = (1 / square(vertical) - 1 / square(radial)) / (R * R + focus_squared),
      .focus_squared = focus_squared,
  });
  angular_momenta_.push_back(R * speed);
}

// Cubic Hermite interpolation. A cold disc needs E_c to a small fraction of sigma_R^2, which a straight line misses.
double DiscDistribution::circular_energy(size_t node, double t) const {
  const Ring &inner = rings_[node], &outer = rings_[node + 1];
  const double rise = outer.energy - inner.energy;
  if (node == 0) return inner.energy + t * rise;  // Omega is infinite at the centre of a cusp.
  const double width = angular_momenta_[node + 1] - angular_momenta_[node];
  const double bend = (1 - t) * (inner.frequency * width - rise) + t * (rise - outer.frequency * width);
  return inner.energy + t * (rise + (1 - t) * bend);
}

DiscDistribution::Stream DiscDistribution::stream(const Site& site, double v_phi) const {
  const auto [R, z, potential] = site;
  const double momentum = std::abs(R * v_phi);
  const size_t node = interval_of(angular_momenta_, momentum);
  const double width = angular_momenta_[node + 1] - angular_momenta_[node];
  const double t = width > 0 ? std::min(1.0, (momentum - angular_momenta_[node]) / width) : 0;
  const auto blend = [&](double Ring::*member) {
    return rings_[node].*member + t * (rings_[node + 1].*member - rings_[node].*member);
  };
  const double radial_coldness = blend(&Ring::radial_coldness);
  const double vertical_coldness = blend(&Ring::vertical_coldness);
  const double focus_squared = blend(&Ring::focus_squared);

  // No orbit has less energy than the circular one. Close to a heavy black hole, interpolation can suggest otherwise.
  double excess_energy = std::max(0.0, potential + v_phi * v_phi / 2 - circular_energy(node, t));
  // As in Dehnen (1999), a retrograde orbit counts as hotter by 2 Omega |L|, so that only the centre has many.
  if (v_phi < 0) excess_energy += 2 * square(blend(&Ring::speed));

  // The third integral is this, plus ((z v_R - R v_z)^2 + focus^2 v_z^2) / 2, which goes into the Gaussian.
  const double half_sum = (R * R + z * z + focus_squared) / 2;
  const double lambda = half_sum + std::sqrt(std::max(0.0, half_sum * half_sum - z * z * focus_squared));
  const double below = in_plane(std::sqrt(std::max(0.0, lambda - focus_squared)));
  const double third_integral = lambda * (potential - below) + square(z * v_phi) / 2;

  Stream stream{.node = node,
                .toward_next = t,
                .precision_RR = radial_coldness + vertical_coldness * z * z,
                .precision_Rz = -vertical_coldness * R * z,
                .precision_zz = radial_coldness + vertical_coldness * (R * R + focus_squared)};
  const double exponent =
      blend(&Ring::log_amplitude) - radial_coldness * excess_energy - vertical_coldness * third_integral;
  stream.density =
      portable::exp(std::clamp(exponent, kLowestExponent, -kLowestExponent)) / std::sqrt(stream.determinant());
  return stream;
}

DiscDistribution::SpeedNodes DiscDistribution::speed_nodes(double R) const {
  const double place = std::sqrt(R / shape_.edge()) * (kDiscRadialNodes - 1);
  const size_t node = std::min(static_cast<size_t>(place), kDiscRadialNodes - 2);
  const double t = place - static_cast<double>(node);
  const Ring &inner = rings_[node], &outer = rings_[node + 1];
  const double centre = inner.speed + t * (outer.speed - inner.speed);
  const double width = inner.radial_dispersion + t * (outer.radial_dispersion - inner.radial_dispersion);
  const double first_t = -asinh((centre + kDispersionsBelow * rings_[0].radial_dispersion) / width);
  return {centre, width, first_t, (asinh(kDispersionsAbove) - first_t) / (kDiscSpeedNodes - 1)};
}

std::array<DiscDistribution::Stream, kDiscSpeedNodes> DiscDistribution::streams(const Site& site,
                                                                                const SpeedNodes& nodes) const {
  std::array<Stream, kDiscSpeedNodes> streams;
  const double growth = portable::exp(nodes.step);
  double exp_t = portable::exp(nodes.first_t);
  for (Stream& next : streams) {
    const double sinh_t = (exp_t - 1 / exp_t) / 2, cosh_t = exp_t - sinh_t;
    next = stream(site, nodes.centre + nodes.width * sinh_t);
    next.density *= nodes.width * cosh_t * nodes.step;
    exp_t *= growth;
  }
  return streams;
}

std::array<DiscDistribution::Stream, kDiscSpeedNodes> DiscDistribution::streams(double R, double z) const {
  return streams({R, z, (*potential_)(R, z)}, speed_nodes(R));
}

MeridionalPoint DiscDistribution::draw_velocity(double R, double z, RandomStream& random) const {
  const Site site{R, z, (*potential_)(R, z)};
  const SpeedNodes nodes = speed_nodes(R);
  std::array<double, kDiscSpeedNodes> cumulative;
  double total = 0;
  size_t count = 0;
  for (const Stream& next : streams(site, nodes)) cumulative[count++] = total += next.density;

  // The Gaussians have tails above the escape speed. They hold very few stars, and those are drawn again.
  constexpr int kMaxTries = 32;
  for (int tries = 0; tries < kMaxTries; ++tries) {
    const auto chosen = std::upper_bound(cumulative.begin(), cumulative.end() - 1, random.uniform() * total);
    // The difference of two uniform numbers has a triangular distribution, which interpolates linearly between nodes.
    const double place = static_cast<double>(chosen - cumulative.begin()) + random.uniform();
    const double exp_t = portable::exp(nodes.first_t + nodes.step * (place - random.uniform()));
    const double v_phi = nodes.centre + nodes.width * (exp_t - 1 / exp_t) / 2;

    const Stream drawn = stream(site, v_phi);
    const std::array<double, 2> normal = random.normal_pair();
    const double v_R = normal[0] * std::sqrt(drawn.precision_zz / drawn.determinant());
    const double v_z = normal[1] / std::sqrt(drawn.precision_zz) - v_R * drawn.precision_Rz / drawn.precision_zz;
    if (site.potential + (v_R * v_R + v_phi * v_phi + v_z * v_z) / 2 < 0) return {R, z, v_R, v_phi, v_z};
  }
  return {.R = R, .z = z, .v_phi = nodes.centre};
}

}  // namespace driftwell::galaxy
