// Looks for harm that a revoked member has left behind, and that the pool cannot mend by itself: a server with a false
// history, false commits, ended pins, and scheduled snapshots that are missing or spoiled.
#pragma once

#include "cli/admin/remote_pool.h"

namespace driftwell {

// Prints each finding with its cure and raises a signed alert, or withdraws an earlier alert that is no longer true.
// It only warns of what it cannot check. Needs the pool's own key. `check_for` limits how long this machine recomputes
// steps.
void check_aftermath(RemotePool& pool, std::chrono::seconds check_for);

}  // namespace driftwell
