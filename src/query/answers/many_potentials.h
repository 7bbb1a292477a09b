// The potentials of more particles than fit in memory, batch by batch, at a cost that grows about as fast as their
// number. Each particle goes only to the holders of the slices near it, and the outlines of all others act on it here.
#pragma once

#include <vector>

#include "gravity/force_pass.h"
#include "query/answers/step_reader.h"
#include "query/holder/slice_outline.h"

namespace driftwell {

// Its constructor and methods block, and throw as those of the reader do.
class ManyPotentials {
 public:
  explicit ManyPotentials(StepReader& reader);

  // The targets are particles of the step. The accelerations are left at zero.
  std::vector<Force> at(const Particles& targets);

 private:
  using Group = std::span<const uint32_t>;  // The places of some targets that lie together.

  // Adds the potentials of the far slices, and returns the places of the others in `slices_`.
  std::vector<size_t> add_far_slices(const Particles& targets, Group group, std::span<double> potentials) const;

  StepReader& reader_;
  std::vector<SliceId> slices_;
  std::vector<SliceOutline> outlines_;
};

}  // namespace driftwell
