#include "cluster/health/step_pace.h"

#include <algorithm>
#include <utility>

#include "cluster/consensus/timing.h"
#include "cluster/health/params.h"

namespace driftwell {
namespace {

// Returns 0 for a time that no step can have taken.
Duration checked(double time_s) {
  constexpr double kLongestStepS = 86400;
  return time_s > 0 && time_s < kLongestStepS ? times(time_s, std::chrono::seconds(1)) : Duration{};
}

}  // namespace

void StepPace::observe(const History& history, Instant now) {
  if (std::exchange(end_, history.end()) == history.end()) return;
  last_commit_ = now;
  std::vector<Duration> intervals;
  for (const pb::Commit* commit : history.since(end_ - std::min<uint64_t>(end_.value, health::kStepsForPace))) {
    if (const Duration interval = checked(commit->interval_s()); interval > Duration{}) intervals.push_back(interval);
  }
  usual_.reset();
  longest_ = intervals.empty() ? std::nullopt : std::optional(std::ranges::max(intervals));
  if (intervals.size() < health::kMinStepsForPace) return;
  longest_recent_ = std::max(intervals.back(), intervals[intervals.size() - 2]);
  const auto middle = intervals.begin() + std::ssize(intervals) / 2;
  std::nth_element(intervals.begin(), middle, intervals.end());
  usual_ = *middle;

  longest_recent_unexplained_ = {};
  for (const Step step : {end_ - 1, end_ - 2}) {
    const pb::Commit *commit = history.find(step), *before = history.find(step - 1);
    if (!commit || !before || commit->epoch() != before->epoch()) continue;  // An epoch's first step is always long.
    const Duration overwork = std::max(checked(commit->costs().slowest_busy_s()) - *usual_, Duration{});
    longest_recent_unexplained_ = std::max(longest_recent_unexplained_, checked(commit->interval_s()) - overwork);
  }
}

StepPace StepPace::or_provisional() const {
  StepPace pace = *this;
  if (!usual_) pace.usual_ = longest_;
  return pace;
}

bool StepPace::is_kept_waiting(Instant now, Instant since, Duration overwork) const {
  const Duration under_way = now - std::max(last_commit_, since) - overwork;
  return usual_ && std::max(under_way, longest_recent_unexplained_) > times(health::kLateStep, *usual_);
}

bool StepPace::is_late(Instant now) const {
  return usual_ && std::max(now - last_commit_, longest_recent_) > times(health::kLateStep, *usual_);
}

void PoolPace::observe(const History& active, const Histories& histories, const Runs& runs, Instant now) {
  active_.observe(active, now);
  std::erase_if(sides_, [&](const auto& entry) { return !runs.sides.contains(entry.first); });
  for (const RunId run : runs.sides) sides_[run].observe(history_of(histories, run), now);
  is_set_by_side_runs_ = !runs.does_active_advance && !sides_.empty();
}

std::optional<Duration> PoolPace::usual() const {
  if (!is_set_by_side_runs_) return active_.usual();
  std::optional<Duration> longest;
  for (const auto& entry : sides_) {
    if (entry.second.usual().value_or(Duration{}) > longest.value_or(Duration{})) longest = entry.second.usual();
  }
  return longest;
}

bool PoolPace::is_late(Instant now) const {
  if (!is_set_by_side_runs_) return active_.is_late(now);
  return std::ranges::any_of(sides_, [&](const auto& entry) { return entry.second.is_late(now); });
}

}  // namespace driftwell
