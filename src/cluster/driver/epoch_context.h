// What the parts of a RunSession share: the epoch, its links, and the plans of one run.
#pragma once

#include <map>

#include "cluster/driver/links.h"
#include "run/layout.h"

namespace driftwell {

struct EpochContext {
  Context& context;
  const Epoch epoch;
  const uint32_t stint;  // See pb::Message.
  Links& links;
  // Tells the leader that the stint cannot go on, because of this exception.
  std::function<void(const std::exception_ptr&)> fail;

  std::map<Step, SharedLayout> layouts;  // Of the steps that are under way, without gaps.
  uint32_t take = 0;                     // See pb::Takeover.

  bool is_side_run() const { return stint != 0; }
  SharedLayout layout(Step step) const {
    const auto found = layouts.find(step);
    return found == layouts.end() ? nullptr : found->second;
  }
  // Every message about the run's steps must begin as this one.
  pb::Message message() const {
    pb::Message blank;
    blank.set_stint(stint);
    blank.set_take(take);
    return blank;
  }
};

}  // namespace driftwell
