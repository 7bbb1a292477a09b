#include "dynamics/groups/group_model.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numbers>
#include <numeric>
#include <tuple>
#include <utility>

#include "base/give_way.h"
#include "dynamics/portable_math.h"
#include "dynamics/weights.h"

namespace driftwell {
namespace {

constexpr double kDepthMargin = 1.3;  // The true potential is seldom deeper than the spherical one by more.
constexpr double kReachInRadii = 2.5;
// The frame is that of the innermost members, as in dynamics/unbinding.h.
constexpr size_t kFewestForCentre = 20;
constexpr size_t kFewestForVelocity = 100;
constexpr size_t kFewestInABin = 6;
constexpr int kMaxRounds = 10;
constexpr double kSettledWithin = 0.006;

using Keyed = std::pair<double, uint32_t>;

// A fit spends much of its time here, and this comparison has no branch to mispredict.
void sort_by_key(std::vector<Keyed>& keyed) {
  boost::sort::pdqsort_branchless(keyed.begin(), keyed.end(), [](const Keyed& a, const Keyed& b) {
    return a.first == b.first ? a.second < b.second : a.first < b.first;
  });
}

// Within 7% of the spline's potential, and exact at 0 and far out.
double softened_inverse(double radius, double softening) {
  const double a = radius * radius, b = softening * softening;
  return 1 / std::sqrt(std::sqrt(a * a + b * b));
}

std::vector<Keyed> by_radius(std::span<const Body> bodies, std::span<const uint32_t> members, const Vector& centre) {
  std::vector<Keyed> keyed;
  keyed.reserve(members.size());
  for (const uint32_t i : members) keyed.emplace_back(std::sqrt(squared_distance(bodies[i].position, centre)), i);
  sort_by_key(keyed);
  return keyed;
}

std::vector<double> masses_of(std::span<const Body> bodies, std::span<const Keyed> some) {
  std::vector<double> masses(some.size());
  std::ranges::transform(some, masses.begin(), [&](const Keyed& one) { return bodies[one.second].mass; });
  return masses;
}

// `weights` begins with those of `some`.
Vector mean_of(std::span<const Body> bodies, std::span<const Keyed> some, std::span<const double> weights,
               Vector Body::*field) {
  const std::vector<double> in_core = weights_in_core(weights.first(some.size()));
  Vector sum{};
  double total = 0;
  for (size_t k = 0; k < some.size(); ++k) {
    total += in_core[k];
    for (int axis = 0; axis < 3; ++axis) sum[axis] += in_core[k] * (bodies[some[k].second].*field)[axis];
  }
  for (double& component : sum) component /= total;
  return sum;
}

void tabulate_potential(double G, std::span<const Body> bodies, std::span<const Keyed> shells, GroupModel& group) {
  constexpr double kRadiusRatio = 1.15;
  double softening = 0;
  for (const auto& [radius, i] : shells) softening += bodies[i].softening * bodies[i].mass / group.mass;
  double within = group.mass, of_outer_shells = 0;
  const auto add = [&](double radius) {
    group.radii.push_back(radius);
    group.potentials.push_back(-G * (std::max(within, 0.0) * softened_inverse(radius, softening) + of_outer_shells));
  };
  for (size_t k = shells.size(); k-- > 0;) {
    const auto [radius, i] = shells[k];
    if (group.radii.empty()) add(std::max(radius, softening));
    if (radius * kRadiusRatio < group.radii.back() && radius > softening / 4) add(radius);
    if (within >= group.mass / 2) group.half_mass_radius = radius;
    within -= bodies[i].mass;
    of_outer_shells += bodies[i].mass * softened_inverse(radius, softening);
  }
  add(0);
  std::ranges::reverse(group.radii);
  std::ranges::reverse(group.potentials);
}

// All but the densities. The potential is taken about `centre`, and the new centre is a step toward the densest place.
GroupModel shape_of(double G, std::span<const Body> bodies, std::span<const uint32_t> members, const Vector& centre) {
  give_way();
  const std::vector<Keyed> shells = by_radius(bodies, members, centre);
  const std::vector<double> masses = masses_of(bodies, shells), weights = weights_of(masses);
  const std::span core = std::span(shells).first(size_of_core(weights, kFewestForCentre));
  const std::span wider_core = std::span(shells).first(size_of_core(weights, kFewestForVelocity));
  const bool has_heavy_centre = is_dominated(masses);
  // Heavy bodies that orbit each other within most of their stars are one centre.
  const std::span inner_half = std::span(shells).first(std::max(wider_core.size(), shells.size() / 2));
  const auto mean = [&](std::span<const Keyed> some, Vector Body::*field) {
    return has_heavy_centre ? mean_of(bodies, inner_half, masses, field) : mean_of(bodies, some, weights, field);
  };
  GroupModel group{.centre = mean(core, &Body::position),
                   .velocity = mean(wider_core, &Body::velocity),
                   .mass = std::accumulate(masses.begin(), masses.end(), 0.0),
                   .core_radius = core.back().first};
  double squares = 0, weight = 0;
  for (size_t k = 0; k < wider_core.size(); ++k) {
    squares += weights[k] * squared_distance(bodies[wider_core[k].second].velocity, group.velocity);
    weight += weights[k];
  }
  group.dispersion = std::sqrt(squares / weight);
  tabulate_potential(G, bodies, shells, group);
  // A heavy centre has half of the mass by itself, which says nothing of the system's size.
  if (has_heavy_centre) group.half_mass_radius = shells[shells.size() / 2].first;
  group.reach = kReachInRadii * group.radii.back();
  return group;
}

// A centre that moves to the mean of its core comes to rest in any clump of a disc, and the true nucleus would then
// become a group by itself. A wider sphere leads past such a clump. This returns its goal, if that is clearly denser.
std::optional<Vector> denser_place_near(std::span<const Body> bodies, std::span<const uint32_t> members,
                                        const GroupModel& group) {
  constexpr double kClearlyDenser = 1.2;
  constexpr int kMoves = 4;
  std::vector<double> masses(members.size());
  std::ranges::transform(members, masses.begin(), [&](uint32_t i) { return bodies[i].mass; });
  if (is_dominated(masses)) return std::nullopt;
  const std::vector<double> weights = weights_of(masses);
  // The weight in a sphere, and its mean place.
  const auto weigh = [&](const Vector& centre, double radius) {
    std::pair<double, Vector> inside(0, centre);
    for (size_t k = 0; k < members.size(); ++k) {
      const Vector& position = bodies[members[k]].position;
      if (squared_distance(position, centre) > radius * radius) continue;
      inside.first += weights[k];
      for (int axis = 0; axis < 3; ++axis)
        inside.second[axis] += weights[k] / inside.first * (position[axis] - inside.second[axis]);
    }
    return inside;
  };
  Vector place = group.centre;
  for (const double cores : {2.0, 1.4, 1.0}) {
    for (int move = 0; move < kMoves; ++move) place = weigh(place, cores * group.core_radius).second;
  }
  if (weigh(place, group.core_radius).first > kClearlyDenser * weigh(group.centre, group.core_radius).first)
    return place;
  return std::nullopt;
}

// The volume of phase space within `reach` in which the energy is at most this.
double volume_below(const GroupModel& group, double energy, double reach) {
  constexpr double kRadiusRatio = 1.05, kFirstInCores = 0.01;
  constexpr double kBall = 4 * std::numbers::pi / 3;
  double volume = 0, inner = 0, outer = kFirstInCores * group.radii[1];
  while (inner < reach) {
    const double squared_speed = 2 * (energy - group.potential_at((inner + outer) / 2));
    if (squared_speed <= 0) break;
    volume +=
        kBall * (outer * outer * outer - inner * inner * inner) * kBall * squared_speed * std::sqrt(squared_speed);
    inner = outer;
    outer = std::min(outer * kRadiusRatio, reach);
  }
  return volume;
}

// The most likely density of the group among these bodies, which fill that volume. It solves
// sum(mass / (density + background)) = volume, and is 0 if the background explains them all.
double likeliest_density(std::span<const Body> bodies, std::span<const double> background, std::span<const Keyed> bin,
                         double volume) {
  constexpr int kBisections = 8;
  double low = 0, high = 0;
  for (const auto& [energy, i] : bin) high += bodies[i].mass / volume;
  for (int round = 0; round < kBisections; ++round) {
    const double middle = (low + high) / 2;
    double filled = 0;
    for (const auto& [energy, i] : bin) filled += bodies[i].mass / (middle + background[i]);
    (filled > volume ? low : high) = middle;
  }
  return low;
}

// Where the bins of these bodies end. The density falls steeply at both ends, so the bins are narrowest there. They are
// filled by weight, or a rival's many light particles would leave no room in one for any of the group's own.
std::vector<size_t> ends_of_bins(std::span<const double> masses) {
  constexpr size_t kBins = 24, kGrowth = 3;
  const std::vector<double> weights = weights_of(masses);
  const double effective = effective_count(weights);
  const double unit = std::accumulate(weights.begin(), weights.end(), 0.0) / effective;
  const auto units = static_cast<size_t>(std::llround(effective));
  std::vector<size_t> ends;
  double filled = 0;
  for (size_t begin = 0, end = 0; end < weights.size();) {
    const size_t left = units - begin, fewest = begin == 0 ? kFewestInAGroup : kFewestInABin;
    const size_t count = std::max(fewest, std::min({begin / kGrowth, left / kGrowth, units / kBins}));
    begin += count;
    const size_t least_end = left < count + kFewestInABin / 2 ? weights.size() : end + fewest;
    while (end < weights.size() && (end < least_end || filled + 0.5 < static_cast<double>(begin)))
      filled += weights[end++] / unit;
    ends.push_back(end);
  }
  return ends;
}

// `bound` is sorted by energy.
void tabulate_densities(std::span<const Body> bodies, std::span<const double> background, std::span<const Keyed> bound,
                        double reach, GroupModel& group) {
  constexpr double kLeastVolume = 1e-200;
  group.energies.clear();
  group.densities.clear();
  if (bound.empty()) return;
  double volume_before = 0;
  size_t begin = 0;
  for (const size_t end : ends_of_bins(masses_of(bodies, bound))) {
    const std::span bin = bound.subspan(begin, end - begin);
    const double volume = volume_below(group, bin.back().first, reach);
    group.energies.push_back(bin.back().first);
    const double density = likeliest_density(bodies, background, bin, std::max(volume - volume_before, kLeastVolume));
    // The group ends where it has next to nothing. Beyond that, some bins would be denser than the background by
    // chance.
    const auto own = std::ranges::count_if(bin, [&](const Keyed& one) { return density > background[one.second]; });
    group.densities.push_back(std::cmp_greater_equal(own, kFewestInABin / 2) ? density : 0);
    if (group.densities.back() == 0) break;
    volume_before = volume;
    begin = end;
  }
}

double density_of_energy(const GroupModel& group, double energy) {
  if (group.energies.empty()) return 0;
  return group
      .densities[std::lower_bound(group.energies.begin(), group.energies.end() - 1, energy) - group.energies.begin()];
}

// Where a group is densest, it also gets the rivals' particles that happen to be there. So it gives up as much of its
// least bound mass. `bound` is sorted by energy.
double find_edge(std::span<const Body> bodies, std::span<const double> background, std::span<const double> strongest,
                 std::span<const Keyed> bound, const GroupModel& group) {
  double expected = 0;
  for (const auto& [energy, i] : bound) {
    const double density = density_of_energy(group, energy);
    if (density > 0) expected += bodies[i].mass * density / (density + background[i]);
  }
  double taken = 0;
  for (const auto& [energy, i] : bound) {
    if (density_of_energy(group, energy) > strongest[i]) taken += bodies[i].mass;
    if (taken > (1 + kSettledWithin) * expected) return energy;
  }
  return INFINITY;
}

// The density with which it competes for the body.
double claim_of(const GroupModel& group, const Body& body) {
  if (!group.may_hold(body)) return 0;
  const double energy = group.energy_of(body);
  return energy <= group.edge ? density_of_energy(group, energy) : 0;
}

double claim_of_ancestors(const Contender& contender, const Body& earlier) {
  double claim = 0;
  for (const GroupModel& ancestor : contender.ancestors) claim = std::max(claim, claim_of(ancestor, earlier));
  return claim;
}

bool is_satellite(std::span<const Contender> contenders, const GroupModel& group) {
  return std::ranges::any_of(contenders, [&](const Contender& other) {
    return other.model.mass > group.mass && other.model.may_hold({group.centre, group.velocity});
  });
}

}  // namespace

std::vector<Body> bodies_of(const Physics& physics, const Particles& particles) {
  std::vector<Body> bodies(particles.size());
  for (size_t i = 0; i < bodies.size(); ++i) {
    bodies[i] = {position_of(physics.grid, particles, i), {}, particles.mass[i], physics.softening[particles.type[i]]};
    for (int axis = 0; axis < 3; ++axis) bodies[i].velocity[axis] = physics.grid.velocity(particles.velocity[axis][i]);
  }
  return bodies;
}

std::vector<double> masses_of(std::span<const Body> bodies) {
  std::vector<double> masses(bodies.size());
  std::ranges::transform(bodies, masses.begin(), &Body::mass);
  return masses;
}

void remove_or_weigh_massless(std::vector<Body>& bodies) {
  constexpr double kNegligible = 1e-18;
  const std::vector<double> masses = masses_of(bodies);
  const double least = is_dominated(masses) ? kNegligible * std::ranges::max(masses) : 0;
  for (Body& body : bodies) body.mass = std::max(body.mass, least);
  std::erase_if(bodies, [](const Body& body) { return !(body.mass > 0); });
}

double GroupModel::potential_at(double radius) const {
  if (!(radius < radii.back())) return potentials.back() * radii.back() / radius;
  const size_t outer = std::upper_bound(radii.begin() + 1, radii.end() - 1, radius) - radii.begin();
  const double share = (radius - radii[outer - 1]) / (radii[outer] - radii[outer - 1]);
  return potentials[outer - 1] + share * (potentials[outer] - potentials[outer - 1]);
}

double GroupModel::energy_of(const Body& body) const {
  return squared_distance(body.velocity, velocity) / 2 +
         potential_at(std::sqrt(squared_distance(body.position, centre)));
}

bool GroupModel::may_hold(const Body& body) const {
  const double squared_radius = squared_distance(body.position, centre);
  const Vector of_whole{velocity[0] + drift[0], velocity[1] + drift[1], velocity[2] + drift[2]};
  const double kinetic =
      std::min(squared_distance(body.velocity, velocity), squared_distance(body.velocity, of_whole)) / 2;
  return squared_radius <= reach * reach && kinetic < -kDepthMargin * potentials.front() &&
         kinetic < -kDepthMargin * potential_at(std::max(std::sqrt(squared_radius) - heavy_radius, 0.0));
}

double GroupModel::density_at(const Body& body) const {
  return may_hold(body) ? density_of_energy(*this, energy_of(body)) : 0;
}

double GroupModel::top_speed() const {
  return std::sqrt(-2 * kDepthMargin * potentials.front()) + std::sqrt(squared_distance(drift, {}));
}

bool GroupModel::overlaps(const GroupModel& other) const {
  return std::sqrt(squared_distance(centre, other.centre)) < reach + other.reach &&
         std::sqrt(squared_distance(velocity, other.velocity)) < top_speed() + other.top_speed();
}

bool GroupModel::coincides_with(const GroupModel& other) const {
  constexpr double kOfTheLarger = 0.25;
  const auto is_within = [](const Vector& a, const Vector& b, double one, double another) {
    return std::sqrt(squared_distance(a, b)) <= std::min(one, another) + kOfTheLarger * std::max(one, another);
  };
  return is_within(centre, other.centre, core_radius, other.core_radius) &&
         is_within(velocity, other.velocity, dispersion, other.dispersion);
}

bool GroupModel::is_compact_part_of(const GroupModel& other) const {
  constexpr double kLikeAPoint = 0.9;   // At the edge of its core, a Plummer sphere has 0.4 of a point's potential.
  constexpr double kCompactCore = 0.1;  // Of the other's. Two models of one galaxy differ by less.
  if (!(other.mass > mass) || !other.may_hold({centre, velocity})) return false;
  const double distance = std::sqrt(squared_distance(centre, other.centre));
  if (distance < half_mass_radius)
    return potential_at(core_radius) * core_radius < kLikeAPoint * potentials.back() * radii.back();
  // A satellite that is still compact as a whole has taken little. Its model keeps the host's from sliding onto it.
  const bool has_spread = half_mass_radius > kCompactCore * other.half_mass_radius;
  return has_spread && distance > other.core_radius && core_radius < kCompactCore * other.core_radius;
}

void GroupModel::take_potential_of(const GroupModel& other, double factor) {
  reach = other.reach;
  radii = other.radii;
  potentials = other.potentials;
  for (double& potential : potentials) potential *= factor;
}

std::optional<size_t> owner_among(std::span<const Contender> contenders, const Body& body, const Body* earlier) {
  const size_t nobody = contenders.size();
  size_t densest = nobody, keeper = nobody, possible_keepers = 0;
  double highest = 0;
  std::pair best_claims(0.0, 0.0);  // Then, and now, since two groups may share an ancestor.
  for (size_t index = 0; index < contenders.size(); ++index) {
    const Contender& one = contenders[index];
    if (!one.model.may_hold(body)) continue;
    if (!one.ancestors.empty()) ++possible_keepers;
    const std::pair claims(earlier ? claim_of_ancestors(one, *earlier) : 0, claim_of(one.model, body));
    if (claims.first > 0 && claims > best_claims) std::tie(best_claims, keeper) = std::pair(claims, index);
    if (claims.second > highest) std::tie(highest, densest) = std::pair(claims.second, index);
  }
  if (possible_keepers == 0 || (densest != nobody && contenders[densest].ancestors.empty())) return densest;
  const bool may_capture = densest != nobody && !is_satellite(contenders, contenders[densest].model);
  if (may_capture && possible_keepers == 1) return densest;
  if (!earlier) return std::nullopt;
  if (keeper != nobody) return keeper;
  const auto had_it = [&](const Contender& one) { return claim_of_ancestors(one, *earlier) > 0; };
  return may_capture || std::ranges::none_of(contenders, had_it) ? densest : nobody;
}

const GroupModel* host_around(std::span<const GroupModel> others, const GroupModel& group) {
  const Body centre{group.centre, group.velocity};
  const GroupModel* host = nullptr;
  double highest = 0;
  for (const GroupModel& other : others) {
    const bool holds_it = other.mass > group.mass && other.energy_of(centre) < 0 &&
                          std::sqrt(squared_distance(group.centre, other.centre)) <= other.radii.back();
    if (!holds_it || other.density_at(centre) <= highest) continue;
    host = &other;
    highest = other.density_at(centre);
  }
  return host;
}

const GroupModel* host_among(std::span<const GroupModel> others, const GroupModel& group) {
  const GroupModel* host = host_around(others, group);
  if (host) return host;
  double strongest_tide = 0;
  for (const GroupModel& other : others) {
    if (!(other.mass > group.mass)) continue;
    const double distance = std::sqrt(squared_distance(group.centre, other.centre));
    // The two orbit each other with their reduced mass.
    const double kinetic = squared_distance(group.velocity, other.velocity) / 2 / (1 + group.mass / other.mass);
    const double tide = other.mass / (distance * distance * distance);
    if (kinetic + other.potential_at(distance) >= 0 || tide <= strongest_tide) continue;
    host = &other;
    strongest_tide = tide;
  }
  return host;
}

Body turned_about(const GroupModel& host, const GroupModel& group, double turns) {
  const auto cross = [](const Vector& a, const Vector& b) {
    return Vector{a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]};
  };
  const auto minus = [](const Vector& a, const Vector& b) { return Vector{a[0] - b[0], a[1] - b[1], a[2] - b[2]}; };
  const Vector spin = cross(minus(group.centre, host.centre), minus(group.velocity, host.velocity));
  const double size = std::sqrt(squared_distance(spin, {}));
  const portable::Direction angle = portable::direction(turns);
  const auto turn = [&](const Vector& point, Vector origin) {
    const Vector offset = minus(point, origin), ahead = cross(spin, offset);
    for (int axis = 0; axis < 3; ++axis)
      origin[axis] += angle.cos * offset[axis] + (size > 0 ? angle.sin * ahead[axis] / size : 0);
    return origin;
  };
  return {turn(group.centre, host.centre), turn(group.velocity, host.velocity)};
}

