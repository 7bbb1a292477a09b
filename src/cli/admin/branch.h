// Begins a new run from a kept step without moving a particle: each holder stores its own slices of that step again,
// as step 0 of the new run.
#pragma once

#include <optional>

#include "cli/admin/remote_pool.h"
#include "formats/initial_conditions.h"

namespace driftwell {

// Returns the run to submit, once every slice of it is on two machines. Returns nothing, and logs why, if the step has
// to be uploaded instead. Throws InputError for bad choices.
std::optional<pb::Run> branch_in_place(RemotePool& pool, Step step, const PhysicsChoices& choices,
                                       const pb::Run& settings);

}  // namespace driftwell
