#include "cosmology/box_run.h"

#include <cmath>

#include "base/errors.h"
#include "dynamics/diagnostics.h"
#include "dynamics/portable_math.h"
#include "dynamics/reproducible_sum.h"
#include "world/chunks.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

// A step adds at most this share to the scale factor, which keeps linear growth right to 0.03%.
constexpr double kLongestStep = 0.02;
// GADGET's criterion is meant for each particle's own step. Here the one with the strongest acceleration sets the step
// of all, so nearly all get far less than they need. See journal/trials/boxes-beside-pkdgrav3.md.
constexpr double kOverGadgetsStep = 2;
// What a shrinking softening does to the energy takes another force calculation, so it is counted at such intervals.
constexpr double kSofteningCountedEvery = 1.04;
// The tree is quicker to build if neighbours are near in memory.
constexpr uint64_t kStepsBetweenSorts = 32;
constexpr double kGuessedDisplacement = 1e-3;  // For the first sample of forces.

// Odd, so that a step backward adds the opposite.
int64_t rounded(double x) { return static_cast<int64_t>(x + std::copysign(0.5, x)); }

void reorder(Particles& particles, std::span<const uint32_t> order) {
  const auto reorder_column = [&](auto& column) {
    std::remove_reference_t<decltype(column)> sorted(column.size());
    for_chunks(column.size(), [&](Chunk chunk) {
      for (size_t i = chunk.begin; i < chunk.end; ++i) sorted[i] = column[order[i]];
    });
    column = std::move(sorted);
  };
  Particles::for_columns(reorder_column, particles);
}

double potential_energy(const Particles& particles, std::span<const Force> forces, const PeriodicSettings& settings) {
  const ReproducibleSum sum = sum_chunks(particles.size(), [&](Chunk chunk) {
    std::vector<double> terms(chunk.size());
    for (size_t i = chunk.begin; i < chunk.end; ++i) terms[i - chunk.begin] = particles.mass[i] * forces[i].potential;
    return ReproducibleSum::of(terms);
  });
  return sum.value() * force_units(settings.physics).potential / 2;
}

std::optional<double> compare_with_growing_mode(const BoxPhysics& physics, double a, const Particles& particles,
                                                std::span<const Force> forces) {
  constexpr double kLeastCorrelation = 0.8;
  double momentum2 = 0, acceleration2 = 0, product = 0;
  for (size_t i = 0; i < particles.size(); ++i) {
    for (int axis = 0; axis < 3; ++axis) {
      const double momentum = static_cast<double>(particles.velocity[axis][i]), pull = forces[i].acceleration[axis];
      momentum2 += particles.mass[i] * momentum * momentum;
      acceleration2 += particles.mass[i] * pull * pull;
      product += particles.mass[i] * momentum * pull;
    }
  }
  if (!(product > kLeastCorrelation * std::sqrt(momentum2) * std::sqrt(acceleration2))) return std::nullopt;
  // A displacement s gives the acceleration 3/2 omega_m H0^2 s. It grows at the rate H omega_m(a)^0.55 (Linder 2005).
  const double rate = physics.universe.expansion_rate(a), omega = physics.universe.omega_matter;
  const double growth = std::pow(omega / (a * a * a * rate * rate), 0.55);
  const double expected = a * a * rate * growth / (1.5 * omega * physics.hubble);
  return product / acceleration2 * physics.momentum_unit() / force_units(physics.gravity_at(a).physics).acceleration /
         expected;
}

}  // namespace

// Over the particles in the middle of a kick, in the units of the grid and the forces.
struct BoxRun::Sums {
  ReproducibleSum motion;  // Of the mass times the squared momentum.
  double sharpest = 0;     // The greatest square of an acceleration over its softening.
  bool overflows = false;

  Sums& operator+=(const Sums& other) {
    motion += other.motion;
    sharpest = std::max(sharpest, other.sharpest);
    overflows |= other.overflows;
    return *this;
  }
};

