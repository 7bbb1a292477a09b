#include "formats/cosmology.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace driftwell {
namespace {

constexpr double kScaleFactorTolerance = 0.01;  // Some headers are written with three digits.
constexpr double kRounding = 2e-7;              // Of a scale factor near 1, in single precision.
constexpr double kLeastRedshift = 2e-3;         // Below this, a scale factor of three digits cannot be told from 1.
constexpr double kKpcInMpc = 1000;              // Some headers give the box in Mpc, beside coordinates in kpc.
constexpr double kSideTolerance = 0.15;         // A lattice of 8 points a side spans 7/8 of its box.
// Uniform matter has 48% of its mass outside the sphere that fits the box, and a halo cut off at that sphere has none.
constexpr double kLeastShareInCorners = 0.15;
// Uniform matter has 1/8 of its mass in any 8 of 64 cells. The centre of a galaxy touches no more than 8.
constexpr size_t kCellsASide = 4, kHeaviestCells = 8;
constexpr double kMostShareInHeaviestCells = 2.0 / 3;
// Bounds on Omega0, which is the mass of Tipsy's unit box. InputExtent has a mass within a factor of two.
constexpr double kLeastOmega = 0.05, kMostOmega = 2;
constexpr double kHubblePerSecond = 2.27e-18;  // 70 km/s/Mpc.
constexpr double kTipsyHubble = 2.894;         // The root of 8 pi / 3, since G and the critical density are 1.
constexpr double kUsualOmegaMatter = 0.3;
// A halo that keeps its size shrinks at the Hubble rate in comoving coordinates. Infall adds to that, and a wide region
// takes part in the expansion.
constexpr double kLeastShareOfHubbleRate = 0.25, kMostShareOfHubbleRate = 5;
constexpr double kLeastStandardErrors = 3;
constexpr double kAgeTolerance = 0.15;  // The age at a redshift varies by less among the usual cosmologies.

// The moment that a snapshot would be of, if it were cosmological.
struct Epoch {
  double scale_factor;
  double hubble_today;
  // The velocities are the rates of change of the comoving coordinates, times this power of the scale factor. That is
  // 0 for Tipsy, 1/2 for GADGET and 1 for SWIFT.
  double velocity_power;

  // The rate at which a body that keeps its size seems to shrink.
  double hubble_rate() const {
    return hubble_today * std::sqrt(kUsualOmegaMatter / std::pow(scale_factor, 3) + 1 - kUsualOmegaMatter) *
           std::pow(scale_factor, velocity_power);
  }
  // The virial ratio that a body in equilibrium seems to have.
  double virial_ratio() const { return std::pow(scale_factor, 2 * velocity_power - 3); }
  bool is_at_age(double time) const {
    const double lambda = 1 - kUsualOmegaMatter;
    const double age = 2 / (3 * hubble_today * std::sqrt(lambda)) *
                       std::asinh(std::sqrt(lambda / kUsualOmegaMatter * std::pow(scale_factor, 3)));
    return std::abs(time / age - 1) < kAgeTolerance;
  }
};

// Only SWIFT's time is the age of the universe.
Epoch epoch_at(double scale_factor, const SnapshotHeader& header, const Units& units) {
  Epoch epoch{scale_factor, kHubblePerSecond * units.time_s(), header.cosmology.is_tipsy ? 0 : 0.5};
  if (header.cosmology.redshift && epoch.is_at_age(header.time)) epoch.velocity_power = 1;
  return epoch;
}

// The header with a redshift, if it has a scale factor in its place.
SnapshotHeader with_redshift(SnapshotHeader header) {
  Cosmology& cosmology = header.cosmology;
  if (cosmology.scale_factor > 0 && cosmology.redshift.value_or(0) == 0) {
    cosmology.redshift = 1 / *cosmology.scale_factor - 1;
  }
  return header;
}

// Whether the header's redshift and time are both those of today.
bool is_of_today(const SnapshotHeader& header, const Units& units) {
  const std::optional<double>& redshift = header.cosmology.redshift;
  return std::abs(redshift.value_or(0)) <= kLeastRedshift &&
         (std::abs(header.time - 1) < kLeastRedshift ||
          (redshift && epoch_at(1, header, units).is_at_age(header.time)));
}

// Whether the mass is spread all over a cube with this side, wherever that cube lies.
bool fills_cube(double side, const InputExtent& extent, std::span<const Survey::Specimen> specimens) {
  for (int axis = 0; axis < 3; ++axis) {
    if (!(std::abs((extent.high[axis] - extent.low[axis]) / side - 1) < kSideTolerance)) return false;
  }
  std::array<double, kCellsASide * kCellsASide * kCellsASide> cells{};
  double total = 0, in_corners = 0;
  for (const Survey::Specimen& specimen : specimens) {
    size_t cell = 0;
    double squared = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const double share = (specimen.position[axis] - extent.low[axis]) / (extent.high[axis] - extent.low[axis]);
      cell = cell * kCellsASide + std::min(static_cast<size_t>(share * kCellsASide), kCellsASide - 1);
      squared += (2 * share - 1) * (2 * share - 1);
    }
    cells[cell] += specimen.mass;
    total += specimen.mass;
    if (squared > 1) in_corners += specimen.mass;
  }
  std::ranges::sort(cells, std::greater());
  const double in_heaviest = std::accumulate(cells.begin(), cells.begin() + kHeaviestCells, 0.0);
  return in_corners > kLeastShareInCorners * total && in_heaviest < kMostShareInHeaviestCells * total;
}

