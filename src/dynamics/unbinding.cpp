#include "dynamics/unbinding.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "dynamics/neighbours.h"
#include "dynamics/passing_clumps.h"
#include "dynamics/weights.h"
#include "gravity/force_pass.h"

namespace driftwell {
namespace {

constexpr size_t kMinParticles = 20;  // Halo finders usually drop smaller groups as noise.
// The median velocity of this many of the deepest particles is a first estimate of the frame.
constexpr size_t kSeedParticles = 31;
// The frame is the mean velocity of at least this many, if so many are bound. A noisier one wears a small remnant away.
constexpr size_t kFewestForVelocity = 100;
// Several equally deep clumps keep the frame moving, so the search for passing ones cannot wait until it has settled.
constexpr int kRoundsBetweenSearches = 15;

// The first particles of an order, with their weights.
struct Core {
  std::vector<size_t> members;
  std::vector<double> weights;

  template <class Value>
  Vector mean(const Value& value_of) const {
    const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
    Vector mean{};
    for (size_t k = 0; k < members.size(); ++k) {
      for (int axis = 0; axis < 3; ++axis) mean[axis] += weights[k] / total * value_of(members[k], axis);
    }
    return mean;
  }
};

// Some of `order` must have mass.
Core core_of(const Particles& particles, std::vector<size_t> order, size_t fewest) {
  std::vector<double> masses;
  for (const size_t i : order) masses.push_back(particles.mass[i]);
  const bool has_heavy_centre = is_dominated(masses);
  if (has_heavy_centre) {
    // A heavy body is not deep in the potential, which is mostly its own.
    const double light = std::ranges::max(masses) / static_cast<double>(kMinParticles);
    std::stable_partition(order.begin(), order.end(), [&](size_t i) { return particles.mass[i] > light; });
    std::stable_partition(masses.begin(), masses.end(), [&](double mass) { return mass > light; });
  }
  std::vector<double> weights = weights_of(masses);
  order.resize(size_of_core(weights, fewest));
  weights = weights_in_core(std::span(has_heavy_centre ? masses : weights).first(order.size()));
  return {std::move(order), std::move(weights)};
}

// The core may lie in several nuclei, and its mean in the empty space between them. This keeps the part that is about
// as near to its first particle as a core of that size would be.
Core first_nucleus_of(const Grid& grid, const Particles& particles, const Core& core) {
  constexpr double kReachInRadii = 2;
  const auto has_weight = [](double weight) { return weight > 0; };
  const size_t first = core.members[std::ranges::find_if(core.weights, has_weight) - core.weights.begin()];
  const Vector origin = position_of(grid, particles, first);
  const auto squared_radius = [&](size_t i) { return squared_distance(position_of(grid, particles, i), origin); };
  std::vector<double> squared_radii(particles.size());
  for (size_t i = 0; i < particles.size(); ++i) squared_radii[i] = squared_radius(i);
  const auto last = squared_radii.begin() + std::ssize(core.members) - 1;
  std::ranges::nth_element(squared_radii, last);
  Core nucleus;
  for (size_t k = 0; k < core.members.size(); ++k) {
    if (squared_radius(core.members[k]) > kReachInRadii * kReachInRadii * *last) continue;
    nucleus.members.push_back(core.members[k]);
    nucleus.weights.push_back(core.weights[k]);
  }
  return nucleus;
}

}  // namespace

// A particle orbits the others with its reduced mass. That matters only for a black hole that outweighs its stars.
// A body with all the mass lies in no potential, but it is what holds its tracers.
bool Unbinding::is_bound(size_t i, const Vector& frame) const {
  if (mass_ > 0 && remaining_.mass[i] == mass_) return true;
  double kinetic = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double speed = physics_.grid.velocity(remaining_.velocity[axis][i]) - frame[axis];
    kinetic += speed * speed / 2;
  }
  return potentials_[i] < 0 && kinetic * (1 - remaining_.mass[i] / mass_) < -potentials_[i];
}

