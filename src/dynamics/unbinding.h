// Finds the part of a set of particles that its own gravity holds together, such as what is left of a satellite.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "world/physics.h"

namespace driftwell {

// Each round computes the potential of the remaining particles alone, with the run's own method. It then removes those
// with positive energy in the frame of the bound particles that lie deepest in that potential. If none goes, it
// removes the clumps that only pass by. The result has the same bits on every machine, provided that the particles come
// in the same order.
class Unbinding {
 public:
  // Debris or a host may lie deeper than the system that is wanted. With an `anchor`, the frame is that of the
  // particles nearest to it, until all that is not bound in that frame has gone.
  Unbinding(const Physics& physics, Particles particles, const std::optional<Vector>& anchor = std::nullopt)
      : physics_(physics), remaining_(std::move(particles)), anchor_(anchor) {}

  // Costs about one force calculation. Call it until `finished`.
  void run_round();
  // The last round removed nothing, or left too few particles to be a system. In that case none remain.
  bool finished() const { return finished_; }

  const Particles& remaining() const { return remaining_; }
  // The mean position and velocity of the particles of the deepest nucleus. Both are NaN if none remain.
  const Vector& centre() const { return centre_; }
  const Vector& velocity() const { return velocity_; }

 private:
  bool is_bound(size_t i, const Vector& frame) const;
  Vector median_velocity(std::span<const size_t> some) const;
  std::vector<size_t> innermost_first() const;
  void find_frame();
  Particles bound_particles() const;

  Physics physics_;
  Particles remaining_;
  std::vector<double> potentials_;  // During a round, of the remaining particles.
  double mass_ = 0;                 // Likewise.
  std::optional<Vector> anchor_;
  Vector frame_{};  // The mean velocity of the deepest particles, in whichever nuclei they lie.
  Vector centre_{};
  Vector velocity_{};
  size_t count_when_searched_ = 0;  // How many remained at the last search for passing clumps.
  int rounds_ = 0;
  bool finished_ = false;
};

}  // namespace driftwell
