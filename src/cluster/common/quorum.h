// Who may speak for the pool. While the membership changes, each rule must hold both before and after the change.
#pragma once

#include <map>
#include <set>

#include "base/ids.h"
#include "proto/cluster.pb.h"

namespace driftwell {

using Roster = std::map<ServerId, pb::Standing>;

const pb::Enrolment* find_member(const pb::Charter& charter, ServerId server);
pb::Enrolment* find_member(pb::Charter& charter, ServerId server);

bool is_majority(const pb::Charter& charter, const std::set<ServerId>& servers);

// Whether these servers must know of everything that a majority ever stored, even if all the disks of one lab have
// been replaced by old copies. A server that has caught up is above that suspicion. They do not if one of them has seen
// a later charter.
bool knows_everything(const pb::Charter& charter, const Roster& present);

template <class Value>
std::set<ServerId> ids_of(const std::map<ServerId, Value>& servers) {
  std::set<ServerId> ids;
  for (const auto& entry : servers) ids.insert(ids.end(), entry.first);
  return ids;
}

}  // namespace driftwell
