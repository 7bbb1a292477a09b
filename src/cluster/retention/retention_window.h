// Knows which steps were superseded so long ago that they may be deleted. Only the leader acts on that, but every
// server keeps count, and one that has just started goes by the intervals in the commits. If a new leader began from
// nothing, leaders that last less than Timing::retention would never let any step go.
#pragma once

#include <deque>
#include <map>
#include <utility>

#include "cluster/consensus/history.h"
#include "env/runtime.h"

namespace driftwell {

class RetentionWindow {
 public:
  explicit RetentionWindow(Duration retention) : retention_(retention) {}

  // This server has begun to show the last step of `history` as the newest.
  void shown(RunId run, const History& history, Instant now);
  // The newest step that has been shown for the whole retention time, or step 0. No earlier one is leased as recent.
  Step floor(RunId run, Instant now);
  // Forgets the other runs, once their last steps are old.
  void keep_only(const std::map<RunId, Step>& runs, Instant now);

 private:
  struct OfRun {
    Step floor;
    std::deque<std::pair<Instant, Step>> shown;
  };

  void expire(OfRun& run, Instant now) const;

  const Duration retention_;
  std::map<RunId, OfRun> runs_;  // Those that advance, or did a moment ago.
};

}  // namespace driftwell
