// `server --found`: makes a server the first member of its pool, unless the pool turns out to exist. The flag tends to
// stay in a start-up script for years, and so outlives the machine's disk.
#pragma once

#include "env/disk.h"
#include "platform/network/tcp_network.h"
#include "proto/pool.pb.h"

namespace driftwell {

// Blocks for a few seconds at most, while it asks the seeds over a network of its own. If they are all out of reach, a
// second pool may be founded after all. It gets another Cluster configuration.founding, so the two ignore each other.
// Returns whether it has founded the pool.
bool found_once(const pb::Server& self, const std::vector<pb::Server>& seeds, const Credentials& credentials,
                NetworkConfig network, Disk& disk);

}  // namespace driftwell
