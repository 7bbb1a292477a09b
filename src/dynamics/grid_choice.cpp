#include "dynamics/grid_choice.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "dynamics/external_field.h"

namespace driftwell {
namespace {

// Positions. A finer unit than needed costs range, and bytes whenever particles are packed.
constexpr double kRoom = INT64_MAX - Grid::kPositionCentre;  // Units from the centre to the nearer edge.
constexpr double kRangeInSoftenings = 1e14;                  // The promise to outliers and escapers.
constexpr double kMinUnitsInSize = 0x1p15;  // What that promise leaves to a system one softening length wide.
constexpr double kMinUnitsInBend = 0x1p8;
constexpr double kLongestRunInSteps = 0x1p32;  // Over a century at a step a second.
constexpr double kLongestUnstableRunInSteps = 0x1p14;
constexpr double kPointMassBendInSoftenings = 0x1p10;
constexpr double kPointMassSizeInPromises = 4;
constexpr double kPointMassRangeInSizes = 0x1p32;
// An input is refused when its outliers leave a resolution worse than both of these.
constexpr double kTolerableUnitsInSoftening = 0x1p8;
constexpr double kTolerableUnitsInSize = 0x1p24;

// Velocities.
constexpr double kVelocityRoom = 0x1p62;
constexpr double kUnitsInWeakestKick = 0x1p14;  // Rounding then adds 2e-5 to a force error of about 1e-3.
constexpr uint64_t kFewParticles = 100'000;     // Below this, bytes cost nothing and single orbits matter,
constexpr double kRefinementForFew = 0x1p16;    // so the unit is this much finer.
constexpr double kHeadroomOverEscapeSpeed = 0x1p4;
constexpr double kMinHeadroomOverKick = 0x1p12;
constexpr double kMaxHeadroomOverKick = 0x1p40;

double power_of_two_above(double value) {
  int exponent = 0;
  const double mantissa = std::frexp(value, &exponent);
  return !std::isfinite(value) || value == 0 || mantissa == 0.5 ? value : std::ldexp(1.0, exponent);
}

// The lengths that the choice turns on.
struct Scales {
  double finest_softening = INFINITY;
  double widest_softening = 0;
  double size = 0;   // Never 0.
  double reach = 0;  // From the origin to the farthest particle, along any one axis.
  double step = 0;   // |dt|.
  // Both are 0 unless the run has external potentials.
  double external_pull = 0;  // Their acceleration beyond the farthest particle.
  double fall_speed = 0;     // The greatest speed that they can give.

