// Finds the particles of one slice that a cutout, a subsample or a list of IDs asks for.
#pragma once

#include "query/holder/selector.h"

namespace driftwell {

// Blocks, and throws as ServedSlice does. The result has no `part`. If the particles are too many, it has only their
// count, for which the blocks that lie wholly inside the selection need not be read.
pb::PartialResult::Picked pick_particles(const ServedSlice& slice, BlockRange range, const Selector& selector,
                                         const pb::Pick& pick);

}  // namespace driftwell