BoxRun::BoxRun(const BoxState& state, Particles particles) : state_(state), particles_(std::move(particles)) {
  if (state.physics.next_stride == 0) start();
}

void BoxRun::start() {
  BoxPhysics& physics = state_.physics;
  const double a = state_.scale_factor();
  physics.displacement_over_a = kGuessedDisplacement / a;
  physics.displacement_over_a = gravity_.measure_displacement(physics.gravity_at(a), particles_) / a;
  speed_over_growing_mode_ = compare_with_growing_mode(physics, a, particles_, forces());
  const Sums sums = kick(a, 0);
  physics.next_stride = stride_for(a, sums.sharpest);
  const double motion = sums.motion.value() * physics.momentum_unit() * physics.momentum_unit() / 2;
  state_.balance = {.start = motion / a + potential_energy(particles_, field_.forces, physics.gravity_at(a)),
                    .softening_counted_at = a};
}

BoxRun::Report BoxRun::advance(double stop) {
  BoxPhysics& physics = state_.physics;
  Schedule& schedule = physics.schedule;
  const uint64_t step = state_.step;
  if (step < schedule.last_step() && schedule.scale_factor(step + 1) > stop)
    physics.next_stride = schedule.cut_after(step);
  if (step == schedule.last_step()) schedule.extend(stop, physics.next_stride);
  const double from = schedule.scale_factor(step), to = schedule.scale_factor(step + 1);
  const Report report = leap(from, to);
  if (++state_.step == schedule.last_step()) physics.next_stride = (to - from) / report.over_advised;
  return report;
}

BoxRun::Report BoxRun::retreat() {
  const Schedule& schedule = state_.physics.schedule;
  const Report report = leap(schedule.scale_factor(state_.step), schedule.scale_factor(state_.step - 1));
  --state_.step;
  return report;
}

std::span<const Force> BoxRun::forces() {
  const double a = state_.scale_factor();
  return (field_ = compute_forces(state_.physics.gravity_at(a), a)).forces;
}

// With K and W the two energies, the Layzer-Irvine equation says that a (K + W) falls at the rate K da.
BoxRun::Report BoxRun::leap(double from, double to) {
  const BoxPhysics& physics = state_.physics;
  const double a = (from + to) / 2;
  if (steps_taken_++ % kStepsBetweenSorts == 0 && !field_.order.empty()) reorder(particles_, field_.order);
  drift(from, a);
  const PeriodicSettings settings = physics.gravity_at(a);
  field_ = compute_forces(settings, a);
  const double potential = potential_energy(particles_, field_.forces, settings);
  const Sums sums = kick(a, physics.universe.integral(1, from, to) / physics.hubble);
  if (sums.overflows)
    throw Error("a particle has become too fast for the grid at redshift {:.4g}: use a wider --softening",
                redshift_at(a));
  count_softening(a, potential);
  drift(a, to);

  Report report{.kinetic = sums.motion.value() * physics.momentum_unit() * physics.momentum_unit() / (2 * a * a),
                .potential = potential / a,
                .over_advised = std::abs(to - from) / stride_for(a, sums.sharpest)};
  EnergyBalance& balance = state_.balance;
  const double spent = balance.spent + report.kinetic * (a - from);
  balance.spent += report.kinetic * (to - from);
  // Both energies can all but vanish in a smooth box, and the energy of near neighbours then sets the size of errors.
  const double spacings = portable::cbrt(static_cast<double>(particles_.size()));
  const double of_neighbours = physics.G() * physics.mass * physics.mass / (physics.side * spacings * spacings);
  report.imbalance = (a * report.kinetic + potential + spent - balance.start) /
                     std::max(a * report.kinetic + std::abs(potential), of_neighbours);
  return report;
}

