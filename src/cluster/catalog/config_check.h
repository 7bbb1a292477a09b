// Decides whether a cluster configuration may follow an earlier one. Any member can become the leader, so no server
// takes a leader's word for what only the operator or a lab may decide. These are pure functions, and each returns why
// something is refused, or nothing. docs/security.md lists the rules.
//
// `committed` is the newest configuration that the server knows to be committed, or an empty one. It must not be one
// that the server has merely accepted, since an honest leader may give that up. Every later configuration of an honest
// leader passes, however many revisions lie between. That is so because the configuration keeps an order that
// covers each deleted run (deletions.h), and the last that removed each server.
#pragma once

#include "cluster/consensus/signatures.h"

namespace driftwell {

std::string check_config(const pb::ClusterConfig& committed, const pb::ClusterConfig& next, Signatures& signatures);

// The part of that check which is about runs. `next` need not have members or notes.
std::string check_runs(const pb::ClusterConfig& committed, const pb::ClusterConfig& next, Signatures& signatures);
// The part which is about one run, for a plan that comes before its configuration. `replayed` is the run that a replay
// recomputes, or an empty one.
std::string check_planned_run(const pb::ClusterConfig& committed, const pb::Run& run, const pb::Run& replayed,
                              Signatures& signatures);

// Between them, `committed` and the newest `accepted` configuration had all members and their keys as recently as `age`
// ago. So any other in `next` was enrolled since, and its invitation must not have expired before then. Unlike the
// other checks, this one depends on the server's clock.
std::string check_deadlines(const pb::ClusterConfig& committed, const pb::ClusterConfig& accepted,
                            const pb::ClusterConfig& next, Duration age, Signatures& signatures);

// The serial number of the last order that removed a server of this name, or 0.
int64_t last_removal_of(const pb::ClusterConfig& config, const std::string& name, Signatures& signatures);

// ---- For the leader, which must make no change that others would refuse. ----

// The one refusal that depends on the clock of whoever gives it.
constexpr std::string_view kInvitationExpired = "its invitation has expired";
constexpr std::string_view kInvitationEnded =
    "its invitation ended when a server of its lab was revoked: ask for a new one";

// Whether `enrol` may be called. The enrolment has its certificate with it.
std::string check_enrolment(const pb::ClusterConfig& config, const pb::Server& server, const pb::Enrolment& enrolment,
                            Signatures& signatures);
// Lists the server as it describes itself, and returns its entry. A new one is listed last.
pb::MemberEntry& enrol(pb::ClusterConfig& config, const pb::Server& server, const pb::Enrolment& enrolment);
// Whether the member is listed just so, with its lab's signature.
bool is_enrolled_as(const pb::ClusterConfig& config, const pb::Server& server);

// Whether the order may be used to remove this member now.
std::string check_removal(const pb::ClusterConfig& config, const std::string& name,
                          const pb::Command::SignedRequest& order, Signatures& signatures);

}  // namespace driftwell
