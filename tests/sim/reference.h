// The run as one process computes it, with no cluster and no faults.
#pragma once

#include <vector>

#include "dynamics/leapfrog.h"

namespace driftwell::sim {

class Reference {
 public:
  struct Result {
    Tally tally;
    Conserved conserved;
  };

  Reference(const Physics& physics, const Particles& initial)
      : physics_(physics), stepper_(physics, initial), results_{{tally(initial), {}}} {}

  Result at(uint64_t step) {
    while (results_.size() <= step) {
      SliceStepper::Finished finished;
      for (uint32_t substep = 0; substep < physics_.substeps; ++substep) {
        stepper_.depart(Cuts({Key{}}), 0);
        const std::vector<Force> forces = compute_forces(physics_, stepper_.particles());
        finished = stepper_.finish(forces, SliceStepper::Record::change, {}, forces.size());
        stepper_.forget(0);
      }
      results_.push_back({finished.tally, finished.diagnostics.result(physics_)});
    }
    return results_[step];
  }

  // The world after so many steps, computed afresh.
  static Particles particles_after(const Physics& physics, const Particles& initial, uint64_t steps) {
    Reference reference(physics, initial);
    reference.at(steps);
    return reference.stepper_.particles();
  }

 private:
  Physics physics_;
  SliceStepper stepper_;
  std::vector<Result> results_;
};

}  // namespace driftwell::sim
