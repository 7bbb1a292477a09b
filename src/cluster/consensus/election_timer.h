// Decides when a server without a leader stands for election. Servers stand in turn, so that usually only one does.
// This matters only for speed: an election is safe whoever stands, and whenever.
#pragma once

#include "base/ids.h"
#include "cluster/consensus/params.h"
#include "env/runtime.h"
#include "proto/pool.pb.h"

namespace driftwell {

// A server's place in the order of candidates.
struct Turn {
  // The voters come first (succession.h). The others follow in an order that scatters the labs.
  // The last leader comes last among its kind.
  Turn(const pb::ClusterConfig& config, ServerId self, ServerId last_leader, Duration suspicion_timeout);

  bool is_far_back() const { return rank > election::kQuickCandidates; }
  Duration delay_to_stand() const;
  Duration delay_to_join() const;

  int64_t rank = 0;
  Duration timeout{};
};

class ElectionTimer {
 public:
  bool is_due(Instant now) const { return now >= due_ && now >= retired_until_; }

  void leader_lost(Instant now, const Turn& turn);
  void leader_heard(Instant now, const Turn& turn);
  // Another server stands. This one defers to it, but not for ever.
  void candidate_heard(Instant now, const Turn& turn);
  void campaign_lost(Instant now, const Turn& turn, Duration pause);
  void retire(Instant now, Duration suspicion_timeout);

 private:
  Instant due_{};
  Instant latest_{};  // No candidate defers this server beyond it.
  Instant retired_until_{};
};

}  // namespace driftwell
