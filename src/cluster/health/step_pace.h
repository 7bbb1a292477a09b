// Knows how long a step usually takes, and whether the present one is late. It reads the committed history, so every
// server, and a new leader too, has the same picture.
#pragma once

#include <map>
#include <optional>
#include <set>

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
  // The same pace, but while there are too few steps for a usual one, the longest so far stands in for it.
  StepPace or_provisional() const;

 private:
  Step end_;
  Instant last_commit_{};
  std::optional<Duration> usual_;
  std::optional<Duration> longest_;
  Duration longest_recent_{};
  Duration longest_recent_unexplained_{};
};

// The paces of all runs that are under way. The active run sets the pool's pace while it advances, since the side runs
// then give way to it. Otherwise they all do.
class PoolPace {
 public:
  struct Runs {
    bool does_active_advance = false;
    std::set<RunId> sides;
  };
  // Call this at every tick.
  void observe(const History& active, const Histories& histories, const Runs& runs, Instant now);

  const StepPace& of_active_run() const { return active_; }
  StepPace of_side_run(RunId run) const { return sides_.contains(run) ? sides_.at(run) : StepPace(); }
  bool is_set_by_side_runs() const { return is_set_by_side_runs_; }
  // The longest usual step among the runs that set the pace, and whether any of them is late.
  std::optional<Duration> usual() const;
  bool is_late(Instant now) const;

 private:
  StepPace active_;
  std::map<RunId, StepPace> sides_;
  bool is_set_by_side_runs_ = false;
};

}  // namespace driftwell
