#include "cluster/consensus/vote.h"

#include "cluster/consensus/config.h"

namespace driftwell {

Vote decide_vote(const VoterState& voter, const pb::Poll::Question& question) {
  if (!voter.can_take_part) return Vote::refuse;
  const ServerId candidate = question.origin().server();
  const Epoch epoch{question.epoch()};
  const std::optional<VoterState::Following>& following = voter.following;

  if (question.kind() == pb::Poll::PRE_VOTE) {
    return voter.live_leader == 0 || voter.live_leader == candidate ? Vote::grant_pre_vote : Vote::refuse;
  }
  // Only an epoch's own leader takes servers in while it runs. A term is used once, since its messages are numbered.
  const bool rejoins = question.kind() == pb::Poll::PREPARE && question.has_take() && epoch == voter.promised &&
                       voter.term < question.take();
  const bool follows_it = following && following->epoch == epoch && following->leader == candidate;
  if (rejoins && (follows_it || !following)) return Vote::promise;
  if (follows_it) return Vote::confirm;
  if (question.kind() != pb::Poll::PREPARE || epoch <= voter.promised) return Vote::refuse;

  // A deposed leader that wakes up must not take servers from a working epoch. A candidate that has just won a pre-vote
  // may, since a majority has then lost that epoch's leader.
  const bool follows_another = following && following->has_plan && following->leader != candidate;
  if (follows_another && !question.pre_voted()) return Vote::refuse;
  return epoch > voter.ceiling ? Vote::too_far_ahead : Vote::promise;
}

bool can_outbid(Epoch promised, Epoch ceiling) {
  return promised.value >> kEpochRandomBits < ceiling.value >> kEpochRandomBits;
}

}  // namespace driftwell
