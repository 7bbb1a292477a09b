// Notices when the whole process has stood still.
#pragma once

#include "cluster/consensus/context.h"

namespace driftwell {

class PauseWatch {
 public:
  // Between two ticks.
  struct Interval {
    Duration length{};
    bool was_paused = false;
  };

  explicit PauseWatch(const Context& context) : context_(context) {}

  Interval tick();
  // A server that wakes from a long pause believes for a while that its epoch goes on, though others may have ended it
  // long ago. It must not promise clients that steps will stay on the strength of that.
  bool may_have_missed_news() const;

 private:
  const Context& context_;
  Instant ticked_ = context_.now();
  Instant woken_until_{};  // Until then, it has just woken from a long pause.
};

}  // namespace driftwell
