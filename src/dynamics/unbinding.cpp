#include "dynamics/unbinding.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "gravity/force_pass.h"

namespace driftwell {
namespace {

constexpr size_t kMinParticles = 20;  // Halo finders usually drop smaller groups as noise.
// The median velocity of this many of the deepest particles is a first estimate of the frame.
constexpr size_t kSeedParticles = 31;
// The frame is that of this fraction of the bound particles. Their mean velocity has a few percent of their dispersion
// as noise.
constexpr double kCoreFraction = 0.05;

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

// Most of the particles may be a tidal stream or a host's halo, so a fixed fraction of them all would reach beyond a
// small remnant. The particles count equally, so that a few heavy halo particles do not outweigh the stars that mark
// the centre.
void Unbinding::find_frame() {
  std::vector<size_t> core(remaining_.size());
  std::iota(core.begin(), core.end(), 0);
  std::ranges::stable_sort(core, {}, [&](size_t i) { return potentials_[i]; });
  const Vector estimate = median_velocity(std::span(core).first(std::min(kSeedParticles, core.size())));
  const auto bound =
      std::stable_partition(core.begin(), core.end(), [&](size_t i) { return is_bound(i, estimate); }) - core.begin();
  core.resize(std::max(kMinParticles, static_cast<size_t>(kCoreFraction * static_cast<double>(bound))));
  for (int axis = 0; axis < 3; ++axis) {
    double position = 0, velocity = 0;
    for (const size_t i : core) {
      position += physics_.grid.position(axis, remaining_.position[axis][i]);
      velocity += physics_.grid.velocity(remaining_.velocity[axis][i]);
    }
    centre_[axis] = position / static_cast<double>(core.size());
    velocity_[axis] = velocity / static_cast<double>(core.size());
  }
}

void Unbinding::run_round() {
  if (remaining_.size() < kMinParticles) {
    remaining_ = {};
    centre_ = velocity_ = {NAN, NAN, NAN};
    finished_ = true;
    return;
  }
  const double unit = force_units(physics_).potential;
  potentials_.clear();
  for (const Force& force : compute_forces(physics_, remaining_)) potentials_.push_back(unit * force.potential);
  mass_ = std::accumulate(remaining_.mass.begin(), remaining_.mass.end(), 0.0);
  if (!deepest_) deepest_ = remaining_.get(std::ranges::min_element(potentials_) - potentials_.begin());
  find_frame();

  Particles bound;
  for (size_t i = 0; i < remaining_.size(); ++i) {
    if (is_bound(i, velocity_)) bound.push_back(remaining_.get(i));
  }
  finished_ = bound.size() == remaining_.size();
  remaining_ = std::move(bound);
}

}  // namespace driftwell
