// How a member answers candidates, and stands itself.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/member.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// In units of the patience: how long after a roll call its first plan may take.
constexpr int kOpeningTime = 3;
// A candidate that keeps failing may be the only one who cannot win, so others defer to it this many turns at most.
constexpr int kMostDeferrals = 8;
// This many stand in quick succession, and the rest a whole patience apart. A candidate without a majority calls every
// server: when 300 started one by one, 97 stood, and their handshakes kept the others from starting.
constexpr int64_t kQuickCandidates = 10;
constexpr double kNotableShare = 0.7;  // Of a core. With less, the machine's owner may want to know.

// Holds this server's answer back until it can state its present speed.
Polls::Reply after_gauging(Context& context, Polls::Reply reply) {
  return [&context, reply = std::move(reply)](pb::Answers answers) {
    context.workers.gauge(kGaugeSpan, [&context, reply, answers, began = context.now()](double share) mutable {
      if (share < kNotableShare) spdlog::info("This server gets only {:.0f}% of a core", 100 * share);
      context.pacer.gauged(share, context.now() - began);
      answers.mutable_servers(0)->set_force_speed(static_cast<float>(context.pacer.force_speed()));
      reply(std::move(answers));
    });
  };
}

}  // namespace

ServerId Member::leader() const {
  if (!session_ || session_->closed()) return 0;
  return session_->open() || context_.now() - polled_ < kOpeningTime * context_.patience ? session_->leader() : 0;
}

pb::Standing Member::standing() const {
  pb::Standing standing;
  *standing.mutable_server() = context_.config.self;
  standing.set_incarnation(context_.incarnation);
  standing.set_physics(known_answer());
  standing.set_promised(witness_.promised().value);
  standing.set_run(witness_.charter()->run().id());
  standing.set_history_end(witness_.history().end().value);
  standing.set_informed(witness_.informed());
  standing.set_caught_up(trusted_);
  standing.set_unfit(unfit_);
  standing.set_force_speed(static_cast<float>(context_.pacer.force_speed()));
  standing.set_seen_charter_epoch(context_.config.seen_charter.first);
  standing.set_seen_charter_revision(context_.config.seen_charter.second);
  return standing;
}

bool Member::consents(const pb::Poll::Question& question, bool vouched) {
  const ServerId origin = question.origin().server();
  const Epoch epoch{question.epoch()};
  const bool same_session =
      session_ && !session_->closed() && session_->epoch() == epoch && session_->leader() == origin;
  if (!unfit_.empty() || dismissed_) return false;
  if (question.kind() == pb::Poll::CENSUS) return same_session;

  if (question.kind() == pb::Poll::SOUNDING) {
    if (leader() != 0 && leader() != origin) return false;
    // A candidate that hears this server is as good as any. Those far back in the line defer to every candidate.
    if (origin != context_.self && (vouched || far_back())) {
      context_.set_patience_ms(std::max(context_.patience_ms(), question.patience_ms()));
      if (far_back()) next_enquiry_ = context_.now() + 2 * context_.patience;
      next_campaign_ = std::min(context_.now() + context_.patience + turn_to_stand(), latest_campaign_);
      if (!question.waiting().empty()) {
        obstacle_ = {question.waiting(), {question.waiting_for().begin(), question.waiting_for().end()}};
      }
    }
    return true;
  }

  if (!same_session) {
    const bool taken = session_ && session_->open() && session_->leader() != origin && !question.sounded();
    if (taken || epoch <= witness_.promised()) return false;
    if (origin != context_.self) {
      campaign_.reset();
      leader_.reset();
      stepping_down_ = false;
    }
    start_session(epoch, origin);
    leader_contact_ = question.origin();
    vouched_ = false;
    context_.set_patience_ms(question.patience_ms());
  }
  vouched_ |= vouched;
  polled_ = context_.now();
  leader_hint_ = origin;
  obstacle_ = {};
  return true;
}

void Member::answer(const pb::Poll::Question& question, bool vouched, Polls::Reply reply) {
  // A campaign of this server's that has been given up must not bind it.
  const bool abandoned = question.origin().server() == context_.self && !campaign_ && !leader_;
  const bool willing = !abandoned && consents(question, vouched);
  if (willing && question.errands_size() > 0) {
    std::deque<pb::Poll::Errand> mine;
    for (const pb::Poll::Errand& errand : question.errands()) {
      if (errand.from() == context_.self && errand.version().run() == witness_.charter()->run().id())
        mine.push_back(errand);
    }
    keeper_.run_errands(from_wire(witness_.charter()->run().physics()), std::move(mine));
  }

  pb::Answers answers;
  pb::Standing& own = *answers.add_servers() = standing();
  own.set_willing(willing);
  if (!willing && leader() != 0) *own.mutable_leader() = leader_contact_;
  if (willing) list_holdings(context_.store, question, own);
  if (question.kind() == pb::Poll::CENSUS) return reply(std::move(answers));

  const pb::Charter& charter = *witness_.charter();
  if (edition(charter) > std::pair(question.charter_epoch(), question.charter_revision())) {
    *answers.mutable_charter() = charter;
  }
  // A server that returns to a led pool sounds it again and again, and gets the commits that it lacks when it joins.
  const bool turned_away = question.kind() == pb::Poll::SOUNDING && own.has_leader();
  if (charter.run().id() == question.run() && !turned_away) {
    for (const pb::Commit* commit : witness_.history().since(overlap_before({question.history_end()})))
      *answers.add_commits() = *commit;
    if (witness_.floor()) answers.set_floor(witness_.floor()->value);
  }
  if (!willing || question.kind() == pb::Poll::SOUNDING) return reply(std::move(answers));
  if (question.gauges()) reply = after_gauging(context_, std::move(reply));
  witness_.save([reply = std::move(reply), answers = std::move(answers)] { reply(answers); });
}

