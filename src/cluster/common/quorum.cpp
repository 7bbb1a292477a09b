#include "cluster/common/quorum.h"

#include <algorithm>
#include <vector>

#include "cluster/common/context.h"

namespace driftwell {
namespace {

using Members = std::vector<const pb::Server*>;

template <class Rule>
bool before_and_after(const pb::ClusterConfig& config, Rule rule) {
  for (const auto left_out : {pb::MemberEntry::JOINING, pb::MemberEntry::LEAVING}) {
    Members members;
    for (const pb::MemberEntry& member : config.members()) {
      if (member.state() != left_out) members.push_back(&member.server());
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

// New members are added at the end of the list.
bool keeps_all_members(const pb::ClusterConfig& before, const pb::ClusterConfig& after) {
  const auto is_same = [](const pb::MemberEntry& a, const pb::MemberEntry& b) {
    return a.server().name() == b.server().name();
  };
  return std::ranges::mismatch(before.members(), after.members(), is_same).in1 == before.members().end();
}

pb::MemberEntry* find_member(pb::ClusterConfig& config, ServerId server) {
  return const_cast<pb::MemberEntry*>(find_member(std::as_const(config), server));
}

bool is_majority(const pb::ClusterConfig& config, const std::set<ServerId>& servers) {
  return before_and_after(config, [&](const Members& members) {
    const size_t present =
        std::ranges::count_if(members, [&](auto* member) { return servers.contains(id_of(*member)); });
    return 2 * present > members.size();
  });
}

bool is_quorum(const pb::ClusterConfig& config, const Witnesses& witnesses) {
  return before_and_after(config, [&](const Members& members) {
    struct Count {
      size_t informed = 0;
      size_t doubted = 0;
    };
    size_t answered = 0;
    size_t informed = 0;
    std::map<std::string_view, Count> labs;
    for (const pb::Server* member : members) {
      const auto found = witnesses.find(id_of(*member));
      if (found == witnesses.end()) continue;
      ++answered;
      if (found->second == Trust::uninformed) continue;
      ++informed;
      ++labs[member->lab()].informed;
      labs[member->lab()].doubted += found->second == Trust::doubted ? 1 : 0;
    }
    // Exactly half will do only if none of it is in that lab. Two halves of one lab could each vouch for the other.
    const auto can_do_without = [&](const auto& lab) {
      return 2 * (informed - lab.second.doubted) > members.size() ||
             2 * (informed - lab.second.informed) >= members.size();
    };
    // With everyone here there is nobody left to wait for.
    return answered == members.size() || (2 * informed > members.size() && std::ranges::all_of(labs, can_do_without));
  });
}

}  // namespace driftwell
