#include "cluster/consensus/election_timer.h"

#include <algorithm>
#include <tuple>

#include "cluster/consensus/context.h"
#include "cluster/consensus/succession.h"

namespace driftwell {

Turn::Turn(const pb::ClusterConfig& config, ServerId self, ServerId last_leader, Duration suspicion_timeout)
    : timeout(suspicion_timeout) {
  const auto priority = [&](ServerId id, bool never_stands) {
    return std::tuple(never_stands, !is_voter(config, id), id == last_leader, id);
  };
  const auto own = priority(self, is_guest(config, self));
  const auto is_ahead = [&](const pb::MemberEntry& member) {
    return priority(id_of(member.server()), !has_vote(member)) < own;
  };
  rank = std::count_if(config.members().begin(), config.members().end(), is_ahead);
}

Duration Turn::delay_to_stand() const {
  const int64_t quick = std::min(rank, election::kQuickCandidates);
  return quick * timeout / election::kQuickTurnsPerTimeout + (rank - quick) * timeout;
}

Duration Turn::delay_to_join() const {
  return std::min(rank, election::kJoinTurns) * timeout / (2 * election::kJoinTurns);
}

void ElectionTimer::leader_lost(Instant now, const Turn& turn) {
  due_ = std::max(due_, now + turn.delay_to_stand());
  latest_ = now + election::kMaxDeferrals * (turn.timeout + turn.delay_to_stand());
}

void ElectionTimer::leader_heard(Instant now, const Turn& turn) {
  due_ = latest_ = now + election::kTrustInALeaderTimeouts * turn.timeout + turn.delay_to_stand();
}

void ElectionTimer::candidate_heard(Instant now, const Turn& turn) {
  due_ = std::min(now + turn.timeout + turn.delay_to_stand(), latest_);
}

void ElectionTimer::campaign_lost(Instant now, const Turn& turn, Duration pause) {
  due_ = now + pause + turn.delay_to_stand();
  latest_ = now + election::kMaxDeferrals * (turn.timeout + turn.delay_to_stand());
}

void ElectionTimer::retire(Instant now, Duration suspicion_timeout) {
  retired_until_ = now + election::kRetirementTimeouts * suspicion_timeout;
}

}  // namespace driftwell
