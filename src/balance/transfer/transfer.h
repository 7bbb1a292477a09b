// The third stage: brings bins to their assignees by the cheapest way, and within a budget for the step.
//
//  - A backup of a slice can become its owner at once, because it holds the particles already.
//  - A lent slice is copied to its next owner in the background, and changes owner two steps later.
//  - Otherwise the cuts move. That sends each particle twice while the step waits, so it is limited by the budget.
#pragma once

#include "balance/transfer/slicing.h"

namespace driftwell::balance {

// Makes only the changes of the first kind. This is all that the first plan of an epoch may do.
void promote_backups(Draft& draft);

// Leaves the bins that are on their way to another domain with their owners, as far as those may keep them. Returns
// whether there were any.
bool put_off_moves(Draft& draft);

// Whether the budget grows to as much as the latest server is late.
enum class Haste { off, on };

// Afterwards every bin is assigned to the owner of its slice, and new slices have no backups yet. Returns whether the
// budget was enough for all cuts to move the whole way.
bool transfer(Draft& draft, SliceIds& ids, Tidying tidying, Haste haste);

}  // namespace driftwell::balance
