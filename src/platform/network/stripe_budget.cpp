#include "platform/network/stripe_budget.h"

#include <algorithm>
#include <utility>

namespace driftwell {

using namespace stripes;

size_t stripes_needed(const TcpPath& path, size_t burst_bytes) {
  if (path.keeps_window || path.round_trip < kMinRoundTrip || path.segment_bytes == 0) return 0;
  const size_t windows = burst_bytes / (kFirstWindowSegments * path.segment_bytes);
  return windows < 2 ? 0 : windows;
}

// The next stripe goes to the link on which each connection has the most to carry.
std::vector<size_t> share_stripes(std::span<const size_t> demands, size_t budget) {
  std::vector<size_t> grants(demands.size());
  std::vector<std::pair<double, size_t>> claims;
  for (size_t link = 0; link < demands.size(); ++link) {
    for (size_t held = 0; held < demands[link]; ++held) {
      claims.emplace_back(-static_cast<double>(demands[link]) / static_cast<double>(held + 1), link);
    }
  }
  std::ranges::sort(claims);
  for (const auto& [load, link] : claims) {
    const size_t cost = with_slack(grants[link] + 1) - with_slack(grants[link]);
    if (cost > budget) break;
    budget -= cost;
    ++grants[link];
  }
  return grants;
}

void Bursts::note(size_t bytes, Instant now) {
  const int64_t second = now / 1s;
  Peak& peak = peaks_[second % peaks_.size()];
  peak = {second, peak.second == second ? std::max(peak.bytes, bytes) : bytes};
}

size_t Bursts::typical(Instant now) const {
  size_t largest = 0;
  size_t next = 0;
  for (const Peak& peak : peaks_) {
    if (now / 1s - peak.second >= std::ssize(peaks_)) continue;
    next = std::max(next, std::min(largest, peak.bytes));
    largest = std::max(largest, peak.bytes);
  }
  return next;
}

void PathAllowance::observe(uint64_t carried_bytes, uint64_t setbacks) {
  earned_bytes_ += carried_bytes - std::exchange(carried_bytes_, carried_bytes);
  earned_bytes_ = std::min<uint64_t>(earned_bytes_, (kMaxOfALink + 1) * kBytesToEarnOne);
  earned_bytes_ -= std::min(earned_bytes_, (setbacks - std::exchange(setbacks_, setbacks)) * kBytesToEarnOne);
}

DialAllowance::DialAllowance(size_t at_once, double per_second)
    : interval_(std::chrono::duration_cast<Duration>(1s / per_second)),
      reserve_((static_cast<int64_t>(at_once) - 1) * interval_) {}

}  // namespace driftwell
