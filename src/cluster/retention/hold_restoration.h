// Undoes what a hostile leader may have done to the holds, which no signature covers. The stores have kept the steps
// meanwhile (retention/floor.h), and this makes them readable again. It is a part of the rebuild of a configuration
// (config_rebuild.h). It takes nothing from holds that honest leaders have made. But it cannot tell who thinned the
// kept steps, so if there is room for more now, those that are gone are held again and recomputed.
#pragma once

#include "cluster/retention/inputs.h"
#include "proto/cluster.pb.h"

namespace driftwell {

// Gives every run the holds that its signed settings and the room allow, and cuts back those that no honest leader
// makes. It also holds the checkpoints of `floor` for a while, and returns a sentence that lists them, or nothing.
std::string restore_holds(pb::Retention& retention, const RetentionInputs& inputs, pb::Floor floor);

// For a pool's first revocation, before which no older checkpoint can have been promised to the operator.
void end_older_checkpoints(pb::Retention& retention, const RetentionInputs& inputs);

// Restores the holds only for a run that was hidden until now, and for the steps that it shares with its deleted
// ancestors.
void restore_holds_of_lineage(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run);

}  // namespace driftwell
