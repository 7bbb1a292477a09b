// A lease lets readers ask for some steps until it expires. It is granted whatever room the disks have, and is never
// cut short. Room only decides whether its steps are stored: a pin's always are (pins.h), and any other lease can be
// evicted at any moment. A query then has its step restored (repair/replay_requests.h). So no run waits for a reader.
#pragma once

#include "cluster/retention/inputs.h"

namespace driftwell {

// Grants or renews the lease of a visitor, or of `latest`, on a step that is held or leased. Returns why not, or
// nothing.
std::string lease_step(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                       const pb::Command::Pin& request);
// Adds a lease that keeps nothing on disk.
pb::Hold& add_evicted_lease(pb::Retention& retention, RunId run, const StepRange& steps, uint64_t expires_ms);
// Ends the holds that have expired, and evicts the leases that do not fit. It evicts all if a run waits for room.
void review_leases(pb::Retention& retention, const RetentionInputs& inputs);
// Evicts the leases on a finished replay, which pass to the run that first computed the step.
void evict_leases_of_replay(pb::Retention& retention, const pb::Run& replay);

// For a visitor's lease that has been evicted: a replay now restores the step, and an inventory has found it.
void begin_return(pb::Retention& retention, RunId run, Step step);
void finish_return(pb::Retention& retention, RunId run, Step step, uint64_t clock_ms);

// For an epoch that lacks some members. One that is cut off goes on showing its last step for kViewLasts, so that step
// is leased for longer than the other recent ones.
void lease_steps_that_absent_servers_show(pb::Retention& retention, const RetentionInputs& inputs, RunId run);

}  // namespace driftwell
