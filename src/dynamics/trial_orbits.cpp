#include "dynamics/trial_orbits.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "dynamics/external_field.h"
#include "dynamics/sampler.h"

namespace driftwell {
namespace {

// journal/decisions/trying-the-default-step.md has the measurements behind these.
constexpr size_t kOrbits = 64;
constexpr double kCrossingTimes = 25;  // A radial orbit passes the centre ten times in so many.
// Of a mean orbit, as a share of the kinetic energy. The errors of a run's orbits mostly cancel, but it lasts longer.
constexpr double kMostError = 0.03;
constexpr double kFewestSteps = 256, kMostSteps = 1 << 17;  // Of one trial.
constexpr double kLeastShareOfTrial = 1. / 8;  // A trial that would take more steps is cut short, but no further.
constexpr double kPlummerHalfMassRadius = 1.305;
// The graininess of even a cold body gives its particles this share of the speed of a warm one.
constexpr double kLeastDispersion = 0.03;

struct Orbit {
  Vector place{};
  Vector motion{};
};

double dot(const Vector& a, const Vector& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }

double length(const Vector& v) { return std::sqrt(dot(v, v)); }

void add(Vector& sum, const Vector& v, double factor) {
  for (int axis = 0; axis < 3; ++axis) sum[axis] += factor * v[axis];
}

// The orbits of one body's particles. All the bodies that share its centre pull them as rigid Plummer spheres, and that
// centre falls freely in the external potentials.
class Trial {
 public:
  Trial(const Physics& physics, const ExtendedBody& body, std::span<const ExtendedBody> bodies)
      : physics_(physics), centre_{body.centre, body.motion} {
    for (const ExtendedBody& other : bodies) {
      if (other.centre != body.centre) continue;
      const double core = std::max(other.half_mass_radius / kPlummerHalfMassRadius, physics.softening[other.type]);
      spheres_.push_back({physics.G * other.mass, core * core});
    }
    for (size_t i = 0; i < kOrbits; ++i) orbits_.push_back(draw_orbit(body, i));
    const double size = std::max(length(body.centre), body.half_mass_radius);
    const bool is_central = size == body.half_mass_radius;
    const double pull = length(external_force(physics, is_central ? Vector{size, 0, 0} : body.centre).acceleration);
    duration_ = kCrossingTimes / std::sqrt(pull / size + (is_central ? own_stiffness(size * size) : 0));
  }

  double duration() const { return duration_; }

  // Compares the work of the external kicks with the fall of the potential, so the spheres' own errors do not count.
  // The errors of the passages that a short trial leaves out would add like those of a random walk.
  double error_with(double dt) const {
    std::vector<Orbit> orbits = orbits_;
    std::array<double, kOrbits> errors{};
    for (size_t i = 0; i < kOrbits; ++i) errors[i] = -external_force(physics_, orbits[i].place).potential;
    Orbit centre = centre_;
    double kinetic = 0;
    const auto steps = static_cast<uint64_t>(std::min(duration_ / dt, kMostSteps));
    for (uint64_t step = 0; step < steps; ++step) {
      add(centre.place, centre.motion, dt / 2);
      for (size_t i = 0; i < kOrbits; ++i) {
        errors[i] += advance(orbits[i], centre.place, dt);
        kinetic += dot(orbits[i].motion, orbits[i].motion) / 2;
      }
      add(centre.motion, external_force(physics_, centre.place).acceleration, dt);
      add(centre.place, centre.motion, dt / 2);
    }
    double error = 0;
    for (size_t i = 0; i < kOrbits; ++i)
      error += std::abs(errors[i] + external_force(physics_, orbits[i].place).potential);
    const auto count = static_cast<double>(steps);
    return kinetic > 0 ? error * count / kinetic * std::sqrt(duration_ / (count * dt)) : 0;
  }

 private:
  struct Sphere {
    double gm;
    double squared_core;
  };

  // The spheres' pull over the distance.
  double own_stiffness(double squared_distance) const {
    double stiffness = 0;
    for (const Sphere& sphere : spheres_) {
      const double squared = squared_distance + sphere.squared_core;
      stiffness += sphere.gm / (squared * std::sqrt(squared));
    }
    return stiffness;
  }

  Orbit draw_orbit(const ExtendedBody& body, size_t index) const {
    RandomStream random(0, 0, index);
    const auto normal_vector = [&] {
      const auto pair = random.normal_pair();
      return Vector{pair[0], pair[1], random.normal_pair()[0]};
    };
    const double radius = body.radii[index * body.radii.size() / kOrbits];
    const Vector heading = normal_vector();
    Orbit orbit = centre_;
    add(orbit.place, heading, radius / length(heading));
    double squared_speed = 0;  // The mean in a Plummer sphere is half of the potential's depth.
    for (const Sphere& sphere : spheres_)
      squared_speed += sphere.gm / std::sqrt(radius * radius + sphere.squared_core) / 2;
    if (body.support == Support::all_gravity)
      squared_speed -= dot(orbit.place, external_force(physics_, orbit.place).acceleration);
    const double dispersion = body.support == Support::none ? kLeastDispersion : std::sqrt(1. / 3);
    add(orbit.motion, normal_vector(), dispersion * std::sqrt(squared_speed));
    return orbit;
  }

  // One leapfrog step. Returns the work of the external kick.
  double advance(Orbit& orbit, const Vector& centre, double dt) const {
    add(orbit.place, orbit.motion, dt / 2);
    Vector offset = orbit.place;
    add(offset, centre, -1);
    const Vector external = external_force(physics_, orbit.place).acceleration, before = orbit.motion;
    add(orbit.motion, external, dt);
    add(orbit.motion, offset, -dt * own_stiffness(dot(offset, offset)));
    add(orbit.place, orbit.motion, dt / 2);
    return (dot(external, before) + dot(external, orbit.motion)) * dt / 2;
  }

  const Physics& physics_;
  const Orbit centre_;
  std::vector<Sphere> spheres_;
  std::vector<Orbit> orbits_;
  double duration_;
};

// Long steps are cheap to try, so the search begins with them. Two in a row must pass, as one may be lucky.
double passing_step(const Trial& trial, double longest) {
  if (!std::isfinite(trial.duration())) return longest;
  double dt = longest;
  while (2 * dt * kFewestSteps < trial.duration()) dt *= 2;
  while (dt * kFewestSteps > trial.duration()) dt /= 2;
  for (bool has_passed = false;; dt /= 2) {
    const double error = trial.error_with(dt);
    const bool passes = !(error > kMostError);
    if (passes && has_passed) return std::min(2 * dt, longest);
    has_passed = passes;
    if (kLeastShareOfTrial * trial.duration() < kMostSteps * dt / 2) continue;
    // No error falls more slowly than in proportion to the step.
    for (double left = std::min(error, 1.0); left > kMostError; left /= 2) dt /= 2;
    return std::min(dt, longest);
  }
}

}  // namespace

double step_that_keeps_energy(const Physics& physics, std::span<const ExtendedBody> bodies, double step) {
  if (physics.external.empty()) return step;
  for (const ExtendedBody& body : bodies) {
    // A black hole has no orbit of its own, and goes where its galaxy's nucleus does.
    if (body.type == kBlackHoleType) continue;
    // A passer is judged where it starts, and its run pauses if it comes too near.
    if (length(body.centre) > body.radius && !is_bound(physics, body)) continue;
    step = passing_step(Trial(physics, body, bodies), step);
  }
  return step;
}

}  // namespace driftwell
