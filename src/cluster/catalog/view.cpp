#include "cluster/catalog/view.h"

namespace driftwell {

const pb::Run& PoolView::run() const {
  const pb::Run* found = find_run(*config, selected);
  return found ? *found : pb::Run::default_instance();
}

PoolView PoolView::for_run(RunId run) const {
  PoolView view = *this;
  view.selected = run;
  return view;
}

Duration PoolView::available_for(Step step, Instant now) const {
  using std::chrono::milliseconds;
  Instant last_newest = step + 1 >= history().end() ? last_heard : Instant::min();
  if (const auto seen = sightings.find(selected); seen != sightings.end()) {
    for (const Sighting& sighting : seen->second) {
      if (sighting.newest <= step) last_newest = std::max(last_newest, sighting.time);
    }
  }

  Instant until = now;
  for (const pb::Hold& hold : wanted(*config, selected)) {
    if (!is_readable(hold) || !range_of(hold).contains(step)) continue;
    if (is_waypoint(hold)) continue;  // It gives way without notice.
    const bool may_be_restored = hold.reason() == pb::Hold::KEPT || hold.reason() == pb::Hold::TRUSTED;
    if (may_be_restored && is_kept_again(config->retention(), selected, step))
      continue;  // It may have to be recomputed.
    if (hold.has_expires_ms()) {
      const auto left_ms = static_cast<int64_t>(hold.expires_ms() - config->retention().clock_ms());
      Instant expires = config_received + milliseconds(std::clamp<int64_t>(left_ms, 0, INT32_MAX));
      // Its owner may end a pin at any time.
      if (!hold.owner().empty()) expires = std::min<Instant>(expires, last_heard + milliseconds(hold.notice_ms()));
      // While the run advances, a recent step goes when its own time is up.
      if (hold.reason() == pb::Hold::RECENT && !run().has_suspended_at()) {
        expires = std::min<Instant>(expires, last_newest + milliseconds(hold.notice_ms()));
      }
      until = std::max(until, expires);
    } else {
      const Instant known = hold.reason() == pb::Hold::RECENT ? last_newest : last_heard;
      until = std::max<Instant>(until, known + milliseconds(hold.notice_ms()));
    }
  }
  return until - now;
}

}  // namespace driftwell
