// What the decisions about holds (catalog/holds.h) rest on. They are pure functions: the leader calls them on its draft
// of the cluster configuration, and nothing takes effect until that is committed.
#pragma once

#include <functional>

#include "cluster/catalog/holds.h"
#include "cluster/catalog/runs.h"
#include "cluster/consensus/timing.h"
#include "cluster/retention/disk_planner.h"

namespace driftwell {

// How a run that is not suspended stands. The first two are as in RetentionInputs.
struct RunProgress {
  Step oldest_owed;
  std::optional<Step> recovery_step;
  std::optional<Step> start;  // Of a side run's stint, if one is under way.
};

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
  // The part of the disks that a run with this many particles may count on for its kept steps, so that they fill no
  // disk that it needs, now or after the loss of a machine or lab. If it is not set, all of the disks count.
  std::function<uint64_t(const pb::Run&, uint64_t particles)> reachable_bytes;
  std::map<RunId, RunProgress> sides;
  // Whether the servers that are here cannot hold a run of so many particles. If it is not set, they can.
  std::function<bool(uint64_t particles)> lacks_memory_for;

  // For any run that is not suspended.
  RunProgress of(const pb::Run& run) const;
};

// The end of the run's history, unless its newest steps are known not to be stored. Kept steps are thinned only for
// steps before it, so a false commit with a huge number costs none of them.
Step end_of_stored_steps(const RetentionInputs& inputs, const pb::Run& run);

// When a hold must expire so that it lasts this long from its commit, which comes later than the decision.
uint64_t expiry_after(Duration term, const RetentionInputs& inputs);

inline uint64_t milliseconds_in(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

}  // namespace driftwell
