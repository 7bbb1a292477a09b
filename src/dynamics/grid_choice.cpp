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
constexpr double kUnitsInWeakestKick = 0x1p14;  // Rounding then adds 3e-5 to a force error of about 1e-3.
constexpr double kUsualAccuracy = 1e-3;         // A finer one gets a finer unit, in proportion.
// Kicks weaken as a system spreads. The unit is this much finer again, which lets it grow 1,000-fold. It costs 6 bytes
// a packed particle, and ordinary velocities still fit in the float64 of a snapshot.
constexpr double kRoomToSpread = 0x1p16;
// With no more particles than this, each one is a whole percentile of the force errors.
constexpr uint64_t kFewBodies = 100;
// Older versions ignored the accuracy, gave only runs of under this many particles room to spread, and gave up any
// amount of resolution for range. Their runs are repeated and verified on the grids that they had.
constexpr uint32_t kFirstVersionWithFineKicks = 6;
constexpr uint64_t kFewParticlesInOlderVersions = 100'000;
constexpr double kHeadroomOverEscapeSpeed = 0x1p4;
constexpr double kMinHeadroomOverOrdinaryFall = 0x1p8;
constexpr double kMinHeadroomOverKick = 0x1p12;
constexpr double kMaxHeadroomOverKick = 0x1p40;

double power_of_two_above(double value) {
  int exponent = 0;
  const double mantissa = std::frexp(value, &exponent);
  return !std::isfinite(value) || value == 0 || mantissa == 0.5 ? value : std::ldexp(1.0, exponent);
}

