// The forces in a periodic cube, whose mean density is subtracted. docs/internals/boxes.md explains the method.
// They depend on the positions, masses and settings alone: not on earlier forces, the order of the particles, the
// threads or the CPU.
#pragma once

#include <memory>
#include <span>

#include "gravity/force_pass.h"

namespace driftwell {

struct PeriodicSettings {
  // Only its softening, accuracy, version and grid count. The kernel is the spline.
  Physics physics;
  int bits = 0;  // The box spans the integers from 0 to below 2^bits.
  // A guess at the typical acceleration over 4 pi G times the mean density, as a share of the box's side. In the linear
  // regime, that is how far particles have moved. A bad guess costs time, and no accuracy.
  double displacement = 0;
};

// The spline of the widest softening must end within this share of the box's side.
constexpr double kWidestSplineInBox = 0.5;

class PeriodicGravity {
 public:
  struct Result {
    std::span<const Force> forces;    // In the order of the particles, and the units of `force_units`.
    std::span<const uint32_t> order;  // The particles' indices, with neighbours near each other.
    // Where pulls cancel, floats allow no finer accuracy than this. If the settings ask for one, there are no forces.
    double finest_accuracy = 0;
  };

  PeriodicGravity();
  ~PeriodicGravity();

  // Some particle must have mass. The result lasts until the next call.
  Result compute(const PeriodicSettings& settings, const Particles& particles);
  // What `settings.displacement` should have been, from a sample of the forces.
  double measure_displacement(const PeriodicSettings& settings, const Particles& particles);

 private:
  struct Memory;
  class Pass;
  std::unique_ptr<Memory> memory_;
};

}  // namespace driftwell
