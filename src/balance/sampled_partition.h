// For matter that moves too fast for the usual planning, as at the end of a collapse. That planning goes by counts that
// are two steps old. Instead, each plan then waits for a preview: the keys that a sample of the particles will have.
#pragma once

#include <vector>

#include "balance/opening.h"

namespace driftwell::balance {

// How far the counts have changed from `before` to `after`, which are the cells of two steps running: the sum of what
// the stretches of the owners in `plan` gained and lost, over all particles. `after` ran under `plan`. Only what is
// certain counts, and not what chance or the coarseness of the cells could explain.
double upheaval(const std::vector<Cell>& before, const std::vector<Cell>& after, const Plan& plan);

// The share of `count` particles that a preview needs, for cuts among this many servers.
double share_to_preview(double count, size_t servers);

// The slices for the step that `preview` shows: those of `current` if they will do, and otherwise new cuts by speed.
// Each server's slices keep their IDs and backups. `preview` is a sorted fair sample of `count` particles.
Opening foresee(const Draft& draft, const Plan& current, const std::vector<Key>& preview, double count, SliceIds& ids);

}  // namespace driftwell::balance
