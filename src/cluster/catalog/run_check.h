// The rule that every run is what its signed orders say, and that every replay follows from its run. These functions
// throw DataError.
#pragma once

#include "cluster/catalog/check_basis.h"

namespace driftwell {

void require_ordered_runs(const CheckBasis& past, const pb::ClusterConfig& next);
// The runs' sequence decides which is meant by a query or a command that names none.
void require_same_sequence(const CheckBasis& past, const pb::ClusterConfig& next);
// For a run that is not hidden.
void require_ordered_run(const CheckBasis& past, const pb::Run& run);
// `replayed` is the run that a replay recomputes, or an empty one.
void require_ordered_settings(const CheckBasis& past, const pb::Run& run, const pb::Run& replayed);

}  // namespace driftwell
