// The cost of a range of the curve, in pieces for the balancer.
#pragma once

#include <span>
#include <vector>

#include "gravity/exchange/buckets.h"

namespace driftwell::fmm {

// For `domain.ranges()[range]`, given the cost of each bucket. Pieces have about equal cost, and start between buckets
// unless the range is smaller than one.
std::vector<Piece> profile_range(const Domain& domain, const Buckets& buckets, std::span<const double> costs,
                                 size_t range, size_t pieces);

}  // namespace driftwell::fmm
