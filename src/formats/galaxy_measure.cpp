#include "formats/galaxy_measure.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "gravity/force_pass.h"

namespace driftwell {
namespace {

using Bodies = std::span<GalaxyParticle>;

constexpr uint64_t kMostSampled = 1 << 18;
// The nucleus is found by shrinking a sphere about its own centre of mass (Power et al. 2003), down to this share of
// the particles.
constexpr double kShrinking = 0.85, kShareInNucleus = 0.01;
constexpr size_t kFewestInNucleus = 100;
constexpr double kClearStandardErrors = 3;
constexpr double kGrowthOfRows = 1.05;  // Of the mass, in the profile.
constexpr double kAccuracyOfPotentials = 0.01;
// A satellite that is heavier than this share of all the mass within its orbit sinks before its debris can mix.
constexpr double kLeastOwnShareOfHost = 0.05;

Vector mean(Bodies bodies, Vector GalaxyParticle::*member) {
  Vector sum{};
  double mass = 0;
  for (const GalaxyParticle& body : bodies) {
    mass += body.mass;
    for (int axis = 0; axis < 3; ++axis) sum[axis] += body.mass * (body.*member)[axis];
  }
  return {sum[0] / mass, sum[1] / mass, sum[2] / mass};
}

double squared_distance(const Vector& a, const Vector& b) {
  const Vector offset{a[0] - b[0], a[1] - b[1], a[2] - b[2]};
  return offset[0] * offset[0] + offset[1] * offset[1] + offset[2] * offset[2];
}

void sort_about(const Vector& centre, Bodies bodies) {
  for (GalaxyParticle& body : bodies) body.radius = std::sqrt(squared_distance(body.position, centre));
  std::ranges::stable_sort(bodies, {}, &GalaxyParticle::radius);
}

struct Totals {
  double mass = 0;
  Vector velocity{};
  uint64_t with_mass = 0;
};

Totals add_up(const InitialConditions& galaxy) {
  Totals totals;
  galaxy.read([&](const Particles& chunk) {
    for (size_t i = 0; i < chunk.size(); ++i) {
      const GalaxyParticle body = GalaxyParticle::of(galaxy.physics.grid, chunk, i);
      totals.mass += body.mass;
      totals.with_mass += body.mass > 0 ? 1 : 0;
      for (int axis = 0; axis < 3; ++axis) totals.velocity[axis] += body.mass * body.velocity[axis];
    }
  });
  for (double& momentum : totals.velocity) momentum /= totals.mass;
  return totals;
}

// `weigh` takes a particle's mass and a random number, and returns the mass that it stands for, or 0 to leave it out.
template <class Weigh>
Particles draw(const InitialConditions& galaxy, const Weigh& weigh) {
  Particles sample;
  galaxy.read([&](const Particles& chunk) {
    for (size_t i = 0; i < chunk.size(); ++i) {
      const uint64_t lot = checksum({reinterpret_cast<const char*>(&chunk.id[i]), sizeof(uint64_t)});
      Particle particle = chunk.get(i);
      particle.mass = weigh(particle.mass, lot);
      if (particle.mass > 0) sample.push_back(particle);
    }
  });
  return sample;
}

// A heavy particle is always drawn, and a light one with a chance in proportion to its mass.
Particles draw_by_mass(const InitialConditions& galaxy, const Totals& totals) {
  const double least = totals.with_mass > kMostSampled ? totals.mass / kMostSampled : 0;
  return draw(galaxy, [&](double mass, uint64_t lot) {
    return std::ldexp(static_cast<double>(lot), -64) * least < mass ? std::max(mass, least) : 0;
  });
}

Particles draw_by_number(const InitialConditions& galaxy) {
  const uint64_t stride = galaxy.count / kMostSampled + 1;
  return draw(galaxy, [&](double mass, uint64_t lot) { return lot % stride == 0 ? mass : 0; });
}

Vector deepest_point(const Physics& of_galaxy, const Particles& sample) {
  const Physics physics{.softening = of_galaxy.softening,
                        .accuracy = kAccuracyOfPotentials,
                        .grid = of_galaxy.grid,
                        .version = kFirstVersionThatPlacesByMass};
  const std::vector<Force> forces = compute_forces(physics, sample);
  const auto deepest = std::ranges::min_element(forces, {}, &Force::potential);
  return GalaxyParticle::of(physics.grid, sample, deepest - forces.begin()).position;
}

// The sphere about a point that has the greatest circular speed. It holds a galaxy's body, and little of its debris.
Bodies main_body(const Vector& centre, Bodies bodies) {
  sort_about(centre, bodies);
  size_t count = bodies.size();
  double within = 0, greatest = 0;
  for (size_t i = 0; i < bodies.size(); ++i) {
    within += bodies[i].mass;
    if (i + 1 < kFewestInNucleus || within <= greatest * bodies[i].radius) continue;
    greatest = within / bodies[i].radius;
    count = i + 1;
  }
  return bodies.first(count);
}

// Returns the last sphere.
Bodies shrink(Bodies bodies) {
  const auto share_of = [&](size_t count) { return static_cast<double>(count) / static_cast<double>(bodies.size()); };
  Bodies inside = bodies;
  while (inside.size() > kFewestInNucleus && share_of(inside.size()) > kShareInNucleus) {
    sort_about(mean(inside, &GalaxyParticle::position), inside);
    inside = inside.first(static_cast<size_t>(kShrinking * static_cast<double>(inside.size())));
  }
  return inside;
}

double mass_of(Bodies bodies) {
  double mass = 0;
  for (const GalaxyParticle& body : bodies) mass += body.mass;
  return mass;
}

// The potential energy of a sphere over twice the kinetic one. It is 1 for a system in equilibrium by itself, and less
// in an external potential. The bodies are sorted about its centre.
double own_share_of_gravity(Bodies bodies, double G) {
  const Vector drift = mean(bodies, &GalaxyParticle::velocity);
  double within = 0, kinetic = 0, binding = 0;
  for (const GalaxyParticle& body : bodies) {
    kinetic += body.mass * squared_distance(body.velocity, drift) / 2;
    if (body.radius > 0) binding += G * within * body.mass / body.radius;
    within += body.mass;
  }
  return binding > 0 ? binding / (2 * kinetic) : 0;
}

bool is_bound(Bodies bodies, double G) { return own_share_of_gravity(bodies, G) > 0.5; }

// The mass that is bound about a point, going outward from the main body, which may be just a nuclear cluster.
double bound_mass_about(const Vector& centre, Bodies bodies, double G) {
  double mass = 0;
  for (size_t count = main_body(centre, bodies).size(); is_bound(bodies.first(count), G);) {
    mass = mass_of(bodies.first(count));
    if (count == bodies.size()) break;
    count = std::min(2 * count, bodies.size());
  }
  return mass;
}

struct Nucleus {
  Vector centre;
  size_t count;

