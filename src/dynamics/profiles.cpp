#include "dynamics/profiles.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "dynamics/portable_math.h"

namespace driftwell {
namespace {

// Radii rise by under 1% a row, from so deep that at most 1e-9 of a component lies within.
constexpr size_t kRows = 2048;
constexpr double kInnermostInScales = 3e-5;

using MassWithin = std::function<double(double radius)>;

// A component that ends at `edge`.
struct Law {
  double scale;
  double edge;
  MassWithin untruncated;

  double within(double radius) const { return untruncated(std::min(radius, edge)); }
};

Law hernquist(double mass, double scale, double edge) {
  return {scale, edge, [=](double r) { return mass * (r / (r + scale)) * (r / (r + scale)); }};
}

Law exponential(double mass, double scale, double edge) {
  return {scale, edge, [=](double r) { return mass * (1 - (1 + r / scale) * portable::exp(-r / scale)); }};
}

Profile tabulate(Shape shape, const Law& law) {
  Profile profile{.shape = shape, .mass = law.within(law.edge), .rows = std::vector<Profile::Row>(kRows)};
  const double span = portable::log(kInnermostInScales * law.scale / law.edge);
  for (size_t i = 1; i < kRows; ++i) {
    Profile::Row& row = profile.rows[i];
    row.radius = law.edge * portable::exp(span * static_cast<double>(kRows - 1 - i) / (kRows - 2));
    row.share = law.within(row.radius) / profile.mass;
  }
  return profile;
}

// Integrates inward the potential and the Jeans equation, d(rho sigma^2)/dr = -rho G M / r^2 (Binney and Tremaine 2008,
// equation 4.215), with no pressure at the edge.
Profile jeans_sphere(const Law& law, const MassWithin& gm_within, double edge_escape_speed) {
  Profile profile = tabulate(Shape::jeans_sphere, law);
  double pressure = 0;
  double depth = edge_escape_speed * edge_escape_speed / 2;
  profile.rows.back().escape_speed = edge_escape_speed;
  double outer_density = 0;
  for (size_t i = kRows - 1; i-- > 0;) {
    Profile::Row& row = profile.rows[i];
    const Profile::Row& outer = profile.rows[i + 1];
    const double middle = (row.radius + outer.radius) / 2;
    const double width = outer.radius - row.radius;
    const double density = (outer.share - row.share) / (middle * middle * width);
    const double drop = gm_within(middle) / (middle * middle) * width;
    if (outer_density > 0) profile.rows[i + 1].dispersion = std::sqrt(2 * pressure / (density + outer_density));
    pressure += density * drop;
    depth += drop;
    row.escape_speed = std::sqrt(2 * depth);
    outer_density = density;
  }
  return profile;
}

// An isothermal sheet (Spitzer 1942), with the asymmetric drift of a flat rotation curve (Hernquist 1993).
Profile warm_disc(const Law& law, const MassWithin& gm_within, double G, double height) {
  Profile profile = tabulate(Shape::disc, law);
  profile.height = height;
  for (Profile::Row& row : profile.rows) {
    const double x = row.radius / law.scale;
    const double vertical2 = G * profile.mass * height / (2 * law.scale * law.scale) * portable::exp(-x);
    const double radial2 = vertical2 * kDiscRadialOverVertical * kDiscRadialOverVertical;
    row.dispersion = std::sqrt(vertical2);
    if (x > 0) row.rotation = std::sqrt(std::max(0.0, gm_within(row.radius) / row.radius + radial2 * (0.5 - 2 * x)));
  }
  return profile;
}

// The cumulative distribution of q, the speed over the escape speed, from the density q^2 (1 - q^2)^(7/2) (Aarseth,
// Henon and Wielen 1974). The last 2% of the range holds a share of 1e-6, and is left out.
std::vector<double> plummer_speed_shares(double top) {
  std::vector<double> shares(kRows);
  for (size_t i = 1; i < kRows; ++i) {
    const double q = top * (static_cast<double>(i) - 0.5) / (kRows - 1);
    const double rest = 1 - q * q;
    shares[i] = shares[i - 1] + q * q * rest * rest * rest * std::sqrt(rest);
  }
  for (double& share : shares) share /= shares.back();
  return shares;
}

}  // namespace

size_t Profile::row_below(double share) const {
  const auto above =
      std::partition_point(rows.begin() + 1, rows.end() - 1, [&](const Row& row) { return row.share <= share; });
  return above - rows.begin() - 1;
}

Profile::Row Profile::at(double share, size_t from) const {
  while (from + 2 < rows.size() && rows[from + 1].share <= share) ++from;
  const Row& inner = rows[from];
  const Row& outer = rows[from + 1];
  const double t = (share - inner.share) / (outer.share - inner.share);
  const auto blend = [&](double Row::*column) { return inner.*column + t * (outer.*column - inner.*column); };
  return {share, blend(&Row::radius), blend(&Row::dispersion), blend(&Row::rotation), blend(&Row::escape_speed)};
}

Profile uniform_sphere(double mass, double radius) {
  const auto within = [=](double r) { return mass * (r / radius) * (r / radius) * (r / radius); };
  return tabulate(Shape::cold_sphere, {radius, radius, within});
}

Profile plummer_sphere(double G, double mass, double scale_radius) {
  constexpr double kEdgeInScales = 38.7;  // Holds 99.9% of the untruncated mass.
  const auto softened = [=](double r) { return std::sqrt(r * r + scale_radius * scale_radius); };
  const auto within = [=](double r) { return (r / softened(r)) * (r / softened(r)) * (r / softened(r)); };
  Profile profile = tabulate(Shape::plummer_sphere, {scale_radius, kEdgeInScales * scale_radius, within});
  profile.mass = mass;
  for (Profile::Row& row : profile.rows) row.escape_speed = std::sqrt(2 * G * mass / softened(row.radius));
  return profile;
}

double plummer_speed_quantile(double share) {
  constexpr double kTop = 0.98;
  static const std::vector<double> shares = plummer_speed_shares(kTop);
  const auto below = std::upper_bound(shares.begin() + 1, shares.end() - 1, share) - 1;
  return kTop * (static_cast<double>(below - shares.begin()) + (share - below[0]) / (below[1] - below[0])) /
         (kRows - 1);
}

Galaxy disc_galaxy(double G, double weight) {
  const double size = portable::cbrt(weight);
  const Law halo = hernquist(100 * weight, 30 * size, 300 * size);
  const Law disc = exponential(4 * weight, 3 * size, 45 * size);
  const Law bulge = hernquist(weight, 0.7 * size, 30 * size);
  const double disc_height = 0.3 * size;

  // The disc's mass is taken as spherical.
  const MassWithin gm_within = [&](double r) { return G * (halo.within(r) + disc.within(r) + bulge.within(r)); };
  Galaxy galaxy;
  galaxy.halo = jeans_sphere(halo, gm_within, std::sqrt(2 * gm_within(halo.edge) / halo.edge));
  const Profile& field = galaxy.halo;
  const double share_at_bulge_edge = halo.within(bulge.edge) / field.mass;
  galaxy.bulge = jeans_sphere(bulge, gm_within, field.rows[field.row_below(share_at_bulge_edge)].escape_speed);
  galaxy.disc = warm_disc(disc, gm_within, G, disc_height);
  return galaxy;
}

}  // namespace driftwell
