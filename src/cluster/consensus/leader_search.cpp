#include "cluster/consensus/leader_search.h"

#include <algorithm>

namespace driftwell {

void LeaderSearch::joined() {
  finder_.joined();
  leaderless_since_.reset();
}

bool LeaderSearch::seek() {
  const Instant now = context_.now();
  if (voter_.leader() != 0) {
    // It has answered a prepare round. If no plan follows, it was left out, and asks to be taken in.
    leaderless_since_.reset();
    const Duration overdue = now - voter_.last_promise()->last_asked - context_.suspicion_timeout;
    if (finder_.is_due() && overdue > Duration{} && overdue > turn().delay_to_join()) ask_to_join();
    return false;
  }
  if (!leaderless_since_) {
    leaderless_since_ = now;
    election_timer_.leader_lost(now, turn());
    // After a relay's death a prepare round is on its way, and a crowd of join requests would only hold it up.
    if (voter_.last_promise()) finder_.postpone_requests(turn().delay_to_join());
    if (blocked_reason_.why.empty()) blocked_reason_.why = "this server has lost the leader";
  }
  if (finder_.is_due()) ask_to_join();
  return election_timer_.is_due(now);
}

void LeaderSearch::ask_to_join() {
  const Duration pause = voter_.last_promise() ? context_.suspicion_timeout / 2 : 2 * context_.suspicion_timeout;
  finder_.ask(context_.now() - leaderless_since_.value_or(context_.now()), turn().is_far_back() ? pause : Duration{});
}

void LeaderSearch::ask_for_piece(CommitBacklog& backlog, ServerId leader) {
  if (backlog.source() != leader) {
    backlog.reset(leader);
  } else if (context_.now() < piece_awaited_until_) {
    return;
  }
  piece_awaited_until_ = context_.now() + election::kBacklogPieceTimeouts * context_.suspicion_timeout;
  finder_.ask_leader(true);
}

bool LeaderSearch::leader_heard(bool is_sure) {
  // A sponsor in this server's own epoch may just not have noticed yet that the leader is dead.
  const bool left_out = leaderless_since_ && context_.now() - *leaderless_since_ > context_.suspicion_timeout;
  if (!is_sure && !left_out) return false;
  election_timer_.leader_heard(context_.now(), turn());
  if (voter_.leader() == 0) blocked_reason_ = {"this server waits to be taken in by the leader"};
  return true;
}

void LeaderSearch::defer_to_candidate(const pb::Poll::Question& question, bool vouched) {
  const bool is_far_back = turn().is_far_back();
  if (!vouched && !is_far_back) return;
  context_.set_suspicion_timeout_ms(std::max(context_.suspicion_timeout_ms(), question.suspicion_timeout_ms()));
  if (is_far_back) finder_.postpone_enquiries(2 * context_.suspicion_timeout);
  election_timer_.candidate_heard(context_.now(), turn());
  if (question.waiting().empty()) return;
  // The candidate's reason is from its last campaign. If it has had none, or this server was not in it, it knows less.
  const bool knows_less =
      question.waiting_for().empty() || std::ranges::count(question.waiting_for(), context_.options.self.name()) > 0;
  if (blocked_reason_.awaits_operator && !question.awaits_operator() && knows_less) return;
  blocked_reason_ = {
      question.waiting(), {question.waiting_for().begin(), question.waiting_for().end()}, question.awaits_operator()};
}

void LeaderSearch::promised_to(const pb::Poll::Question& question) {
  finder_.promised_to(question.origin().server());
  times_put_off_ = 0;
  blocked_reason_ = {};
  // A candidate's reason is over by now, but a leader says what it still waits for.
  if (!question.pre_voted())
    blocked_reason_ = {question.waiting(), {question.waiting_for().begin(), question.waiting_for().end()}};
}

void LeaderSearch::put_off() {
  ++times_put_off_;
  election_timer_.leader_heard(context_.now(), turn());
}

bool LeaderSearch::may_be_put_off() const { return times_put_off_ < election::kMaxDeferrals; }

Turn LeaderSearch::turn() const {
  return {*metadata_.config(), context_.self, finder_.leader_hint(), context_.suspicion_timeout};
}

}  // namespace driftwell
