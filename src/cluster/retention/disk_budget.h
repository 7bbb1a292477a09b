// Divides the pool's disk space between the ranks of holds (catalog/holds.h). It only reads the list of holds, and
// retention_policy.h acts on what it says.
//
// A confirmed pin, or a step that was promised to a client, is never taken back. So the lower ranks are granted only
// the room that the higher ones will not need before that promise ends, at the pace at which the runs advance. The plan
// assumes disks that fill evenly. What the servers report of their disks lowers it where they do not.
#pragma once

#include <functional>

#include "cluster/retention/inputs.h"

namespace driftwell {

// What one step of this many particles takes on all disks together, at most.
uint64_t bytes_of_a_step(uint64_t particles, uint32_t copies);

// Whether any run but a replay wants steps.
bool does_a_run_advance(const RetentionInputs& inputs);

// The time that a step takes while nothing holds the run up, or 0 until the run has shown its pace.
double sustained_step_s(const History& history);

// How many steps of this run fit in the room for kept steps, beside what the other runs hold.
uint64_t kept_steps_that_fit(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                             uint64_t particles);

// What the run's lasting steps take at least. A step that follows another takes only its change.
double least_bytes_of_lasting_steps(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run);

// A checkpoint takes the place of the last, and the first of a long run was counted when the run was submitted. Only
// the first of a short run needs room that is free now.
bool has_room_for_checkpoint(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run);

// The sizes that decide whether a new run can go on to its end.
struct RoomForRun {
  double needed = 0;   // For its first step, its newest, one that is recomputed, and in a long run a checkpoint.
  double kept = 0;     // For the other steps that it will keep.
  double left = 0;     // What the other runs leave, with those that wait for their turn.
  double uploads = 0;  // The part of that which other uploads take.
};
RoomForRun room_for_run(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                        uint64_t particles);

// It keeps the references, and makes its forecasts once, when it is created. Sizes are bytes on all disks together.
class DiskBudget {
 public:
  using HoldTest = std::function<bool(const pb::Hold&)>;

  DiskBudget(const pb::Retention& retention, const RetentionInputs& inputs);

  // In these, `rank` is Rank::pinned or Rank::served.

  // What holds of that rank may take. There is always room for a few steps of `run`, unless the disks are too full.
  double room(Rank rank, RunId run) const;
  // What they take, beyond the steps that a higher rank is sure to keep. With a test, only those that pass it count.
  // A served step needs only the log from the one before it, if that is smaller than its bases.
  double taken(Rank rank, const HoldTest& test = {}) const { return taken(rank, test, rank == Rank::served); }
  // The same, if each step had bases.
  double taken_as_bases(Rank rank, const HoldTest& test = {}) const { return taken(rank, test, false); }
  double taken_by_readers() const { return taken_by_pins_ + taken_by_served_steps_ + recent_bytes_; }
  double taken_by_uploads() const;
  // Whether pins and served steps together take more than is planned for them, by more than a few steps of `run`.
  bool is_overdrawn(RunId run) const;

  // Whether every new step of the run can stay for Timing::retention, so that readers need no pin for it.
  bool has_room_for_recent_steps(RunId run) const;
  // Whether every kept step that is thinned out can stay for Timing::retention more, with the same effect.
  bool has_room_for_notice(RunId run) const;

  // Whether the replay of one of the run's owed steps fits. It gives way if a run has to wait for room after all.
  bool has_room_to_recompute(RunId run) const;

  // What the pins for `latest` may take whatever visitors have taken. It is room that the run can do without, by
  // keeping its logs short. It is 0 if too few steps fit for `latest` to move.
  double room_for_latest(RunId run) const;

  double step_bytes(RunId run) const;

 private:
  // What the higher ranks will do while a promise of some rank lasts.
  struct Forecast {
    double room = 0;                        // What they leave.
    double utmost_room = 0;                 // The same, if the stores keep the run's logs as short as they can.
    std::map<RunId, double> dropped_steps;  // How many kept steps of each run are thinned out meanwhile.
  };

  Forecast forecast(Rank rank) const;
  const Forecast& forecast_for(Rank rank) const { return rank == Rank::pinned ? for_pins_ : for_served_steps_; }
  double measured_room(Rank rank) const;
  double room_beside_shortest_logs() const;
  double taken(Rank rank, const HoldTest& test, bool may_be_logs) const;
  double steps_within(const pb::Run& run, Duration time) const;
  double bytes_of_recent_steps() const;
  double coming_recent_bytes(RunId run) const;
  double room_for_unasked_promises(RunId run) const;
  std::set<Step> steps_sure_to_stay(Rank rank, const pb::Run& run) const;

  const pb::Retention& retention_;
  const RetentionInputs& inputs_;
  const Forecast for_pins_;
  const Forecast for_served_steps_;
  const double taken_by_pins_;
  const double taken_by_served_steps_;
  const double recent_bytes_;
};

}  // namespace driftwell
