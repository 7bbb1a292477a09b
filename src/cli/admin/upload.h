// Puts initial conditions from a file into the stores of a live pool, several slices at a time.
#pragma once

#include <filesystem>

#include "cli/admin/remote_pool.h"
#include "formats/initial_conditions.h"
#include "world/digest.h"

namespace driftwell {

// Announces the run, stores each slice on as many machines as the run asks for, and returns their tally. A server that
// is absent or fails is passed over. Throws Error if too few are left.
Tally upload(RemotePool& pool, const InitialConditions& ic, const pb::Run& run, const std::filesystem::path& scratch);

}  // namespace driftwell
