// Knows which steps were superseded so long ago that they may be deleted. Only the leader acts on that, but every
// server keeps count. If a new leader began from nothing, leaders that last less than Timing::retention would never
// let any step go.
#pragma once

#include <deque>
#include <utility>

#include "base/ids.h"
#include "env/runtime.h"

namespace driftwell {

class RetentionWindow {
 public:
  explicit RetentionWindow(Duration retention) : retention_(retention) {}

  // This server has begun to show `step` as the newest.
  void shown(RunId run, Step step, Instant now);
  // The newest step that it has been showing for the whole retention time, or step 0. No earlier one is owed to anyone.
  Step floor(RunId run, Instant now);

 private:
  void expire(Instant now);

  const Duration retention_;
  RunId run_ = 0;
  Step floor_;
  std::deque<std::pair<Instant, Step>> shown_;
};

}  // namespace driftwell
