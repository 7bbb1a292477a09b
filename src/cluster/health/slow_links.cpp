#include "cluster/health/slow_links.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "cluster/health/params.h"

namespace driftwell {

std::optional<SlowLinks::Finding> SlowLinks::take_step(const pb::Costs& costs, Duration interval,
                                                       const ServerPlaces& places, Duration suspicion_timeout) {
  stretch_.length += interval;
  stretch_.busy_s += costs.slowest_busy_s();
  for (const pb::Costs::SlowLink& link : costs.slow_links()) {
    const bool is_valid = places.contains(link.sender()) && places.contains(link.receiver()) &&
                          std::isfinite(link.overdue_s()) && link.overdue_s() > 0;
    if (is_valid) stretch_.overdue_s[{link.receiver(), link.sender()}] += link.overdue_s();
  }
  if (stretch_.length < suspicion_timeout) return {};

  const Stretch stretch = std::exchange(stretch_, {});
  const std::optional<Culprit> culprit = judge(stretch, places);
  for (auto& [party, lengths] : counted_) {
    if (!culprit || party != culprit->party) lengths.erase(lengths.begin());
  }
  std::erase_if(counted_, [](const auto& entry) { return entry.second.empty(); });
  if (!culprit) return {};

  std::vector<Duration>& lengths = counted_[culprit->party];
  lengths.push_back(stretch.length);
  if (lengths.size() < health::kSlowStretches) return {};
  const Duration held_up = std::accumulate(lengths.begin(), lengths.end(), Duration{});
  counted_.erase(culprit->party);
  return Finding{*culprit, held_up};
}

std::optional<Culprit> SlowLinks::judge(const Stretch& stretch, const ServerPlaces& places) {
  double worst_s = 0;
  for (const auto& [link, overdue_s] : stretch.overdue_s) worst_s = std::max(worst_s, overdue_s);
  const double length_s = seconds(stretch.length);
  if (worst_s < health::kSlowLinkShare * length_s || stretch.busy_s > health::kMaxBusyShare * length_s) return {};

  Evidence slow = stretch.overdue_s;
  std::erase_if(slow, [&](const auto& entry) { return health::kSlowLinkOverOthers * entry.second < worst_s; });
  // The leader can be blamed like any other server, since it can lead without slices.
  const std::optional<Culprit> culprit = blame(slow, places, /*leader=*/0);
  const auto involves_culprit = [&](const auto& entry) {
    return culprit->servers.contains(entry.first.accuser) || culprit->servers.contains(entry.first.accused);
  };
  return culprit && std::ranges::all_of(slow, involves_culprit) ? culprit : std::nullopt;
}

}  // namespace driftwell
