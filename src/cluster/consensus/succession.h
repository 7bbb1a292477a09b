// The order of succession. The voters are the leader and the few servers that stand for election first when it is gone
// (election_timer.h), so that a large pool does not have hundreds of candidates at once. They have no part in safety:
// elections and commits need a majority of all members. So a stale or false list can only make an election slower.
#pragma once

#include <functional>
#include <optional>

#include "cluster/consensus/quorum.h"

namespace driftwell {

bool is_voter(const pb::ClusterConfig& config, ServerId server);

// Returns new voters, or nothing if those of `config` are all present and fit, and no more could be found. The leader
// must be one of the participants.
std::optional<pb::Succession> revise_succession(const pb::ClusterConfig& config, ServerId leader,
                                                const Participants& participants,
                                                const std::function<bool(ServerId)>& is_fit);

}  // namespace driftwell
