// What the parts of a server's session share: the epoch, its plans, and its links.
#pragma once

#include <map>
#include <optional>

#include "cluster/common/layout.h"
#include "cluster/epoch/links.h"

namespace driftwell {

struct EpochContext {
  Context& context;
  const Epoch epoch;
  Links links;
  // Tells the leader that the epoch cannot go on, because of this Error.
  std::function<void(const std::exception_ptr&)> fail;

  // From the first StepPlan:
  pb::Run run;
  Physics physics;
  Version start;

  std::map<Step, SharedLayout> layouts;   // Of the steps that are under way, without gaps.
  std::map<Step, double> preview_shares;  // Of those steps, as their plans asked.

  SharedLayout layout(Step step) const {
    const auto found = layouts.find(step);
    return found == layouts.end() ? nullptr : found->second;
  }
  Version version(Step step) const { return step == start.step ? start : Version{start.run, step, epoch}; }
};

}  // namespace driftwell
