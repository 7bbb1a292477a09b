// Where to cut the curve so that the servers finish together, and whether that is worth the move.
#pragma once

#include <vector>

#include "balance/partition/partition.h"

namespace driftwell::balance {

// Moves the domains' starts, ends old loans, and assigns the bins accordingly. It does so only if the steps to come
// repay it, or if it must: to keep a server within its limits, or to give an idle one work. Returns whether it did.
bool resize_domains(Draft& draft, Partition& partition);

// The domain's server, or kNobody if that has left or may own nothing.
WorkerIndex worker_of(const Domain& domain, const Draft& draft);

// The first bin of each domain, and then the number of bins.
std::vector<size_t> bounds_of(const std::vector<Domain>& domains, const Draft& draft);

}  // namespace driftwell::balance
