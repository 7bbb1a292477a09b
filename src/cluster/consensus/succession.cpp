#include "cluster/consensus/succession.h"

#include <algorithm>
#include <set>

#include "cluster/consensus/context.h"

namespace driftwell {
namespace {

constexpr size_t kVotersInDistinctLabs = 5;
constexpr size_t kVotersOnDistinctMachines = 3;

// Takes the candidates in order: five if they are of as many labs and machines, and otherwise three.
std::vector<ServerId> spread_voters(const std::vector<ServerId>& candidates, const Participants& participants) {
  std::vector<ServerId> voters;
  std::set<std::string> labs;
  std::set<std::string> machines;
  const auto fill = [&](size_t count, bool may_share_a_lab) {
    for (const ServerId id : candidates) {
      if (voters.size() >= count) return;
      const pb::Server& server = participants.at(id).server();
      if (machines.contains(server.machine()) || (!may_share_a_lab && labs.contains(server.lab()))) continue;
      voters.push_back(id);
      labs.insert(server.lab());
      machines.insert(server.machine());
    }
  };
  fill(kVotersInDistinctLabs, /*may_share_a_lab=*/false);
  if (voters.size() == kVotersInDistinctLabs - 1) voters.pop_back();
  fill(kVotersOnDistinctMachines, /*may_share_a_lab=*/true);
  return voters;
}

}  // namespace

bool is_voter(const pb::ClusterConfig& config, ServerId server) {
  return std::ranges::count(config.succession().voters(), server, &pb::Succession::Voter::server) > 0;
}

std::optional<pb::Succession> revise_succession(const pb::ClusterConfig& config, ServerId leader,
                                                const Participants& participants,
                                                const std::function<bool(ServerId)>& is_fit) {
  DW_CHECK(participants.contains(leader));
  std::vector<ServerId> candidates{leader};
  for (const auto& entry : participants) {
    if (entry.first != leader && !entry.second.server().is_guest() && is_fit(entry.first))
      candidates.push_back(entry.first);
  }
  // Every round of a step waits for the leader, so fast servers come first. Among equals, a voter keeps its place.
  const auto drawback = [&](ServerId id) {
    return std::pair(!has_whole_core(participants.at(id)), !is_voter(config, id));
  };
  std::stable_sort(candidates.begin() + 1, candidates.end(), [&](auto a, auto b) { return drawback(a) < drawback(b); });
  const std::vector<ServerId> chosen = spread_voters(candidates, participants);

  // A change sends the whole configuration to every server, so a list that serves is left alone.
  const size_t listed = config.succession().voters_size();
  const size_t fit = std::ranges::count_if(candidates, [&](ServerId id) { return is_voter(config, id); });
  if (is_voter(config, leader) && fit == listed && chosen.size() <= listed && listed <= kVotersInDistinctLabs) {
    return std::nullopt;
  }
  pb::Succession succession;
  for (const ServerId id : chosen) succession.add_voters()->set_server(id);
  return succession;
}

}  // namespace driftwell
