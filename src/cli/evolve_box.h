// `driftwell evolve` for a periodic, expanding box.
#pragma once

#include "cli/evolve_options.h"

namespace driftwell {

void evolve_box(const EvolveOptions& options);

}  // namespace driftwell
