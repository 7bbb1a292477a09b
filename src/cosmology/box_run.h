// The steps of a periodic, expanding box in one process. A step is a drift, a kick and a drift in comoving coordinates
// (Quinn et al. 1997). Each adds an integer that is odd in the direction of time, so a step can be undone exactly.
#pragma once

#include <optional>

#include "cosmology/box_physics.h"

namespace driftwell {

class BoxRun {
 public:
  // Of the middle of a step. The energies are those of the peculiar velocities and of the density contrast.
  struct Report {
    double kinetic = 0;
    double potential = 0;
    // What the Layzer-Irvine equation has failed to account for since the start, over the sizes of the two energies.
    double imbalance = 0;
    double over_advised = 0;  // The step's length, over what its own forces would have planned.
  };

  // At the start of a new box, this computes forces and completes the state. Whatever computes forces throws InputError
  // if they are so weak that floats cannot give them to the accuracy.
  BoxRun(const BoxState& state, Particles particles);

  const BoxState& state() const { return state_; }
  // In no particular order.
  const Particles& particles() const { return particles_; }

  // At the start of a new box, if the velocities follow the forces: their size over that of linear theory's growing
  // mode.
  std::optional<double> speed_over_growing_mode() const { return speed_over_growing_mode_; }

  // Takes one step, which does not pass the scale factor `stop`. Recorded steps are followed, unless they miss that.
  Report advance(double stop);
  // Undoes a step of the schedule.
  Report retreat();

  // At the present positions, in the order of `particles`. They last until the next call.
  std::span<const Force> forces();

 private:
  struct Sums;

  void start();
  Report leap(double from, double to);
  void drift(double from, double to);
  Sums kick(double a, double time);
  PeriodicGravity::Result compute_forces(const PeriodicSettings& settings, double a);
  double stride_for(double a, double sharpest) const;
  void count_softening(double a, double potential);

  BoxState state_;
  Particles particles_;
  PeriodicGravity gravity_;
  PeriodicGravity::Result field_{};
  uint64_t steps_taken_ = 0;
  std::optional<double> speed_over_growing_mode_;
};

}  // namespace driftwell
