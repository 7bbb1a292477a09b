// Everything besides the particles that the steps of a periodic, expanding box depend on. It is plain data of a fixed
// size, like Physics, and no step reads anything from an earlier step that is not in here.
//
// Lengths are comoving. The units of length and mass are divided by h, as GADGET's are. A particle's position is an
// integer from 0 to below 2^bits, and its velocity is the momentum a^2 dx/dt, which only gravity changes.
#pragma once

#include "cosmology/periodic/periodic_gravity.h"
#include "cosmology/schedule.h"
#include "cosmology/universe.h"

namespace driftwell {

using Softenings = std::array<double, kTypes>;

struct BoxPhysics {
  // A momentum stays below this many units, so that it survives the trip through a snapshot's doubles.
  static constexpr int64_t kMomentumLimit = int64_t{1} << 50;
  static constexpr int kFewestBits = 32, kMostBits = 48;

  Universe universe;
  double side = 0;
  double mass = 0;    // Of all particles.
  double hubble = 0;  // Today's rate, in the unit of velocity over that of length.
  int bits = kFewestBits;

  // A type's softening is the lesser of the comoving length and the physical one over a. Both are 0 if it is absent.
  Softenings softening{};
  Softenings physical_softening{};
  double accuracy = 1e-3;
  double step_scale = 1;  // Multiplies the length of every step that is planned.
  uint32_t version = kPhysicsVersion;

  // The typical displacement at the start, over the side and the scale factor. See PeriodicSettings::displacement.
  double displacement_over_a = 0;
  Schedule schedule;
  double next_stride = 0;  // For the leg after the schedule's last. 0 until any forces are known.

  // The value at which the particles have exactly the density that the expansion assumes.
  double G() const;
  double position_unit() const;
  double momentum_unit() const;
  Softenings softening_at(double a) const;
  PeriodicSettings gravity_at(double a) const;

  bool operator==(const BoxPhysics&) const = default;
};

// The bits that resolve the finest softening of a box until today.
int bits_for(const BoxPhysics& physics);

// What the Layzer-Irvine equation needs to remember. No step depends on it.
struct EnergyBalance {
  double start = 0;  // The sum of the two energies at the start, each times the scale factor,
  double spent = 0;  // and what the expansion and the shrinking softening have since taken from that sum.
  double softening_counted_at = 0;  // The scale factor up to which the softening's part is counted. 0 before the start.

  bool operator==(const EnergyBalance&) const = default;
};

// A box at one step, but for its particles.
struct BoxState {
  BoxPhysics physics;
  uint64_t step = 0;
  EnergyBalance balance;

  double scale_factor() const { return physics.schedule.scale_factor(step); }
  bool operator==(const BoxState&) const = default;
};

}  // namespace driftwell