  // The acceleration that a softened point with this G m gives at this distance.
  double pull(double gm, double distance) const {
    const double softened = std::max(distance, finest_softening);
    return gm / softened / softened * (distance / softened);
  }
  // a dt^2 for a typical particle: all that gravity adds to its path in one step.
  double bend(double gm) const { return pull(gm, size) * step * step; }
};

// Zero, unless the system is farther from there than it is wide. Then every coordinate is within a factor of two of
// the origin, so that taking one from the other is exact (Sterbenz's lemma).
double origin_between(double low, double high) {
  const double nearest = std::clamp(0.0, low, high);
  return std::abs(nearest) > high - low ? nearest : 0;
}

// How far a particle could get in the longest run.
double farthest_travel(const InputExtent& extent, const Scales& scales, double gm) {
  // A system deep inside its softening falls no faster than its own width allows, unless the step is too long for it.
  const bool unstable = scales.bend(gm) > scales.size;
  const double width = unstable ? scales.finest_softening : std::min(scales.finest_softening, scales.reach);
  const double radius = std::max(scales.size, width);
  const double pull = scales.pull(gm, radius);
  const double steps = unstable ? kLongestUnstableRunInSteps : kLongestRunInSteps;
  return ((extent.top_speed + scales.fall_speed) * kLongestRunInSteps +
          (std::sqrt(pull * radius) + pull * scales.step) * steps) *
         scales.step;
}

double choose_position_unit(const InputExtent& extent, const Scales& scales, double gm) {
  const double bend = scales.bend(gm);
  double wanted = std::min(kRangeInSoftenings * scales.finest_softening / kRoom, scales.size / kMinUnitsInSize);
  if (bend > 0) wanted = std::min(wanted, bend / kMinUnitsInBend);
  if (scales.external_pull > 0) {
    wanted = std::min(wanted, scales.external_pull * scales.step * scales.step / kMinUnitsInBend);
  }

  // A softening that no step could resolve, or that the system itself exceeds the promise for, is no measure of range.
  double promised = kRangeInSoftenings * scales.widest_softening;
  if (bend > kPointMassBendInSoftenings * scales.widest_softening ||
      scales.size > kPointMassSizeInPromises * promised) {
    promised = std::max(promised, kPointMassRangeInSizes * scales.size);
  }
  // Range is given up for resolution only beyond where any particle can get.
  const double travel = std::min(farthest_travel(extent, scales, gm), promised);
  return power_of_two_above(std::max(wanted, (scales.reach + std::max(scales.reach, travel)) / kRoom));
}

double choose_velocity_unit(const InputExtent& extent, const Scales& scales, double G, double position_unit) {
  // Counting every particle at the lightest mass allows for a heavy body that feels only the light ones.
  const double light_gm = G * std::min(extent.total_mass, extent.lightest_mass * static_cast<double>(extent.count));
  const double weakest =
      std::min(scales.pull(light_gm, scales.size), scales.pull(light_gm, scales.reach + scales.size));
  double wanted = weakest * scales.step / kUnitsInWeakestKick;
  if (scales.external_pull > 0) {
    const double for_external = scales.external_pull * scales.step / kUnitsInWeakestKick;
    wanted = wanted > 0 ? std::min(wanted, for_external) : for_external;
  }
  if (extent.count < kFewParticles) wanted /= kRefinementForFew;

  // A cold start has no speeds to go by: it can fall as deep as all the mass within one softening length.
  const double gm = G * extent.total_mass;
  const double escape_speed = std::sqrt(2 * gm / std::max(scales.finest_softening, position_unit));
  // A step too long for a close passage flings a particle faster still. Allow for that while ordinary kicks can bear
  // it.
  const double ordinary_kick = scales.pull(gm, std::max(scales.size, scales.finest_softening)) * scales.step;
  const double hardest_kick = std::clamp(scales.pull(gm, scales.finest_softening) * scales.step,
                                         ordinary_kick * kMinHeadroomOverKick, ordinary_kick * kMaxHeadroomOverKick);
  const double range =
      2 * (extent.top_speed + hardest_kick) + (escape_speed + scales.fall_speed) * kHeadroomOverEscapeSpeed;
  return power_of_two_above(range > 0 ? std::max(wanted, range / kVelocityRoom) : position_unit / scales.step);
}

}  // namespace

Grid choose_grid(const InputExtent& extent, const Physics& physics) {
  Grid grid;
  Scales scales;
  for (const double softening : physics.softening) {
    if (softening > 0) scales.finest_softening = std::min(scales.finest_softening, softening);
    scales.widest_softening = std::max(scales.widest_softening, softening);
  }
  for (int axis = 0; axis < 3; ++axis) {
    const double origin = grid.position_origin[axis] = origin_between(extent.low[axis], extent.high[axis]);
    scales.reach = std::max({scales.reach, extent.high[axis] - origin, origin - extent.low[axis]});
  }
  scales.size = extent.size > 0 ? extent.size : scales.finest_softening;
  scales.step = std::abs(physics.dt);
  double farthest = scales.size;
  for (int axis = 0; axis < 3; ++axis) farthest += std::max(std::abs(extent.low[axis]), std::abs(extent.high[axis]));
  scales.external_pull = std::abs(external_force(physics, {farthest, 0, 0}).acceleration[0]);
  scales.fall_speed = external_fall_speed(physics);

  grid.position_unit = choose_position_unit(extent, scales, physics.G * extent.total_mass);
  grid.velocity_unit = choose_velocity_unit(extent, scales, physics.G, grid.position_unit);
  grid.mass_scale = extent.total_mass > 0 ? power_of_two_above(extent.total_mass) : 1;

  if (!std::isnormal(grid.position_unit) || !std::isnormal(grid.velocity_unit) || !std::isnormal(grid.mass_scale)) {
    throw InputError("the input's lengths, speeds, masses, --G and --dt are too extreme for double precision");
  }
  if (grid.position_unit > scales.widest_softening / kTolerableUnitsInSoftening &&
      grid.position_unit > scales.size / kTolerableUnitsInSize) {
    throw InputError(
        "a particle lies {:.3g} softening lengths from the rest: no 64-bit grid can hold it and resolve them "
        "({:.0e} always fits)",
        scales.reach / scales.widest_softening, kRangeInSoftenings);
  }
  return grid;
}

}  // namespace driftwell
