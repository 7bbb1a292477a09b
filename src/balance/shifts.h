// Mends domains: sends cells that lie in one server's seat, but that another owns, back by way of the cuts.
#pragma once

#include "balance/draft.h"

namespace driftwell::balance {

// Runs of cells go whole or not at all, so that this never makes more stretches. A server takes a few in a step.
void shift_home(Draft& draft);

// Moves the same share of every run of cells that is away from home. Each server's load then lies between what it was
// and what it will be.
void shift_share_home(Draft& draft, double share);

}  // namespace driftwell::balance