void require_normal(double unit) {
  if (std::isnormal(unit)) return;
  throw InputError("the input's lengths, speeds, masses, --G and --dt are too extreme for double precision");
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

// The unit that would resolve every kick of the first step.
double unit_for_first_kicks(const InputExtent& extent, const Scales& scales, double G) {
  // Counting every particle at the lightest mass allows for a heavy body that feels only the light ones.
  const double light_gm = G * std::min(extent.total_mass, extent.lightest_mass * static_cast<double>(extent.count));
  const double weakest =
      std::min(scales.pull(light_gm, scales.size), scales.pull(light_gm, scales.reach + scales.size));
  const double wanted = weakest * scales.step / kUnitsInWeakestKick;
  if (!(scales.external_pull > 0)) return wanted;
  const double for_external = scales.external_pull * scales.step / kUnitsInWeakestKick;
  return wanted > 0 ? std::min(wanted, for_external) : for_external;
}

// The speeds that the grid should hold.
struct SpeedRange {
  double deepest_fall;
  double hardest_fling;  // A step too long for a close passage flings a particle faster still.
};

SpeedRange speed_range(const InputExtent& extent, const Scales& scales, double gm, double position_unit,
                       double fall_speed) {
  // A cold start has no speeds to go by: it can fall as deep as all the mass within one softening length.
  const double escape_speed = std::sqrt(2 * gm / std::max(scales.finest_softening, position_unit));
  const double ordinary_kick = scales.pull(gm, std::max(scales.size, scales.finest_softening)) * scales.step;
  const double hardest_kick = std::clamp(scales.pull(gm, scales.finest_softening) * scales.step,
                                         ordinary_kick * kMinHeadroomOverKick, ordinary_kick * kMaxHeadroomOverKick);
  const auto range_with = [&](double kick) {
    return 2 * (extent.top_speed + kick) + (escape_speed + fall_speed) * kHeadroomOverEscapeSpeed;
  };
  return {range_with(ordinary_kick * kMinHeadroomOverKick), range_with(hardest_kick)};
}

double older_velocity_unit(const InputExtent& extent, const Scales& scales, double G, double position_unit) {
  double wanted = unit_for_first_kicks(extent, scales, G);
  if (extent.count < kFewParticlesInOlderVersions) wanted /= kRoomToSpread;
  const double range =
      speed_range(extent, scales, G * extent.total_mass, position_unit, scales.fall_speed).hardest_fling;
  return power_of_two_above(range > 0 ? std::max(wanted, range / kVelocityRoom) : position_unit / scales.step);
}

double distance(const Vector& a, const Vector& b) {
  const auto squared = [&](int axis) { return (a[axis] - b[axis]) * (a[axis] - b[axis]); };
  return std::sqrt(squared(0) + squared(1) + squared(2));
}

// Rough sizes of the first kicks of some particles, rising. Those on which nothing pulls are left out. A relative
// kick also counts the pull of the particle on the others, so it is the change of its velocity with respect to them.
enum class Kick { own, relative };
std::vector<double> estimate_kicks(const InputExtent& extent, const Scales& scales, const Physics& physics, Kick kind) {
  const std::vector<InputExtent::Body>& sample = extent.sample;
  std::vector<double> kicks;
  for (const InputExtent::Body& body : sample) {
    double pull = distance(external_force(physics, body.position).acceleration, {});
    for (size_t i = 0; i < sample.size(); ++i) {
      const double stands_for =
          i == 0 ? 1 : static_cast<double>(extent.count - 1) / static_cast<double>(sample.size() - 1);
      const double mass = sample[i].mass + (kind == Kick::relative ? body.mass : 0);
      pull += scales.pull(physics.G * mass * stands_for, distance(body.position, sample[i].position));
    }
    kicks.push_back(pull * scales.step);
  }
  if (sample.empty()) {
    for (const double radius : {scales.size, scales.reach + scales.size}) {
      kicks.push_back((scales.pull(physics.G * extent.total_mass, radius) + scales.external_pull) * scales.step);
    }
  }
  std::erase_if(kicks, [](double kick) { return !(kick > 0); });
  std::ranges::sort(kicks);
  return kicks;
}

// Where 64 bits are too few, room for a rare event gives way to the resolution of every step. A particle that lacks
// room stops the run, whereas a kick that is rounded away would give a wrong orbit.
double choose_velocity_unit(const InputExtent& extent, const Scales& scales, const Physics& physics,
                            double position_unit) {
  const double gm = physics.G * extent.total_mass;
  const SpeedRange range = speed_range(extent, scales, gm, position_unit, external_fall_speed(physics, position_unit));
  if (!(range.deepest_fall > 0)) return power_of_two_above(position_unit / scales.step);
  const double fineness = std::min(1.0, physics.accuracy / kUsualAccuracy);
  const double wanted = std::min(unit_for_first_kicks(extent, scales, physics.G) * fineness / kRoomToSpread,
                                 extent.cancelled_kick * fineness / kUnitsInWeakestKick);
  const std::vector<double> kicks = estimate_kicks(extent, scales, physics, Kick::own);
  if (kicks.empty()) return power_of_two_above(std::max(wanted, range.hardest_fling / kVelocityRoom));

  const auto room_for = [&](double speed, double kick_to_resolve) {
    return std::min(speed / kVelocityRoom, kick_to_resolve * fineness / kUnitsInWeakestKick);
  };
  const bool each_counts = extent.count <= kFewBodies && !extent.sample.empty();
  const double promised_kick = each_counts ? kicks.front() : std::min(kicks[kicks.size() / 2], extent.weak_kick);
  const double radius = std::max(scales.size, scales.finest_softening);
  const double ordinary_fall =
      std::sqrt(2 * gm / radius) + scales.pull(gm, radius) * scales.step + external_fall_speed(physics, radius);
  const double least_range =
      std::min(range.deepest_fall, 2 * extent.top_speed + ordinary_fall * kMinHeadroomOverOrdinaryFall);
  const double unit =
      power_of_two_above(std::max({wanted, room_for(range.hardest_fling, kicks.front()),
                                   room_for(range.deepest_fall, promised_kick), least_range / kVelocityRoom}));
  // The recoil of a star from a speck of dust may be lost, since no orbit depends on it. The steps then warn of that.
  const double needed_kick =
      each_counts ? estimate_kicks(extent, scales, physics, Kick::relative).front() : promised_kick;
  if (std::isfinite(unit) && needed_kick < least_kick_in_units(physics) * unit) {
    throw InputError(
        "no 64-bit grid can hold speeds of {:.2g} and resolve kicks of {:.2g} to --accuracy {:g}: use a longer --dt, "
        "or "
        "remove the fastest or the farthest particles",
        least_range, needed_kick, physics.accuracy);
  }
  return unit;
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
  grid.mass_scale = extent.total_mass > 0 ? power_of_two_above(extent.total_mass) : 1;

  require_normal(grid.position_unit);
  require_normal(grid.mass_scale);
  if (grid.position_unit > scales.widest_softening / kTolerableUnitsInSoftening &&
      grid.position_unit > scales.size / kTolerableUnitsInSize) {
    throw InputError(
        "a particle lies {:.3g} softening lengths from the rest: no 64-bit grid can hold it and resolve them "
        "({:.0e} always fits)",
        scales.reach / scales.widest_softening, kRangeInSoftenings);
  }
  grid.velocity_unit = physics.version < kFirstVersionWithFineKicks
                           ? older_velocity_unit(extent, scales, physics.G, grid.position_unit)
                           : choose_velocity_unit(extent, scales, physics, grid.position_unit);
  require_normal(grid.velocity_unit);
  return grid;
}

}  // namespace driftwell
