// The members that have been caught computing wrongly. A barred one gets no work. One that has failed an audit and
// could not be barred makes the run wait. These are pure functions.
#pragma once

#include <functional>
#include <set>

#include "base/ids.h"
#include "proto/pool.pb.h"

namespace driftwell {

// Only a hostile leader bars half of the pool. Such bars are ignored, or the pool could not even remove that leader.
bool are_bars_ignored(const pb::ClusterConfig& config);
// Whether the server has failed an audit and could not be barred. No step is computed while such a server is present.
bool has_failed_audit(const pb::ClusterConfig& config, ServerId server);

std::set<ServerId> barred_servers(const pb::ClusterConfig& config);
// Those, and the ones that have failed an audit.
std::set<ServerId> faulty_servers(const pb::ClusterConfig& config);

// Takes the members that are leaving off the list. If that would leave half of the pool barred, some bars become failed
// audits, for which the run waits, so that no true bar is ever ignored.
void drop_members(pb::ClusterConfig& config, const std::function<bool(const pb::MemberEntry&)>& is_leaving);
// A removal is no pardon. The bar of a removed server is kept in a note, whose key is this and the server's name.
constexpr const char* kBarNote = "barred/";
// For a member that has just been enrolled.
void restore_bar(pb::ClusterConfig& config, pb::MemberEntry& member);

// Records that some server has been found to compute wrongly. No pardon or removal undoes that.
void note_fault(pb::ClusterConfig& config);
// Changes with each such fault and each revocation. Nothing checks a server's part in an answer, so no answer, row or
// catalogue may be used across a change.
uint64_t distrust_checksum(const pb::ClusterConfig& config);

}  // namespace driftwell
