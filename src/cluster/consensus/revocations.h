// What a revocation does to the membership. These are pure functions.
#pragma once

#include <array>
#include <map>

#include "base/ids.h"
#include "cluster/consensus/signatures.h"

namespace driftwell {

// The signed tokens and revocations among a configuration's notes, by their kind and name.
using AccessRecords = std::map<std::pair<pb::AccessRecord::Kind, std::string>, pb::AccessRecord>;
AccessRecords records_in(const pb::ClusterConfig& config, Signatures& signatures);
// The keys of the records that can revoke the server.
std::array<AccessRecords::key_type, 2> record_keys_of(const pb::Server& server);

// Changes whenever a lab or a server is revoked. Whatever rests on a member's unchecked word must not outlast that.
uint64_t revocations_checksum(const pb::ClusterConfig& config);

// The members whose own name or whose lab the configuration's notes revoke.
std::vector<const pb::MemberEntry*> revoked_members(const pb::ClusterConfig& config, Signatures& signatures);
// By all that this server has heard, which may be more than the configuration says.
bool has_revoked_member(pb::ClusterConfig config, Signatures& signatures);

// See MetadataLog::forget_revoked_majority. Returns nothing if the configuration is to stay as it is.
std::optional<pb::ClusterConfig> without_revoked_majority(pb::ClusterConfig config, pb::ClusterConfig committed,
                                                          ServerId self, Signatures& signatures);
// The key of a note which says that this member was dropped as part of a revoked majority, with no removal.
inline std::string dropped_member_note(const std::string& name) { return "dropped/" + name; }

}  // namespace driftwell
