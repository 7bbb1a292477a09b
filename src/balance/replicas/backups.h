// The fourth stage: chooses the backups of each slice.
#pragma once

#include <random>

#include "balance/draft.h"

namespace driftwell::balance {

enum class Replace {
  unsafe_backups,  // Only those that are over their limits, or in the same lab as another holder.
  poor_backups,    // Also any for which there is a much better one, a few for each server at a time.
};

// Gives every slice as many backups as it needs, on different machines. In falling order of importance, a backup is not
// leaving or full, is in another lab than the other holders, is within its limit, and has neither a slow CPU nor a slow
// disk. Beyond that, a lender backs up what it has lent, servers back up particles in proportion to their lasting
// speed, an owner's slices have different backups, each backup could take its slice over without being very late, and
// servers keep the partners that they have.
void place_backups(Draft& draft, Replace replace, std::mt19937_64& random);

}  // namespace driftwell::balance
