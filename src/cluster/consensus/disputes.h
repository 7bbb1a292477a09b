// Faulty hardware can give one step two digests, of which at most one is ever shown. A leader may show a commit that it
// has inherited, so the epoch of a commit does not tell which. The **history epoch** does: the latest epoch with whose
// leader's commits a history has been brought into agreement. Only between equal ones do the commits' epochs decide.
#pragma once

#include <set>

#include "cluster/consensus/history.h"
#include "proto/cluster.pb.h"
#include "run/params.h"

namespace driftwell {

// A server remembers so many steps that are finished but not committed, and a new leader may adopt them all.
constexpr uint64_t kMaxFinishedSteps = 2 * kRunAheadSteps;
// Only the commits of a history's last append can have missed the majority. The longest append has the adopted steps,
// and those that ran ahead of them.
constexpr uint64_t kMaxUnshownCommits = kMaxFinishedSteps + kRunAheadSteps;

// Where to start when telling a server of the commits that it lacks, so that it compares all that may be in dispute.
inline Step overlap_before(Step end) { return end - std::min(end.value, kMaxUnshownCommits); }

void erase_runs(Commits& commits, const std::set<RunId>& runs);
// Leaves in `into` the commits and the history epoch that the two answers have together.
void merge_histories(pb::Answers& into, pb::Answers& from);

// The history epoch of merged answers, or 0 if they tell of a run that the question did not name. They then lack that
// run's commits, and the asker would lend their epoch to whichever commits it hears of next.
uint64_t vouched_history_epoch(const pb::Poll::Question& question, const pb::Answers& answers);

// Where `news` disagrees with a history, cuts that history short or takes the run's commits out of `news`. No commit
// before its run's entry in `fixed_ends` is given up. Returns whether a history has changed.
bool settle_disputes(Histories& histories, Epoch history_epoch, const std::map<RunId, Step>& fixed_ends,
                     pb::MetadataRecord& news);

}  // namespace driftwell