GroupModel shape_of(double G, std::span<const Body> bodies, const Vector& centre) {
  std::vector<uint32_t> all(bodies.size());
  std::iota(all.begin(), all.end(), 0);
  return shape_of(G, bodies, all, centre);
}

double radius_of_heavy_bodies(std::span<const Body> bodies, const Vector& centre) {
  constexpr double kLeastShare = 0.1;  // Of the heaviest. The margin of depth covers lighter ones.
  const std::vector<double> masses = masses_of(bodies);
  if (!is_dominated(masses)) return 0;
  const double least = kLeastShare * std::ranges::max(masses);
  double squared_radius = 0;
  for (const Body& body : bodies) {
    if (body.mass >= least) squared_radius = std::max(squared_radius, squared_distance(body.position, centre));
  }
  return std::sqrt(squared_radius);
}

void sharpen_frame(std::span<const Body> members, GroupModel& group) {
  constexpr int kMoves = 12;
  constexpr double kFewestToGain = 4.0 * kFewestForVelocity;
  for (int move = 0; move < kMoves; ++move) {
    give_way();
    std::vector<Keyed> core;
    for (uint32_t i = 0; i < members.size(); ++i) {
      const double squared_radius = squared_distance(members[i].position, group.centre);
      if (squared_radius <= group.core_radius * group.core_radius) core.emplace_back(squared_radius, i);
    }
    const std::vector<double> masses = masses_of(members, core);
    if (effective_count(weights_in_core(masses)) < kFewestToGain) return;
    group.centre = mean_of(members, core, masses, &Body::position);
    group.velocity = mean_of(members, core, masses, &Body::velocity);
  }
}

