#include "dynamics/unbinding.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "gravity/force_pass.h"

namespace driftwell {
namespace {

constexpr size_t kMinParticles = 20;  // Halo finders usually drop smaller groups as noise.
// The frame is that of this fraction of the particles. Their mean velocity has a few percent of their dispersion as
// noise.
constexpr double kCoreFraction = 0.05;

}  // namespace

// The particles count equally, so that a few heavy halo particles do not outweigh the stars that mark the centre.
void Unbinding::find_frame(const std::vector<double>& potentials) {
  std::vector<size_t> order(remaining_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) { return potentials[i]; });
  order.resize(std::max(kMinParticles, static_cast<size_t>(kCoreFraction * static_cast<double>(order.size()))));
  for (int axis = 0; axis < 3; ++axis) {
    double position = 0, velocity = 0;
    for (const size_t i : order) {
      position += physics_.grid.position(axis, remaining_.position[axis][i]);
      velocity += physics_.grid.velocity(remaining_.velocity[axis][i]);
    }
    centre_[axis] = position / static_cast<double>(order.size());
    velocity_[axis] = velocity / static_cast<double>(order.size());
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
  std::vector<double> potentials;
  for (const Force& force : compute_forces(physics_, remaining_)) potentials.push_back(unit * force.potential);
  find_frame(potentials);

  Particles bound;
  for (size_t i = 0; i < remaining_.size(); ++i) {
    double energy = potentials[i];
    for (int axis = 0; axis < 3; ++axis) {
      const double speed = physics_.grid.velocity(remaining_.velocity[axis][i]) - velocity_[axis];
      energy += speed * speed / 2;
    }
    if (energy < 0) bound.push_back(remaining_.get(i));
  }
  finished_ = bound.size() == remaining_.size();
  remaining_ = std::move(bound);
}

}  // namespace driftwell
