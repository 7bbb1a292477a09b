// The gravity of one slice at particles that may lie anywhere. The slices' parts add up to the whole field.
#pragma once

#include <functional>

#include "gravity/force_pass.h"
#include "query/holder/cached_slice.h"
#include "query/holder/sums.h"

namespace driftwell {

// A direct sum has this many moments for each target: the acceleration, then the potential.
constexpr size_t kFieldTerms = 4;

// Sums directly, at the positions of half a step later, where the next step's forces are found. Calls `carry_on` now
// and then, which may throw.
void add_direct_field(const Physics& physics, const CachedSlice& slice, const Particles& targets, Sums& sums,
                      const std::function<void()>& carry_on);

// With the run's own method and accuracy, into a word for each target.
void add_tree_potential(const Physics& physics, const CachedSlice& slice, const Particles& targets, Sums& sums);
// Reads those words. The accelerations are left at zero.
std::vector<Force> tree_potentials(const Physics& physics, const Sums& sums);

}  // namespace driftwell
