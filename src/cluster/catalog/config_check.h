// Decides whether a cluster configuration may follow an earlier one. Any member can become the leader, so no server
// takes a leader's word for what only the operator or a lab may decide. These are pure functions, and each returns why
// something is refused, or nothing. The rules are in run_check.h, deletion_check.h and member_check.h.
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
// The same for a submission that changes nothing but to add this run to the list.
std::string check_added_run(const pb::ClusterConfig& committed, const pb::Run& run, Signatures& signatures);
// The part which is about one run, for a plan that comes before its configuration. `replayed` is the run that a replay
// recomputes, or an empty one.
std::string check_planned_run(const pb::ClusterConfig& committed, const pb::Run& run, const pb::Run& replayed,
                              Signatures& signatures);

}  // namespace driftwell
