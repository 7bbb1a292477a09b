// The rule about progress for the one task that only a leader has: getting stored steps into etcd. A leader is always a
// voter, so if its own etcd cannot start or is not accepted, only another leader can help. It outlasts terms of office.
#pragma once

#include <algorithm>

#include "cluster/health/params.h"

namespace driftwell {

class CommitWatch {
 public:
  void committed() { *this = {}; }
  // A stored step has waited for etcd this much longer.
  void waited(Duration time) { waited_ += time; }

  // If etcd fails or is slow everywhere, no change of leader helps. So a server that has given up before waits twice as
  // long each time, even if its own etcd is seen to fail.
  bool is_overdue(Duration suspicion_timeout, bool own_etcd_fails) const {
    if (waited_ > Duration{} && own_etcd_fails && doublings_ == 0) return true;
    return waited_ > (health::kLongestCommitTimeouts << doublings_) * suspicion_timeout;
  }
  void gave_up(Instant now) {
    constexpr int kMaxDoublings = 4;
    waited_ = {};
    doublings_ = std::min(doublings_ + 1, kMaxDoublings);
    remembered_until_ = now + health::kLongestProbation;
  }
  bool has_lately_given_up(Instant now) const { return now < remembered_until_; }

 private:
  Duration waited_{};
  int doublings_ = 0;
  Instant remembered_until_{};
};

}  // namespace driftwell
