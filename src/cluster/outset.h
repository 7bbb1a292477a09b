// Decides what an epoch starts from, given who answered its roll call.
#pragma once

#include "cluster/context.h"
#include "cluster/holdings.h"

namespace driftwell {

struct Outset {
  bool steps = false;                 // Otherwise the epoch only holds the pool together.
  std::optional<WholeVersion> found;  // Without it, step 0 is made from the run's model.
  bool replays = false;               // It starts before the newest commit, and must recompute up to there.
  bool may_replay_later = false;      // It waits for holders to return, but need not wait for ever.
  Obstacle obstacle;
};

// `previous` is the last plan known. `waited` is whether the holders of lost slices have had their time to return.
Outset choose_outset(const pb::Charter& charter, const History& history, const Roster& present, const Plan& previous,
                     bool waited);

}  // namespace driftwell
