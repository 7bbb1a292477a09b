#include "cluster/retention/retention_window.h"

#include <algorithm>

#include "run/params.h"

namespace driftwell {
namespace {

// When each of the last steps was shown, at the latest. The intervals leave out the time between epochs, so a step can
// only be older than they say. But a few steps may finish before the first of them is shown.
std::deque<std::pair<Instant, Step>> earlier_showings(const History& history, Instant now, Duration longest) {
  const std::vector<const pb::Commit*> commits = history.since({});
  std::deque<std::pair<Instant, Step>> shown;
  double age_s = 0;
  for (size_t i = commits.size(); i > kRunAheadSteps + 1 && age_s <= seconds(longest); --i) {
    const double interval_s = commits[i - 1]->interval_s();
    if (interval_s > 0) age_s += std::min(interval_s, seconds(longest));
    const auto age = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(age_s));
    shown.emplace_front(now - age, Step{commits[i - 2 - kRunAheadSteps]->step()});
  }
  return shown;
}

}  // namespace

void RetentionWindow::shown(RunId run, const History& history, Instant now) {
  if (history.empty()) return;
  if (!runs_.contains(run)) runs_[run].shown = earlier_showings(history, now, retention_);
  OfRun& known = runs_.at(run);
  const Step newest = history.end() - 1;
  if (newest > (known.shown.empty() ? known.floor : known.shown.back().second)) known.shown.emplace_back(now, newest);
}

Step RetentionWindow::floor(RunId run, Instant now) {
  const auto known = runs_.find(run);
  if (known == runs_.end()) return {};
  expire(known->second, now);
  return known->second.floor;
}

void RetentionWindow::keep_only(const std::map<RunId, Step>& runs, Instant now) {
  for (auto& entry : runs_) expire(entry.second, now);
  std::erase_if(runs_, [&](const auto& entry) { return !runs.contains(entry.first) && entry.second.shown.empty(); });
}

void RetentionWindow::expire(OfRun& run, Instant now) const {
  for (; !run.shown.empty() && now - run.shown.front().first > retention_; run.shown.pop_front()) {
    run.floor = run.shown.front().second;
  }
}

}  // namespace driftwell
