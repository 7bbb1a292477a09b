// Amends the plans of a stint so that they do without some servers. It is pure.
//
// It changes as little as it can, since servers are already at work under those plans:
//  - The cuts stay, so a version still names one set of slices, and a record has the same bytes in every take.
//  - Whoever stays keeps all that it owns and backs up.
//  - A dropped owner's slice passes to an *heir*, which holds it in the step before.
//  - From the stored step on, each slice keeps its number of copies, on as many machines, and not only on guests.
//    It gets one more if they would all be in one lab.
//
// The balancer improves on its choices in the plans that follow.
#pragma once

#include <map>
#include <set>

#include "balance/balancer.h"

namespace driftwell {

// The methods throw Error if no such plan exists. They must be called in the order of the steps.
class PlanMender {
 public:
  // `worker_set` describes the servers that may be given slices.
  PlanMender(std::set<ServerId> dropped, const WorkerSet& worker_set);

  // One that also drops the servers of an earlier mender.
  PlanMender with(const PlanMender& earlier) const;

  // For a step before the stored one. Only its tree is still used.
  Plan mend_earlier(Plan plan) const;
  // For the newest step that is known to be stored. Only its holders in `as_stored` are sure to have it.
  Plan mend_stored(Plan plan, const Plan& as_stored, const Plan& next);
  // For a later step. `before` is the mended plan of the step before it.
  Plan mend_later(Plan plan, const Plan& before);

 private:
  bool is_dropped(ServerId server) const { return dropped_.contains(server); }
  bool has_lost_a_holder(const SlicePlan& slice) const;
  void mend_tree(Plan& plan, const Plan& before) const;
  bool shares_a_machine(const SlicePlan& slice, ServerId server) const;
  void choose_heir(SlicePlan& slice, const std::vector<ServerId>& candidates, const Plan& plan) const;
  void add_backups(SlicePlan& slice, size_t copies, const SlicePlan* neighbour, const Plan& plan);

  std::set<ServerId> dropped_;
  std::map<ServerId, ServerTraits> traits_;
  size_t copies_;
  std::map<ServerId, size_t> backups_added_;
};

}  // namespace driftwell
