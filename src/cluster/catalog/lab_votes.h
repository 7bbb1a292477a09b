// A lab whose invitation states no number of servers must not get half of the votes, with which its loss would stop the
// pool. Every lab may have one vote. Of two labs one must have half, and that may be only the founding one: the lab of
// the oldest member.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/consensus/quorum.h"
#include "cluster/consensus/signatures.h"

namespace driftwell {

using LabVotes = std::map<std::string, size_t>;  // Of each lab that has any.

LabVotes votes_of_labs(const pb::ClusterConfig& config);
bool may_have_votes(const std::string& lab, const LabVotes& votes, const pb::ClusterConfig& config);

// A number of servers in the invitation is the operator's word that the lab may have so many votes.
bool has_plain_invitation(const pb::NodeStatus& status, Signatures& signatures);

// Of these newcomers, each with its lab, those that must stay out if the others become members together.
std::set<ServerId> outvoting_newcomers(const pb::ClusterConfig& config, LabVotes other_votes,
                                       const std::map<ServerId, std::string>& newcomers);

}  // namespace driftwell
