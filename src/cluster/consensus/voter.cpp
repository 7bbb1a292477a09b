#include "cluster/consensus/voter.h"

#include <spdlog/spdlog.h>

#include "cluster/consensus/commit_backlog.h"
#include "cluster/consensus/history_tails.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {
namespace {

// A leader that has sent something forged gets no vote for this many suspicion timeouts. It is not for ever, since the
// forger may have been a server between the two.
constexpr int kDistrustTimeouts = 10;

}  // namespace

void Voter::answer(const pb::Poll::Question& question, const Polls::Asking& asking, Polls::Reply reply) {
  const bool willing = cast_vote(question, asking);
  pb::Answers answers;
  pb::NodeStatus& own = *answers.add_servers() = host_.describe_self(question, willing);
  own.set_willing(willing);
  if (!willing && leader() != 0) *own.mutable_leader() = promise_->leader;
  if (question.kind() == pb::Poll::INVENTORY) return reply(std::move(answers));

  const pb::ClusterConfig& config = *metadata_.config();
  const ConfigVersion origins_version(question.config_epoch(), question.config_revision());
  if (config_version(config) > origins_version) {
    *answers.mutable_config() =
        abridged(metadata_.config(), {question.run_blocks().begin(), question.run_blocks().end()});
  }
  own.set_is_far_ahead(willing && is_far_ahead_of(question));
  // A server that returns to a pool with a leader may ask again and again. It gets the commits when it joins.
  const bool turned_away = question.kind() == pb::Poll::PRE_VOTE && own.has_leader();
  if (!turned_away && !own.is_far_ahead()) {
    add_commits_for(question, metadata_.histories(), *answers.mutable_commits());
    answers.set_history_epoch(metadata_.history_epoch().value);
  }
  if (!willing || question.kind() == pb::Poll::PRE_VOTE) return reply(std::move(answers));
  if (question.cpu_probes()) reply = host_.after_cpu_probe(std::move(reply));
  metadata_.save([this, reply = std::move(reply), answers = std::move(answers)] {
    // Rule 1 of consensus/quorum.h: a promise counts only once it is on the disk.
    DW_CHECK(Epoch{answers.servers(0).promised()} <= metadata_.synced_promise());
    reply(answers);
  });
}

ServerId Voter::leader() const {
  const std::optional<VoterState::Following> following = host_.following();
  if (!following) return 0;
  if (following->has_plan) return following->leader;
  // It has answered a prepare round, and waits for the first plan. Soon it asks the leader, which must then answer.
  const Duration waited = context_.now() - promise_->last_asked;
  const bool seems_gone =
      waited > context_.suspicion_timeout && context_.net.overlay.health().is_suspect(following->leader);
  return seems_gone || waited >= election::kOpeningTimeouts * context_.suspicion_timeout ? 0 : following->leader;
}

void Voter::distrust(ServerId leader) {
  std::erase_if(distrusted_until_, [&](const auto& entry) { return entry.second <= context_.now(); });
  distrusted_until_[leader] = context_.now() + kDistrustTimeouts * context_.suspicion_timeout;
}

// An answer with all that the candidate lacks might never arrive. As a follower, it can fetch that in pieces.
bool Voter::is_far_ahead_of(const pb::Poll::Question& question) const {
  if (question.kind() != pb::Poll::PRE_VOTE || !question.may_be_put_off()) return false;
  const pb::MemberEntry* self = find_member(*metadata_.config(), context_.self);
  return self && has_vote(*self) && metadata_.config()->epoch() >= question.config_epoch() &&
         count_lacking(metadata_, question.history_ends()) > kPiecesInAnAppend * context_.options.commits_in_a_piece;
}

// Carries out the vote, and returns whether it is a yes.
bool Voter::cast_vote(const pb::Poll::Question& question, const Polls::Asking& asking) {
  const ServerId origin = question.origin().server();
  // A campaign of this server's own that has been given up must not bind it.
  if (origin == context_.self && (host_.is_follower() || asking.path.origin != context_.self)) return false;
  if (!host_.is_known_peer(origin)) return false;

  if (distrusted_until_.contains(origin) && context_.now() < distrusted_until_.at(origin)) return false;

  VoterState voter{.can_take_part = host_.can_take_part(),
                   .promised = metadata_.promised(),
                   .ceiling = metadata_.epoch_ceiling(),
                   .following = host_.following(),
                   .live_leader = host_.is_orphaned() ? 0 : leader()};
  if (promise_ && promise_->epoch == voter.promised) voter.term = promise_->term;
  switch (decide_vote(voter, question)) {
    case Vote::refuse:
      return false;
    case Vote::too_far_ahead:
      context_.event("epoch too far ahead");
      // A candidate climbs too, or it could call the others to an epoch just beyond its own reach for ever.
      if (leader() == 0 && (host_.is_follower() || origin == context_.self)) metadata_.promise(voter.ceiling);
      return false;
    case Vote::grant_pre_vote:
      if (origin != context_.self && !is_far_ahead_of(question)) host_.candidate_heard(question, asking.vouched);
      return true;
    case Vote::promise:
      if (origin != context_.self) {
        spdlog::info("The call to follow {} in epoch {:x} came from {}", name_and_lab(*metadata_.config(), origin),
                     question.epoch(), describe(*metadata_.config(), asking.path));
      }
      promise(question);
      break;
    case Vote::confirm:
      break;
  }
  if (question.kind() == pb::Poll::PREPARE) {
    promise_->last_asked = context_.now();
    host_.prepared(question);
  }
  return true;
}

void Voter::promise(const pb::Poll::Question& question) {
  DW_CHECK(Epoch{question.epoch()} >= metadata_.promised());  // Rule 1, which `decide_vote` has applied.
  const ServerId leader = question.origin().server();
  metadata_.promise({question.epoch()});
  host_.follow(leader, {question.epoch()}, question.take());
  promise_ = Promise{.leader = question.origin(), .epoch = {question.epoch()}, .term = question.take()};
  context_.set_suspicion_timeout_ms(question.suspicion_timeout_ms());
}

}  // namespace driftwell