  explicit Nucleus(Bodies sphere) : centre(mean(sphere, &GalaxyParticle::position)), count(sphere.size()) {}
};

// The first bodies that have this share of the mass.
Bodies innermost(Bodies bodies, double share) {
  size_t count = 0;
  for (double left = share * mass_of(bodies); left > 0 && count < bodies.size(); ++count) left -= bodies[count].mass;
  return bodies.first(count);
}

// Whether the third quarter of the mass lies evenly about the centre, as in a spheroid or a disc. Debris that has not
// mixed lies to one side, or along one line. The bodies are sorted about the centre.
bool is_settled(const Vector& centre, Bodies bodies) {
  constexpr double kMostDipole = 0.1, kNoiseOfDipole = 2;
  constexpr double kMostAlignment = 0.6;  // The mean squared cosine between two bodies: 1/2 in a disc, 1 on a line.
  const Bodies shell = innermost(bodies, 0.75).subspan(innermost(bodies, 0.5).size());
  if (shell.empty() || shell.front().radius == 0) return false;
  const double mass = mass_of(shell);
  Vector dipole{};
  std::array<Vector, 3> moments{};
  double noise = 0, alignment = 0;
  for (const GalaxyParticle& body : shell) {
    const double share = body.mass / mass;
    const auto direction = [&](int axis) { return (body.position[axis] - centre[axis]) / body.radius; };
    noise += share * share;
    for (int i = 0; i < 3; ++i) {
      dipole[i] += share * direction(i);
      for (int k = 0; k < 3; ++k) moments[i][k] += share * direction(i) * direction(k);
    }
  }
  for (const Vector& row : moments) alignment += squared_distance(row, {});
  return std::sqrt(squared_distance(dipole, {})) < kMostDipole + kNoiseOfDipole * std::sqrt(noise) &&
         alignment < kMostAlignment;
}

// The bodies outside a clump's main body that it cannot hold. They are sorted about it, and it is the first of them.
std::vector<GalaxyParticle> not_held_by(Bodies clump, Bodies bodies, double G) {
  const Vector drift = mean(clump, &GalaxyParticle::velocity);
  double mass = mass_of(clump);
  std::vector<GalaxyParticle> others;
  for (const GalaxyParticle& body : bodies.subspan(clump.size())) {
    if (squared_distance(body.velocity, drift) * body.radius < 2 * G * mass) {
      mass += body.mass;
    } else {
      others.push_back(body);
    }
  }
  return others;
}

// The mean speed of rotation about the bodies' own centre.
double rotation_of(Bodies bodies, const Vector& drift) {
  const Vector centre = mean(bodies, &GalaxyParticle::position);
  Vector spin{};
  double lever = 0;
  for (const GalaxyParticle& body : bodies) {
    for (int axis = 0; axis < 3; ++axis) {
      const int next = (axis + 1) % 3, last = (axis + 2) % 3;
      spin[axis] += body.mass * ((body.position[next] - centre[next]) * (body.velocity[last] - drift[last]) -
                                 (body.position[last] - centre[last]) * (body.velocity[next] - drift[next]));
    }
    lever += body.mass * std::sqrt(squared_distance(body.position, centre));
  }
  return lever > 0 ? std::sqrt(squared_distance(spin, {})) / lever : 0;
}

struct MeanVelocity {
  Vector value;
  double mass = 0;
  double scatter = 0;  // The variance of `value`, times the square of `mass`, if all particles have one dispersion.
  double heat = 0;     // The same if they have one kinetic energy, as a black hole among stars has.

