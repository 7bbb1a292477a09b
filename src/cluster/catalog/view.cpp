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

Instant PoolView::expiry_of(const pb::Hold& hold) const {
  const auto left_ms = static_cast<int64_t>(hold.expires_ms() - config->retention().clock_ms());
  return config_received + std::chrono::milliseconds(std::clamp<int64_t>(left_ms, 0, INT32_MAX));
}

Duration PoolView::available_for(Step step, Instant now) const {
  using std::chrono::milliseconds;
  Instant last_newest = step + 1 >= history().end() ? last_heard : Instant::min();
  if (const auto seen = sightings.find(selected); seen != sightings.end()) {
    for (const Sighting& sighting : seen->second) {
      if (sighting.newest <= step) last_newest = std::max(last_newest, sighting.time);
    }
  }

  const pb::Retention& retention = config->retention();
  const milliseconds term(retention.lease_ms());
  Instant until = now;
  for (const pb::Hold& hold : wanted(*config, selected)) {
    if (!is_readable(hold) || !range_of(hold).contains(step)) continue;
    const bool may_be_restored = hold.reason() == pb::Hold::KEPT || hold.reason() == pb::Hold::TRUSTED;
    if (may_be_restored && is_kept_again(retention, selected, step)) continue;  // It may have to be recomputed.
    if (hold.has_expires_ms()) {
      const Instant expires = expiry_of(hold);
      // Its owner may end a pin at any time.
      until = std::max(until, is_clients_pin(hold) ? std::min<Instant>(expires, last_heard + term) : expires);
    } else if (hold.reason() == pb::Hold::RECENT) {
      const pb::Slots* slots = find_slots(retention, selected);
      if (!slots || !slots->lacks_recent_steps()) until = std::max<Instant>(until, last_newest + term);
    } else if (hold.reason() == pb::Hold::KEPT || hold.reason() == pb::Hold::INITIAL) {
      until = std::max<Instant>(until, last_heard + term);
    }
  }
  return until - now;
}

}  // namespace driftwell
