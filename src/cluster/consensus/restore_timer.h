// Decides when a server without a leader begins a restore, as its candidate. Servers stand in turn, so that usually
// only one does. This matters only for speed: a restore is safe whoever begins it, and whenever.
#pragma once

#include <set>

#include "base/ids.h"
#include "cluster/consensus/params.h"
#include "env/runtime.h"
#include "proto/pool.pb.h"

namespace driftwell {

// A server's place in the order of candidates.
struct Turn {
  // The last voters come first, as they are fast servers. The others follow in an order that scatters the labs.
  // The last leader comes last among its kind.
  Turn(const pb::ClusterConfig& config, const std::set<ServerId>& voters, ServerId self, ServerId last_leader,
       Duration suspicion_timeout);

  bool is_far_back() const { return rank > consensus::kQuickCandidates; }
  Duration delay_to_stand() const;
  Duration delay_to_join() const;

  int64_t rank = 0;
  Duration timeout{};
};

class RestoreTimer {
 public:
  bool is_due(Instant now) const { return now >= due_ && now >= retired_until_; }

  // `delay` is the time that the voters still have to take over.
  void leader_lost(Instant now, const Turn& turn, Duration delay);
  bool is_retired(Instant now) const { return now < retired_until_; }
  void leader_heard(Instant now, const Turn& turn);
  // Another server stands. This one defers to it, but not for ever.
  void candidate_heard(Instant now, const Turn& turn);
  void restore_lost(Instant now, const Turn& turn, Duration pause);
  void retire(Instant now, Duration suspicion_timeout);
  void stand_at_once() { due_ = latest_ = {}; }

 private:
  Instant due_{};
  Instant latest_{};  // No candidate defers this server beyond it.
  Instant retired_until_{};
};

}  // namespace driftwell
