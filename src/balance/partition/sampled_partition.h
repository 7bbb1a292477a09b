// Planning for matter that moves too fast for counts that are two steps old, as at the end of a collapse. Each plan
// then waits for a preview, which holds the keys that a sample of the particles will have in the planned step.
#pragma once

#include <vector>

#include "balance/partition/opening.h"

namespace driftwell::balance {

// How far the counts have changed from `before` to `after`, which are the bins of two steps running: the sum of what
// the stretches of the owners in `plan` gained and lost, over all particles. `after` ran under `plan`. Only what is
// certain counts, and not what chance or the coarseness of the bins could explain.
double net_churn(const std::vector<Bin>& before, const std::vector<Bin>& after, const Plan& plan);

// The slices for the step that `preview` shows: those of `current` if they will do, and otherwise new cuts by speed.
// Each server's slices keep their IDs and backups. `preview` is a sorted random sample of `count` particles.
Opening partition_preview(const Draft& draft, const Plan& current, const std::vector<Key>& preview, double count,
                          SliceIds& ids);

}  // namespace driftwell::balance
