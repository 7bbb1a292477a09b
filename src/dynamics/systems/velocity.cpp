#include "dynamics/systems/velocity.h"

#include "dynamics/density_peaks.h"

namespace driftwell {
namespace {

// A share that is 1 up to `from`, and falls evenly to 0 at `to`.
struct Fade {
  double from;
  double to;

  double at(double value) const { return std::clamp((to - value) / (to - from), 0.0, 1.0); }
};

// In rms errors. The spheres of lone galaxies differed by up to 3.0.
constexpr Fade kAgreement{3.5, 5};
// A wider sphere replaces a smaller one unless it is noisier. This is the ratio of their squared noises.
constexpr Fade kNoisier{1.2, 2};
// Two sources about one nucleus are one system if their velocities differ by little, in dispersions of the nucleus.
constexpr Fade kMerged{0.25, 0.5};
// The error of the centre of a sphere that barely holds a peak, in its radii, times the root of its count. A mean of
// its weighted points errs by 0.58 in a plane, and a stiffness of a fifth makes five times as much of that.
constexpr double kErrorOfACentre = 2.9;
// Two spheres are about one middle if their centres of mass are within so many such errors.
constexpr Fade kConcentric{2.5, 3.5};

struct Estimate {
  Vector velocity{};
  Vector offset{};  // Of its centre of mass, in radii of the nucleus.
  double mass = 0;
  double variance = 0;  // Of the particles' velocities.
  double squared_noise = 0;
  double grain = 0;            // The mean mass of a particle, by mass. Bodies, such as black holes, are left out.
  double error_of_centre = 0;  // In its radii, if it is the nucleus.
  double rotation = 0;         // Its angular velocity, times the radius of the nucleus.
};

void add_scaled(Vector& sum, const Vector& term, double factor) {
  for (int axis = 0; axis < 3; ++axis) sum[axis] += factor * term[axis];
}

// Of the first so many shells, which must have mass.
Estimate estimate_of(const Shells& shells, size_t count, double mass) {
  const std::span inner = std::span(shells).first(count);
  Estimate estimate{.mass = mass};
  std::array<double, kTypes> populations{};
  Vector spin{};
  for (const Shell& shell : inner) {
    for (size_t type = 0; type < kTypes; ++type) {
      add_scaled(estimate.velocity, shell[type].momentum, 1 / mass);
      add_scaled(estimate.offset, shell[type].mass_times_offset, 1 / mass);
      add_scaled(spin, shell[type].angular_momentum, 1 / mass);
      populations[type] += shell[type].population;
    }
  }
  const double inertia = std::ldexp(0.5, 2 * static_cast<int>(count - 1));  // That of an even disc.
  estimate.rotation = distance(spin, cross(estimate.offset, estimate.velocity)) / inertia;
  double particles = 0, population = 0;
  for (const Shell& shell : inner) {
    for (size_t type = 0; type < kTypes; ++type) {
      const ShellSums& motion = shell[type];
      if (!(motion.mass > 0)) continue;
      double squares = motion.mass_times_squared_speed + motion.mass * squared_distance(estimate.velocity, {});
      for (int axis = 0; axis < 3; ++axis) squares -= 2 * motion.momentum[axis] * estimate.velocity[axis];
      squares = std::max(squares, 0.0) / mass;
      estimate.squared_noise += squares * (motion.mass / mass) / motion.count;
      estimate.variance += squares;
      particles += motion.count;
      population += motion.population;
      const double is_population = std::min(populations[type] / kFewestInAPopulation, 1.0);
      estimate.grain += is_population * is_population * (motion.mass / mass) * motion.mass / motion.population;
    }
  }
  // A black hole is no sample of anything, but it wanders as if it shared the energy of the stars about it.
  estimate.squared_noise = std::max(estimate.squared_noise, estimate.variance / particles);
  if (estimate.variance > 0)
    estimate.error_of_centre =
        kErrorOfACentre * std::sqrt(estimate.squared_noise / estimate.variance * particles / population);
  return estimate;
}

// One for each sphere that has more mass than the last.
std::vector<Estimate> estimates_of(const Shells& shells) {
  std::vector<Estimate> estimates;
  double mass = 0;
  for (size_t shell = 0; shell < kShells; ++shell) {
    const double before = mass;
    for (const ShellSums& motion : shells[shell]) mass += motion.mass;
    if (mass > before) estimates.push_back(estimate_of(shells, shell + 1, mass));
  }
  return estimates;
}

// Besides its shot noise, a sphere of fine particles wanders, since the coarse ones about it kick it until it has the
// energy of one of them. The two means share the inner particles, so only a part of that shows in their difference.
// And a sphere that lies a little off the middle of a disc has the velocity with which the disc turns there. That
// excuses no wider sphere whose mass lies elsewhere, as it does once it takes in a neighbour.
double agreement_of(const Estimate& nucleus, const Estimate& inner, const Estimate& wider) {
  const double error = nucleus.error_of_centre;
  const double turning =
      error > 0 ? kConcentric.at(distance(inner.offset, wider.offset) / error) * inner.rotation * error : 0;
  const double squared_wander = inner.variance * wider.grain / inner.mass;
  const double difference = distance(inner.velocity, wider.velocity);
  const double outer_share = 1 - inner.mass / wider.mass;
  const double squared_noise = std::max(outer_share * std::max(inner.squared_noise, squared_wander),
                                        wider.squared_noise - (1 - 2 * outer_share) * inner.squared_noise);
  return difference > 0 ? kAgreement.at(difference / std::sqrt(squared_noise + turning * turning)) : 1;
}

}  // namespace

void ShellSums::add(const ShellSums& others, double weight) {
  count += std::min(weight, 1.0) * others.count;
  population += weight * others.population;
  mass += weight * others.mass;
  add_scaled(momentum, others.momentum, weight);
  mass_times_squared_speed += weight * others.mass_times_squared_speed;
  add_scaled(mass_times_offset, others.mass_times_offset, weight);
  add_scaled(angular_momentum, others.angular_momentum, weight);
}

Shells shells_of(const Physics& physics, const Particles& particles, std::span<const double> stands_for,
                 const Vector& centre, double radius) {
  Shells shells{};
  for (size_t i = 0; i < particles.size(); ++i) {
    const Body body = body_of(physics, particles, i);
    const double ratio = distance(body.position, centre) / radius;
    const size_t shell = ratio < 1 ? 0 : 1 + static_cast<size_t>(std::ilogb(ratio));
    if (shell >= kShells) continue;
    ShellSums& motion = shells[shell][particles.type[i]];
    ++motion.count;
    motion.population += stands_for[i];
    motion.mass += body.mass;
    add_scaled(motion.momentum, body.velocity, body.mass);
    motion.mass_times_squared_speed += body.mass * squared_distance(body.velocity, {});
    const Vector offset = minus(body.position, centre);
    add_scaled(motion.mass_times_offset, offset, body.mass / radius);
    add_scaled(motion.angular_momentum, cross(offset, body.velocity), body.mass / radius);
  }
  return shells;
}

Shells merged(std::span<const Shells> sources) {
  Shells all = sources.front();
  const std::vector<Estimate> own = estimates_of(all);
  const Vector velocity = velocity_of(all);
  for (const Shells& other : sources.subspan(1)) {
    const double difference = distance(velocity_of(other), velocity);
    if (own.empty() || !(difference < kMerged.to * std::sqrt(own.front().variance))) continue;
    const double share = kMerged.at(difference / std::sqrt(own.front().variance));
    for (size_t shell = 0; shell < kShells; ++shell) {
      for (size_t type = 0; type < kTypes; ++type) all[shell][type].add(other[shell][type], share);
    }
  }
  return all;
}

Vector velocity_of(const Shells& shells) {
  const std::vector<Estimate> spheres = estimates_of(shells);
  if (spheres.empty()) return {NAN, NAN, NAN};
  // The best velocity of the spheres so far, and that before the last of them. A drift that shows began further in, so
  // the tolerances at which a sphere is the first to disagree take the earlier one.
  Vector best = spheres.front().velocity, earlier = best, velocity{};
  double least_squared_noise = spheres.front().squared_noise;
  double growing = 1;  // The share of the tolerances at which all spheres have agreed.
  for (size_t k = 1; k < spheres.size() && growing > 0; ++k) {
    const Estimate& wider = spheres[k];
    const double before = growing;
    for (const Estimate& inner : std::span(spheres).first(k))
      growing = std::min(growing, agreement_of(spheres.front(), inner, wider));
    add_scaled(velocity, earlier, before - growing);
    earlier = best;
    const double share =
        wider.squared_noise > least_squared_noise ? kNoisier.at(wider.squared_noise / least_squared_noise) : 1;
    for (int axis = 0; axis < 3; ++axis) best[axis] += share * (wider.velocity[axis] - best[axis]);
    least_squared_noise = std::min(least_squared_noise, wider.squared_noise);
  }
  add_scaled(velocity, best, growing);
  return velocity;
}

bool crosses_its_surroundings(const Shells& shells) {
  constexpr size_t kNearSpheres = 4;
  const std::vector<Estimate> spheres = estimates_of(shells);
  for (size_t k = 1; k < std::min(spheres.size(), kNearSpheres); ++k) {
    if (agreement_of(spheres.front(), spheres.front(), spheres[k]) < 1) return true;
  }
  return false;
}

}  // namespace driftwell
