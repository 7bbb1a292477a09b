// How a member answers candidates, and stands itself.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/member.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// In units of the suspicion timeout: how long after a prepare round its first plan may take.
constexpr int kOpeningTime = 3;
// A candidate that keeps failing may be the only one who cannot win, so others defer to it this many turns at most.
constexpr int kMaxDeferrals = 8;
// This many stand in quick succession, and the rest a whole suspicion timeout apart. A candidate without a majority
// calls every server: when 300 started one by one, 97 stood, and their handshakes kept the others from starting.
constexpr int64_t kQuickCandidates = 10;
constexpr double kNotableShare = 0.7;  // Of a core. With less, the machine's owner may want to know.

// Holds this server's answer back until it can state its present speed.
Polls::Reply after_gauging(Context& context, Polls::Reply reply) {
  return [&context, reply = std::move(reply)](pb::Answers answers) {
    context.executor.cpu_probe(kCpuProbeSpan, [&context, reply, answers, began = context.now()](double share) mutable {
      if (share < kNotableShare) spdlog::info("This server gets only {:.0f}% of a core", 100 * share);
      context.straggler_detector.cpu_probed(share, context.now() - began);
      answers.mutable_servers(0)->set_force_speed(static_cast<float>(context.straggler_detector.force_speed()));
      reply(std::move(answers));
    });
  };
}

}  // namespace

ServerId Member::leader() const {
  if (!session_ || session_->closed()) return 0;
  if (session_->open()) return session_->leader();
  // It has answered a prepare round, and waits for the first plan. Soon it asks the leader, which must then answer.
  const Duration waited = context_.now() - polled_;
  const bool seems_gone =
      waited > context_.suspicion_timeout && context_.net.overlay.health().is_suspect(session_->leader());
  return seems_gone || waited >= kOpeningTime * context_.suspicion_timeout ? 0 : session_->leader();
}

pb::NodeStatus Member::node_status() const {
  pb::NodeStatus node_status;
  *node_status.mutable_server() = context_.options.self;
  node_status.set_incarnation(context_.incarnation);
  node_status.set_physics(known_answer());
  node_status.set_promised(metadata_.promised().value);
  *node_status.mutable_history_ends() = metadata_.history_ends();
  *node_status.mutable_disk() = store_worker_.disk_report();
  node_status.set_informed(metadata_.informed());
  node_status.set_caught_up(trusted_);
  node_status.set_unfit(unfit_);
  for (const ServerId peer : link_watch_.stalled_links()) node_status.add_stalled_links(peer);
  node_status.set_force_speed(static_cast<float>(context_.straggler_detector.force_speed()));
  node_status.set_seen_config_epoch(context_.options.seen_config.first);
  node_status.set_seen_config_revision(context_.options.seen_config.second);
  return node_status;
}

bool Member::consents(const pb::Poll::Question& question, bool vouched) {
  const ServerId origin = question.origin().server();
  const Epoch epoch{question.epoch()};
  const bool same_session =
      session_ && !session_->closed() && session_->epoch() == epoch && session_->leader() == origin;
  if (!unfit_.empty() || dismissed_) return false;
  if (question.kind() == pb::Poll::INVENTORY) return same_session;

  if (question.kind() == pb::Poll::PRE_VOTE) {
    if (leader() != 0 && leader() != origin) return false;
    // A candidate that hears this server is as good as any. Those far back in the line defer to every candidate.
    if (origin != context_.self && (vouched || far_back())) {
      context_.set_suspicion_timeout_ms(std::max(context_.suspicion_timeout_ms(), question.suspicion_timeout_ms()));
      if (far_back()) next_enquiry_ = context_.now() + 2 * context_.suspicion_timeout;
      next_campaign_ = std::min(context_.now() + context_.suspicion_timeout + turn_to_stand(), latest_campaign_);
      if (!question.waiting().empty()) {
        blocked_reason_ = {question.waiting(), {question.waiting_for().begin(), question.waiting_for().end()}};
      }
    }
    return true;
  }

  if (!same_session) {
    const bool taken = session_ && session_->open() && session_->leader() != origin && !question.pre_voted();
    if (taken || epoch <= metadata_.promised()) return false;
    if (origin != context_.self) {
      campaign_.reset();
      leader_.reset();
      stepping_down_ = false;
    }
    start_session(epoch, origin);
    leader_contact_ = question.origin();
    vouched_ = false;
    context_.set_suspicion_timeout_ms(question.suspicion_timeout_ms());
  }
  vouched_ |= vouched;
  polled_ = context_.now();
  leader_hint_ = origin;
  blocked_reason_ = {};
  return true;
}

void Member::answer(const pb::Poll::Question& question, bool vouched, Polls::Reply reply) {
  // A campaign of this server's that has been given up must not bind it.
  const bool abandoned = question.origin().server() == context_.self && !campaign_ && !leader_;
  const bool willing = !abandoned && consents(question, vouched);
  pb::Answers answers;
  pb::NodeStatus& own = *answers.add_servers() = node_status();
  own.set_willing(willing);
  if (!willing && leader() != 0) *own.mutable_leader() = leader_contact_;
  if (willing) {
    list_slices(context_.store, question, own);
    list_holdings(context_.store, question.holds(), own);
  }
  if (question.kind() == pb::Poll::INVENTORY) return reply(std::move(answers));

  const pb::ClusterConfig& config = *metadata_.config();
  if (config_version(config) > std::pair(question.config_epoch(), question.config_revision())) {
    *answers.mutable_config() = config;
  }
  // A server that returns to a led pool sounds it again and again, and gets the commits that it lacks when it joins.
  const bool turned_away = question.kind() == pb::Poll::PRE_VOTE && own.has_leader();
  if (!turned_away) metadata_.add_commits_after(question.history_ends(), *answers.mutable_commits());
  if (!willing || question.kind() == pb::Poll::PRE_VOTE) return reply(std::move(answers));
  if (question.cpu_probes()) reply = after_gauging(context_, std::move(reply));
  metadata_.save([reply = std::move(reply), answers = std::move(answers)] { reply(answers); });
}

