// A cold start is an epoch that opens although too few servers have caught up to prove that nothing is missing. It
// rests on the presence of every member, or on the operator's word. The cluster configuration lists the last few, so
// that the pool can tell when a server turns up that knew more.
#pragma once

#include "proto/cluster.pb.h"

namespace driftwell {

// Appends it, and forgets the oldest if the list is full.
void add_cold_start(pb::ClusterConfig& config, const pb::ColdStart& start);

// The epoch of the newest, or 0.
uint64_t last_cold_start(const pb::ClusterConfig& config);

// Fills in what the two functions below need to know of a server.
void describe_committed(const pb::ClusterConfig& committed, pb::NodeStatus& status);

// Whether the server knows of committed changes that `config` does not descend from.
bool has_changes_missing_from(const pb::ClusterConfig& config, const pb::NodeStatus& status);

// Whether the server shows that `config` descends from an old membership, all of whose disks were restored: it is not
// listed, and it knew more than they did at a cold start. The operator's word, given since, overrules that.
bool is_forgotten_by(const pb::ClusterConfig& config, const pb::NodeStatus& status);

}  // namespace driftwell
