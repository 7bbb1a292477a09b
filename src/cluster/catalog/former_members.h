// What a pool remembers of members that have gone: where a removed server was, which labs have had guests, and which
// steps a revoked server may have falsified. All are unsigned notes of the cluster configuration.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/consensus/revocations.h"
#include "proto/pool.pb.h"
#include "proto/trust.pb.h"

namespace driftwell {

// A server may be revoked after its removal, and clients must then be told its lab and its hosts. The key of the note
// is this and the server's name.
constexpr const char* kFormerMemberNote = "former/";
constexpr size_t kMaxFormerMemberNoteBytes = 512;
void note_former_member(pb::ClusterConfig& config, const pb::Server& server);
// As it was at its last removal. Empty if there was none, or if an older version made it.
std::optional<pb::AccessReport::Member> find_former_member(const pb::ClusterConfig& config, const std::string& name);

// Guests are too many to remember, so these two go by their labs.
std::set<std::string> labs_with_former_guests(const pb::ClusterConfig& config);
bool may_have_been_guest(const pb::ClusterConfig& config, const pb::Server& server);

// Whether this is a forced revocation that may have taken members off the list, with no leader and no removal. Those
// whose steps have been marked since do not count.
bool may_have_dropped_members(const pb::ClusterConfig& config, const pb::AccessRecord& record);
// Whether the record names a lab or a server that is enrolled, or may have been. A former member does not count if one
// of the `earlier` records has revoked it, since the steps on which it may have worked were marked then. That
// also holds for a revocation that has been undone, unless the member has come back since.
bool may_have_been_member(const pb::ClusterConfig& config, const pb::AccessRecord& record,
                          const AccessRecords& earlier = {});
// Notes whom this revocation had shut out.
void note_undone_revocation(pb::ClusterConfig& config, const pb::AccessRecord& revocation);

// A member can falsify the forces and the energies of a step, and only a second computation can tell. So the steps from
// before a revocation are called unconfirmed. That is all of them, since only a leader says when a member joined.
constexpr const char* kUnconfirmedNote = "unconfirmed";
constexpr size_t kMaxUnconfirmedNoteBytes = 256 << 10;  // 4,500 runs with their ancestors take up to 49 bytes each.
// Takes the runs that have a step.
void note_unconfirmed_steps(pb::ClusterConfig& config, const std::map<uint64_t, uint64_t>& newest_step_by_run);
// Whether the run had committed its step 0 and no other at the last revocation.
bool had_only_step_0(const pb::ClusterConfig& config, const pb::Run& run);
// The run's steps from 1 to this one are unconfirmed, with those of its ancestors. 0 if there are none.
uint64_t last_unconfirmed_step(const pb::ClusterConfig& config, const pb::Run& run);

}  // namespace driftwell
