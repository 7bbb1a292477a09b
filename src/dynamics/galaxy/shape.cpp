#include "dynamics/galaxy/shape.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "dynamics/galaxy/params.h"
#include "dynamics/galaxy/tables.h"
#include "dynamics/recipe.h"

namespace driftwell::galaxy {
namespace {

// Round numbers within the ranges of Bland-Hawthorn and Gerhard (2016). The circular speed at 8.2 kpc is 238 km/s.
constexpr double kHaloMass = 80;
constexpr double kNfwScale = 16;
constexpr double kNfwCutoffInScales = 10;
constexpr double kHernquistHaloScale = 27;  // Gives about the same rotation curve.
constexpr double kHernquistCutoffInScales = 20;
constexpr double kDiscMass = 5.5;  // With the gas.
constexpr double kDiscScale = 3;
constexpr double kDiscHeightInScales = 0.18;
constexpr double kToomreQ = 1.4;
constexpr double kBulgeMass = 0.9;
constexpr double kBulgeScale = 0.6;
constexpr double kConcentration = 10;

constexpr double kHubble = 70;  // In km/s/Mpc.
constexpr double kVirialOverdensity = 200;
// Beyond these, the inversion in spheroid.cpp is not stable, and its speeds cannot be drawn by rejection.
constexpr double kLeastBeta = -0.5, kGreatestBeta = 0.5;

constexpr double kMinDiscHeightInScales = 0.03;  // A thinner disc would need over 800 multipoles.
constexpr double kMaxDiscHeightInScales = 0.6;

// These limits are in DefaultUnits. They keep densities and energies far inside the range of a double.
constexpr double kSmallest = 1e-12;
constexpr double kLargest = 1e12;

double read_mass(KeyValues& given, const std::string& key, double fallback, const DefaultUnits& units) {
  const double mass = given.number(key, fallback, 0, kLargest * units.mass), least = kSmallest * units.mass;
  if (mass > 0 && mass < least) throw given.error("{} must be 0 or at least {:g}", key, least);
  return mass;
}

// The cutoff in `usual` counts in scale radii.
std::optional<SpheroidShape> read_spheroid(KeyValues& given, const SpheroidShape& usual, const DefaultUnits& units) {
  SpheroidShape shape = usual;
  shape.mass = read_mass(given, usual.name + "_mass", usual.mass, units);
  shape.scale = given.number(usual.name + "_scale", usual.scale, kSmallest * units.length, kLargest * units.length);
  shape.cutoff = given.number(usual.name + "_cutoff", usual.cutoff * shape.scale, shape.scale, 1e4 * shape.scale);
  shape.inner_slope = given.number(usual.name + "_slope", usual.inner_slope, 0, 2);
  return shape.mass > 0 ? std::optional(shape) : std::nullopt;
}

// The virial mass over the cube of the virial radius.
double read_virial_density(KeyValues& given, const DefaultUnits& units) {
  const double rate = given.number("hubble", kHubble, 1, 1e5) / 1000;
  return kVirialOverdensity / 2 * rate * rate / kGadgetG * units.mass / (units.length * square(units.length));
}

// It has NFW's profile out to the virial radius. A taper that is much narrower has no distribution function.
SpheroidShape read_virial_halo(KeyValues& given, double virial_density, const DefaultUnits& units) {
  constexpr double kCutoffInVirialRadii = 1.7, kLeastCutoffInVirialRadii = 1.3;
  for (const char* key : {"halo_mass", "halo_scale"}) {
    if (given.has(key)) throw given.error("m200 and concentration take the place of {}", key);
  }
  const double mass = given.number("m200", 0, kSmallest * units.mass, kLargest * units.mass);
  const double radius = portable::cbrt(mass / virial_density);
  SpheroidShape shape{.name = "halo", .mass = 1, .outer_slope = 3, .taper_start = radius, .virial_radius = radius};
  shape.scale = radius / given.number("concentration", kConcentration, 1, 100);
  shape.cutoff =
      given.number("halo_cutoff", kCutoffInVirialRadii * radius, kLeastCutoffInVirialRadii * radius, 100 * radius);
  shape.inner_slope = given.number("halo_slope", 1, 0, 2);
  shape.mass = mass / shape.mass_within(radius);
  return shape;
}

double find_virial_radius(const SpheroidShape& halo, double virial_density) {
  constexpr int kRounds = 30;  // Each leaves under two thirds of the error, unless the radius lies in a core.
  double radius = portable::cbrt(halo.mass / virial_density);
  for (int round = 0; round < kRounds; ++round) radius = portable::cbrt(halo.mass_within(radius) / virial_density);
  return radius;
}

std::optional<SpheroidShape> read_halo(KeyValues& given, double mass_factor, double length_factor,
                                       const DefaultUnits& units) {
  const bool nfw = given.choice("halo", {"nfw", "hernquist"}) == "nfw";
  const double virial_density = read_virial_density(given, units);
  if (given.has("m200") && !nfw)
    throw given.error("m200 is for halo=nfw; give a Hernquist halo its halo_mass and halo_scale");
  if (given.has("concentration") && !given.has("m200")) throw given.error("concentration needs m200");
  given.mention(
      {"m200", "concentration", "halo_mass", "halo_scale", "halo_beta", "halo_anisotropy_radius", "halo_spin"});
  const SpheroidShape usual{.name = "halo",
                            .mass = kHaloMass * mass_factor,
                            .scale = (nfw ? kNfwScale : kHernquistHaloScale) * length_factor,
                            .cutoff = nfw ? kNfwCutoffInScales : kHernquistCutoffInScales,
                            .outer_slope = nfw ? 3.0 : 4.0};
  std::optional<SpheroidShape> halo =
      given.has("m200") ? read_virial_halo(given, virial_density, units) : read_spheroid(given, usual, units);
  if (!halo) return halo;
  halo->beta = given.number("halo_beta", 0, kLeastBeta, kGreatestBeta);
  halo->anisotropy_radius =
      given.number("halo_anisotropy_radius", INFINITY, 0.01 * halo->scale, kLargest * units.length);
  halo->spin = given.number("halo_spin", 0, -1, 1);
  if (halo->spin != 0 && halo->virial_radius == 0) {
    halo->virial_radius = find_virial_radius(*halo, virial_density);
    if (halo->virial_radius < halo->scale)
      throw given.error("its halo is too diffuse to have a virial radius, to which halo_spin refers");
  }
  return halo;
}

// The height at which sigma_z / sigma_R would be kUsualVerticalOverRadial, at the radius where Q is set. This estimate
// takes the spheroids as spherical and the disc's rotation curve as flat there. G cancels, but for the host.
double greatest_usual_height(const DiscShape& disc, const GalaxyShape& rest, double G) {
  constexpr double kThinDiscSpeedSquared = 0.385;  // In units of G mass / scale, at 2.5 scales (Freeman 1970).
  const double R = kToomreRadiusInScales * disc.scale;
  // The mass of the sphere that would pull as the host does in the plane.
  const auto mass_of_host = [&](double r) {
    return rest.host ? r * ((*rest.host)(1.01 * r, 0) - (*rest.host)(0.99 * r, 0)) / (0.02 * G) : 0;
  };
  const auto spherical_mass = [&](double r) {
    return (rest.halo ? rest.halo->mass_within(r) : 0) + (rest.bulge ? rest.bulge->mass_within(r) : 0) +
           rest.black_hole_mass + mass_of_host(r);
  };
  const double omega_squared = spherical_mass(R) / (R * R * R);
  const double mass_gradient = (spherical_mass(1.1 * R) - spherical_mass(0.9 * R)) / (0.2 * R);
  const double kappa_squared =
      omega_squared + (mass_gradient + 2 * kThinDiscSpeedSquared * disc.mass / disc.scale) / (R * R);
  const double density = disc.surface_density(R);
  const double dispersion_squared =
      square(kUsualVerticalOverRadial * disc.toomre_q * kToomreConstant * density) / kappa_squared;

  // The height h solves sigma_z^2 = linear h + quadratic h^2, whose terms come from the disc and from the rest.
  double vertical_squared = omega_squared;
  if (rest.host) {  // A flattened one pulls toward the plane harder than a sphere. It is measured just above that.
    const double z = kMinDiscHeightInScales * disc.scale;
    vertical_squared += 2 * ((*rest.host)(R, z) - (*rest.host)(R, 0)) / (G * z * z) - mass_of_host(R) / (R * R * R);
  }
  const double linear = std::numbers::pi * density, quadratic = vertical_squared / (2 * kLayerExponent);
  return 2 * dispersion_squared / (linear + std::sqrt(linear * linear + 4 * quadratic * dispersion_squared));
}

// G is needed only with a host.
double usual_height(const DiscShape& disc, const GalaxyShape& rest, double G = 0) {
  return std::clamp(greatest_usual_height(disc, rest, G), kMinDiscHeightInScales * disc.scale,
                    kDiscHeightInScales * disc.scale);
}

std::optional<DiscShape> read_disc(KeyValues& given, const GalaxyShape& rest, double mass_factor, double length_factor,
                                   const DefaultUnits& units) {
  DiscShape shape;
  shape.mass = read_mass(given, "disc_mass", kDiscMass * mass_factor, units);
  shape.scale =
      given.number("disc_scale", kDiscScale * length_factor, kSmallest * units.length, kLargest * units.length);
  shape.toomre_q = given.number("toomre_q", kToomreQ, 0.1, 100);
  shape.has_usual_q = !given.has("toomre_q");
  shape.has_usual_height = !given.has("disc_height");
  shape.height = given.number("disc_height", shape.mass > 0 ? usual_height(shape, rest) : 0,
                              kMinDiscHeightInScales * shape.scale, kMaxDiscHeightInScales * shape.scale);
  return shape.mass > 0 ? std::optional(shape) : std::nullopt;
}

}  // namespace

double SpheroidShape::edge() const { return taper_start + kSpheroidEdgeInCutoffs * (cutoff - taper_start); }

double SpheroidShape::density(double r, double edge) const {
  if (r >= edge) return 0;
  const double x = r / scale;
  const auto gaussian = [&](double radius) {
    return portable::exp(-square(std::max(radius - taper_start, 0.0) / (cutoff - taper_start)));
  };
  const double taper = gaussian(r) - gaussian(edge);
  return taper * portable::exp((inner_slope - outer_slope) * portable::log(1 + x) - inner_slope * portable::log(x));
}

double SpheroidShape::mass_within(double r) const {
  // The midpoint rule in ln r, up to a constant factor.
  const auto integral = [&](double outer) {
    constexpr int kSteps = 100;
    const double step = portable::log(outer / (kInnermostOverSmallestScale * std::min(scale, outer))) / kSteps;
    double sum = 0;
    for (int i = 0; i < kSteps; ++i) {
      const double radius = outer * portable::exp(-step * (i + 0.5));
      sum += density(radius, edge()) * radius * radius * radius * step;
    }
    return sum;
  };
  return r < edge() ? mass * integral(r) / integral(edge()) : mass;
}

double DiscShape::edge() const { return kDiscEdgeInScales * scale; }

double DiscShape::surface_density(double R) const {
  return mass / (2 * std::numbers::pi * scale * scale) * portable::exp(-R / scale);
}

void GalaxyShape::rest_in(const HostPotential& potential, double G) {
  host = potential;
  if (!disc) return;
  // At the usual Q, a light disc in a heavy host would be too cold for any height.
  constexpr double kStepOfQ = 1.05;
  const double needed = disc->has_usual_height ? kMinDiscHeightInScales * disc->scale : disc->height;
  while (disc->has_usual_q && greatest_usual_height(*disc, *this, G) < needed) disc->toomre_q *= kStepOfQ;
  if (disc->has_usual_height) disc->height = usual_height(*disc, *this, G);
}

double GalaxyShape::mass() const {
  return (halo ? halo->mass : 0) + (disc ? disc->mass : 0) + (bulge ? bulge->mass : 0) + black_hole_mass;
}

double GalaxyShape::smallest_scale() const {
  return std::min({halo ? halo->scale : HUGE_VAL, disc ? disc->scale : HUGE_VAL, bulge ? bulge->scale : HUGE_VAL});
}

double GalaxyShape::edge() const {
  return std::max({halo ? halo->edge() : 0, disc ? disc->edge() : 0, bulge ? bulge->edge() : 0});
}

DefaultUnits DefaultUnits::read(KeyValues& given) {
  constexpr double kLengthCm = 3.085678e21, kMassG = 1.989e43;
  return {kLengthCm / given.positive("unit_length", kLengthCm), kMassG / given.positive("unit_mass", kMassG)};
}

GalaxyShape read_shape(KeyValues& given, const DefaultUnits& units) {
  const double relative_mass = given.number("mass_factor", 1, 1e-9, 1e3);
  const double mass_factor = relative_mass * units.mass;
  const double length_factor = portable::cbrt(relative_mass) * units.length;

  GalaxyShape shape;
  shape.halo = read_halo(given, mass_factor, length_factor, units);
  shape.bulge = read_spheroid(given,
                              {.name = "bulge",
                               .mass = kBulgeMass * mass_factor,
                               .scale = kBulgeScale * length_factor,
                               .cutoff = kHernquistCutoffInScales},
                              units);
  shape.black_hole_mass = read_mass(given, "black_hole_mass", 0, units);
  shape.disc = read_disc(given, shape, mass_factor, length_factor, units);

  if (shape.is_point_mass() && shape.black_hole_mass == 0)
    throw given.error("it needs a halo, a disc or a bulge with some mass");
  if (shape.edge() > kMaxRangeOfScales * shape.smallest_scale()) {
    throw given.error("its edge is over {:g} times farther out than its smallest scale radius", kMaxRangeOfScales);
  }
  return shape;
}

}  // namespace driftwell::galaxy
