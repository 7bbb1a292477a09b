#include "cluster/catalog/lab_votes.h"

#include <algorithm>
#include <utility>

namespace driftwell {
namespace {

bool is_founder_of_two(const std::string& lab, const LabVotes& votes, const pb::ClusterConfig& config) {
  const auto oldest = std::ranges::find_if(config.members(), [](const auto& member) { return has_vote(member); });
  return votes.size() <= 2 && (oldest == config.members().end() || oldest->server().lab() == lab);
}

}  // namespace

LabVotes votes_of_labs(const pb::ClusterConfig& config) {
  LabVotes votes;
  for (const pb::MemberEntry& member : config.members()) {
    if (has_vote(member)) ++votes[member.server().lab()];
  }
  return votes;
}

bool may_have_votes(const std::string& lab, const LabVotes& votes, const pb::ClusterConfig& config) {
  size_t total = 0;
  for (const auto& entry : votes) total += entry.second;
  return votes.at(lab) == 1 || 2 * votes.at(lab) < total || is_founder_of_two(lab, votes, config);
}

bool has_plain_invitation(const pb::NodeStatus& status, Signatures& signatures) {
  return signatures.read_enrolment(status.server(), status.enrolment(), status.enrolment().lab_certificate()) ==
         UINT32_MAX;
}

std::set<ServerId> outvoting_newcomers(const pb::ClusterConfig& config, LabVotes other_votes,
                                       const std::map<ServerId, std::string>& newcomers) {
  const LabVotes before = votes_of_labs(config);
  LabVotes votes = std::move(other_votes);
  for (const auto& entry : newcomers) ++votes[entry.second];
  std::set<ServerId> outvoting;
  // Each one that stays out raises the other labs' shares.
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (const auto& [id, lab] : newcomers) {
      if (outvoting.contains(id) || may_have_votes(lab, votes, config) || is_founder_of_two(lab, before, config))
        continue;
      --votes[lab];
      has_grown = outvoting.insert(id).second;
    }
  }
  return outvoting;
}

}  // namespace driftwell
