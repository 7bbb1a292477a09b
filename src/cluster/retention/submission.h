// Adds a run to the leader's draft of the cluster configuration, if it makes sense and the disks have room for it.
// These are pure functions.
#pragma once

#include "cluster/retention/inputs.h"

namespace driftwell {

// A command that is repeated has no further effect. The reply says what is kept and what will be deleted.
pb::Reply submit_run(pb::ClusterConfig& config, const RetentionInputs& inputs, const pb::Command& command);
// Why a recoverable run cannot come back under its name, or nothing. `submitter` is empty for an operator.
std::string clash_of_names(const pb::ClusterConfig& config, const pb::Run& run, const std::string& submitter);
// Lists a recoverable run again. Its kept steps and its newest are then recomputed like lost ones.
void recover_run(pb::ClusterConfig& config, const RetentionInputs& inputs, pb::Run& run);

}  // namespace driftwell
