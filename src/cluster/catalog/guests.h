// A guest is a lent server, which may vanish at any moment together with its disk. It computes and answers queries,
// and the pool never depends on it:
//
// - It has no vote and never leads (consensus/quorum.h). So one append adds or drops it, with nobody's signature.
// - Every slice of a step has a holder that is no guest (balance/replicas), and steps need two such machines.
// - Repair, uploads and snapshots neither count its copies nor give it any, and its disk adds no room.
//
// The other members are called permanent.
#pragma once

#include <chrono>

#include "cluster/consensus/quorum.h"

namespace driftwell {

// From SIGTERM until a guest exits, whether or not it is dismissed. Slurm kills a job after 30 s.
constexpr std::chrono::seconds kLongestHandoverOfAGuest(18);

// The machines of the servers that are no guests, and are not `without`.
std::set<std::string_view> permanent_machines(const Participants& servers, const std::set<ServerId>& without = {});

// How many members with a vote are among these servers.
size_t count_votes(const pb::ClusterConfig& config, const std::set<ServerId>& servers);
// A warning if members are absent, and the loss of one more would end the majority. Otherwise nothing.
std::string describe_narrow_majority(const pb::ClusterConfig& config, const std::set<ServerId>& present);

}  // namespace driftwell
