// A plan as one server sees it: its slices, its place in the relay tree, and whom each report waits for.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "balance/plan.h"
#include "gravity/force_pass.h"
#include "proto/step.pb.h"

namespace driftwell {

struct Layout {
  // `drained_owners` own nothing in this plan, but still have the particles of dissolved slices to send.
  Layout(std::shared_ptr<const Plan> plan, ServerId self, const std::set<ServerId>& drained_owners);

  // Who sends this server a report of this kind: some of its children, and perhaps itself. Sorted.
  const std::vector<ServerId>& senders(pb::Report::KindCase kind) const;
  // Null unless this server holds the slice.
  const SlicePlan* find(SliceId slice) const;
  // Null unless the plan has the slice.
  const SlicePlan* find_anywhere(SliceId slice) const;
  // Whether `other` owns a slice next to one of this server's.
  bool borders_on(ServerId other) const;
  // A backup of one of this server's slices, which is in another lab and has a warm link. `draw` is a random number.
  std::optional<ServerId> auditor(uint64_t draw) const;

  std::shared_ptr<const Plan> plan;
  std::shared_ptr<const Decomposition> decomposition;  // Null if there are no slices.
  ServerId parent = 0;                                 // 0 for the leader.
  std::vector<ServerId> children;
  std::vector<size_t> owned;  // Indices of the plan's slices, which are also its ranges.
  std::vector<SliceId> held;  // As their owner or as a backup.
  // The servers that take part in computing the step: the owners of slices, and the drained owners. Sorted.
  std::vector<ServerId> workers;
  bool is_worker = false;
  bool has_drained_owners = false;

 private:
  std::map<SliceId, size_t> index_;
  std::vector<ServerId> owning_;
  std::vector<ServerId> everyone_;
};

using SharedLayout = std::shared_ptr<const Layout>;

// The servers that own a slice of `before` that `after` does not have.
std::set<ServerId> drained_owners_between(const Plan& before, const Plan& after);

}  // namespace driftwell
