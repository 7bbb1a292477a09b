// The gravity of one slice at particles that may lie anywhere. The slices' parts add up to the whole field.
#pragma once

#include "gravity/force_pass.h"
#include "proto/query_tasks.pb.h"
#include "query/holder/sums.h"

namespace driftwell {

// The direct methods have this many moments for each target: the acceleration, then the potential.
constexpr size_t kFieldTerms = 4;

// DIRECT_AT_MID_STEP sums at the positions of half a step later, where the next step's forces are found.
// With DIRECT, every pair enters the moments as a term of its own, so their total
// does not depend on the slices. TREE_POTENTIAL uses the run's own method and accuracy, and has one moment for each
// target, in the units of a Force. Throws DataError.
Sums field_of_slice(const Physics& physics, Particles slice, const pb::FieldAt& task);

// Reads the sums of tree potentials. The accelerations are left at zero.
std::vector<Force> tree_potentials(const Sums& sums);

}  // namespace driftwell
