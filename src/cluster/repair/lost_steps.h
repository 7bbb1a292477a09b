// Carries out the rule that a lost step is recomputed without anyone asking. After each inventory it decides which of
// the steps that cannot be read are restored now, and what the operator is told. It does no input or output.
#pragma once

#include "cluster/repair/replay_list.h"

namespace driftwell {

// What the members have said about the steps that the epoch's servers cannot read. It includes the answers of those
// that are left out of the epoch.
struct LossSurvey {
  std::set<RunStep> missing;        // Even all who answered do not have the whole step between them.
  std::vector<std::string> silent;  // The members that did not answer, or whose disks are out of order.
};

struct LossReport {
  pb::Losses losses;
  uint64_t unreadable_steps = 0;
  std::map<RunId, std::string> alerts;  // For the runs that have such steps.
  std::set<RunId> runs_without_a_loss;  // Those of them whose steps had all been let go.
  std::vector<RunId> failed_branches;   // Those that have just been given up.
};

// Those of `inputs.unreadable` that were meant to last, or that are held for a client.
std::set<RunStep> unreadable_lasting_steps(const RetentionInputs& inputs);

// Whether the run is recomputing its newest step by itself, and will store this one on the way. The replay that was to
// restore it would then only compute the same stretch again, on half of the run's cores.
bool is_left_to_its_run(const RetentionInputs& inputs, const pb::Run& replay, Step step);

// Begins replays for the lasting steps, and fails the branches that can never start.
LossReport review_lost_steps(const Amend& amend, const RetentionInputs& inputs, const LossSurvey& survey);

// Takes the steps of which an inventory has found `copies` off Retention.kept_again, so that a later loss is called
// one.
void note_steps_that_are_back(const Amend& amend, const pb::ClusterConfig& config,
                              const std::map<RunStep, size_t>& copies);

// The pool as it will be if it waits: absent servers have returned, and the lost steps that it can restore are back.
RetentionInputs after_waiting(const RetentionInputs& inputs);

}  // namespace driftwell
