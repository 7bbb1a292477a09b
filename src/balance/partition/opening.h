// The cuts and owners with which an epoch opens. Neither function completes the backups or makes a relay tree.
#pragma once

#include <vector>

#include "balance/partition/partition.h"

namespace driftwell::balance {

struct Opening {
  Plan plan;
  std::vector<double> counts;                       // Of each slice.
  std::map<SliceId, std::vector<ServerId>> unable;  // See FoundSlice.
  Plan former_plan;  // The same slices with the owners that they had, even those that have left.
  Basis basis = Basis::guessed;
  bool continues = false;  // Most of the slices are those of the previous plan.
};

// The particles for each worker. If they do not fit, all limits are overstepped alike.
std::vector<double> fair_counts(const Draft& draft, double count);

// Shares out `count` particles, of which `sample` is a sorted random sample, in proportion to speed.
Opening divide_sample(const Draft& draft, const std::vector<Key>& sample, uint64_t count, SliceIds& ids);

// Keeps the found slices and their holders. Each stays with its owner in `previous` if it can, and otherwise goes to
// the holder that would finish first. `previous` may be of a later step, or empty. A slice that it does not know goes
// to the holder that also holds its neighbours, which was most likely its owner.
Opening adopt_found(const Draft& draft, const std::vector<FoundSlice>& found, const Plan& previous);

// Gives each slice back to its owner in `observed`, which has it in memory, if that server is a holder and may own it.
// This undoes the loans and returns that were planned for the steps that have been given up.
void keep_owners(const Draft& draft, const Plan& observed, Plan& plan);

}  // namespace driftwell::balance
