// Turns the assignees of bins into slices of a handy size, moving as few particles as it can.
#pragma once

#include "balance/draft.h"

namespace driftwell::balance {

// Whether each server also splits or merges one slice that is far too large or too small.
enum class Tidying { off, on };

// Bins that change owner join a neighbouring slice of their new owner, or make new slices, which have no backups yet.
void reslice(Draft& draft, SliceIds& ids, Tidying tidying);

}  // namespace driftwell::balance
