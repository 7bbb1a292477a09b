// How many stripes (bundle.h) a link needs, how many it gets, and how quickly they may be dialled.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "platform/network/params.h"

namespace driftwell {

// What a link's need of stripes depends on.
struct TcpPath {
  Duration round_trip{};
  size_t segment_bytes = 0;
  bool keeps_window = false;  // Through a pause and a loss, as BBR does.
};

// As many as send the burst in one round trip after a pause, beside the link itself.
size_t stripes_needed(const TcpPath& path, size_t burst_bytes);
using StripeRule = size_t (*)(const TcpPath&, size_t burst_bytes);

// A link may hold a few stripes beyond its grant, which then need not follow every small change. They also leave room
// for the successors of those that are about to be closed.
constexpr size_t with_slack(size_t grant) { return grant == 0 ? 0 : grant + 1 + grant / 8; }

// Each link's grant. With their slack, the grants add up to at most `budget`.
std::vector<size_t> share_stripes(std::span<const size_t> demands, size_t budget);

// The most bytes that have waited for one link, in each of the last seconds.
class Bursts {
 public:
  void note(size_t bytes, Instant now);
  // The second largest, since stripes would come too late for a single burst.
  size_t typical(Instant now) const;

 private:
  struct Peak {
    int64_t second = 0;
    size_t bytes = 0;
  };
  std::array<Peak, stripes::kSecondsOfBursts> peaks_;
};

// How many stripes a link's path has been able to bear. Trouble that all links have is left to the StripeWindow.
class PathAllowance {
 public:
  // Both are totals.
  void observe(uint64_t carried_bytes, uint64_t setbacks);
  size_t stripes() const { return earned_bytes_ / stripes::kBytesToEarnOne; }

 private:
  uint64_t earned_bytes_ = stripes::kFirstOfALink * stripes::kBytesToEarnOne;
  uint64_t carried_bytes_ = 0;
  uint64_t setbacks_ = 0;
};

// A token bucket that starts full.
class DialAllowance {
 public:
  DialAllowance(size_t at_once, double per_second);

  bool has_one(Instant now) const { return full_at_ - now <= reserve_; }
  void take(Instant now) { full_at_ = std::max(full_at_, now) + interval_; }

 private:
  Duration interval_;
  Duration reserve_;
  Instant full_at_{};
};

}  // namespace driftwell
