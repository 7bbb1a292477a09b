// Who may speak for the pool. While the membership changes, each rule must hold both before and after the change.
#pragma once

#include <map>
#include <set>

#include "base/ids.h"
#include "proto/cluster.pb.h"

namespace driftwell {

using Participants = std::map<ServerId, pb::NodeStatus>;

const pb::MemberEntry* find_member(const pb::ClusterConfig& config, ServerId server);
pb::MemberEntry* find_member(pb::ClusterConfig& config, ServerId server);
// Whether nobody was removed between the two configurations, whoever may have been added.
bool keeps_all_members(const pb::ClusterConfig& before, const pb::ClusterConfig& after);

bool is_majority(const pb::ClusterConfig& config, const std::set<ServerId>& servers);

// How far a server's disk can be relied on.
enum class Trust {
  uninformed,  // Its metadata log was empty or damaged, and it has not caught up since.
  doubted,     // It has restarted, so its disk may be an old copy.
  caught_up,
};
using Witnesses = std::map<ServerId, Trust>;

// Whether these are everyone, or a majority of informed servers that shares a sound disk with every other quorum, even
// if all the doubted disks of any one lab are old. It takes a quorum to show an entry, and to begin a generation.
bool is_quorum(const pb::ClusterConfig& config, const Witnesses& witnesses);

template <class Value>
std::set<ServerId> ids_of(const std::map<ServerId, Value>& servers) {
  std::set<ServerId> ids;
  for (const auto& entry : servers) ids.insert(ids.end(), entry.first);
  return ids;
}

}  // namespace driftwell
