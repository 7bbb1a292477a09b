#include "dynamics/groups/seeds.h"

#include <numeric>

#include "base/give_way.h"
#include "dynamics/weights.h"

namespace driftwell {
namespace {

// So many bodies have one probe between them, which gives a system of 100 a dozen.
constexpr size_t kBodiesPerProbe = 8;
// A probe's companions are those of its neighbours in space that are nearest to it in velocity.
constexpr size_t kNeighbours = 64;
constexpr size_t kCompanions = 8;
// The binding of the companions is G M / (r u^2). It is about 0.3 in a system of 100 bodies, 0.07 in a quarter of one,
// and falls as N^(-2/3) in a larger one.
constexpr double kLeastBinding = 0.04;
constexpr double kSpeedsInAWindow = 2.5;
// A piece of an even, cold medium is bound too. It has half of its mass within 0.79 of its radius, or 0.71 in a sheet.
constexpr double kWidestHalfMass = 0.6;
constexpr size_t kMostWideTries = 100;  // Where masses span decades, half of the bodies are heavy.

using Found = PointTree::Found;

struct Probe {
  uint32_t body = 0;
  double binding = 0;
  double density = 0;        // In phase space, apart from a constant.
  double squared_speed = 0;  // Of the farthest companion.
  Vector velocity{};         // The mean of the companions.
};

Probe probe_at(double G, std::span<const Body> bodies, uint32_t body, std::span<const Found> neighbours) {
  Probe best{.body = body};
  std::array<Found, kCompanions> companions;  // Sorted, with their squared speeds.
  companions.fill({INFINITY, 0});
  for (size_t count = 1; count <= neighbours.size(); ++count) {
    const auto [squared_radius, index] = neighbours[count - 1];
    Found next{squared_distance(bodies[index].velocity, bodies[body].velocity), index};
    for (size_t k = 0; k < kCompanions && next < companions.back(); ++k) {
      if (next < companions[k]) std::swap(next, companions[k]);
    }
    if (count % (2 * kCompanions) != 0) continue;
    Probe probe{.body = body, .squared_speed = companions.back().first};
    double mass = 0;
    for (const auto& [squared_speed, i] : companions) {
      mass += bodies[i].mass;
      for (int axis = 0; axis < 3; ++axis) probe.velocity[axis] += bodies[i].velocity[axis] / kCompanions;
    }
    const double radius = std::max(std::sqrt(squared_radius), bodies[body].softening);
    probe.squared_speed = std::max(probe.squared_speed, G * mass / radius);  // So a cold clump has the binding 1.
    probe.binding = G * mass / (radius * probe.squared_speed);
    const double size = radius * std::sqrt(probe.squared_speed);
    probe.density = mass / (size * size * size);
    if (probe.binding > best.binding) best = probe;
  }
  return best;
}

// Finding a probe's neighbours is costly, and in a large system nearly all probes fail. The bodies that lie `nearby` in
// the tree's order include about half of the neighbours, so a few of them must be near and slow enough for the binding.
bool may_have_companions(double G, const Body& body, std::span<const Body> nearby) {
  double heaviest = 0;
  for (const Body& other : nearby) heaviest = std::max(heaviest, other.mass);
  const double limit = G * kCompanions * heaviest / kLeastBinding;
  size_t possible = 0;
  for (const Body& other : nearby) {
    const double squared_radius =
        std::max(squared_distance(other.position, body.position), body.softening * body.softening);
    const double squared_speed = squared_distance(other.velocity, body.velocity);
    possible += squared_radius * squared_speed * squared_speed <= limit * limit ? 1 : 0;
  }
  return possible >= kCompanions / 2;
}

std::vector<Vector> positions_of(std::span<const Body> bodies) {
  std::vector<Vector> positions(bodies.size());
  std::ranges::transform(bodies, positions.begin(), &Body::position);
  return positions;
}

// The bodies that outweigh as many typical ones of those about them as a probe has neighbours, heaviest first.
std::vector<uint32_t> find_heavy(std::span<const Body> bodies, const PointTree& tree) {
  std::vector<uint32_t> heavy;
  std::vector<double> masses(std::min(kNeighbours, bodies.size()));
  for (size_t begin = 0; begin < bodies.size(); begin += masses.size()) {
    const size_t first = std::min(begin, bodies.size() - masses.size());
    for (size_t k = 0; k < masses.size(); ++k) masses[k] = bodies[tree.point_at(first + k)].mass;
    const auto median = masses.begin() + std::ssize(masses) / 2;
    std::ranges::nth_element(masses, median);
    for (size_t place = begin; place < first + masses.size(); ++place) {
      if (bodies[tree.point_at(place)].mass > kNeighbours * *median) heavy.push_back(tree.point_at(place));
    }
  }
  std::ranges::stable_sort(heavy, std::greater(), [&](uint32_t i) { return bodies[i].mass; });
  return heavy;
}

// The stars about a black hole do not bind each other, so no probe finds them. The hole and its neighbours are a seed
// if it holds most of them, which a coarse particle that passes through a finely sampled satellite does not. Many
// neighbours are tried first, since the holes of a close pair hold their stars only together.
std::vector<GroupModel> seeds_at_heavy_bodies(double G, std::span<const Body> bodies) {
  const auto [lightest, heaviest] = std::ranges::minmax(bodies, {}, &Body::mass);
  if (heaviest.mass <= kNeighbours * lightest.mass) return {};
  const PointTree tree(positions_of(bodies));
  std::vector<GroupModel> seeds;
  std::vector<Found> nearest;
  size_t wide_tries = 0;
  for (const uint32_t heavy : find_heavy(bodies, tree)) {
    for (const size_t count : {kMostInASeed, kNeighbours}) {
      if (count == kMostInASeed && ++wide_tries > kMostWideTries) continue;
      give_way();
      tree.find_nearest(bodies[heavy].position, count, nearest);
      std::vector<Body> near;
      for (const auto& [squared_radius, i] : nearest) near.push_back(bodies[i]);
      if (!is_dominated(masses_of(near))) continue;
      remove_or_weigh_massless(near);
      std::vector<uint32_t> members(near.size());
      std::iota(members.begin(), members.end(), 0);
      std::optional<GroupModel> seed = unbind_roughly(G, near, members, bodies[heavy].position);
      if (!seed || 2 * members.size() <= near.size()) continue;
      seeds.push_back(std::move(*seed));
      break;
    }
  }
  return seeds;
}

class SeedSearch {
 public:
  SeedSearch(double G, std::span<const Body> bodies)
      : G_(G), bodies_(bodies), tree_(positions_of(bodies)), is_tried_(bodies.size()) {}

