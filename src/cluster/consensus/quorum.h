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

// Whether those of these servers that have caught up since they started overlap every majority. They then know all that
// was ever committed. Any other server proves nothing, in whatever lab, since its disk or its whole machine may be old.
bool knows_everything(const pb::ClusterConfig& config, const Participants& present);

// Whether the pool has taken in another process under this server's name, such as its restored backup, since this one
// last saw a commit. If both counted as caught up, each could be part of a majority of its own.
bool is_replaced(const pb::ClusterConfig& config, const pb::NodeStatus& status);

// Whether a majority of the members is here with empty or damaged journals. It may have committed what no other knows.
bool has_lost_a_majority(const pb::ClusterConfig& config, const Participants& present);

// Whether there is nothing left to wait for: every member is here, none doubts the membership, and no majority is lost.
bool is_everyone(const pb::ClusterConfig& config, const Participants& present);

// Why the server believes that `config` is out of date, in words, or nothing.
std::string doubt_about(const pb::ClusterConfig& config, const pb::NodeStatus& status);

// Whether the pool has ever had a server of this name, as far as `config` tells.
bool is_listed_or_removed(const pb::ClusterConfig& config, const std::string& name);

template <class Value>
std::set<ServerId> ids_of(const std::map<ServerId, Value>& servers) {
  std::set<ServerId> ids;
  for (const auto& entry : servers) ids.insert(ids.end(), entry.first);
  return ids;
}

}  // namespace driftwell
