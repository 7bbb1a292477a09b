// Decides which steps stay on disk, by changing the list of holds (retention/holds.h). These are pure functions: the
// leader calls them on its draft of the cluster configuration, and nothing takes effect until that is committed.
#pragma once

#include "cluster/node.h"
#include "cluster/retention/disk_planner.h"

namespace driftwell {

// What the policy may know, beside the holds themselves.
struct RetentionInputs {
  const pb::ClusterConfig& config;  // Its own list of holds is not read.
  const Histories& histories;
  const Timing& timing;
  uint64_t clock_ms = 0;  // The pool's clock (pb::Retention).
  DiskOutlook disks;
  // Of the active run:
  Step oldest_owed;                   // No earlier step has been the newest within Timing::retention.
  std::optional<Step> recovery_step;  // The newest step that is whole on the servers that are here, if that is known.
  // The held steps of any run that the last inventory did not find whole. Null before the first.
  std::shared_ptr<const std::set<std::pair<RunId, Step>>> unreadable;
  // DiskPlanner::reachable_bytes for a run with this many particles. If it is not set, all of the disks count.
  std::function<uint64_t(const pb::Run&, uint64_t particles)> reachable_bytes;
};

// Ends the holds that have expired, and moves the others along: the recent steps, the checkpoints, and the kept steps,
// which are thinned out evenly when they outgrow their room.
void review_holds(pb::Retention& retention, const RetentionInputs& inputs);

// For an epoch that lacks some members. One that is cut off goes on showing its last step for kViewLasts, so that step
// is owed for longer than the recent steps stay.
void owe_steps_that_absent_servers_show(pb::Retention& retention, const RetentionInputs& inputs);

// The end of the run's history, unless its newest steps are known not to be stored. Kept steps are thinned only for
// steps before it, so a false commit with a huge number costs none of them.
Step end_of_stored_steps(const RetentionInputs& inputs, const pb::Run& run);

// When a hold must expire so that it lasts this long from its commit, which comes later than the decision.
uint64_t expiry_after(Duration term, const RetentionInputs& inputs);

// Returns why the step cannot be pinned, or nothing. A pin gets only the room that is left to its rank (disk_budget.h).
// A client's pin starts unconfirmed, until an inventory has found its copies. Where a brief pin allows it, a step for
// which there is no room becomes owed instead, and so do the earlier steps of `latest` if the next needs their room.
std::string add_pin(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                    const pb::Command::Pin& pin);
// The same, as the answer to a command.
pb::Reply reply_to_pin(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                       const pb::Command::Pin& pin);
// Returns why the pool, or this owner, can have no further pin in any run, or nothing. A token that waits for a replay
// will get a pin, so that counts as one. Without an owner, the question is about a brief pin.
std::string check_one_more_pin(const pb::Retention& retention, const pb::ClusterConfig& config,
                               const std::string& owner);
// Promises the step for the pin's time without holding it. Returns why the token may be owed no more, or nothing.
std::string owe_step(pb::Retention& retention, const RetentionInputs& inputs, RunId run, const pb::Command::Pin& pin);
// Their steps stay for Timing::retention more, since a server may have promised them to other clients. If the
// release may be late, its step is owed for the rest of the pin's time.
void remove_pins(pb::Retention& retention, const RetentionInputs& inputs, RunId run, const pb::Command::Unpin& unpin);
// Returns why the disks cannot take this run to its end, or nothing. It ends other uploads if the run needs their room.
// If only pins are in the way, it keeps them from being renewed, so even a refusal may change `retention`.
std::string admit_run(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, uint64_t particles);
// Has the servers keep the first step of a run that is being uploaded. Returns why they will not, or nothing.
std::string expect_upload(pb::Retention& retention, const RetentionInputs& inputs, const pb::Command& announcement);

// What the operator must know if some of the run's k-th steps were dropped, or else nothing.
std::string describe_thinning(const pb::Retention& retention, const pb::Run& run);

// Removes the holds that pass the test.
template <class Test>
void erase_holds(pb::Retention& retention, Test test) {
  auto& holds = *retention.mutable_holds();
  holds.erase(std::remove_if(holds.begin(), holds.end(), test), holds.end());
}

}  // namespace driftwell
