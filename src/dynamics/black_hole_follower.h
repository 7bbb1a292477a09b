// Takes one server's slices past the black holes, from step to step. Each drift needs the holes' paths, and the servers
// may have to pool what they know to find them: where the holes are, and how they recoil in each substep.
#pragma once

#include <optional>

#include "dynamics/leapfrog.h"

namespace driftwell {

class BlackHoleFollower {
 public:
  // What this server has to tell all others next. Once there is nothing, its slices have the paths for their next
  // drift. All servers tell equally often.
  using Part = std::optional<Bytes>;
  // These must not change until they have their paths.
  using Slices = std::vector<SliceStepper*>;

  // Before SliceStepper::depart. A census is needed unless all servers have followed the last leapfrog step.
  Part begin_step(const Physics& physics, Slices slices, bool takes_census);
  // Takes every server's last part. Throws DataError or OffGridError.
  Part hear(std::span<const Bytes> parts);

  // In mid-step, for the holes' kick.
  BlackHoleStep& step() { return *step_; }
  const BlackHoleStep& step() const { return *step_; }

  // After that kick, and before SliceStepper::finish, which then takes `forces`.
  Part end_step(Slices slices, const ForcePass& pass);
  std::span<const Force> forces(size_t slice) const { return forces_[slice]; }

 private:
  Part next_part();
  void gather_neighbours(const BlackHolePaths& paths);

  Physics physics_;
  Slices slices_;
  std::optional<BlackHoleStep> step_;  // The one that is under way, or else the last. None during a census.
  std::vector<std::vector<Force>> forces_;

  // Copies of the particles near the holes go through a drift ahead of the slices, one stop for each part.
  std::vector<Particles> neighbours_;
  double range_ = 0;  // They were gathered for paths of up to this range.
  size_t stops_passed_ = 0;
};

}  // namespace driftwell
