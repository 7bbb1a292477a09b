#include "cluster/common/quorum.h"

#include <algorithm>
#include <vector>

#include "cluster/common/context.h"

namespace driftwell {
namespace {

template <class Rule>
bool before_and_after(const pb::ClusterConfig& config, Rule rule) {
  for (const auto left_out : {pb::MemberEntry::JOINING, pb::MemberEntry::LEAVING}) {
    std::vector<ServerId> members;
    for (const pb::MemberEntry& member : config.members()) {
      if (member.state() != left_out) members.push_back(id_of(member.server()));
    }
    if (members.empty() || !rule(members)) return false;
  }
  return true;
}

}  // namespace

const pb::MemberEntry* find_member(const pb::ClusterConfig& config, ServerId server) {
  for (const pb::MemberEntry& member : config.members()) {
    if (id_of(member.server()) == server) return &member;
  }
  return nullptr;
}

pb::MemberEntry* find_member(pb::ClusterConfig& config, ServerId server) {
  return const_cast<pb::MemberEntry*>(find_member(std::as_const(config), server));
}

bool is_majority(const pb::ClusterConfig& config, const std::set<ServerId>& servers) {
  return before_and_after(config, [&](const std::vector<ServerId>& members) {
    const size_t present = std::count_if(members.begin(), members.end(), [&](auto id) { return servers.contains(id); });
    return 2 * present > members.size();
  });
}

bool knows_everything(const pb::ClusterConfig& config, const Participants& present) {
  for (const auto& [id, node_status] : present) {
    if (config_version(config) < ConfigVersion(node_status.seen_config_epoch(), node_status.seen_config_revision()))
      return false;
  }
  return before_and_after(config, [&](const std::vector<ServerId>& members) {
    size_t answered = 0;
    size_t informed = 0;
    size_t most_doubted = 0;
    std::map<std::string, size_t> doubted_by_lab;
    for (const ServerId id : members) {
      const auto found = present.find(id);
      if (found == present.end()) continue;
      const pb::NodeStatus& node_status = found->second;
      ++answered;
      if (!node_status.informed()) continue;
      ++informed;
      if (!node_status.caught_up()) most_doubted = std::max(most_doubted, ++doubted_by_lab[node_status.server().lab()]);
    }
    const size_t majority = members.size() / 2 + 1;
    // With everyone here there is nobody left to wait for.
    return answered == members.size() || informed - most_doubted + majority > members.size();
  });
}

}  // namespace driftwell