void BoxRun::drift(double from, double to) {
  const BoxPhysics& physics = state_.physics;
  const double time = physics.universe.integral(2, from, to) / physics.hubble;
  const double factor = time * physics.momentum_unit() / physics.position_unit();
  const int64_t mask = (int64_t{1} << physics.bits) - 1;
  if (!(std::abs(factor) * BoxPhysics::kMomentumLimit < 0x1p62))
    throw Error("the expansion is too slow for the grid at redshift {:.4g}", redshift_at(from));
  for_chunks(particles_.size(), [&](Chunk chunk) {
    for (int axis = 0; axis < 3; ++axis) {
      int64_t* position = particles_.position[axis].data();
      const int64_t* momentum = particles_.velocity[axis].data();
      vectorized([=] {
        for (size_t i = chunk.begin; i < chunk.end; ++i)
          position[i] = (position[i] + rounded(static_cast<double>(momentum[i]) * factor)) & mask;
      });
    }
  });
}

BoxRun::Sums BoxRun::kick(double a, double time) {
  const BoxPhysics& physics = state_.physics;
  const PeriodicSettings settings = physics.gravity_at(a);
  const double factor = time * force_units(settings.physics).acceleration / physics.momentum_unit();
  return sum_chunks(particles_.size(), [&](Chunk chunk) {
    Sums sums;
    std::vector<double> motions(chunk.size());
    for (size_t i = chunk.begin; i < chunk.end; ++i) {
      double momentum2 = 0, acceleration2 = 0;
      for (int axis = 0; axis < 3; ++axis) {
        int64_t& momentum = particles_.velocity[axis][i];
        const double acceleration = field_.forces[i].acceleration[axis], before = static_cast<double>(momentum);
        if (!(std::abs(before + acceleration * factor) < BoxPhysics::kMomentumLimit)) return Sums{.overflows = true};
        momentum += rounded(acceleration * factor);
        const double middle = (before + static_cast<double>(momentum)) / 2;
        momentum2 += middle * middle;
        acceleration2 += acceleration * acceleration;
      }
      const double softening = settings.physics.softening[particles_.type[i]];
      sums.sharpest = std::max(sums.sharpest, acceleration2 / (softening * softening));
      motions[i - chunk.begin] = particles_.mass[i] * momentum2;
    }
    sums.motion = ReproducibleSum::of(motions);
    return sums;
  });
}

PeriodicGravity::Result BoxRun::compute_forces(const PeriodicSettings& settings, double a) {
  const PeriodicGravity::Result result = gravity_.compute(settings, particles_);
  if (result.finest_accuracy <= settings.physics.accuracy) return result;
  throw InputError(
      "at redshift {:.4g} the pulls cancel so well that floats give the forces only to about {:.1g}, which misses "
      "--accuracy {:g}: start later, when the particles have moved farther, or accept a coarser --accuracy",
      redshift_at(a), result.finest_accuracy, settings.physics.accuracy);
}

// A physical length is a times the comoving one, and a physical acceleration is the comoving one over a^2.
double BoxRun::stride_for(double a, double sharpest) const {
  const BoxPhysics& physics = state_.physics;
  const double over_softening = std::sqrt(sharpest) * force_units(physics.gravity_at(a).physics).acceleration;
  const double time = kOverGadgetsStep * advised_time_step(a, over_softening / (a * a));
  const double share = time * physics.hubble * physics.universe.expansion_rate(a);
  return physics.step_scale * a * std::min(share, kLongestStep);
}

void BoxRun::count_softening(double a, double potential) {
  const BoxPhysics& physics = state_.physics;
  double& counted_at = state_.balance.softening_counted_at;
  PeriodicSettings earlier = physics.gravity_at(a);
  earlier.physics.softening = physics.softening_at(counted_at);
  if (earlier.physics.softening != physics.softening_at(a)) {
    if (std::max(a / counted_at, counted_at / a) < kSofteningCountedEvery) return;
    field_ = compute_forces(earlier, a);
    state_.balance.spent += potential_energy(particles_, field_.forces, earlier) - potential;
  }
  counted_at = a;
}

}  // namespace driftwell
