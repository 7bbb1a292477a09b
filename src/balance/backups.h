// Chooses who follows each slice.
#pragma once

#include <random>

#include "balance/draft.h"

namespace driftwell::balance {

// Gives every slice as many backups as it needs, on different machines. In falling order of importance, a backup
// is not leaving, has disk space, is in another lab than the other holders, is not too slow, follows no other slice of
// the same owner, has its fair share of following, and is a server that the owner exchanges slices with already.
void complete_backups(Draft& draft, std::mt19937_64& random);

// The same, and then replaces backups by much better ones, a few slices for each server at a time.
void improve_backups(Draft& draft, std::mt19937_64& random);

}  // namespace driftwell::balance
