// Sees a server's drain or removal through to its end.
#pragma once

#include "cli/admin/remote_pool.h"

namespace driftwell {

// Gives the order, and repeats it for as long as the pool has a leader that is working on it. Warns if copies of steps
// were given up. Throws InputError if the leader refuses, and Error if there is no leader.
void send_away(RemotePool& pool, pb::Command order);

}  // namespace driftwell