  explicit MeanVelocity(Bodies bodies) : value(mean(bodies, &GalaxyParticle::velocity)) {
    for (const GalaxyParticle& body : bodies) {
      mass += body.mass;
      scatter += body.mass * body.mass * squared_distance(body.velocity, value);
      heat += body.mass * squared_distance(body.velocity, value);
    }
    heat *= mass / static_cast<double>(bodies.size());
  }

  bool rules_out(const Vector& other, double noise) const {
    return squared_distance(value, other) * mass * mass > kClearStandardErrors * kClearStandardErrors * noise;
  }
};

// A larger sphere has less noise, but debris can pull its mean velocity away from the galaxy's. So this goes outward
// from the nucleus until a smaller sphere clearly moves otherwise. The bodies are sorted about the nucleus.
Vector velocity_of_nucleus(Bodies bodies, size_t in_nucleus, const Vector& of_all) {
  struct Sphere {
    MeanVelocity velocity;
    double noise;
  };
  std::vector<Sphere> spheres;
  const auto is_ruled_out = [&](const Vector& velocity) {
    return std::ranges::any_of(spheres,
                               [&](const Sphere& sphere) { return sphere.velocity.rules_out(velocity, sphere.noise); });
  };
  const size_t first = std::max(in_nucleus, kFewestInNucleus);
  for (size_t count = first; count < bodies.size(); count *= 2) {
    const MeanVelocity velocity(bodies.first(count));
    if (is_ruled_out(velocity.value)) return spheres.back().velocity.value;
    // In a flat core the centre is known only to about the nucleus's radius, and a sphere that is off centre
    // takes part in the rotation, and as much in its shear.
    const double radius = bodies[count - 1].radius;
    const double off_centre = radius > 0 ? bodies[first - 1].radius / radius : 0;
    const double carried = velocity.mass * off_centre * rotation_of(bodies.first(count), velocity.value);
    spheres.push_back({velocity, std::max(velocity.scatter, velocity.heat) + 2 * carried * carried});
  }
  return is_ruled_out(of_all) ? spheres.back().velocity.value : of_all;
}

struct Host {
  Nucleus nucleus;
  Vector velocity;
  double own_share;
};

// What is left without a bound clump, if that is settled and heavier, and has the clump off its centre.
// The bodies are sorted about `well`, and `clump` is the first of them.
std::optional<Host> host_of(const Vector& well, Bodies clump, Bodies bodies, double G) {
  constexpr double kShareInCentre = 0.05;
  if (!is_bound(clump, G)) return std::nullopt;
  std::vector<GalaxyParticle> others = not_held_by(clump, bodies, G);
  if (others.size() < kFewestInNucleus) return std::nullopt;
  const Nucleus nucleus(shrink(others));
  sort_about(nucleus.centre, others);
  const bool is_off_centre =
      std::sqrt(squared_distance(well, nucleus.centre)) > innermost(others, kShareInCentre).back().radius;
  if (!is_off_centre || mass_of(others) <= mass_of(bodies) / 2 || !is_settled(nucleus.centre, others))
    return std::nullopt;
  return Host{nucleus, velocity_of_nucleus(others, nucleus.count, mean(others, &GalaxyParticle::velocity)),
              own_share_of_gravity(others, G)};
}

struct FoundNucleus {
  Nucleus nucleus;
  std::optional<Vector> velocity;  // If it was measured without a satellite.
  MeasuredGalaxy::Guess guess = MeasuredGalaxy::Guess::none;
};

// Shrinking a sphere from all the particles may end in their debris, and the deepest well may be a star cluster's. So
// the first counts if it lies in a bound system that is no lighter than the second's.
FoundNucleus find_nucleus(const Physics& physics, const Particles& sample, Bodies bodies,
                          std::optional<NucleusOf> choice) {
  using Guess = MeasuredGalaxy::Guess;
  const Nucleus of_all(shrink(bodies));
  const double bound_mass = bound_mass_about(of_all.centre, bodies, physics.G);
  const bool is_all_settled = is_settled(of_all.centre, bodies);
  const Vector well = deepest_point(physics, sample);
  const Bodies in_well = main_body(well, bodies);
  if (choice == NucleusOf::clump) return {Nucleus(shrink(in_well))};
  const std::optional<Host> host = host_of(well, in_well, bodies, physics.G);
  const bool both_agree = std::sqrt(squared_distance(well, of_all.centre)) <= in_well.back().radius;
  const bool is_heaviest = bound_mass >= mass_of(in_well);
  if (choice == NucleusOf::host || (is_heaviest && !both_agree)) {
    return host ? FoundNucleus{host->nucleus, host->velocity} : FoundNucleus{of_all};
  }
  if (host && host->own_share > kLeastOwnShareOfHost) return {host->nucleus, host->velocity, Guess::host};
  if (host && !both_agree) return {of_all, {}, Guess::undecided};
  const bool is_well_slight = is_all_settled && !both_agree && !is_bound(in_well, physics.G);
  return {is_heaviest || is_well_slight ? of_all : Nucleus(shrink(in_well))};
}

// The rule of the versions before kFirstVersionThatPlacesByMass.
Vector velocity_of_inner_half(Bodies bodies, const Vector& of_all) {
  const Bodies inner = bodies.first((bodies.size() + 1) / 2);
  const MeanVelocity half(inner);
  return inner.size() >= kFewestInNucleus && half.rules_out(of_all, half.scatter) ? half.value : of_all;
}

// The bodies are sorted about the nucleus.
Profile profile_of(Bodies bodies, double mass) {
  Profile profile{.shape = Shape::sampled_sphere, .mass = mass, .rows = {Profile::Row{}}};
  double within = 0;
  for (const GalaxyParticle& body : bodies) {
    within += body.mass;
    const double least = profile.rows.back().share * (&body == &bodies.back() ? 1 : kGrowthOfRows);
    if (within > least) profile.rows.push_back({within, body.radius});
  }
  for (Profile::Row& row : profile.rows) row.share /= within;
  return profile;
}

}  // namespace

GalaxyParticle GalaxyParticle::of(const Grid& grid, const Particles& particles, size_t index) {
  GalaxyParticle body{.mass = particles.mass[index]};
  for (int axis = 0; axis < 3; ++axis) {
    body.position[axis] = grid.position(axis, particles.position[axis][index]);
    body.velocity[axis] = grid.velocity(particles.velocity[axis][index]);
  }
  return body;
}

std::optional<MeasuredGalaxy> measure_galaxy(const InitialConditions& galaxy, uint32_t version,
                                             std::optional<NucleusOf> choice) {
  const bool by_mass = version >= kFirstVersionThatPlacesByMass;
  const Totals totals = add_up(galaxy);
  const Particles sample = by_mass ? draw_by_mass(galaxy, totals) : draw_by_number(galaxy);
  if (sample.empty()) return std::nullopt;
  std::vector<GalaxyParticle> bodies(sample.size());
  for (size_t i = 0; i < sample.size(); ++i) bodies[i] = GalaxyParticle::of(galaxy.physics.grid, sample, i);

  const auto [nucleus, velocity, guess] =
      by_mass ? find_nucleus(galaxy.physics, sample, bodies, choice) : FoundNucleus{Nucleus(shrink(bodies))};
  sort_about(nucleus.centre, bodies);
  return MeasuredGalaxy{.guess = guess,
                        .nucleus = nucleus.centre,
                        .velocity = velocity  ? *velocity
                                    : by_mass ? velocity_of_nucleus(bodies, nucleus.count, totals.velocity)
                                              : velocity_of_inner_half(bodies, totals.velocity),
                        .profile = profile_of(bodies, totals.mass)};
}

}  // namespace driftwell
