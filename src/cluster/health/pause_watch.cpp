#include "cluster/health/pause_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace driftwell {
namespace {

// A server whose epoch has ended finds that out within this many suspicion timeouts.
constexpr int kTimeToWake = 4;

// Clients are promised less time than a step really stays, and the difference covers a pause of this length.
Duration longest_harmless_pause(const Timing& timing) { return std::max(timing.retention / 8, timing.suspicion); }

bool is_a_pause(Duration between_ticks, const Context& context) {
  return between_ticks > context.options.timing.tick + context.suspicion_timeout / 2;
}

}  // namespace

PauseWatch::Interval PauseWatch::tick() {
  const Timing& timing = context_.options.timing;
  const Instant now = context_.now();
  const Duration interval = now - std::exchange(ticked_, now);
  const bool was_paused = is_a_pause(interval, context_);
  if (interval > longest_harmless_pause(timing)) woken_until_ = now + kTimeToWake * context_.suspicion_timeout;
  if (was_paused && interval > recent_pause()) {
    recent_pause_ = interval;
    recent_until_ = now + kTimeToWake * context_.suspicion_timeout;
  }
  if (was_paused) spdlog::warn("This server stood still for {:.1f} s", seconds(interval));
  return {interval, was_paused};
}

Duration PauseWatch::recent_pause() const {
  const Instant now = context_.now();
  const Duration unnoticed = is_a_pause(now - ticked_, context_) ? now - ticked_ : Duration{};
  return std::max(unnoticed, now < recent_until_ ? recent_pause_ : Duration{});
}

bool PauseWatch::may_have_missed_news() const {
  return context_.now() < woken_until_ || context_.now() - ticked_ > longest_harmless_pause(context_.options.timing);
}

}  // namespace driftwell