std::optional<GroupModel> unbind_roughly(double G, std::span<const Body> bodies, std::vector<uint32_t>& members,
                                         Vector centre) {
  constexpr int kRoundsToCentre = 3;
  for (int round = 1; members.size() >= kFewestInAGroup; ++round) {
    GroupModel group = shape_of(G, bodies, members, centre);
    centre = group.centre;
    if (round < kRoundsToCentre) continue;
    const size_t removed = std::erase_if(members, [&](uint32_t i) { return group.energy_of(bodies[i]) >= 0; });
    if (removed <= members.size() / 64 && members.size() >= kFewestInAGroup) return group;
  }
  return std::nullopt;
}

std::optional<GroupModel> fit_group(double G, std::vector<Body> bodies, GroupModel group,
                                    std::span<const GroupModel> rivals) {
  remove_or_weigh_massless(bodies);
  std::vector<double> background(bodies.size()), strongest(bodies.size());
  for (const GroupModel& rival : rivals) {
    give_way();
    for (size_t i = 0; i < bodies.size(); ++i) {
      const double density = rival.density_at(bodies[i]);
      background[i] += density;
      strongest[i] = std::max(strongest[i], density);
    }
  }
  const double reach = group.reach;
  for (int round = 0; round < kMaxRounds; ++round) {
    std::vector<Keyed> bound;
    for (uint32_t i = 0; i < bodies.size(); ++i) {
      if (const double energy = group.energy_of(bodies[i]); energy < 0) bound.emplace_back(energy, i);
    }
    sort_by_key(bound);
    tabulate_densities(bodies, background, bound, reach, group);
    std::vector<uint32_t> members;
    for (const auto& [energy, i] : bound) {
      if (density_of_energy(group, energy) > strongest[i]) members.push_back(i);
    }
    if (members.size() < kFewestInAGroup) return std::nullopt;
    GroupModel next = shape_of(G, bodies, members, group.centre);
    if (const auto denser = denser_place_near(bodies, members, next)) next = shape_of(G, bodies, members, *denser);
    const bool has_settled =
        std::abs(next.mass - group.mass) <= kSettledWithin * group.mass &&
        std::sqrt(squared_distance(next.centre, group.centre)) <= 10 * kSettledWithin * next.core_radius;
    if ((has_settled && round > 0) || round == kMaxRounds - 1) {
      group.edge = find_edge(bodies, background, strongest, bound, group);
      break;
    }
    group = std::move(next);
  }
  return group;
}

}  // namespace driftwell
