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
  // After a shorter pause, what it hears may be older by this much than it seems: packets have waited in its sockets,
  // and peers that stood still with it know no better.
  Duration recent_pause() const;

 private:
  const Context& context_;
  Instant ticked_ = context_.now();
  Instant woken_until_{};  // Until then, it has just woken from a long pause.
  Duration recent_pause_{};
  Instant recent_until_{};
};

}  // namespace driftwell
