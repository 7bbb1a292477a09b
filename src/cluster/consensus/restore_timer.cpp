#include "cluster/consensus/restore_timer.h"

#include <algorithm>
#include <tuple>

#include "cluster/common/context.h"

namespace driftwell {

Turn::Turn(const pb::ClusterConfig& config, const std::set<ServerId>& voters, ServerId self, ServerId last_leader,
           Duration suspicion_timeout)
    : timeout(suspicion_timeout) {
  const auto priority = [&](ServerId id) { return std::tuple(!voters.contains(id), id == last_leader, id); };
  const auto own = priority(self);
  const auto is_ahead = [&](const pb::MemberEntry& member) { return priority(id_of(member.server())) < own; };
  rank = std::count_if(config.members().begin(), config.members().end(), is_ahead);
}

Duration Turn::delay_to_stand() const {
  const int64_t quick = std::min(rank, consensus::kQuickCandidates);
  return quick * timeout / consensus::kQuickTurnsPerTimeout + (rank - quick) * timeout;
}

Duration Turn::delay_to_join() const {
  return std::min(rank, consensus::kJoinTurns) * timeout / (2 * consensus::kJoinTurns);
}

void RestoreTimer::leader_lost(Instant now, const Turn& turn, Duration delay) {
  due_ = std::max(due_, now + delay + turn.delay_to_stand());
  latest_ = now + consensus::kMaxDeferrals * (turn.timeout + turn.delay_to_stand());
}

void RestoreTimer::leader_heard(Instant now, const Turn& turn) {
  due_ = latest_ = now + consensus::kTrustInALeaderTimeouts * turn.timeout + turn.delay_to_stand();
}

void RestoreTimer::candidate_heard(Instant now, const Turn& turn) {
  due_ = std::min(now + turn.timeout + turn.delay_to_stand(), latest_);
}

void RestoreTimer::restore_lost(Instant now, const Turn& turn, Duration pause) {
  due_ = now + pause + turn.delay_to_stand();
  latest_ = now + consensus::kMaxDeferrals * (turn.timeout + turn.delay_to_stand());
}

void RestoreTimer::retire(Instant now, Duration suspicion_timeout) {
  retired_until_ = now + consensus::kRetirementTimeouts * suspicion_timeout;
}

}  // namespace driftwell
