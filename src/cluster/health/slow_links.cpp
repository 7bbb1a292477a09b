#include "cluster/health/slow_links.h"

#include <algorithm>
#include <utility>

#include "cluster/consensus/timing.h"
#include "cluster/health/params.h"

namespace driftwell {

bool CongestionWatch::observe(Sample sample, Instant now, Duration usual_step, Duration suspicion_timeout) {
  const Duration report_every = times(health::kReportEvery, suspicion_timeout);
  // If this server has stood still, one look must not count for all that time.
  const Duration elapsed = std::min(now - std::exchange(observed_, now), report_every);
  const Duration memory = health::kCongestionRemembered * std::max(usual_step, suspicion_timeout);
  congested_share_ += ((sample.is_congested ? 1 : 0) - congested_share_) * seconds(elapsed) / seconds(memory);
  // A delay for which a peer would have been accused, if the packets had left this server.
  if (!sample.is_held_back) last_free_ = now;
  const bool delays_itself = now - last_free_ > times(health::kReportDelayAfter, suspicion_timeout);
  if (delays_itself || congested_share_ >= health::kBusyShare) {
    lately_until_ = now + health::kEvidenceLasts * suspicion_timeout;
  }
  const bool is_slow = congested_share_ >= health::kCongestedShare || (delays_itself && sample.steps_are_late);
  if (!is_slow || now < next_report_) return false;
  next_report_ = now + report_every;
  return true;
}

bool SlowLinks::take_report(ServerId server, size_t pool_size, Instant now, Duration suspicion_timeout) {
  Entry& entry = entries_[server];
  if (now >= entry.reported_until) entry.reported_since = now;
  entry.reported_until = now + suspicion_timeout;
  // It waits for the reports of others. If many have slow links, they share one, and sparing some would not help.
  return now - entry.reported_since >= suspicion_timeout && spare(server, pool_size, now);
}

void SlowLinks::take_busy_report(ServerId server, Instant now, Duration suspicion_timeout) {
  entries_[server].busy_until = now + 2 * suspicion_timeout;
}

bool SlowLinks::spare(ServerId server, size_t pool_size, Instant now) {
  Entry& entry = entries_[server];
  if (now < entry.spared_until) return false;
  const size_t slow = std::ranges::count_if(entries_, [&](const auto& other) {
    return other.first == server ||
           now < std::max({other.second.reported_until, other.second.busy_until, other.second.spared_until});
  });
  if (health::kRelievedUpToOneIn * slow > pool_size) return false;
  const bool is_relapse = now < entry.spared_until + entry.spared_for;
  entry.spared_for = is_relapse ? std::min(2 * entry.spared_for, health::kLongestSpare) : health::kFirstSpare;
  entry.spared_until = now + entry.spared_for;
  return true;
}

bool SlowLinks::are_many_slow(size_t pool_size, Instant now) const {
  const size_t slow = std::ranges::count_if(entries_, [&](const auto& entry) {
    return now < std::max(entry.second.reported_until, entry.second.busy_until);
  });
  return slow > 1 && health::kRelievedUpToOneIn * slow > pool_size;
}

std::set<ServerId> SlowLinks::spared(Instant now) const {
  std::set<ServerId> servers;
  for (const auto& [server, entry] : entries_) {
    if (now < entry.spared_until) servers.insert(server);
  }
  return servers;
}

}  // namespace driftwell