// Voters stand first, as they can commit at once. The others follow in an order that scatters the labs.
int64_t Member::place_in_line() const {
  const pb::ClusterConfig& config = *metadata_.config();
  const auto priority = [&](ServerId id) {
    return std::tuple(!is_voter(config.etcd_cluster(), id), id == leader_hint_, id);
  };
  const auto mine = priority(context_.self);
  const auto is_ahead = [&](const pb::MemberEntry& member) { return priority(id_of(member.server())) < mine; };
  return std::count_if(config.members().begin(), config.members().end(), is_ahead);
}

bool Member::far_back() const { return place_in_line() > kQuickCandidates; }

Duration Member::turn_to_stand() const {
  const int64_t place = place_in_line();
  const int64_t quick = std::min(place, kQuickCandidates);
  return quick * context_.suspicion_timeout / 6 + (place - quick) * context_.suspicion_timeout;
}

void Member::seek_leader() {
  const Instant now = context_.now();
  if ((session_ && session_->open()) || leader_) {
    sponsor_ = 0;
    return leaderless_since_.reset();
  }
  if (leader() != 0) {
    // It has answered a prepare round. If no plan follows, it was left out, and asks to be taken in.
    leaderless_since_.reset();
    if (now >= next_join_request_ && now - polled_ > context_.suspicion_timeout + turn_to_greet()) say_join_request();
    return;
  }
  if (!leaderless_since_) {
    leaderless_since_ = now;
    const Duration turn = turn_to_stand();
    next_campaign_ = std::max(next_campaign_, now + turn);
    latest_campaign_ = now + kMaxDeferrals * (context_.suspicion_timeout + turn);
    // After a relay's death a prepare round is on its way, and a crowd of join requests would only hold it up.
    if (session_) next_join_request_ = std::max(next_join_request_, now + turn_to_greet());
    if (blocked_reason_.why.empty()) blocked_reason_.why = "this server has lost the leader";
  }
  if (now >= next_join_request_) say_join_request();
  const bool eligible = unfit_.empty() && now >= retired_until_ && find_member(*metadata_.config(), context_.self);
  if (eligible && !campaign_ && now >= next_campaign_) stand(std::nullopt);
}

void Member::succeed(ServerId from, const pb::LeadershipTransfer& transfer) {
  const bool follows = session_ && session_->epoch() <= Epoch{transfer.epoch()} && session_->leader() == from;
  if (!follows || !unfit_.empty() || leader_ || std::exchange(succeeded_in_, session_->epoch()) == session_->epoch())
    return;
  stand(transfer.relief());
}

// `inherited` is set if the last leader has asked this server to take over.
void Member::stand(const std::optional<pb::Relief>& inherited) {
  Campaign::Options campaign_options{
      .successor = inherited.has_value(), .trust_disks = trust_disks_, .blocked_reason = blocked_reason_};
  if (inherited) campaign_options.suspected.insert(inherited->servers().begin(), inherited->servers().end());
  if (leader_hint_ != context_.self) campaign_options.suspected.insert(leader_hint_);
  for (const pb::MemberEntry& member : metadata_.config()->members()) {
    const ServerId id = id_of(member.server());
    if (!draft_view_.plan->parents.empty() && !draft_view_.plan->parents.contains(id))
      campaign_options.suspected.insert(id);
  }
  campaign_ = std::make_unique<Campaign>(
      context_, metadata_, polls_, std::move(campaign_options), [this, inherited](Campaign::Outcome outcome) {
        campaign_.reset();
        if (!outcome.won) return lost(std::move(outcome));
        const auto resign = [this](Campaign::Outcome defeat, bool retires) {
          if (retires) retired_until_ = context_.now() + kMaxDeferrals * context_.suspicion_timeout;
          step_down();
          lost(std::move(defeat));
        };
        leader_ = std::make_unique<Leader>(
            Leader::Parts{context_, metadata_, polls_, retention_window_, step_pace_, session_, resign},
            std::move(outcome), draft_view_.plan, inherited);
      });
}

void Member::lost(Campaign::Outcome outcome) {
  if (session_ && session_->leader() == context_.self) session_->close();
  next_campaign_ = context_.now() + context_.repeat_every() + turn_to_stand();
  latest_campaign_ = context_.now() + kMaxDeferrals * (context_.suspicion_timeout + turn_to_stand());
  if (outcome.leader) {
    context_.meet(*outcome.leader);
    leader_hint_ = outcome.leader->server();
    sponsor_ = outcome.backup;  // Its gateways may all be without a leader too.
    next_join_request_ = {};
  } else if (!outcome.blocked_reason.why.empty()) {
    if (outcome.blocked_reason.why != blocked_reason_.why)
      spdlog::warn("The run waits: {}", outcome.blocked_reason.why);
    blocked_reason_ = std::move(outcome.blocked_reason);
    trust_disks_ &= awaits_word(blocked_reason_);  // Whoever makes up the majority again was not vouched for.
  }
}

// The leader may be further up the stack, so it goes a moment later.
void Member::step_down() {
  campaign_.reset();
  if (!leader_ || std::exchange(stepping_down_, true)) return;
  spdlog::info("This server no longer leads");
  context_.event("leader stepped down");
  session_->close();
  context_.clock.after({}, [this] {
    if (std::exchange(stepping_down_, false)) leader_.reset();
  });
}

}  // namespace driftwell
