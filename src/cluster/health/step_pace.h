// Knows how long a step usually takes, and whether the present one is late. It reads the committed history, so every
// server, and a new leader too, has the same picture.
#pragma once

#include <optional>

#include "cluster/catalog/view.h"

namespace driftwell {

class StepPace {
 public:
  // Call this at every tick.
  void observe(const History& history, Instant now);

  // The median of the last steps. Empty while there are too few.
  std::optional<Duration> usual() const { return usual_; }
  // Whether the step under way, or one of the last two, has taken much longer than usual.
  bool is_late(Instant now) const;
  // The same, without the time that computing explains. The step under way counts from `since` at the earliest, and
  // `overwork` is that time for it.
  bool is_kept_waiting(Instant now, Instant since, Duration overwork) const;
  // By how much the step under way has passed the usual time. It is not positive while that is unknown.
  Duration overdue(Instant now) const { return usual_ ? now - last_commit_ - *usual_ : Duration{}; }

 private:
  Step end_;
  Instant last_commit_{};
  std::optional<Duration> usual_;
  Duration longest_recent_{};
  Duration longest_recent_unexplained_{};
};

}  // namespace driftwell
