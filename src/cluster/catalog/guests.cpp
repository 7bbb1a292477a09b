#include "cluster/catalog/guests.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/consensus/context.h"
#include "cluster/consensus/log_text.h"

namespace driftwell {

std::set<std::string_view> permanent_machines(const Participants& servers, const std::set<ServerId>& without) {
  std::set<std::string_view> machines;
  for (const auto& [id, status] : servers) {
    if (!status.server().is_guest() && !without.contains(id)) machines.insert(status.server().machine());
  }
  return machines;
}

size_t count_votes(const pb::ClusterConfig& config, const std::set<ServerId>& servers) {
  return std::ranges::count_if(config.members(), [&](const pb::MemberEntry& member) {
    return has_vote(member) && servers.contains(id_of(member.server()));
  });
}

std::string describe_narrow_majority(const pb::ClusterConfig& config, const std::set<ServerId>& present) {
  const size_t votes = count_votes(config, present);
  const size_t all = count_voting(config);
  if (votes == all || votes != all / 2 + 1) return "";
  const auto is_missed = [&](ServerId id) { return !present.contains(id) && !is_guest(config, id); };
  return fmt::format(
      "Only {} of the {} members that vote are here, so one more loss would end the majority and stop the pool. Bring "
      "back {}, or give `driftwell remove` for those that are gone for good.",
      votes, all, list_some(names_of_members(config, is_missed)));
}

}  // namespace driftwell
