#include "cluster/health/step_pace.h"

#include <utility>

#include "cluster/consensus/timing.h"
#include "cluster/health/params.h"

namespace driftwell {

void StepPace::observe(const History& history, Instant now) {
  if (std::exchange(end_, history.end()) == history.end()) return;
  last_commit_ = now;
  std::vector<Duration> intervals;
  for (const pb::Commit* commit : history.since(end_ - std::min<uint64_t>(end_.value, health::kStepsForPace))) {
    constexpr double kLongestStepS = 86400;
    if (commit->interval_s() > 0 && commit->interval_s() < kLongestStepS) {
      intervals.push_back(times(commit->interval_s(), std::chrono::seconds(1)));
    }
  }
  usual_.reset();
  if (intervals.size() < health::kMinStepsForPace) return;
  longest_recent_ = std::max(intervals.back(), intervals[intervals.size() - 2]);
  const auto middle = intervals.begin() + std::ssize(intervals) / 2;
  std::nth_element(intervals.begin(), middle, intervals.end());
  usual_ = *middle;
}

bool StepPace::is_late(Instant now) const {
  return usual_ && std::max(now - last_commit_, longest_recent_) > times(health::kLateStep, *usual_);
}

}  // namespace driftwell
