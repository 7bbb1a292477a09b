// Moves of cells to the servers in whose seats they lie, by way of the cuts.
#pragma once

#include "balance/draft.h"

namespace driftwell::balance {

// Sends home the same fraction of every run of cells that is away. Each load is then a blend of the present one and
// the seat's, so no server is later on the way than it was at the start. The fraction is large if the pool is badly
// balanced, and small if it is only untidy.
void shift_home(Draft& draft);

}  // namespace driftwell::balance
