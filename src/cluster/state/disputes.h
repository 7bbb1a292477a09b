// Faulty hardware can give one step two digests, of which at most one is ever shown. A leader may show a commit that it
// has inherited, so the epoch of a commit does not tell which. The **history epoch** does: the latest epoch with whose
// leader's commits a history has been brought into agreement. Only between equal ones do the commits' epochs decide.
#pragma once

#include "cluster/state/history.h"
#include "proto/cluster.pb.h"

namespace driftwell {

// Leaves in `into` the commits and the history epoch that the two answers have together.
void merge_histories(pb::Answers& into, pb::Answers& from);

// Where `news` disagrees with a history, cuts that history short or takes the run's commits out of `news`. No commit
// before its run's entry in `fixed_ends` is given up. Returns whether a history has changed.
bool settle_disputes(Histories& histories, Epoch history_epoch, const std::map<RunId, Step>& fixed_ends,
                     pb::MetadataRecord& news);

}  // namespace driftwell
