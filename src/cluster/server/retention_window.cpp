#include "cluster/server/retention_window.h"

namespace driftwell {

void RetentionWindow::shown(RunId run, Step step, Instant now) {
  if (std::exchange(run_, run) != run) {
    floor_ = {};
    shown_.clear();
  }
  expire(now);
  if (step > (shown_.empty() ? floor_ : shown_.back().second)) shown_.emplace_back(now, step);
}

Step RetentionWindow::floor(RunId run, Instant now) {
  expire(now);
  return run == run_ ? floor_ : Step{};
}

void RetentionWindow::expire(Instant now) {
  for (; !shown_.empty() && now - shown_.front().first > retention_; shown_.pop_front()) floor_ = shown_.front().second;
}

}  // namespace driftwell
