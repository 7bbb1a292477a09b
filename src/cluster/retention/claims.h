// A run's claim is the room for all that it is promised: its first and newest steps, a checkpoint, the steps of
// `latest`, one replay, and its kept steps. `submit` and `resume` grant it, and it is stored in the run's slots.
// Sizes are bytes on all disks together. Nothing here depends on a run's pace.
#pragma once

#include "cluster/retention/inputs.h"

namespace driftwell {

// What one step of this many particles takes, at most.
uint64_t bytes_of_a_step(uint64_t particles, uint32_t copies);
// What all claims together may take.
double room_for_steps(const RetentionInputs& inputs);

pb::Claim claim_of(const pb::Run& run, uint64_t particles, const Timing& timing);
// Whether the run advances, or will when it has its turn or its pause ends. Such a run always has its claim.
bool may_advance(const pb::Run& run, const History& history);
// Whether the run may advance, or was stopped with a claim that no other run has needed since.
bool holds_claim(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run);
// Stores the claim of every run that may advance, with no check of the room. So a run keeps going if an older release
// has admitted it, or if its settings were changed while the pool was stopped.
void review_claims(pb::Retention& retention, const RetentionInputs& inputs);

// All that the runs and the uploads take, or are sure to take. Every decision about room starts from this one count.
struct Claims {
  // First, newest and kept steps and checkpoints, also of the runs that have not begun.
  double lasting = 0;
  double replays = 0;       // The part of that which replays hold. It ranks below the kept steps.
  double kept_to_come = 0;  // What the schedules still ask for.
  double least_logs = 0;    // Of the runs that have a share of the pool, and of the largest other that may advance.
  double readers = 0;       // For `latest` and a replay. The runs share this room, so it is the largest run's.
  double uploads = 0;
};
struct ClaimsToCount {
  RunId except = 0;  // This run, or its upload, is left out.
  const pb::Run* only = nullptr;
  bool with_stopped_runs = false;
  RunId stopped = 0;  // This run is about to be stopped, so it needs no room for readers.
};
// A kept step counts as lasting once it has been reviewed.
Claims count_claims(const pb::Retention& retention, const RetentionInputs& inputs, const ClaimsToCount& which = {});

// The sizes that decide whether a run can go on to its end.
struct RoomForRun {
  double needed = 0;      // For its claim without the kept steps, also after the loss of a machine.
  double for_latest = 0;  // The part of that without which `latest` is only the newest step.
  double kept = 0;        // For the other steps that it will keep.
  double left = 0;        // What the other runs leave, with those that wait for their turn.
  double uploads = 0;     // The part of that which other uploads take.
};
RoomForRun room_for_run(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                        uint64_t particles, ClaimsToCount others = {});

// How many steps of this run fit in the room for kept steps, beside what the other runs hold.
uint64_t kept_steps_that_fit(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                             uint64_t particles);
// The same for a pass over all runs, which keeps count of the others' `lasting_claims` itself.
uint64_t kept_steps_that_fit_beside(double claims_of_others, const RetentionInputs& inputs, const pb::Run& run,
                                    uint64_t particles);
// The bytes that rank with kept steps, of all runs or of only one.
double lasting_claims(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run* only = nullptr);

// What the run's lasting steps take at least. A step that follows another takes only its change.
double least_bytes_of_lasting_steps(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run);

// A checkpoint takes the place of the last, and a long run has claimed its first. Only the first of a short run needs
// room that is free now.
bool has_room_for_checkpoint(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run);

}  // namespace driftwell
