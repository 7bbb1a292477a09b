// Everything besides the particles that a step depends on.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "world/external_potential.h"
#include "world/particles.h"

namespace driftwell {

// The physics version rises whenever an input would give other bits. New runs get the newest. A run keeps its version,
// and this program computes each one from the oldest to the newest with the bits that it always had.
constexpr uint32_t kOldestPhysicsVersion = 4;
constexpr uint32_t kPhysicsVersion = 13;

// Throws InputError if this program cannot compute that version.
void require_physics_version(uint32_t version);

using Vector = std::array<double, 3>;

constexpr uint32_t kMaxSubsteps = 10'000;
constexpr uint32_t kMaxHoleSubsteps = 64;
constexpr uint32_t kFirstVersionWithHoleSubsteps = 10;
constexpr uint8_t kBlackHoleType = 5;

enum class Kernel : uint8_t { spline, plummer };

// When a black hole with substeps feels the particles near it. Only the first conserves momentum, but on a pool it
// takes an exchange between all servers in each substep.
enum class HoleRecoil : uint8_t { always, once };

// Maps integers to the user's units: value = origin + (integer - centre) * unit.
struct Grid {
  // A third of the way along each axis, so that a compact system does not straddle the largest cells of the tree.
  static constexpr int64_t kPositionCentre = 0x1555555555555555;

  std::array<double, 3> position_origin{};
  double position_unit = 1;
  double velocity_unit = 1;  // Velocities have no origin and no centre.
  double mass_scale = 1;     // A power of two near the total mass, which keeps forces in the range of a float.

  double position(int axis, int64_t integer) const {
    // The distance from the centre may need all 64 bits besides its sign. Written so that it needs no branch.
    const int64_t below = integer < kPositionCentre ? -1 : 0;
    const uint64_t distance = ((static_cast<uint64_t>(integer) - kPositionCentre) ^ below) - below;
    return position_origin[axis] + static_cast<double>(distance) * static_cast<double>(below | 1) * position_unit;
  }
  double velocity(int64_t integer) const { return static_cast<double>(integer) * velocity_unit; }
  bool operator==(const Grid&) const = default;
};

// The numbers of the physics that a grid is chosen for: |dt|, G, the greatest speed that the external potentials can
// give, and each type's softening.
using GridBasis = std::array<double, kTypes + 3>;

struct Physics {
  std::array<double, kTypes> softening{};  // Plummer-equivalent, in the user's units; 0 for a type that is absent.
  double dt = 0;                           // Negative runs time backward.
  double G = 1;
  Kernel kernel = Kernel::spline;
  double accuracy = 1e-3;  // The median relative force error not to exceed.
  ExternalPotentials external;
  Grid grid;
  uint32_t version = kPhysicsVersion;
  // A step is this many leapfrog steps of `dt`. Only whole steps are numbered, stored and committed.
  uint32_t substeps = 1;
  // Black holes pull their neighbours this many times in each leapfrog step: see dynamics/black_holes.h.
  uint32_t hole_substeps = 1;
  HoleRecoil hole_recoil = HoleRecoil::always;
  // Set if the grid was chosen for other physics, and has been kept through a restart or a branch. No step depends on
  // it.
  std::optional<GridBasis> grid_basis;
  // Driftwell chose `dt`, so the run pauses if that becomes too coarse. No step depends on this either.
  bool guards_dt = false;

  bool has_hole_substeps() const { return hole_substeps > 1; }
  Physics without_hole_substeps() const {
    Physics plain = *this;
    plain.hole_substeps = 1;
    return plain;
  }

  // How much later than step 0 a step is.
  double time_since_start(uint64_t step) const { return static_cast<double>(step) * substeps * dt; }
  bool operator==(const Physics&) const = default;
};

}  // namespace driftwell
