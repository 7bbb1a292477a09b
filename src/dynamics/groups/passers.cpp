#include "dynamics/groups/passers.h"

#include <algorithm>
#include <optional>
#include <unordered_set>
#include <utility>
#include <vector>

#include "dynamics/density_peaks.h"
#include "dynamics/groups/group_model.h"
#include "gravity/force_pass.h"

namespace driftwell {
namespace {

std::optional<GroupModel> model_of(const Physics& physics, const BoundSystem& system, const RoundRunner& run) {
  std::optional<GroupModel> model;
  run(system.members.size(), [&] {
    std::vector<Body> bodies = bodies_of(physics, system.members);
    remove_or_weigh_massless(bodies);
    if (bodies.empty()) return;
    const GroupModel shape = shape_of(physics.G, bodies, system.centre);
    model = fit_group(physics.G, std::move(bodies), shape, {});
  });
  return model;
}

// The system's own centre, and the densest peaks in a sample of it.
std::vector<Vector> nuclei_of(const Physics& physics, const BoundSystem& system) {
  constexpr size_t kMaxParcels = 8192, kMaxNuclei = 8;
  const Particles& members = system.members;
  std::vector<Parcel> parcels;
  double softening = INFINITY;
  for (size_t i = 0; i < members.size(); i += 1 + members.size() / kMaxParcels) {
    const double mass = members.mass[i];
    if (mass == 0) continue;
    parcels.push_back(
        {.centre = position_of(physics.grid, members, i), .mass = mass, .squared_masses = mass * mass, .count = 1});
    softening = std::min(softening, physics.softening[members.type[i]]);
  }
  std::vector nuclei{system.centre};
  for (const DensityPeak& peak : find_density_peaks(parcels, softening)) {
    if (peak.is_significant() && nuclei.size() < kMaxNuclei) nuclei.push_back(peak.centre);
  }
  return nuclei;
}

double kinetic_energy_of_orbit(double mass, const Vector& velocity, double other_mass, const Vector& other_velocity) {
  return mass / (mass + other_mass) * other_mass * squared_distance(velocity, other_velocity) / 2;
}

// The particles in that sphere about `centre` which escapes most clearly from all the others. Empty if none escapes.
Particles escaping_sphere(const Physics& physics, const Particles& particles, const Vector& centre) {
  const std::vector<Body> bodies = bodies_of(physics, particles);
  const auto radius_of = [&](size_t i) { return std::sqrt(squared_distance(bodies[i].position, centre)); };
  std::vector<std::pair<double, size_t>> shells(bodies.size());
  for (size_t i = 0; i < bodies.size(); ++i) shells[i] = {radius_of(i), i};
  std::ranges::sort(shells);

  const Vector frame = bulk_velocity(physics.grid, particles);
  const double mass = mass_of(particles);
  Vector momentum{};  // Of the outer shells. The sphere has the opposite one.
  double outer_mass = 0, depth = 0, best_ratio = 1, best_radius = 0;
  for (size_t k = shells.size(); k-- > kFewestInAGroup && shells[k].first > 0;) {
    const Body& body = bodies[shells[k].second];
    outer_mass += body.mass;
    depth += physics.G * body.mass / shells[k].first;
    for (int axis = 0; axis < 3; ++axis) momentum[axis] += body.mass * (body.velocity[axis] - frame[axis]);
    const double inner_mass = mass - outer_mass;
    if (shells.size() - k < kFewestInAGroup || !(inner_mass > 0 && depth > 0)) continue;
    const double kinetic = squared_distance(momentum, {}) / 2 * (1 / inner_mass + 1 / outer_mass);
    if (const double ratio = kinetic / (inner_mass * depth); ratio > best_ratio) {
      best_ratio = ratio;
      best_radius = shells[k].first;
    }
  }
  Particles sphere;
  for (size_t i = 0; i < bodies.size(); ++i) {
    if (radius_of(i) < best_radius) sphere.push_back(particles.get(i));
  }
  return sphere;
}

// With the true potential of `other`, which is shallower than a point's where the two overlap.
bool escapes_from(const Physics& physics, const BoundSystem& one, const BoundSystem& other) {
  Particles all = one.members;
  std::ranges::fill(all.mass, 0);
  all.append(other.members);
  const auto forces = compute_forces(physics, all);
  const double unit = force_units(physics).potential;
  double energy = kinetic_energy_of_orbit(one.mass, bulk_velocity(physics.grid, one.members), other.mass,
                                          bulk_velocity(physics.grid, other.members));
  for (size_t i = 0; i < one.members.size(); ++i) energy += one.members.mass[i] * unit * forces[i].potential;
  return energy > 0;
}

// One part has the `sphere`, and the other is what the system has besides.
std::optional<PassingPair> pair_about(const Physics& physics, const Particles& sphere, const BoundSystem& system,
                                      const Particles& sample, const RoundRunner& run) {
  BoundSystem inner = unbind(physics, sphere, std::nullopt, run);
  if (inner.members.empty()) return std::nullopt;
  BoundSystem outer = unbind(physics, without_members(system.members, inner), std::nullopt, run);
  if (outer.members.empty()) return std::nullopt;
  // In their common frame, each has lost its fastest particles.
  outer = unbind(physics, without_members(sample, inner), outer.centre, run);
  inner = unbind(physics, without_members(sample, outer), inner.centre, run);
  if (inner.members.empty() || outer.members.empty()) return std::nullopt;
  bool escapes = false;
  run(sample.size(), [&] { escapes = escapes_from(physics, inner, outer); });
  if (!escapes) return std::nullopt;
  if (inner.mass > outer.mass) return PassingPair{std::move(inner), std::move(outer)};
  return PassingPair{std::move(outer), std::move(inner)};
}

}  // namespace

Particles without_members(const Particles& particles, const BoundSystem& system) {
  const std::unordered_set<uint64_t> members(system.members.id.begin(), system.members.id.end());
  Particles rest;
  for (size_t i = 0; i < particles.size(); ++i) {
    if (!members.contains(particles.id[i])) rest.push_back(particles.get(i));
  }
  return rest;
}

std::optional<PassingPair> find_passing_pair(const Physics& physics, const BoundSystem& system, const Particles& sample,
                                             const RoundRunner& run) {
  if (system.members.empty()) return std::nullopt;
  std::vector<Vector> nuclei;
  run(system.members.size(), [&] { nuclei = nuclei_of(physics, system); });
  for (const Vector& nucleus : nuclei) {
    // The members are the slowest particles of either part, and in the whole sample debris can mislead.
    for (const Particles* particles : {&system.members, &sample}) {
      Particles sphere;
      run(particles->size(), [&] { sphere = escaping_sphere(physics, *particles, nucleus); });
      if (sphere.empty() || mass_of(sphere) >= system.mass) continue;
      if (auto pair = pair_about(physics, sphere, system, sample, run)) return pair;
    }
  }
  return std::nullopt;
}

// A particle belongs to the denser model, as in a catalogue. The host has none at first, since it would be fitted about
// the wrong centre, so the passer then gets all that it may hold.
BoundSystem with_own_nucleus(const Physics& physics, BoundSystem host, const BoundSystem& passer,
                             const RoundRunner& run) {
  const std::optional<GroupModel> of_passer = model_of(physics, passer, run);
  if (!of_passer) return host;
  const auto own_particles = [&](const std::optional<GroupModel>& of_host) {
    Particles own;
    run(host.members.size(), [&] {
      const std::vector<Body> bodies = bodies_of(physics, host.members);
      for (size_t i = 0; i < bodies.size(); ++i) {
        if (of_passer->density_at(bodies[i]) <= (of_host ? of_host->density_at(bodies[i]) : 0))
          own.push_back(host.members.get(i));
      }
    });
    return own;
  };
  const Particles undisputed = own_particles(std::nullopt);
  if (undisputed.size() == host.members.size()) return host;
  const std::optional<GroupModel> of_host = model_of(physics, unbind(physics, undisputed, std::nullopt, run), run);
  if (!of_host) return host;
  const BoundSystem own = unbind(physics, own_particles(of_host), std::nullopt, run);
  // If most of that clump is bound, it is a nucleus of the host, and only its fastest part passes.
  if (own.members.empty() || host.mass - own.mass >= passer.mass) return host;
  host.centre = own.centre;
  host.velocity = own.velocity;
  return host;
}

}  // namespace driftwell
