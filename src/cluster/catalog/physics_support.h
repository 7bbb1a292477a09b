// Keeps a pool's runs and its servers in agreement about physics versions. Each run records the known answer of its
// version (gravity/force_pass.h). The pool takes no server that cannot reproduce the answer of every run, and no run
// whose answer one of its working servers cannot reproduce.
#pragma once

#include <string>

#include "cluster/consensus/quorum.h"

namespace driftwell {

// Begins every reason that `physics_mismatch` gives. Such a server waits, since an upgrade may mend either side.
constexpr std::string_view kOtherPhysics = "it cannot compute this pool's runs: ";

void record_known_answer(pb::Run& run, uint64_t answer);

// Why this server would compute other bits than the pool's runs need, or nothing.
std::string physics_mismatch(const pb::ClusterConfig& config, const pb::NodeStatus& node_status);

// Why these servers cannot take on this run, or nothing.
std::string lack_of_physics(const Participants& participants, const pb::Run& run);

}  // namespace driftwell