Vector Unbinding::median_velocity(std::span<const size_t> some) const {
  Vector median{};
  for (int axis = 0; axis < 3; ++axis) {
    std::vector<int64_t> values;
    for (const size_t i : some) values.push_back(remaining_.velocity[axis][i]);
    std::ranges::sort(values);
    median[axis] = physics_.grid.velocity(values[values.size() / 2]);
  }
  return median;
}

std::vector<size_t> Unbinding::innermost_first() const {
  std::vector<std::pair<double, size_t>> keyed(remaining_.size());
  for (size_t i = 0; i < keyed.size(); ++i) {
    keyed[i] = {anchor_ ? squared_distance(position_of(physics_.grid, remaining_, i), *anchor_) : potentials_[i], i};
  }
  std::ranges::sort(keyed);
  std::vector<size_t> order(keyed.size());
  std::ranges::transform(keyed, order.begin(), [](const auto& one) { return one.second; });
  return order;
}

// Most of the particles may be a tidal stream or a host's halo, so a fixed fraction of them all would reach beyond a
// small remnant.
void Unbinding::find_frame() {
  std::vector<size_t> order = innermost_first();
  const Vector estimate = median_velocity(std::span(order).first(std::min(kSeedParticles, order.size())));
  const auto bound = std::stable_partition(order.begin(), order.end(), [&](size_t i) { return is_bound(i, estimate); });
  const auto massive = std::ranges::find_if(order, [&](size_t i) { return remaining_.mass[i] > 0; });
  if (massive == order.end()) return;  // Nothing is bound, in any frame.
  order.erase(std::max({bound, order.begin() + kMinParticles, massive + 1}), order.end());

  const Grid& grid = physics_.grid;
  const auto position = [&](size_t i, int axis) { return grid.position(axis, remaining_.position[axis][i]); };
  const auto velocity = [&](size_t i, int axis) { return grid.velocity(remaining_.velocity[axis][i]); };
  const Core wider_core = core_of(remaining_, order, kFewestForVelocity);
  frame_ = wider_core.mean(velocity);
  velocity_ = first_nucleus_of(grid, remaining_, wider_core).mean(velocity);
  centre_ = first_nucleus_of(grid, remaining_, core_of(remaining_, order, kMinParticles)).mean(position);
}

Particles Unbinding::bound_particles() const {
  Particles bound;
  for (size_t i = 0; i < remaining_.size(); ++i) {
    if (is_bound(i, frame_)) bound.push_back(remaining_.get(i));
  }
  return bound;
}

void Unbinding::run_round() {
  if (remaining_.size() >= kMinParticles) {
    const double unit = force_units(physics_).potential;
    potentials_.clear();
    for (const Force& force : compute_forces(physics_, remaining_)) potentials_.push_back(unit * force.potential);
    mass_ = std::accumulate(remaining_.mass.begin(), remaining_.mass.end(), 0.0);
    find_frame();
    Particles bound = bound_particles();
    const bool is_slow = ++rounds_ % kRoundsBetweenSearches == 0 && !bound.empty();
    if (is_slow || (bound.size() == remaining_.size() && bound.size() != count_when_searched_)) {
      const std::vector<size_t> order = innermost_first();
      const size_t inner = *std::ranges::find_if(order, [&](size_t i) { return remaining_.mass[i] > 0; });
      Particles kept = without_passing_clumps(physics_, remaining_, inner);
      if (kept.size() < remaining_.size()) bound = std::move(kept);
      count_when_searched_ = remaining_.size();
    }
    if (bound.size() == remaining_.size()) {
      finished_ = !anchor_;
      anchor_.reset();
    }
    remaining_ = std::move(bound);
  }
  if (remaining_.size() < kMinParticles) {
    remaining_ = {};
    centre_ = velocity_ = {NAN, NAN, NAN};
    finished_ = true;
  }
}

}  // namespace driftwell