// Voters stand first, as they can commit at once. The others follow in an order that scatters the labs.
int64_t Member::place_in_line() const {
  const pb::Charter& charter = *witness_.charter();
  const auto priority = [&](ServerId id) {
    return std::tuple(!is_voter(charter.council(), id), id == leader_hint_, id);
  };
  const auto mine = priority(context_.self);
  const auto is_ahead = [&](const pb::Enrolment& member) { return priority(id_of(member.server())) < mine; };
  return std::count_if(charter.members().begin(), charter.members().end(), is_ahead);
}

bool Member::far_back() const { return place_in_line() > kQuickCandidates; }

Duration Member::turn_to_stand() const {
  const int64_t place = place_in_line();
  const int64_t quick = std::min(place, kQuickCandidates);
  return quick * context_.patience / 6 + (place - quick) * context_.patience;
}

void Member::seek_leader() {
  const Instant now = context_.now();
  if ((session_ && session_->open()) || leader_) {
    sponsor_ = 0;
    return leaderless_since_.reset();
  }
  if (leader() != 0) {
    // It has answered a roll call. If no plan follows, it was left out, and asks to be taken in.
    leaderless_since_.reset();
    if (now >= next_hello_ && now - polled_ > context_.patience + turn_to_greet()) say_hello();
    return;
  }
  if (!leaderless_since_) {
    leaderless_since_ = now;
    const Duration turn = turn_to_stand();
    next_campaign_ = std::max(next_campaign_, now + turn);
    latest_campaign_ = now + kMostDeferrals * (context_.patience + turn);
    // After a relay's death a roll call is on its way, and a crowd of hellos would only hold it up.
    if (session_) next_hello_ = std::max(next_hello_, now + turn_to_greet());
    if (obstacle_.why.empty()) obstacle_.why = "this server has lost the leader";
  }
  if (now >= next_hello_) say_hello();
  const bool eligible = unfit_.empty() && now >= retired_until_ && find_member(*witness_.charter(), context_.self);
  if (eligible && !campaign_ && now >= next_campaign_) stand(false);
}

void Member::succeed(ServerId from, Epoch epoch) {
  const bool follows = session_ && !session_->open() && session_->epoch() == epoch && session_->leader() == from;
  if (follows && unfit_.empty() && !campaign_ && !leader_) stand(true);
}

void Member::stand(bool as_successor) {
  Campaign::Brief brief{
      .successor = as_successor, .trust_disks = trust_disks_, .relays = draft_view_.plan, .obstacle = obstacle_};
  if (leader_hint_ != context_.self) brief.doubtful.insert(leader_hint_);
  for (const pb::Enrolment& member : witness_.charter()->members()) {
    const ServerId id = id_of(member.server());
    if (!brief.relays->parents.empty() && !brief.relays->parents.contains(id)) brief.doubtful.insert(id);
  }
  campaign_ =
      std::make_unique<Campaign>(context_, witness_, polls_, std::move(brief), [this](Campaign::Outcome outcome) {
        campaign_.reset();
        if (!outcome.won) return lost(std::move(outcome));
        const auto resign = [this](Campaign::Outcome defeat, bool retires) {
          if (retires) retired_until_ = context_.now() + kMostDeferrals * context_.patience;
          step_down();
          lost(std::move(defeat));
        };
        leader_ = std::make_unique<Leader>(Leader::Parts{context_, witness_, polls_, sunset_, session_, resign},
                                           std::move(outcome), draft_view_.plan);
      });
}

void Member::lost(Campaign::Outcome outcome) {
  if (session_ && session_->leader() == context_.self) session_->close();
  next_campaign_ = context_.now() + context_.repeat_every() + turn_to_stand();
  latest_campaign_ = context_.now() + kMostDeferrals * (context_.patience + turn_to_stand());
  if (outcome.leader) {
    context_.meet(*outcome.leader);
    leader_hint_ = outcome.leader->server();
    sponsor_ = outcome.follower;  // Its doors may all be without a leader too.
    next_hello_ = {};
  } else if (!outcome.obstacle.why.empty()) {
    if (outcome.obstacle.why != obstacle_.why) spdlog::warn("The run waits: {}", outcome.obstacle.why);
    obstacle_ = std::move(outcome.obstacle);
    trust_disks_ &= awaits_word(obstacle_);  // Whoever makes up the majority again was not vouched for.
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
