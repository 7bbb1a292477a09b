// Puts slices straight into the folders of servers that have yet to start: initial conditions from a file, and what
// the surplus servers of a resumed run hold.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/local/stopped_pool.h"
#include "formats/initial_conditions.h"

namespace driftwell {

// A member of the pool that is about to start.
struct Recipient {
  std::string lab;
  Store* store = nullptr;
  uint64_t given = 0;  // Particles put there so far as further copies.
};

// Stores the particles as step 0 of the run, and returns their tally. See slice_initial_conditions.
Tally store_initial_conditions(const InitialConditions& ic, RunId run, size_t copies, Disk& scratch,
                               std::vector<Recipient>& recipients, const std::function<void()>& poll);

// Sees to it that the recipients alone hold that many copies of all that is left of the step. Returns false if they are
// known to lack a part of it.
bool gather_step(const StoppedPool& pool, const pb::Run& run, Step step, const pb::Commit* commit, size_t copies,
                 std::vector<Recipient>& recipients);

}  // namespace driftwell
