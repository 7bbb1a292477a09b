#include "dynamics/unbinding.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "dynamics/neighbours.h"
#include "dynamics/passing_clumps.h"
#include "gravity/force_pass.h"

namespace driftwell {
namespace {

constexpr size_t kMinParticles = 20;  // Halo finders usually drop smaller groups as noise.
// The median velocity of this many of the deepest particles is a first estimate of the frame.
constexpr size_t kSeedParticles = 31;
// The frame is that of this fraction of the bound particles. Their mean velocity has a few percent of their dispersion
// as noise.
constexpr double kCoreFraction = 0.05;
// But its velocity is that of at least this many, if so many are bound. A noisier frame wears a small remnant away.
constexpr size_t kFewestForVelocity = 100;
// Several equally deep clumps keep the frame moving, so the search for passing ones cannot wait until it has settled.
constexpr int kRoundsBetweenSearches = 15;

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
// small remnant. The particles count equally, so that a few heavy halo particles do not outweigh the stars that mark
// the centre.
void Unbinding::find_frame() {
  std::vector<size_t> core = innermost_first();
  const Vector estimate = median_velocity(std::span(core).first(std::min(kSeedParticles, core.size())));
  const auto bound =
      std::stable_partition(core.begin(), core.end(), [&](size_t i) { return is_bound(i, estimate); }) - core.begin();
  const size_t for_centre = std::max(kMinParticles, static_cast<size_t>(kCoreFraction * static_cast<double>(bound)));
  const size_t for_velocity = std::max(for_centre, std::min(kFewestForVelocity, static_cast<size_t>(bound)));
  for (int axis = 0; axis < 3; ++axis) {
    double position = 0, velocity = 0;
    for (size_t k = 0; k < for_centre; ++k)
      position += physics_.grid.position(axis, remaining_.position[axis][core[k]]);
    for (size_t k = 0; k < for_velocity; ++k) velocity += physics_.grid.velocity(remaining_.velocity[axis][core[k]]);
    centre_[axis] = position / static_cast<double>(for_centre);
    velocity_[axis] = velocity / static_cast<double>(for_velocity);
  }
}

Particles Unbinding::bound_particles() const {
  Particles bound;
  for (size_t i = 0; i < remaining_.size(); ++i) {
    if (is_bound(i, velocity_)) bound.push_back(remaining_.get(i));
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
