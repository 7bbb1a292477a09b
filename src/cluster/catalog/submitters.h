// A submitter is a researcher whose key can submit runs, and change only those, within the operator's limits. These are
// pure functions. run_queue.h shares the cores between submitters, and driver/usage_ledger.h counts what they use.
#pragma once

#include <optional>

#include "cluster/consensus/history.h"
#include "proto/trust.pb.h"

namespace driftwell {

// What all submitters' runs have between them while the operator's run has work. They also get the idle time.
constexpr double kShareOfSubmitters = 0.2;

inline bool is_order_about_a_run(const pb::Command& command) {
  return command.has_submit() || command.has_delete_run() || command.has_set_state() || command.has_set_last_step();
}

// In these, the empty name stands for an operator.
inline bool may_change(const std::string& submitter, const pb::Run& run) {
  return submitter.empty() || submitter == run.submitter();
}
// Whatever a submitter has signed, the run is its own, and is a side run.
void assign_to(const std::string& submitter, pb::Run& run);
// Why the submitter may not give this order or announce this upload, or nothing.
std::string objection_to_order(const pb::ClusterConfig& config, const Histories& histories,
                               const std::string& submitter, const pb::Command& command);

// Nothing unless the name has a submitter's key that is in force.
std::optional<pb::Submitter> limits_of(const pb::ClusterConfig& config, const std::string& submitter);

// What counts against the limits on a submitter's disk space and queue.
struct SubmittedRuns {
  uint64_t count = 0;
  uint64_t unfinished = 0;
  double disk_bytes = 0;  // What they take at their ends, by their settings, with the snapshots of deleted ones.
};
// It also lists the submitters who have no run.
std::map<std::string, SubmittedRuns> runs_by_submitter(const pb::ClusterConfig& config, const Histories& histories);
// For a deleted run that is taken off the list. Its snapshots stay, and so go on counting.
void note_snapshots_left(pb::ClusterConfig& config, const Histories& histories, const pb::Run& run);

// Of the run that the command submits. Throws InputError if its model is senseless.
uint64_t particles_submitted(const pb::ClusterConfig& config, const Histories& histories, const pb::Command& command);

}  // namespace driftwell
