// Divides the room that the runs' claims (claims.h) leave between pins, recent steps and the other leases. Pins are
// never taken back, so their part follows from the claims and the sizes of the disks. The rest is evicted when the
// disks report that it does not fit.
#pragma once

#include <functional>

#include "cluster/catalog/submitters.h"
#include "cluster/retention/claims.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {

// Whether any run but a replay wants steps.
bool does_a_run_advance(const RetentionInputs& inputs);
inline bool does_a_run_wait(const RetentionInputs& inputs) { return inputs.disks.full && does_a_run_advance(inputs); }

// It keeps the references, and counts the claims once, when it is created. Sizes are bytes on all disks together, and a
// slot is the room for one step of the run in question.
class PoolRoom {
 public:
  using HoldTest = std::function<bool(const pb::Hold&)>;

  PoolRoom(const pb::Retention& retention, const RetentionInputs& inputs);

  double step_bytes(RunId run) const;
  // What the lease's steps take. That is nothing if a higher rank keeps its step for at least as long.
  double bytes_of(const pb::Hold& lease) const;

  // What clients' pins may take. That is at least one slot, unless the disks are crowded.
  double for_pins(RunId run) const;
  // With a test, only the pins that pass it count.
  double taken_by_pins(const HoldTest& test = {}) const { return taken(Rank::pinned, test); }
  // All that will go without a kept step being dropped.
  double taken_for_a_while() const;

  // How many more leased steps fit, by the disks' reports. If it is negative, that many must go.
  double free_slots(RunId run) const;
  // How many fit even if none is free, since the run can keep its logs short. It is 0, or at least 2.
  size_t slots_for_latest(RunId run) const;
  // How many one token's queries may take.
  size_t slots_for_a_token(RunId run) const;
  // How many more kept steps can stay for a while after they are thinned out.
  double slots_for_thinned_steps(RunId run) const;
  // The oldest of the run's steps from `oldest` on with which its recent steps fit.
  Step oldest_recent_step_that_fits(const pb::Run& run, Step oldest) const;

  // Whether a replay that takes so many slots fits now.
  bool has_room_to_recompute(RunId run, double slots = kStepsOfRoomToRecompute) const;
  // The replay of an evicted step may also take the room of logs and recent steps, which then get shorter.
  bool has_room_to_restore(RunId run) const;

 private:
  bool stays_anyway(const pb::Hold& lease) const;
  double taken(Rank rank, const HoldTest& test = {}) const;
  double log_bytes(RunId run, uint64_t steps) const;
  double bytes_of_recent_steps(const std::function<bool(const pb::Run&)>& test = {}) const;
  double spare_bytes(RunId run) const;
  double left_to_submitter(const pb::Run& run) const;

  const pb::Retention& retention_;
  const RetentionInputs& inputs_;
  std::multimap<RunId, const pb::Hold*> lasting_;           // The holds on trusted and pinned steps.
  std::vector<std::pair<const pb::Run*, double>> recent_;   // What the runs' steps before their newest take.
  mutable std::map<std::string, SubmittedRuns> submitted_;  // Counted when it is first needed.
  double least_logs_ = 0;
  double left_now_ = 0;           // By the lasting steps, the uploads and the shortest logs.
  double left_for_good_ = 0;      // The same, once the runs have all their kept steps.
  double left_for_pins_ = 0;      // The same, beside logs of full length.
  double left_to_recompute_ = 0;  // By the runs' lasting steps and shortest logs.
};

}  // namespace driftwell
