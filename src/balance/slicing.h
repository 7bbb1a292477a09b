// Turns the owners of cells back into slices of a handy size, moving as few particles as it can.
#pragma once

#include "balance/draft.h"

namespace driftwell::balance {

// How many slices a server with this many particles should have.
size_t slices_for(double count);

// Cells that have changed owner join a neighbouring slice of their new owner, or make new slices, which have no
// backups yet. Each server also splits or merges a few slices that are far too large or too small.
void reslice(Draft& draft, SliceIds& ids);

}  // namespace driftwell::balance