// Whether the particles touch two opposite faces of the box from 0 to `side`, and leave its middle empty.
bool wraps_round_box(double side, const InputExtent& extent, std::span<const Survey::Specimen> specimens) {
  constexpr double kNearFace = 0.01, kNearMiddle = 0.1;
  for (int axis = 0; axis < 3; ++axis) {
    const auto is_in_middle = [&](const Survey::Specimen& specimen) {
      return std::abs(specimen.position[axis] / side - 0.5) < kNearMiddle;
    };
    if (std::abs(extent.low[axis] / side) < kNearFace && std::abs(extent.high[axis] / side - 1) < kNearFace &&
        std::ranges::none_of(specimens, is_in_middle)) {
      return true;
    }
  }
  return false;
}

// Fits v = -rate x about the centre of mass, and tells whether that rate is near `hubble_rate` and more than noise.
bool shrinks_at(double hubble_rate, std::span<const Survey::Specimen> specimens) {
  double mass = 0;
  Vector moment{}, momentum{};
  for (const Survey::Specimen& specimen : specimens) {
    mass += specimen.mass;
    for (int axis = 0; axis < 3; ++axis) {
      moment[axis] += specimen.mass * specimen.position[axis];
      momentum[axis] += specimen.mass * specimen.velocity[axis];
    }
  }
  double inertia = 0, inflow = 0, variance = 0;
  for (const Survey::Specimen& specimen : specimens) {
    double term = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const double x = specimen.position[axis] - moment[axis] / mass;
      inertia += specimen.mass * x * x;
      term -= specimen.mass * x * (specimen.velocity[axis] - momentum[axis] / mass);
    }
    inflow += term;
    variance += term * term;
  }
  const double share = inflow / inertia / hubble_rate;
  return std::abs(inflow) > kLeastStandardErrors * std::sqrt(variance) && share > kLeastShareOfHubbleRate &&
         share < kMostShareOfHubbleRate;
}

double critical_density(double hubble, double G) { return 3 * hubble * hubble / (8 * std::numbers::pi * G); }

double distance(const Vector& a, const Vector& b) { return std::hypot(a[0] - b[0], a[1] - b[1], a[2] - b[2]); }

// How a collapsed system's motions balance its gravity.
enum class Balance : uint8_t {
  physical,  // It is in equilibrium as its numbers stand.
  comoving,  // It is too hot for that, and would be in equilibrium if they were comoving.
  unclear,
};

