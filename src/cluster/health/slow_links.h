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
  // Call this at every tick. Returns whether the leader is to be told now that the server's link is slow.
  bool observe(bool is_congested, Instant now, Duration usual_step, Duration suspicion_timeout);

 private:
  double congested_share_ = 0;  // Of the last few steps.
  Instant observed_{};
  Instant next_report_{};
};

// On the leader.
class SlowLinks {
 public:
  // Returns whether the server is spared because of this report.
  bool take_report(ServerId server, size_t pool_size, Instant now, Duration suspicion_timeout);
  std::set<ServerId> spared(Instant now) const;

 private:
  struct Entry {
    Instant reported_since{};
    Instant reported_until{};
    Instant spared_until{};
    Duration spared_for{};
  };
  std::map<ServerId, Entry> entries_;
};

}  // namespace driftwell
