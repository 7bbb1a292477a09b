// The rule that a run goes only by a signed order, and comes back only by another. These functions throw DataError.
#pragma once

#include "cluster/catalog/check_basis.h"

namespace driftwell {

void require_ordered_deletions(const CheckBasis& past, const pb::ClusterConfig& next);
// For a run that would be added to the committed configuration.
void require_not_deleted(const CheckBasis& past, const pb::Run& run);

}  // namespace driftwell