  std::vector<GroupModel> run() {
    std::vector<Probe> probes;
    std::vector<Body> in_order(bodies_.size());
    for (size_t place = 0; place < bodies_.size(); ++place) in_order[place] = bodies_[tree_.point_at(place)];
    const size_t nearby = std::min(kNeighbours, bodies_.size());
    for (size_t place = 0; place < bodies_.size(); place += kBodiesPerProbe) {
      give_way();
      const size_t first = std::min(place - std::min(place, nearby / 2), bodies_.size() - nearby);
      if (!may_have_companions(G_, in_order[place], std::span(in_order).subspan(first, nearby))) continue;
      const uint32_t body = tree_.point_at(place);
      tree_.find_nearest(bodies_[body].position, kNeighbours, nearest_);
      if (const Probe probe = probe_at(G_, bodies_, body, nearest_); probe.binding >= kLeastBinding)
        probes.push_back(probe);
    }
    std::ranges::stable_sort(probes, std::greater(), &Probe::density);
    std::vector<GroupModel> seeds;
    for (const Probe& probe : probes) {
      if (is_tried_[probe.body]) continue;
      if (std::optional<GroupModel> seed = seed_at(probe)) seeds.push_back(std::move(*seed));
    }
    return seeds;
  }

 private:
  // Those of the nearest bodies that move with the probe.
  std::vector<uint32_t> window_about(const Probe& probe, size_t count) {
    tree_.find_nearest(bodies_[probe.body].position, count, nearest_);
    std::vector<uint32_t> window;
    for (const auto& [squared_radius, i] : nearest_) {
      const double squared_speed = squared_distance(bodies_[i].velocity, probe.velocity);
      if (squared_speed <= kSpeedsInAWindow * kSpeedsInAWindow * probe.squared_speed) window.push_back(i);
    }
    return window;
  }

  // Unbinds ever more of the probe's neighbours. The fewest that suffice are least likely to take in another system.
  std::optional<GroupModel> seed_at(const Probe& probe) {
    const Vector& place = bodies_[probe.body].position;
    for (size_t count = kNeighbours; count <= kMostInASeed; count *= 2) {
      std::vector<uint32_t> members = window_about(probe, count);
      const double radius = count < bodies_.size() ? std::sqrt(nearest_.back().first) : INFINITY;
      if (count == kNeighbours) {
        for (const uint32_t i : std::span(members).first(std::min(members.size(), kFewestInAGroup)))
          is_tried_[i] = true;
      }
      std::optional<GroupModel> seed = unbind_roughly(G_, bodies_, members, place);
      if (!seed) continue;
      const bool is_concentrated = seed->half_mass_radius <= kWidestHalfMass * radius;
      if (is_concentrated || count == kNeighbours) {
        for (const uint32_t i : members) is_tried_[i] = true;
      }
      if (is_concentrated) return seed;
    }
    return std::nullopt;
  }

  const double G_;
  const std::span<const Body> bodies_;
  const PointTree tree_;
  std::vector<bool> is_tried_;
  std::vector<Found> nearest_;
};

}  // namespace

std::vector<GroupModel> find_seeds_of_many(double G, std::span<const Body> bodies) {
  return G > 0 ? SeedSearch(G, bodies).run() : std::vector<GroupModel>();
}

std::vector<GroupModel> find_seeds(double G, std::vector<Body> bodies) {
  if (!(G > 0) || bodies.empty()) return {};
  const std::vector<GroupModel> at_heavy_bodies = seeds_at_heavy_bodies(G, bodies);
  std::erase_if(bodies, [](const Body& body) { return !(body.mass > 0); });
  std::vector<GroupModel> seeds = find_seeds_of_many(G, bodies);
  seeds.insert(seeds.end(), at_heavy_bodies.begin(), at_heavy_bodies.end());
  return seeds;
}

}  // namespace driftwell
