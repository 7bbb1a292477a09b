#include "cluster/health/pause_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace driftwell {
namespace {

// A server whose epoch has ended finds that out within this many suspicion timeouts.
constexpr int kTimeToWake = 4;

// Clients are promised less time than a step really stays, and the difference covers a pause of this length.
Duration longest_harmless_pause(const Timing& timing) { return std::max(timing.retention / 8, timing.suspicion); }

}  // namespace

PauseWatch::Interval PauseWatch::tick() {
  const Timing& timing = context_.options.timing;
  const Instant now = context_.now();
  const Duration interval = now - std::exchange(ticked_, now);
  const bool was_paused = interval > timing.tick + context_.suspicion_timeout / 2;
  if (interval > longest_harmless_pause(timing)) woken_until_ = now + kTimeToWake * context_.suspicion_timeout;
  if (was_paused) spdlog::warn("This server stood still for {:.1f} s", seconds(interval));
  return {interval, was_paused};
}

bool PauseWatch::may_have_missed_news() const {
  return context_.now() < woken_until_ || context_.now() - ticked_ > longest_harmless_pause(context_.options.timing);
}

}  // namespace driftwell
