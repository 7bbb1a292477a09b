// How much longer than usual a server waits for a silent peer, where a silence is likely to be harmless
// (journal/decisions/false-alarms.md). A peer whose process has exited is never waited for. These functions are pure.
#pragma once

#include <cstdint>

#include "env/runtime.h"
#include "proto/pool.pb.h"

namespace driftwell {

// Whether the pool is large, and has no run yet. Its servers' first handshakes can keep the slow ones busy for seconds,
// and nothing waits for them.
bool is_forming(const pb::ClusterConfig& config);

// A run begins by sending every particle to its backup, and then moves many again as the servers' speeds become known.
// That fills all links at once, and a new epoch would only begin it anew. The run has that many `commits` so far.
Duration grace_at_the_start(uint64_t particles_per_server, uint64_t commits, Duration suspicion_timeout);

// For a link of which one end owns no slices. No step waits for such a server, and it often has none because it is so
// short of CPU time that it stands still for a second or two.
Duration grace_without_slices(Duration usual_step, Duration suspicion_timeout);

}  // namespace driftwell
