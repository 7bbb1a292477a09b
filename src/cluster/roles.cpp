#include "cluster/roles.h"

#include <spdlog/spdlog.h>

#include "cluster/consensus/log_text.h"
#include "cluster/consensus/replies.h"
#include "cluster/driver/start_search.h"

namespace driftwell {
namespace {

constexpr const char* kCannotLead = "this server cannot lead, as its disk is empty or fails: ask another";
constexpr const char* kNeedsNoWord = "the pool has a leader, and needs nobody's word";

}  // namespace

void Roles::become_follower() {
  DW_CHECK(role_ != MemberRole::dismissed);
  campaign_.reset();
  if (std::exchange(role_, MemberRole::follower) != MemberRole::leader) return;
  spdlog::info("This server no longer leads");
  context_.event("leader stepped down");
  session_->close();
  leader_->stop();
  former_leader_ = std::move(leader_);
  context_.clock.after({}, [this] { former_leader_.reset(); });
}

// `inherited` is set if the last leader has asked this server to take over.
void Roles::become_candidate(const std::optional<pb::Relief>& inherited) {
  DW_CHECK(role_ == MemberRole::follower && parts_.disk.is_fit());
  Campaign::Options options{.successor = inherited.has_value(), .blocked_reason = parts_.search.blocked_reason()};
  options.may_be_put_off = parts_.search.may_be_put_off() && !trust_.is_given();
  trust_.lend_to(options);
  // A try disturbs the wait for the operator's word, so one that fails is followed by another whole wait.
  options.may_lack_a_few = last_few_awaited_until_ && context_.now() >= *last_few_awaited_until_;
  if (options.may_lack_a_few) last_few_awaited_until_.reset();
  if (inherited) options.suspected.insert(inherited->servers().begin(), inherited->servers().end());
  if (parts_.finder.leader_hint() != context_.self) options.suspected.insert(parts_.finder.leader_hint());
  const auto& last_working = parts_.publisher.draft().plan->parents;
  for (const pb::MemberEntry& member : metadata_.config()->members()) {
    const ServerId id = id_of(member.server());
    if (!last_working.empty() && !last_working.contains(id)) options.suspected.insert(id);
  }
  role_ = MemberRole::candidate;
  campaign_ = begin_campaign(
      context_, metadata_, parts_.polls, std::move(options), [this, inherited](Campaign::Outcome outcome) {
        outcome.won ? become_leader(std::move(outcome), inherited) : take_defeat(std::move(outcome));
      });
}

void Roles::become_leader(Campaign::Outcome won, const std::optional<pb::Relief>& inherited) {
  DW_CHECK(role_ == MemberRole::candidate && session_ && session_->leader() == context_.self);
  const auto resign = [this](Campaign::Outcome lost, bool retires) {
    if (retires) parts_.search.retire();
    take_defeat(std::move(lost));
  };
  role_ = MemberRole::leader;
  campaign_.reset();
  leader_ = std::make_unique<Leader>(Leader::Parts{context_, metadata_, parts_.polls, parts_.retention_window,
                                                   parts_.own_speed, parts_.step_pace, session_, resign},
                                     std::move(won), parts_.publisher.draft().plan, inherited);
}

void Roles::become_dismissed(const pb::Decommission& order) {
  become_follower();
  role_ = MemberRole::dismissed;
  if (session_) session_->close();
  if (context_.options.on_dismissed) context_.options.on_dismissed(order);
}

void Roles::take_defeat(Campaign::Outcome lost) {
  become_follower();
  if (session_ && session_->leader() == context_.self) session_->close();
  if (lost.is_put_off) return parts_.search.put_off();
  parts_.search.campaign_lost();
  if (lost.lacks_only_a_few && !last_few_awaited_until_)
    last_few_awaited_until_ = context_.now() + election::kWaitForTheLastFew;
  if (lost.leader) {
    if (trust_.is_given_early()) trust_.end(pb::Reply::REFUSED, kNeedsNoWord);
    return parts_.finder.redirected(lost.informant, *lost.leader);
  }
  if (lost.blocked_reason.why.empty()) return;
  if (lost.blocked_reason.why != parts_.search.blocked_reason().why)
    spdlog::warn("The run waits: {}", lost.blocked_reason.why);
  parts_.search.set_blocked_reason(lost.blocked_reason);
  if (trust_.is_given_early() && lost.blocked_reason.awaits_operator) return stand_on_trust();
  // If the majority has gone, those who make it up again were not vouched for.
  trust_.end(pb::Reply::REFUSED, "the run still waits: " + lost.blocked_reason.why);
}

void Roles::check_invariants() const {
  DW_CHECK((role_ == MemberRole::candidate) == (campaign_ != nullptr));
  DW_CHECK((role_ == MemberRole::leader) == (leader_ != nullptr));
  DW_CHECK(role_ != MemberRole::leader || (session_ && session_->leader() == context_.self));
  DW_CHECK(!session_ || session_->epoch() <= metadata_.promised());
  // A server that cannot write takes part in nothing.
  DW_CHECK(parts_.disk.is_fit() || (!campaign_ && !leader_ && (!session_ || session_->closed())));
}

void Roles::seek_leader() {
  if (in_open_epoch() || role_ == MemberRole::leader) {
    parts_.search.joined();
  } else if (parts_.search.seek() && role_ == MemberRole::follower && may_stand()) {
    become_candidate(std::nullopt);
  }
}

void Roles::follow(ServerId leader, const std::function<std::unique_ptr<Session>()>& make_session) {
  if (leader != context_.self) become_follower();
  former_leader_.reset();  // It refers to the session that is about to go.
  session_ = make_session();
}

void Roles::withdraw_candidacy() {
  if (role_ == MemberRole::candidate && !trust_.is_given()) become_follower();
}

void Roles::leave_epoch() {
  become_follower();
  if (session_) session_->close();
}

void Roles::take_transfer(const net::Path& path, const pb::LeadershipTransfer& transfer) {
  const bool is_from_leader =
      session_ && session_->epoch() <= Epoch{transfer.epoch()} && session_->leader() == path.origin;
  if (!is_from_leader || !parts_.disk.is_fit() || role_ == MemberRole::leader) return;
  if (std::exchange(last_transfer_, session_->epoch()) == session_->epoch()) return;
  note_sender(*metadata_.config(), "The request to take the lead", path);
  become_follower();
  become_candidate(transfer.relief());
}

void Roles::trust_disks(const pb::Command& command, std::function<void(pb::Reply)> done) {
  if (trust_.is_given()) return trust_.when_ended(std::move(done));
  pb::Reply reply = refuse(kNeedsNoWord);
  if (!in_open_epoch() && !leader_) {
    reply = may_stand() ? trust_.take(command) : reply_of(pb::Reply::UNAVAILABLE, kCannotLead);
  }
  if (!trust_.is_given()) return context_.clock.after({}, [reply, done = std::move(done)] { done(reply); });
  trust_.when_ended(std::move(done));
  stand_on_trust();
}

// The operator's word counts only while the pool waits for it. Given early, it would cover servers that start later.
// Any other reason for the wait may be out of date, so a campaign without that word first finds the present one.
void Roles::stand_on_trust() {
  trust_.renew(parts_.search.blocked_reason().awaits_operator);
  become_follower();
  if (may_stand()) become_candidate(std::nullopt);
}

// A pool that has gone on before it was found to wait for the word has not used it.
void Roles::committed() {
  last_few_awaited_until_.reset();
  trust_.is_given_early() ? trust_.end(pb::Reply::REFUSED, kNeedsNoWord) : trust_.end(pb::Reply::DONE, "");
}

void Roles::end_lapsed_trust() {
  if (trust_.has_lapsed() && !campaign_ && !leader_) {
    trust_.end(pb::Reply::UNAVAILABLE, "this server could not win an election");
  }
}

bool Roles::may_stand() const {
  return parts_.disk.is_fit() && role_ != MemberRole::dismissed && !context_.options.self.is_guest() &&
         find_member(*metadata_.config(), context_.self);
}

}  // namespace driftwell
