// Keeps a pool's runs and its servers in agreement about physics versions. The pool takes no server that cannot compute
// one of its runs, and no run that one of its working servers cannot compute.
#pragma once

#include <string>

#include "cluster/consensus/quorum.h"

namespace driftwell {

// Why this server would compute other bits than the pool's runs need, or nothing.
std::string physics_mismatch(const pb::ClusterConfig& config, const pb::NodeStatus& node_status);

// Why these servers cannot take on a run of this physics version, or nothing.
std::string lack_of_version(const Participants& participants, uint32_t version);

}  // namespace driftwell
