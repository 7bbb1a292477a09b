// Substeps for the pull of black holes (Physics::hole_substeps). Each hole's force is split by distance, as in SyMBA
// (Duncan, Levison and Lee 1998). The far part goes into a step's one kick. The near part ends at a few softening
// lengths, and acts in small leapfrog steps within the two drifts, as does the holes' whole pull on each other.
//
// The tree takes the holes for tracers, and they feel the other particles only at the kick, by a direct sum. So their
// paths during a drift depend on the holes alone, and every server works them out for itself. All of this gives the
// same bits on any split and any CPU, and is exactly reversible.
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

// Stops at one too many.
Particles black_holes_among(const Particles& particles);

// The way that all the world's black holes take during one drift.
class BlackHolePaths {
 public:
  enum class Half : uint8_t { before_kick, after_kick };

  // `start` is in the order of the IDs.
  BlackHolePaths(const Physics& physics, Particles start, Half half);

  const Particles& start() const { return start_; }
  const Particles& end() const { return end_; }

  // Call this right after Motion::drift, or Motion::advance to the end of a step. Those of the particles that pass near
  // a hole are taken back, and through the substeps instead.
  Motion::Offender deflect(Particles& particles, size_t begin, size_t end, Direction direction) const;

 private:
  using Positions = std::array<std::vector<int64_t>, 3>;

  template <class HolesAt>
  Motion::Offender take_substeps(Particles& particles, Direction direction, const HolesAt& holes_at) const;
  Motion::Offender kick(Particles& particles, const Positions& holes, double share_of_step) const;
  Indices near_after_drift(const Particles& particles, size_t begin, size_t end, Direction direction) const;

  Physics physics_;
  Half half_;
  Particles start_;
  Particles end_;
  std::vector<Positions> stops_;  // At each small kick, from the middle of the step outward.
  double range_ = 0;              // In grid steps: a hole reaches no further from either end of its path.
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
