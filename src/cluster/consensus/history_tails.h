// Keeps the commits of thousands of resting runs out of elections and first appends. The **tail** of a history is the
// commits that may be in dispute (disputes.h). A question states the checksums of its origin's tails, and a server
// with the same tail leaves that run out of its answer.
//
// That server's history epoch could then lend weight to another's false commits. So a run of which any answer has
// commits all the same is **contested**: the origin learns nothing of it, and asks again without stating its tail.
// A campaign thus ends with what whole answers would have taught it, as tests/model/tails.pml checks.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/consensus/history.h"
#include "proto/cluster.pb.h"

namespace driftwell {

// It is never 0. `commits` are the last of the run, rising, and may begin before its tail.
uint64_t tail_checksum(RunId run, const std::vector<const pb::Commit*>& commits);
uint64_t tail_checksum(RunId run, const History& history);

// States the tails of the suspended runs that the question names, apart from the contested ones.
void state_tails(pb::Poll::Question& question, const pb::ClusterConfig& config, const Histories& histories,
                 const std::set<RunId>& contested = {});

// Adds the commits that a server with this end lacks, and those of its tail.
void add_commits_from(Step end, const History& history, Commits& commits);

// The two halves of a server's answer.
void add_commits_for(const pb::Poll::Question& question, const Histories& histories, Commits& commits);
void omit_matching_runs(const pb::Poll::Question& question, const std::function<uint64_t(RunId)>& own_tail,
                        pb::NodeStatus& status);

// For the origin.
void restore_matching_runs(const pb::Poll::Question& question, pb::Answers& answers);
// Takes the commits of the contested runs out of merged answers. If there are any, the history epoch goes too.
std::set<RunId> extract_contested_runs(const pb::Poll::Question& question, pb::Answers& answers);

}  // namespace driftwell
