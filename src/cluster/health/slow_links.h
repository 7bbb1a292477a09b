// A link that is too slow for a server's work loses no packet and keeps nobody waiting for long, but its queue is never
// empty. Such a server says so, and the leader gives it no slices for a while. It keeps its vote and its old steps.
#pragma once

#include <map>
#include <set>

#include "base/ids.h"
#include "env/runtime.h"

namespace driftwell {

// On every server.
class CongestionWatch {
 public:
  struct Sample {
    bool is_congested = false;
    bool is_held_back = false;  // By the owner's limit on bandwidth.
    bool steps_are_late = false;
  };

  // Call this at every tick. Returns whether the leader is to be told now that the server's link is slow.
  bool observe(Sample sample, Instant now, Duration usual_step, Duration suspicion_timeout);
  bool was_lately_congested(Instant now) const { return now < lately_until_; }

 private:
  double congested_share_ = 0;  // Of the last few steps.
  Instant observed_{};
  Instant last_free_{};  // When nothing was held back.
  Instant next_report_{};
  Instant lately_until_{};
};

// On the leader.
class SlowLinks {
 public:
  // Returns whether the server is spared because of this report.
  bool take_report(ServerId server, size_t pool_size, Instant now, Duration suspicion_timeout);
  // A slow link is spared only if few others are busy.
  void take_busy_report(ServerId server, Instant now, Duration suspicion_timeout);
  // Like `take_report`, for a server that was relieved before it could report.
  bool spare(ServerId server, size_t pool_size, Instant now);
  // Whether so many have slow links that sparing or relieving some would not help.
  bool are_many_slow(size_t pool_size, Instant now) const;
  std::set<ServerId> spared(Instant now) const;

 private:
  struct Entry {
    Instant reported_since{};
    Instant reported_until{};
    Instant busy_until{};
    Instant spared_until{};
    Duration spared_for{};
  };
  std::map<ServerId, Entry> entries_;
};

}  // namespace driftwell