Balance balance_of(const SnapshotHeader& header, const Epoch& epoch, double G,
                   std::span<const Survey::Specimen> specimens) {
  constexpr size_t kMostPaired = 8192;
  constexpr double kLeastRatio = 0.6, kMostRatio = 1.5, kMostShareOfComovingRatio = 0.7, kCollapsedOverCritical = 200;
  std::vector<Survey::Specimen> drawn(specimens.begin(), specimens.end());
  std::ranges::sort(drawn, {}, &Survey::Specimen::lot);
  drawn.resize(std::min(drawn.size(), kMostPaired));
  double mass = 0, motion = 0, binding = 0;
  for (size_t i = 0; i < drawn.size(); ++i) {
    mass += drawn[i].mass;
    for (size_t k = 0; k < i; ++k) {
      const double apart = distance(drawn[i].position, drawn[k].position), masses = drawn[i].mass * drawn[k].mass;
      const double speed = distance(drawn[i].velocity, drawn[k].velocity);
      motion += masses * speed * speed;
      if (apart > 0) binding += masses / apart;
    }
  }
  const double total =
      mass * std::accumulate(header.counts.begin(), header.counts.end(), 0.0) / static_cast<double>(drawn.size());
  const double radius = mass * mass / binding;
  const double ratio = motion / (mass * mass) * radius / (G * total);
  // Half of the mass lies within about 0.4 of that radius.
  const double density = total / 2 / (4 * std::numbers::pi / 3 * std::pow(0.4 * radius, 3));
  const double share = ratio / epoch.virial_ratio();
  if (ratio > kLeastRatio && ratio < kMostRatio && share < kMostShareOfComovingRatio &&
      density > kCollapsedOverCritical * critical_density(epoch.hubble_today, G)) {
    return Balance::physical;
  }
  return ratio > kMostRatio && share > kLeastRatio && share < kMostRatio ? Balance::comoving : Balance::unclear;
}

double longest_side(const InputExtent& extent) {
  return std::max({extent.high[0] - extent.low[0], extent.high[1] - extent.low[1], extent.high[2] - extent.low[2]});
}

// A cutout stays where it was in its box. An isolated system lies far from the origin only to orbit a potential there.
bool is_placed_like_a_cutout(const InputExtent& extent, const Physics& physics) {
  return physics.external.empty() &&
         std::max(std::ranges::max(extent.low), -std::ranges::min(extent.high)) > longest_side(extent);
}

// For a header that has a redshift, and a time which is not its scale factor. That redshift may be left over.
std::optional<std::string> sign_at_redshift(const SnapshotHeader& header, const Units& units, const Physics& physics,
                                            const InputExtent& extent, std::span<const Survey::Specimen> specimens) {
  const double redshift = *header.cosmology.redshift;
  if (wraps_round_box(header.box_size, extent, specimens)) {
    return fmt::format("it was cut across the edge of its periodic box of {:g}", header.box_size);
  }
  Epoch epoch = epoch_at(1 / (1 + redshift), header, units);
  if (epoch.is_at_age(header.time)) {
    if (balance_of(header, epoch, physics.G, specimens) == Balance::physical) return std::nullopt;
    return fmt::format("its time is the age of the universe at its redshift of {:g}", redshift);
  }
  for (const double velocity_power : {0.5, 1.0}) {  // Nothing tells which code wrote it.
    epoch.velocity_power = velocity_power;
    const Balance balance = balance_of(header, epoch, physics.G, specimens);
    if (balance != Balance::physical && shrinks_at(epoch.hubble_rate(), specimens)) {
      return fmt::format("its velocities lack the Hubble flow of its redshift of {:g}", redshift);
    }
    if (balance == Balance::comoving && is_placed_like_a_cutout(extent, physics)) {
      return fmt::format("it is in equilibrium only if it is comoving at its redshift of {:g}", redshift);
    }
  }
  return std::nullopt;
}

// For a file whose header has lost its cosmology, or never had a place for one.
std::optional<std::string> sign_in_particles_alone(const Epoch& epoch, const Physics& physics,
                                                   const InputExtent& extent,
                                                   std::span<const Survey::Specimen> specimens) {
  const double side = longest_side(extent);
  const double omega = extent.total_mass / std::pow(side, 3) / critical_density(epoch.hubble_today, physics.G);
  if (omega > kLeastOmega && omega < kMostOmega && fills_cube(side, extent, specimens) &&
      !shrinks_at(-epoch.hubble_rate(), specimens)) {
    return "its particles fill a cube at about the critical density, and do not expand";
  }
  if (is_placed_like_a_cutout(extent, physics) && shrinks_at(epoch.hubble_rate(), specimens)) {
    return "it lies far from the origin, its time may be cosmological, and its velocities lack the Hubble flow";
  }
  return std::nullopt;
}

