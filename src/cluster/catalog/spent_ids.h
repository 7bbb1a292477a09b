// No run gets the ID of an earlier one, whose snapshots may still lie in the servers' folders.
//
// Clients choose the IDs, and the pool remembers only those of the last few runs that have left its list. So an ID
// follows from the *least number* that its run can get, which is one more than the pool had counted when the ID was
// drawn (platform/trust/command_authorizer.h). An earlier run with that ID has had at least that number. So the ID is
// new if the pool does not know it, and has forgotten no run with such a number.
#pragma once

#include "base/ids.h"
#include "proto/pool.pb.h"

namespace driftwell {

// A submission is refused if this many later ones have come and gone during its upload.
constexpr size_t kSpentIdsListed = 256;

// For a run that has been added with an ID that follows from no number. Its client may have drawn that from a number
// which is still to come, so it is never forgotten. Such IDs pass only until a run has been, which bounds their count.
void note_free_id(pb::ClusterConfig& config, RunId id);
// For a run that leaves the list.
void note_spent_id(pb::ClusterConfig& config, const pb::Run& run);
// Whether a run that the pool does not list can have had this ID. `least_number` is 0 if the ID follows from none.
bool may_be_spent(const pb::ClusterConfig& config, RunId id, uint64_t least_number);

}  // namespace driftwell
