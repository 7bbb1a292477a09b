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

bool is_majority(const pb::ClusterConfig& config, const std::set<ServerId>& servers);

// Whether these servers must know of everything that a majority ever stored, even if all the disks of one lab have
// been replaced by old copies. A server that has caught up is above that suspicion. They do not if one of them has seen
// a later cluster configuration.
bool knows_everything(const pb::ClusterConfig& config, const Participants& present);

template <class Value>
std::set<ServerId> ids_of(const std::map<ServerId, Value>& servers) {
  std::set<ServerId> ids;
  for (const auto& entry : servers) ids.insert(ids.end(), entry.first);
  return ids;
}

}  // namespace driftwell
