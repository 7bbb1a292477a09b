#include "cluster/consensus/quorum.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "cluster/consensus/context.h"
#include "cluster/consensus/revocations.h"

namespace driftwell {
namespace {

template <class Rule>
bool before_and_after(const pb::ClusterConfig& config, Rule rule) {
  for (const auto left_out : {pb::MemberEntry::JOINING, pb::MemberEntry::LEAVING}) {
    std::vector<ServerId> members;
    for (const pb::MemberEntry& member : config.members()) {
      if (has_vote(member) && member.state() != left_out) members.push_back(id_of(member.server()));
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

size_t count_voting(const pb::ClusterConfig& config) { return std::ranges::count_if(config.members(), has_vote); }

bool is_guest(const pb::ClusterConfig& config, ServerId server) {
  const auto is_it = [&](const pb::MemberEntry& member) {
    return !has_vote(member) && id_of(member.server()) == server;
  };
  return std::ranges::any_of(config.members(), is_it);
}

bool is_majority(const pb::ClusterConfig& config, const std::set<ServerId>& servers) {
  return before_and_after(config, [&](const std::vector<ServerId>& members) {
    const size_t present = std::count_if(members.begin(), members.end(), [&](auto id) { return servers.contains(id); });
    return 2 * present > members.size();
  });
}

bool knows_everything(const pb::ClusterConfig& config, const Participants& present) {
  const auto is_sound = [&](ServerId id) {
    const auto found = present.find(id);
    if (found == present.end()) return false;
    const pb::NodeStatus& status = found->second;
    return status.informed() && status.caught_up() && doubt_about(config, status).empty();
  };
  return before_and_after(config, [&](const std::vector<ServerId>& members) {
    const size_t sound = std::ranges::count_if(members, is_sound);
    const size_t majority = members.size() / 2 + 1;
    return sound + majority > members.size();
  });
}

bool may_leave_tree(const pb::ClusterConfig& config, const std::set<ServerId>& tree, std::set<ServerId> confirmed,
                    const std::set<ServerId>& servers) {
  std::erase_if(confirmed, [&](ServerId id) { return servers.contains(id) || !tree.contains(id); });
  return is_majority(config, confirmed);
}

bool is_replaced(const pb::ClusterConfig& config, const pb::NodeStatus& status) {
  const pb::MemberEntry* member = find_member(config, id_of(status.server()));
  return member && ConfigVersion(status.committed_epoch(), status.committed_revision()) <
                       ConfigVersion(member->taken_in_epoch(), member->taken_in_revision());
}

bool has_lost_a_majority(const pb::ClusterConfig& config, const Participants& present) {
  std::set<ServerId> emptied;
  for (const pb::MemberEntry& member : config.members()) {
    const auto found = present.find(id_of(member.server()));
    // A server that is still joining may have had nothing to lose.
    if (found != present.end() && !found->second.informed() && member.state() != pb::MemberEntry::JOINING) {
      emptied.insert(found->first);
    }
  }
  return !before_and_after(config, [&](const std::vector<ServerId>& members) {
    const size_t lost = std::ranges::count_if(members, [&](ServerId id) { return emptied.contains(id); });
    return 2 * lost <= members.size();
  });
}

bool is_everyone(const pb::ClusterConfig& config, const Participants& present) {
  const auto is_here = [&](const pb::MemberEntry& member) {
    const auto found = present.find(id_of(member.server()));
    return !has_vote(member) || (found != present.end() && doubt_about(config, found->second).empty());
  };
  return std::ranges::all_of(config.members(), is_here) && !has_lost_a_majority(config, present);
}

bool is_nearly_everyone(const pb::ClusterConfig& config, const Participants& present) {
  constexpr size_t kMembersForEachAbsent = 20;
  std::map<ServerId, std::string> labs;
  for (const pb::MemberEntry& member : config.members()) {
    const auto found = present.find(id_of(member.server()));
    if (has_vote(member) && found != present.end() && !doubt_about(config, found->second).empty()) return false;
    labs[id_of(member.server())] = member.server().lab();
  }
  return before_and_after(config, [&](const std::vector<ServerId>& members) {
    size_t absent = 0;
    size_t emptied = 0;
    size_t largest_lab = 0;  // One backup may hold the disks of a whole lab.
    std::map<std::string, size_t> lab_sizes;
    for (const ServerId id : members) {
      if (!present.contains(id)) {
        ++absent;
      } else if (!present.at(id).informed()) {
        ++emptied;
      }
      largest_lab = std::max(largest_lab, ++lab_sizes[labs.at(id)]);
    }
    return absent <= members.size() / kMembersForEachAbsent && 2 * (absent + emptied + largest_lab) <= members.size();
  });
}

std::string doubt_about(const pb::ClusterConfig& config, const pb::NodeStatus& status) {
  const std::string& name = status.server().name();
  if (!status.forgotten_member().empty() && !is_listed_or_removed(config, status.forgotten_member())) {
    return fmt::format("the pool has forked: these servers went on from old disks, which do not list the member {:.64}",
                       status.forgotten_member());
  }
  for (const std::string& seed : status.unlisted_seeds()) {
    if (!is_listed_or_removed(config, seed)) {
      return fmt::format("the seed {:.64} is no member, so this membership may be an old one, says {}", seed, name);
    }
  }
  const bool is_of_this_pool = status.seen_founding() == 0 || status.seen_founding() == config.founding();
  const ConfigVersion seen(status.seen_config_epoch(), status.seen_config_revision());
  if (is_of_this_pool && seen > config_version(config)) {
    return fmt::format("{} has seen a later membership than any of these disks holds", name);
  }
  if (status.disks_trusted_at() > config.disks_trusted().signed_at()) {
    return fmt::format("{} knows of a later `trust-disks` than this server", name);
  }
  return "";
}

bool is_listed_or_removed(const pb::ClusterConfig& config, const std::string& name) {
  return find_member(config, server_id(name)) || config.removals().contains(name) ||
         config.notes().contains(dropped_member_note(name));
}

}  // namespace driftwell
