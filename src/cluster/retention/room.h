// Divides the pool's disk space between the ranks of holds (catalog/holds.h). Nothing here depends on a run's pace.
//
// What is never taken back gets a fixed part of the disks, which follows from the runs and from the sizes of the disks:
// kept steps, clients' pins, and the recent steps that servers promise without asking. Visitors get whatever the disks
// report as free, and give it back when it is needed.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>

#include "cluster/catalog/submitters.h"
#include "cluster/retention/inputs.h"

namespace driftwell {

// What one step of this many particles takes on all disks together, at most.
uint64_t bytes_of_a_step(uint64_t particles, uint32_t copies);

// Whether any run but a replay wants steps.
bool does_a_run_advance(const RetentionInputs& inputs);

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

// A checkpoint takes the place of the last, and the first of a long run was counted when the run was submitted. Only
// the first of a short run needs room that is free now.
bool has_room_for_checkpoint(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run);

// The sizes that decide whether a new run can go on to its end.
struct RoomForRun {
  double needed = 0;   // For its first step, its newest, one that is recomputed, waypoints, and perhaps a checkpoint.
  double kept = 0;     // For the other steps that it will keep.
  double left = 0;     // What the other runs leave, with those that wait for their turn.
  double uploads = 0;  // The part of that which other uploads take.
  double for_waypoints = 0;  // The part of `needed` without which shown steps only come later.
};
// The run that is `stopped` for it will have no more steps to recompute.
RoomForRun room_for_run(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                        uint64_t particles, RunId stopped = 0);

// It keeps the references, and counts once, when it is created. Sizes are bytes on all disks together, and a slot is
// the room for one step of the run in question.
class PoolRoom {
 public:
  using HoldTest = std::function<bool(const pb::Hold&)>;

  PoolRoom(const pb::Retention& retention, const RetentionInputs& inputs);

  double step_bytes(RunId run) const;

  // What clients' pins may take. That is at least one slot, unless the disks are crowded.
  double for_pins(RunId run) const;
  // With a test, only the pins that pass it count.
  double taken_by_pins(const HoldTest& test = {}) const;
  // Whether the pins need room that steps which were promised earlier have yet to leave.
  bool is_overdrawn(RunId run) const;
  // All that will go without a kept step being dropped.
  double taken_for_a_while() const;
  // Whether the hold on one step takes no room, because a higher rank keeps that step for at least as long.
  bool stays_anyway(const pb::Hold& hold) const;

  // How many more steps visitors may stay on, by the disks' reports. If it is negative, that many must go.
  double free_slots(RunId run) const;
  // How many `latest` gets even if none is free, since the run can keep its logs short. It is 0, or at least 2.
  size_t slots_for_latest(RunId run) const;
  // How many one token's queries may take.
  size_t slots_for_a_token(RunId run) const;
  // Whether a replay fits now.
  bool has_room_to_recompute(RunId run) const;
  // That of an owed step may also take the room of the runs' logs. It gives way if the disks then stay full.
  bool has_room_for_owed_step(RunId run) const;
  // Whether faults have taken the room that `submit` reserved for that. The runs then wait while such a replay works.
  bool must_runs_make_way(RunId id) const;
  // The room for the run's waypoints, with what they take now. It is what all else leaves, beside one such replay.
  double slots_for_waypoints(RunId run) const;
  // Whether the run is so slow that all of its recent steps fit in the reserved part of that. They then stay,
  // unpromised.
  bool do_recent_steps_fit_as_waypoints(const pb::Run& run) const;

  // Whether the steps that the run has made within Timing::retention fit, so that readers need no pin for them.
  bool has_room_for_recent_steps(const pb::Run& run) const;
  // Whether as many kept steps fit as it has added in that time, so that those which are thinned out can stay so long.
  bool has_room_for_notice(const pb::Run& run) const;

 private:
  // What `stays_anyway` and `taken` ask about a run for each of its pins, of which there may be thousands.
  struct HeldRun {
    const pb::Run* run = nullptr;
    double step_bytes = 0;
    Step newest;
    bool wants_steps = false;
    std::vector<StepRange> for_good;                      // These steps outlast any pin,
    std::vector<StepRange> for_a_visit;                   // and these a brief one,
    std::optional<absl::flat_hash_set<uint64_t>> pinned;  // as do those that clients have pinned.
  };

  HeldRun& held_run(RunId id) const;
  bool is_pinned(HeldRun& held, Step step) const;
  double taken(Rank rank, const HoldTest& test = {}) const;
  double steps_until_full(RunId run) const;
  double log_bytes(const pb::Run& run, uint64_t steps) const;
  double bytes_of_recent_steps(const HoldTest& test) const;
  uint64_t count_recent_steps(const pb::Run& run) const;
  double for_unasked_promises(RunId run) const;
  double left_to_submitter(const pb::Run& run) const;

  const pb::Retention& retention_;
  const RetentionInputs& inputs_;
  std::multimap<RunId, const pb::Hold*> trusted_;
  mutable std::map<RunId, HeldRun> held_runs_;  // Each is made when it is first needed.
  mutable std::optional<double> taken_by_all_pins_;
  std::vector<pb::Hold> recent_;                            // The holds on more than one recent step.
  mutable std::map<std::string, SubmittedRuns> submitted_;  // Counted when it is first needed.
  double least_logs_ = 0;
  double uploads_ = 0;
  double left_now_ = 0;           // By the lasting steps, the uploads and the shortest logs.
  double left_for_good_ = 0;      // The same, once the runs have all their kept steps.
  double left_for_pins_ = 0;      // The same, beside logs of full length.
  double left_to_recompute_ = 0;  // By the runs' lasting steps and shortest logs.
};

}  // namespace driftwell
