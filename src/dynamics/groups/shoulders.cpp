#include "dynamics/groups/shoulders.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <numeric>
#include <optional>

#include "base/give_way.h"
#include "dynamics/groups/patches.h"
#include "dynamics/groups/seeds.h"
#include "dynamics/weights.h"

namespace driftwell {
namespace {

constexpr size_t kFewestBound = 70;  // A sample may have so few of a system that should have 100.
constexpr int kRefinements = 3;

// Those of the thinnest sample, which are the largest systems, come first.
std::vector<GroupModel> seeds_of_all_sizes(double G, std::vector<Body> bodies) {
  std::vector<GroupModel> seeds = find_seeds_of_many(G, bodies);
  while (bodies.size() > kMostInASeed) {
    const size_t count = bodies.size() / kThinningOfSeeds;
    for (size_t i = 0; i < count; ++i) {
      bodies[i] = bodies[kThinningOfSeeds * i + i % kThinningOfSeeds];
      bodies[i].mass *= kThinningOfSeeds;
    }
    bodies.resize(count);
    const std::vector<GroupModel> larger = find_seeds_of_many(G, bodies);
    seeds.insert(seeds.begin(), larger.begin(), larger.end());
  }
  return seeds;
}

// A heap of bodies at one place is nothing diffuse, and the search for neighbours in it would take quadratic time.
void sort_and_keep_one_at_each_place(std::vector<Body>& bodies) {
  std::ranges::stable_sort(bodies, {}, &Body::position);
  const auto coincide = [](const Body& a, const Body& b) { return a.position == b.position; };
  bodies.erase(std::unique(bodies.begin(), bodies.end(), coincide), bodies.end());
}

// Those of the sorted bodies whose x is within that reach of the centre's.
std::span<const Body> slab_about(std::span<const Body> bodies, const Vector& centre, double reach) {
  const auto x_of = [](const Body& body) { return body.position[0]; };
  return {std::ranges::lower_bound(bodies, centre[0] - reach, {}, x_of),
          std::ranges::upper_bound(bodies, centre[0] + reach, {}, x_of)};
}

bool is_known(const GroupModel& model, std::span<const Body> known) {
  return std::ranges::any_of(known, [&](const Body& centre) {
    const double distance = std::sqrt(squared_distance(centre.position, model.centre));
    return distance < model.core_radius || (distance < model.half_mass_radius && model.may_hold(centre));
  });
}

// A diffuse system has a flat core, in which its few innermost bodies would give only noise.
Vector middle_of(std::span<const Body> members, Vector centre, double radius) {
  constexpr int kMoves = 6;
  const std::vector<double> weights = weights_of(masses_of(members));
  for (int move = 0; move < kMoves; ++move) {
    const Vector from = centre;
    double total = 0;
    for (size_t i = 0; i < members.size(); ++i) {
      const double weight = weights[i] * (1 - squared_distance(members[i].position, from) / (radius * radius));
      if (!(weight > 0)) continue;
      total += weight;
      for (int axis = 0; axis < 3; ++axis) centre[axis] += weight / total * (members[i].position[axis] - centre[axis]);
    }
  }
  return centre;
}

// Centres the seed among all the bodies that it binds. Its potential deepens only once, so that it cannot grow into its
// host. Returns nothing unless they are many and round.
std::optional<GroupModel> refined(double G, std::span<const Body> bodies, const GroupModel& seed) {
  GroupModel model = seed, first;
  std::vector<Body> members;
  for (int round = 0; round < kRefinements; ++round) {
    give_way();
    members.clear();
    std::ranges::copy_if(slab_about(bodies, model.centre, model.reach), std::back_inserter(members),
                         [&](const Body& body) {
                           return squared_distance(body.position, model.centre) <= model.reach * model.reach &&
                                  model.energy_of(body) < 0;
                         });
    if (members.size() < kFewestInAGroup) return std::nullopt;
    const std::vector<double> masses = masses_of(members);
    // It is a small piece of something, which has its own seed in a thinner sample.
    if (round == 0 && std::accumulate(masses.begin(), masses.end(), 0.0) > kThinningOfSeeds * seed.mass)
      return std::nullopt;
    const Vector middle = middle_of(members, model.centre, model.half_mass_radius);
    model = shape_of(G, members, middle);
    model.centre = middle;
    if (is_flat(model, members)) return std::nullopt;
    if (round == 0) first = model;
    model.take_potential_of(first);
  }
  return members.size() >= kFewestBound ? std::optional(model) : std::nullopt;
}

std::vector<double> masses_in(const Windows& windows, std::span<const Body> bodies) {
  std::vector<double> totals;
  for (const Body& middle : windows.middles) {
    give_way();
    const std::vector<double> masses =
        windows.masses_about(middle, slab_about(bodies, middle.position, windows.radius));
    totals.push_back(std::accumulate(masses.begin(), masses.end(), 0.0));
  }
  return totals;
}

// Any of the `hosts` may be the true one. A piece of a tidal tail has nothing like it on its orbit either. But much
// more than it binds moves along with it.
bool stands_alone(std::span<const Body> bodies, const GroupModel& model, std::span<const Body> hosts) {
  constexpr double kSurroundings = 3;  // In half-mass radii and in dispersions.
  constexpr double kMostAround = 1.8;  // In its masses. Most satellites have 1, and pieces of tails have 2 to 9.
  bool is_isolated = false;
  for (const Body& host : hosts) {
    Windows windows = windows_to_compare({.centre = host.position, .velocity = host.velocity}, model);
    const double particles = effective_count(windows.masses_about(windows.middles.front(), bodies));
    if (particles <= kContrastOfAGroup.noise * kContrastOfAGroup.noise ||
        !kContrastOfAGroup.is_met(masses_in(windows, bodies), particles))
      return false;
    windows.radius = kSurroundings * model.half_mass_radius;
    windows.speed = kSurroundings * model.dispersion;
    const std::vector<double> around = masses_in(windows, bodies);
    is_isolated |= around.front() - mean_on_orbit(around) <= kMostAround * model.mass;
  }
  return is_isolated;
}

}  // namespace

std::vector<GroupModel> find_shoulders(double G, std::vector<Body> bodies, std::vector<Body> known) {
  std::erase_if(bodies, [](const Body& body) { return !(body.mass > 0); });
  sort_and_keep_one_at_each_place(bodies);
  std::vector<GroupModel> found;
  for (const GroupModel& seed : seeds_of_all_sizes(G, bodies)) {
    if (is_known(seed, known)) continue;
    const std::optional<GroupModel> model = refined(G, bodies, seed);
    if (!model || is_known(*model, known)) continue;
    if (!stands_alone(bodies, *model, known)) continue;
    known.push_back({model->centre, model->velocity});
    found.push_back(*model);
  }
  return found;
}

}  // namespace driftwell
