// What the parts of a server's session share: the epoch, its plans, and its links.
#pragma once

#include <map>

#include "cluster/driver/links.h"
#include "run/layout.h"

namespace driftwell {

struct EpochContext {
  Context& context;
  const Epoch epoch;
  Links links;
  // Tells the leader that the epoch cannot go on, because of this Error.
  std::function<void(const std::exception_ptr&)> fail;

  std::map<Step, SharedLayout> layouts;  // Of the steps that are under way, without gaps.

  SharedLayout layout(Step step) const {
    const auto found = layouts.find(step);
    return found == layouts.end() ? nullptr : found->second;
  }
};

}  // namespace driftwell
