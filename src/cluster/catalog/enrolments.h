// Enters servers in the list of members, and reads that list. member_check.h says who may be entered.
#pragma once

#include "cluster/consensus/signatures.h"

namespace driftwell {

// Lists the server as it describes itself, and returns its entry. A new one is listed last.
pb::MemberEntry& enrol(pb::ClusterConfig& config, const pb::Server& server, const pb::Enrolment& enrolment);
// Whether the member is listed just so, with its lab's signature.
bool is_enrolled_as(const pb::ClusterConfig& config, const pb::Server& server);

// The serial number of the last order that removed a server of this name, or 0.
int64_t last_removal_of(const pb::ClusterConfig& config, const std::string& name, Signatures& signatures);

}  // namespace driftwell
