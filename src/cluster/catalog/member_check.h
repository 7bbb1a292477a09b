// The rule that a server joins only with its lab's signature, and goes only by a signed order. The functions that
// return text say why something is refused, or nothing.
#pragma once

#include "cluster/catalog/check_basis.h"

namespace driftwell {

// `records` are those of `next`. Throws DataError.
void require_signed_members(const CheckBasis& past, const pb::ClusterConfig& next, const AccessRecords& records);

// Between them, `committed` and the newest `accepted` configuration had all members and their keys as recently as `age`
// ago. So any other in `next` was enrolled since, and its invitation must not have expired before then. Unlike the
// other checks, this one depends on the server's clock.
std::string check_deadlines(const pb::ClusterConfig& committed, const pb::ClusterConfig& accepted,
                            const pb::ClusterConfig& next, Duration age, Signatures& signatures);

// ---- For the leader, which must make no change that others would refuse. ----

// The one refusal that depends on the clock of whoever gives it.
constexpr std::string_view kInvitationExpired = "its invitation has expired";
constexpr std::string_view kInvitationEnded =
    "its invitation ended when a server of its lab was revoked: ask for a new one";

// Whether `enrol` may be called. The enrolment has its certificate with it.
std::string check_enrolment(const pb::ClusterConfig& config, const pb::Server& server, const pb::Enrolment& enrolment,
                            Signatures& signatures);

// Whether the order may be used to remove this member now.
std::string check_removal(const pb::ClusterConfig& config, const std::string& name,
                          const pb::Command::SignedRequest& order, Signatures& signatures);

}  // namespace driftwell
