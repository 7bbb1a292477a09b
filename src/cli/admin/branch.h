// Describes a run that goes on from a step of another. The pool copies that step itself, on the servers that store it.
#pragma once

#include <optional>

#include "base/ids.h"
#include "cli/admin/remote_pool.h"
#include "formats/initial_conditions.h"
#include "proto/pool.pb.h"

namespace driftwell {

// The settings that a branch inherits from its parent: everything but the physics and the name.
pb::Run branch_settings(const pb::Run& parent, Step step);

// `source` is the run that computed the step. Returns nothing if the chosen physics needs another grid, so that the
// particles have to be uploaded. Throws InputError for bad choices.
std::optional<pb::Run> branch_in_place(const pb::Run& source, const PhysicsChoices& choices, const pb::Run& settings);

// `choices`, with whatever `parent` has otherwise than `source`, the ancestor that computed the step to branch from.
PhysicsChoices with_physics_of(const pb::Run& parent, const pb::Run& source, PhysicsChoices choices);

// The step's digest in the run's record, which is empty if version 0.1 did not keep it. Nothing if it is not committed.
std::optional<std::string> recorded_digest(RemotePool& pool, RunId run, Step step);

}  // namespace driftwell
