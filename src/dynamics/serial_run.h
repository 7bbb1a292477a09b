// A whole simulation in one process: the same steps as a pool takes, with one slice and nobody to talk to.
#pragma once

#include <memory>
#include <span>

#include "dynamics/black_hole_follower.h"

namespace driftwell {

class SerialRun {
 public:
  SerialRun(const Physics& physics, Particles particles);

  // In no particular order, but always the same one.
  const Particles& particles() const { return stepper_.particles(); }

  // A leapfrog step is these three in turn. They are apart so that the caller can time them. Both drifts throw
  // OffGridError.
  void drift();
  // The tree's, at the present positions. Lasts until the next call of anything but `kick_and_drift`.
  std::span<const Force> compute_forces();
  // How many of those may miss the accuracy.
  uint64_t doubtful_forces() const { return pass_->doubtful_forces(0).size(); }
  // Their work, in the units of `ForcePass::profile`.
  double cost_of_forces() const { return pass_->cost_so_far(); }
  SliceStepper::Finished kick_and_drift();

 private:
  void find_paths(BlackHoleFollower::Part part);

  Physics physics_;
  std::shared_ptr<const Decomposition> decomposition_;
  SliceStepper stepper_;
  Gravity gravity_;
  std::unique_ptr<ForcePass> pass_;
  BlackHoleFollower black_holes_;
  bool is_first_step_ = true;
};

}  // namespace driftwell
