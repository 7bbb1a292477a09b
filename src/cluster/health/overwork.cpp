#include "cluster/health/overwork.h"

#include <algorithm>

#include "cluster/consensus/timing.h"
#include "cluster/health/params.h"

namespace driftwell {

void Overwork::take_report(ServerId server, Duration busy, Duration usual_step, Instant now,
                           Duration suspicion_timeout) {
  Entry& entry = entries_[server];
  entry.excess = std::max(busy - usual_step, now < entry.delays_until ? entry.excess : Duration{});
  // Its records leave halfway through its next step, which may be as long.
  entry.delays_until = std::max(entry.delays_until, now + busy / 2 + suspicion_timeout);
  if (busy > std::max(times(health::kLateStep, usual_step), usual_step + suspicion_timeout)) {
    entry.swamped_until = now + health::kEvidenceLasts * std::max(usual_step, suspicion_timeout);
  }
}

Duration Overwork::delay(Instant now, ServerId except) const {
  Duration longest{};
  for (const auto& [server, entry] : entries_) {
    if (server != except && now < entry.delays_until) longest = std::max(longest, entry.excess);
  }
  return longest;
}

bool Overwork::is_swamped(ServerId server, Instant now) const {
  const auto entry = entries_.find(server);
  return entry != entries_.end() && now < entry->second.swamped_until;
}

}  // namespace driftwell