bool may_be_scale_factor(double time) { return time > 0 && time < 1 + kScaleFactorTolerance; }

}  // namespace

// An isolated run writes a redshift of exactly 0, and often a leftover density. So those need a box beside them.
bool may_be_cut_from_a_box(const SnapshotHeader& stated, const Units& units, const InputExtent& extent) {
  const SnapshotHeader header = with_redshift(stated);
  const Cosmology& cosmology = header.cosmology;
  if (header.provenance || cosmology.is_comoving == false) return false;
  if (cosmology.is_tipsy) {
    return may_be_scale_factor(header.time) && extent.total_mass < kLeastOmega &&
           std::ranges::min(extent.low) >= -0.5 && std::ranges::max(extent.high) <= 0.5;
  }
  return is_of_today(header, units) && (cosmology.omega_matter > 0 || cosmology.redshift) &&
         (header.box_size > 0 || (cosmology.omega_matter > 0 && cosmology.redshift.value_or(0) != 0));
}

std::optional<std::string> sign_of_cosmology(const SnapshotHeader& stated, const Units& units, const Physics& physics,
                                             const InputExtent& extent, std::span<const Survey::Specimen> specimens) {
  const SnapshotHeader header = with_redshift(stated);
  const Cosmology& cosmology = header.cosmology;
  if (cosmology.has_comoving_tables) return "the attributes of its coordinates say that they are comoving";
  if (header.provenance || cosmology.is_comoving == false) return std::nullopt;
  // No scale factor is 0, so at that time the switch may be left over too.
  if (cosmology.is_comoving && header.time > 0) return "its header says that the run was comoving";

  // An isolated run writes a redshift of exactly 0. A comoving one computes it, and often ends at 2e-16.
  const double redshift = cosmology.redshift.value_or(0);
  const bool has_redshift = std::isfinite(redshift) && 1 + 2 * redshift != 1;
  const double tolerance = std::clamp(has_redshift ? std::abs(redshift) / 2 : 1, kRounding, kScaleFactorTolerance);
  const bool time_is_scale_factor = cosmology.redshift && std::abs(header.time * (1 + redshift) - 1) < tolerance;
  Epoch epoch =
      epoch_at(may_be_scale_factor(header.time) && !is_of_today(header, units) ? header.time : 1, header, units);
  if (has_redshift && time_is_scale_factor) {
    // DICE gives an isolated galaxy such a time, and no box.
    epoch.velocity_power = 0.5;
    if (header.box_size == 0 && balance_of(header, epoch, physics.G, specimens) == Balance::physical)
      return std::nullopt;
    return fmt::format("its time is the scale factor at its redshift of {:g}", redshift);
  }
  if ((cosmology.is_comoving || has_redshift || (cosmology.redshift && is_of_today(header, units)) ||
       cosmology.omega_matter > 0) &&
      (fills_cube(header.box_size, extent, specimens) || fills_cube(kKpcInMpc * header.box_size, extent, specimens))) {
    return fmt::format("its header has a cosmology, and its particles fill its box of {:g}", header.box_size);
  }
  if (cosmology.is_tipsy && may_be_scale_factor(header.time) && extent.total_mass > kLeastOmega &&
      extent.total_mass < kMostOmega && fills_cube(1, extent, specimens)) {
    return "its particles fill Tipsy's unit box at about the critical density";
  }
  if (redshift > kLeastRedshift) return sign_at_redshift(header, units, physics, extent, specimens);
  if (!may_be_cut_from_a_box(header, units, extent)) {
    const bool may_have_an_epoch = cosmology.redshift ? is_of_today(header, units) : may_be_scale_factor(header.time);
    return may_have_an_epoch ? sign_in_particles_alone(epoch, physics, extent, specimens) : std::nullopt;
  }
  if (wraps_round_box(header.box_size, extent, specimens)) {
    return fmt::format("it was cut across the edge of its periodic box of {:g}", header.box_size);
  }
  if (cosmology.is_tipsy) epoch.hubble_today = kTipsyHubble;
  if (shrinks_at(epoch.hubble_rate(), specimens)) {
    return "its time is cosmological, and its velocities lack the Hubble flow";
  }
  return std::nullopt;
}

}  // namespace driftwell
