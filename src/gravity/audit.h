// Samples of a server's force work that another server can repeat, to catch hardware that computes wrongly. A sample is
// the tree as far as the walk for some buckets opens it, and a checksum of the forces that were found in them.
// The auditor works out the moments of the opened cells. Misfits (remote_cells.h) are listed at the end with the
// moments that the walk has used, since those are another server's work.
#pragma once

#include <span>

#include "gravity/exchange/remote_cells.h"
#include "gravity/walk/walk.h"

namespace driftwell::fmm {

// For these branch nodes of the tree, in rising order, whose walk must have finished. `replaced` has the walk's own
// result for each slot whose force a direct sum has since replaced.
Bytes make_audit_sample(const Rules& rules, const TopTree& top, std::span<const uint32_t> branch_nodes,
                        std::span<const Force> forces, std::span<const Witness> replaced, const Misfits& misfits);

}  // namespace driftwell::fmm
