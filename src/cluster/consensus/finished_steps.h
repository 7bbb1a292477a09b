// The steps that every worker has computed, but that are not committed yet. The leader tells all servers of them with
// its plans, so whoever opens the next epoch can commit them instead of computing them again. They are kept in memory
// only, and prove nothing: a step is adopted only if the slices on the disks add up to it (driver/recovery_point.h).
#pragma once

#include <deque>
#include <vector>

#include "cluster/consensus/history.h"

namespace driftwell {

class FinishedSteps {
 public:
  // Takes the commit that the step would get.
  void add(const pb::Commit& commit);
  void clear() { commits_.clear(); }
  // Those that continue the run's history without a gap, as far as the run may go.
  std::vector<pb::Commit> after(const pb::Run& run, const History& history) const;

 private:
  std::deque<pb::Commit> commits_;  // The last few, in the order in which they came.
};

}  // namespace driftwell
