// Substeps for the pull of black holes (Physics::hole_substeps). Each hole's force is split by distance, as in SyMBA
// (Duncan, Levison and Lee 1998). The far part goes into a step's one kick. The near part ends at a few softening
// lengths, and acts in small leapfrog steps within the two drifts, as does the holes' whole pull on each other.
//
// The tree takes the holes for tracers, and they feel the other particles by direct sums, to which each server adds its
// part. With HoleRecoil::always the near part acts on the holes in every substep too. With HoleRecoil::once they feel
// all of it at the kick, so their paths during a drift depend on the holes alone. All of this gives the same bits on
// any split and any CPU, and is exactly reversible.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "dynamics/motion.h"
#include "dynamics/reproducible_sum.h"

namespace driftwell {

// Every particle meets each of them twice in a step, and every change stores them all.
constexpr size_t kMaxBlackHoles = 32;
std::string too_many_black_holes();  // The message.

// In grid steps. Beyond this distance, a hole's whole pull is in a step's one kick.
double reach_of_substeps(const Physics& physics);
// Whether a particle stays beyond that reach for a whole step, given it and the holes at either end of the step.
// Otherwise the change of its velocity is the sum of many kicks at different places.
bool gets_one_kick(const Physics& physics, const Particle& particle, const Particles& holes);

// Stops at one too many.
Particles black_holes_among(const Particles& particles);

// The way that all the world's black holes take during one drift. A stop is the moment of one small kick, and
// stops are numbered in the order of the run.
class BlackHolePaths {
 public:
  enum class Half : uint8_t { before_kick, after_kick };

  // The change of each hole's velocity along each axis that its neighbours cause at one stop, in units of the grid.
  using Recoil = std::vector<double>;

  // `start` is in the order of the IDs. `recoils` are those of the first stops.
  BlackHolePaths(const Physics& physics, Particles start, Half half, std::vector<Recoil> recoils = {});

  const Particles& start() const { return start_; }
  const Particles& end() const { return end_; }
  const std::vector<Recoil>& recoils() const { return recoils_; }
  double range() const { return range_; }

  // Otherwise the paths hold only up to the first stop that lacks its recoil, and the next four functions find that.
  bool is_complete() const;
  // Copies of all that may pass near paths of this range. They get the kick of `forces` first, unless that is empty.
  Particles neighbours_at_first_stop(const Particles& particles, size_t begin, size_t end,
                                     std::span<const Force> forces, double range) const;
  void pass_stop(Particles& neighbours, size_t stop) const;  // Takes them to the next one.
  Bytes near_pulls_of(std::span<const Particles* const> neighbours) const;
  // Takes such pulls, which together cover the world. Throws DataError.
  BlackHolePaths with_next_recoil(std::span<const Bytes> pulls) const;

  // Call this right after Motion::drift, or Motion::advance to the end of a step. Those of the particles that pass near
  // a hole are taken back, and through the substeps instead.
  Motion::Offender deflect(Particles& particles, size_t begin, size_t end, Direction direction) const;
  // For particles at the end of this drift: the greatest acceleration over softening that any had at its stops, in the
  // user's units. It is divided by the square of the number of substeps, so that it advises a whole step.
  double sharpness_behind(const Particles& particles, size_t begin, size_t end) const;

 private:
  using Positions = std::array<std::vector<int64_t>, 3>;

  double time_of(size_t stop) const;
  double share_of_step_at(size_t stop) const;
  double kick_scale_at(size_t stop) const;
  template <class AtStop>
  Motion::Offender take_substeps(Particles& particles, Direction direction, const AtStop& at_stop) const;
  // Of one block, along each axis and in units of the velocity grid.
  auto kicks_at(const Particles& particles, size_t first, size_t count, size_t stop, Direction direction) const;
  Motion::Offender kick(Particles& particles, size_t stop, Direction direction) const;

  Physics physics_;
  Half half_;
  Particles start_;
  Particles end_;
  std::vector<Recoil> recoils_;
  std::vector<Positions> stops_;
  double range_ = 0;  // In grid steps: a hole reaches no further from either end of its path.
};

// Null in a run without hole substeps.
using SharedPaths = std::shared_ptr<const BlackHolePaths>;

// What a change stores, so that its slice replays alone.
struct StepPaths {
  SharedPaths before_kick;
  SharedPaths after_kick;

  // Both take no bytes for a run without hole substeps. `decode` throws DataError.
  Bytes encode() const;
  static StepPaths decode(const Physics& physics, ByteView bytes);
};

// One leapfrog step of the black holes. Each server has its own, and all are equal.
class BlackHoleStep {
 public:
  // Takes all the world's holes, in any order. Throws OffGridError, which stops the run, if there are too many.
  BlackHoleStep(const Physics& physics, const Particles& holes);

  // The second is there once `kick` has been called.
  const StepPaths& paths() const { return paths_; }
  const BlackHolePaths& next_drift() const { return *(paths_.after_kick ? paths_.after_kick : paths_.before_kick); }
  void recoil(std::span<const Bytes> pulls);  // See BlackHolePaths::with_next_recoil.
  const Particles& holes_afterwards() const { return paths_.after_kick->end(); }

  // In mid-step: how these particles pull the holes, as a part for `kick`.
  Bytes pulls_of(std::span<const Particles* const> slices) const;
  // Takes parts that together cover the world. Throws DataError.
  void kick(std::span<const Bytes> pulls);

  // After `kick`: the forces for SliceStepper::finish, given those from the tree.
  void complete_forces(const Particles& particles, std::span<const Force> from_tree, std::vector<Force>& forces) const;

 private:
  Physics physics_;
  StepPaths paths_;
  std::vector<Force> forces_;  // On the holes.
};

}  // namespace driftwell
