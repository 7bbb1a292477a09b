#include "cluster/consensus/campaign.h"

#include <spdlog/spdlog.h>

#include "cluster/consensus/disputes.h"
#include "cluster/consensus/history_tails.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/revocations.h"
#include "cluster/consensus/vote.h"

namespace driftwell {
namespace {

constexpr int kMaxPolls = 8;
constexpr int kRoundsWithWholeAnswers = 3;  // One to learn, one to win, and the one that only gives up.

Epoch epoch_after(Epoch epoch, uint64_t random) {
  return {((epoch.value >> kEpochRandomBits) + 1) << kEpochRandomBits | random >> (64 - kEpochRandomBits)};
}

bool names_a_leader(const pb::Answers& answers) {
  const auto follows_another = [](const pb::NodeStatus& node_status) { return node_status.has_leader(); };
  return std::any_of(answers.servers().begin(), answers.servers().end(), follows_another);
}

std::vector<std::string> absent_members(const pb::ClusterConfig& config, const Participants& present) {
  std::vector<std::string> names;
  for (const pb::MemberEntry& member : config.members()) {
    if (has_vote(member) && !present.contains(id_of(member.server()))) names.push_back(member.server().name());
  }
  return names;
}

// Why a majority is not enough, and what the operator would vouch for.
std::string why_in_doubt(const pb::ClusterConfig& config, const Participants& present,
                         const std::vector<std::string>& absent) {
  std::string doubt;
  std::vector<std::string> emptied;
  for (const auto& [id, status] : present) {
    if (!find_member(config, id) || status.server().is_guest()) continue;
    if (doubt.empty()) doubt = doubt_about(config, status);
    if (!status.informed()) emptied.push_back(status.server().name());
  }
  if (absent.empty() && doubt.empty() && has_lost_a_majority(config, present)) {
    return fmt::format(
        "the disks of {} are empty or damaged, and they are a majority, so commits may be lost; start them on their "
        "own "
        "folders, or give up whatever only they knew with `driftwell trust-disks`",
        list_some(emptied));
  }
  std::vector<std::string> reasons;
  if (!doubt.empty()) reasons.push_back(doubt);
  if (!absent.empty()) {
    reasons.push_back(fmt::format("{} of {} servers are back, too few to rule out that old disks hide a commit",
                                  count_voting(config) - absent.size(), count_voting(config)));
  }
  return fmt::format(
      "{}; wait for {}, or vouch for the disks with `driftwell trust-disks`{}", fmt::join(reasons, ", and "),
      absent.empty() ? "the rest of the pool" : list_some(absent),
      emptied.empty()
          ? ""
          : fmt::format(
                ", which gives up whatever only the absent servers know, since the disk of {} is empty or damaged",
                list_some(emptied)));
}

}  // namespace

pb::Poll::Question question_from(const Context& context, const MetadataLog& metadata, pb::Poll::Kind kind,
                                 Epoch epoch) {
  pb::Poll::Question question;
  question.set_kind(kind);
  *question.mutable_origin() = context.contact();
  question.set_epoch(epoch.value);
  question.set_suspicion_timeout_ms(context.suspicion_timeout_ms());
  question.set_config_epoch(metadata.config()->epoch());
  question.set_config_revision(metadata.config()->revision());
  question.set_run(active_run(*metadata.config()).id());
  if (kind != pb::Poll::INVENTORY) *question.mutable_history_ends() = metadata.history_ends();
  return question;
}

Participants willing_servers(const Context& context, const MemberRules& rules, const pb::ClusterConfig& config,
                             const pb::Answers& answers) {
  Participants participants;
  for (const pb::NodeStatus& node_status : answers.servers()) {
    if (!node_status.willing() || !rules.refusal(context, config, node_status).empty()) continue;
    pb::NodeStatus& status = participants[id_of(node_status.server())] = node_status;
    // A hostile leader can call anyone replaced, and that must not outlast its revocation.
    if (status.caught_up() && is_replaced(config, status) && !has_revoked_member(config, context.signatures))
      status.set_caught_up(false);
  }
  return participants;
}

Campaign::Campaign(Context& context, MetadataLog& metadata, Polls& polls, const MemberRules& rules,
                   std::unique_ptr<PrepareSurvey> survey, Options campaign_options, std::function<void(Outcome)> done)
    : context_(context),
      metadata_(metadata),
      polls_(polls),
      rules_(rules),
      survey_(std::move(survey)),
      campaign_options_(std::move(campaign_options)),
      done_(std::move(done)),
      polls_left_(kMaxPolls) {
  campaign_options_.above = std::max(campaign_options_.above, metadata.promised());
  if (!campaign_options_.incumbent) metadata_.forget_revoked_majority();
  ask(campaign_options_.incumbent || campaign_options_.successor ? pb::Poll::PREPARE : pb::Poll::PRE_VOTE);
}

PollTargets Campaign::targets() const {
  PollTargets targets;
  for (const pb::MemberEntry& member : metadata_.config()->members()) {
    targets[id_of(member.server())] = polls_.target_for(id_of(member.server()), contact_of(member.server()));
  }
  for (const ServerId newcomer : campaign_options_.newcomers)
    targets.try_emplace(newcomer, polls_.target_for(newcomer));
  for (auto& [id, target] : targets) target.suspected = campaign_options_.suspected.contains(id);
  return targets;
}

void Campaign::ask(pb::Poll::Kind kind) {
  if (kind == pb::Poll::PREPARE && (epoch_ == Epoch{} || epoch_ < campaign_options_.above)) {
    epoch_ = epoch_after(campaign_options_.above, context_.random());
  }
  pb::Poll::Question question = question_from(context_, metadata_, kind, epoch_);
  question.set_pre_voted(!campaign_options_.incumbent);
  question.set_cpu_probes(kind == pb::Poll::PREPARE && std::exchange(campaign_options_.cpu_probes, false));
  question.set_waiting(campaign_options_.blocked_reason.why);
  question.set_awaits_operator(campaign_options_.blocked_reason.awaits_operator);
  question.mutable_waiting_for()->Add(campaign_options_.blocked_reason.servers.begin(),
                                      campaign_options_.blocked_reason.servers.end());
  if (kind == pb::Poll::PREPARE) survey_->add_to(question);
  question.set_fast(std::exchange(fast_, true));
  question.set_may_be_put_off(campaign_options_.may_be_put_off);
  // Short answers can cost a round, so the last rounds ask for whole ones.
  if (polls_left_ > kRoundsWithWholeAnswers) {
    state_tails(question, *metadata_.config(), metadata_.histories(), contested_);
    const std::set<uint64_t> blocks = blocks_of(metadata_.config());
    if (question.fast()) question.mutable_run_blocks()->Add(blocks.begin(), blocks.end());
  }
  polls_.ask(question, targets(),
             lifetime_.guard([this, question](pb::Answers answers) { weigh(question, std::move(answers)); }));
}

// Returns whether anything was news.
bool Campaign::learn(const pb::Poll::Question& question, pb::Answers& answers) {
  const bool new_config = config_version(answers.config()) > config_version(*metadata_.config());
  const Step end = metadata_.history().end();
  const std::set<RunId> contested = extract_contested_runs(question, answers);
  contested_.insert(contested.begin(), contested.end());
  pb::MetadataRecord news;
  news.mutable_commits()->Swap(answers.mutable_commits());
  news.set_history_epoch(vouched_history_epoch(question, answers));
  if (new_config) news.mutable_config()->Swap(answers.mutable_config());
  metadata_.learn(std::move(news));  // Polls has dropped any configuration that this would refuse.
  if (new_config) metadata_.forget_revoked_majority();
  return new_config || !contested.empty() || metadata_.history().end() != end;
}

bool Campaign::has_quorum(const Participants& present) const {
  return has_quorum_without_rule_8(present) || (campaign_options_.may_lack_a_few && present.contains(context_.self) &&
                                                is_nearly_everyone(*metadata_.config(), present));
}

bool Campaign::has_quorum_without_rule_8(const Participants& present) const {
  const pb::ClusterConfig& config = *metadata_.config();
  // The campaign may have learned of a later order. This one could then not be recorded, and would protect nothing.
  const std::optional<pb::TrustOrder>& trust = campaign_options_.trust;
  const bool is_trusted = trust && trust->signed_at() >= config.disks_trusted().signed_at();
  return present.contains(context_.self) && is_majority(config, ids_of(present)) &&
         (knows_everything(config, present) || is_everyone(config, present) || is_trusted);
}

// One server may promise and then lose its disk, before another restarts and promises. Those two promises never held at
// the same time. So a quorum that needs a restarted server counts only if the same processes have promised twice.
bool Campaign::promises_stand_together(const Participants& present) {
  std::set<ServerId> caught_up;
  Participants repeated;
  for (const auto& [id, node_status] : present) {
    if (node_status.caught_up()) caught_up.insert(id);
    if (!promises_.emplace(epoch_, id, node_status.incarnation()).second) repeated[id] = node_status;
  }
  return is_majority(*metadata_.config(), caught_up) || has_quorum(repeated);
}

// Those beneath a silent relay were not asked, and are probably well unless most of the pool is silent too.
void Campaign::note_doubts(const pb::Answers& answers, bool has_quorum) {
  std::set<ServerId> doubted = ids_of(targets());
  for (const ServerId server : answers.unasked()) {
    if (has_quorum) doubted.erase(server);
  }
  campaign_options_.suspected.merge(doubted);
  for (const pb::NodeStatus& node_status : answers.servers())
    campaign_options_.suspected.erase(id_of(node_status.server()));
}

// Each server that has answered can ask others in the next poll.
bool Campaign::worth_another_try(const pb::Poll::Question& question, const pb::Answers& answers) {
  const bool grew = answers.servers_size() > most_answers_;
  most_answers_ = std::max(most_answers_, answers.servers_size());
  return (grew || question.fast()) && !names_a_leader(answers);
}

// The others may have been a moment behind in missing the leader. The next pre-vote need not wait for the silent again.
void Campaign::pre_vote_again_or_lose(const pb::Poll::Question& question, const pb::Answers& answers,
                                      const Participants& willing) {
  const size_t doubted = campaign_options_.suspected.size();
  note_doubts(answers, true);
  const bool waited = question.fast() && campaign_options_.suspected.size() > doubted;
  if (waited && --polls_left_ > kMaxPolls / 2) return ask(pb::Poll::PRE_VOTE);
  lose(answers, willing);
}

void Campaign::weigh(const pb::Poll::Question& question, pb::Answers answers) {
  const pb::Poll::Kind kind = question.kind();
  const Epoch ceiling = metadata_.epoch_ceiling();
  bool outbid = false;
  for (const pb::NodeStatus& node_status : answers.servers()) {
    polls_.sight(node_status);
    // A server that has been led to promise too much stays out, and must not drag the others after it.
    if (!can_outbid({node_status.promised()}, ceiling)) continue;
    campaign_options_.above = std::max(campaign_options_.above, Epoch{node_status.promised()});
    outbid |= Epoch{node_status.promised()} > epoch_ && !node_status.has_leader();
  }

  const auto& yields = campaign_options_.yields;
  if (yields && yields(willing_servers(context_, rules_, *metadata_.config(), answers), epoch_))
    return finish({.yielded = true});

  // To learn a living leader's cluster configuration is to promise its epoch, which this server could then not join
  // without a pause.
  if (kind == pb::Poll::PRE_VOTE && names_a_leader(answers)) {
    const Participants willing = willing_servers(context_, rules_, *metadata_.config(), answers);
    if (!has_quorum(willing)) return pre_vote_again_or_lose(question, answers, willing);
  }

  const auto asked_config_version = std::pair(question.config_epoch(), question.config_revision());
  const bool learned = learn(question, answers) || asked_config_version != config_version(*metadata_.config());
  Participants present = willing_servers(context_, rules_, *metadata_.config(), answers);

  const bool quorate = has_quorum(present);
  note_doubts(answers, quorate);
  if (--polls_left_ == 0) return lose(answers, present);
  if (!quorate) {
    fast_ = false;
    const bool again = worth_another_try(question, answers) || learned || (outbid && kind == pb::Poll::PREPARE);
    return again ? ask(kind) : lose(answers, present);
  }
  const auto is_far_ahead = [](const auto& entry) { return entry.second.is_far_ahead(); };
  if (kind == pb::Poll::PRE_VOTE && question.may_be_put_off() && std::ranges::any_of(present, is_far_ahead)) {
    context_.event("candidate put off");
    return finish({.is_put_off = true});
  }
  const bool missed_some = !answers.unasked().empty() && polls_left_ > kMaxPolls / 2;
  const bool is_settled = kind == pb::Poll::PREPARE && promises_stand_together(present);
  if (!is_settled || learned || outbid || missed_some) return ask(pb::Poll::PREPARE);
  switch (survey_->weigh(question, present)) {
    case PrepareSurvey::Next::ask_patiently:
      fast_ = false;
      return ask(kind);
    case PrepareSurvey::Next::ask_more:
      ++polls_left_;  // This poll has not failed.
      return ask(kind);
    case PrepareSurvey::Next::done:
      break;
  }
  if (!has_quorum_without_rule_8(present) && !survey_->can_go_on(present)) return lose(answers, present);
  win(std::move(present));
}

void Campaign::win(Participants present) {
  const pb::ClusterConfig& config = *metadata_.config();
  DW_CHECK(present.contains(context_.self) && is_majority(config, ids_of(present)));  // Rules 2 and 4 of quorum.h.
  Outcome outcome{.won = true, .epoch = epoch_, .present = std::move(present)};
  if (!knows_everything(config, outcome.present)) {
    pb::ColdStart& start = outcome.cold_start.emplace();
    start.set_epoch(epoch_.value);
    start.set_known_epoch(config.epoch());
    start.set_known_revision(config.revision());
    if (campaign_options_.trust && !is_everyone(config, outcome.present)) {
      start.set_is_trusted(true);
      outcome.trust = *campaign_options_.trust;
      DW_CHECK(outcome.trust.signed_at() >= config.disks_trusted().signed_at());  // Rule 7.
    }
    if (!start.is_trusted() && !is_everyone(config, outcome.present)) {
      DW_CHECK(campaign_options_.may_lack_a_few && is_nearly_everyone(config, outcome.present));  // Rules 5 and 8.
      spdlog::warn("The pool goes on without {}, which did not return after the outage",
                   list_some(absent_members(config, outcome.present)));
      context_.event("cold start without a few members");
    }
  }
  finish(std::move(outcome));
}

void Campaign::lose(const pb::Answers& answers, const Participants& present) {
  Outcome outcome;
  for (const pb::NodeStatus& node_status : answers.servers()) {
    if (!node_status.has_leader() || node_status.leader().server() == context_.self) continue;
    if (context_.net.overlay.is_connected(outcome.informant)) break;
    outcome.leader = node_status.leader();
    outcome.informant = id_of(node_status.server());
  }
  const pb::ClusterConfig& config = *metadata_.config();
  outcome.blocked_reason.servers = absent_members(config, present);
  const size_t here = count_voting(config) - outcome.blocked_reason.servers.size();
  if (is_majority(config, ids_of(present))) {
    context_.event("waited for servers after an outage");
    outcome.blocked_reason.why = why_in_doubt(config, present, outcome.blocked_reason.servers);
    outcome.blocked_reason.awaits_operator = true;
    outcome.lacks_only_a_few = is_nearly_everyone(config, present);
    if (outcome.lacks_only_a_few) {
      outcome.blocked_reason.why += fmt::format(
          ". So few are absent that the pool goes on by itself after {} s, if those that are back hold a whole step",
          election::kWaitForTheLastFew.count());
    }
  } else {
    context_.event("no majority");
    outcome.blocked_reason.why = fmt::format("no majority: {} of {} servers can take part", here, count_voting(config));
  }
  finish(std::move(outcome));
}

void Campaign::finish(Outcome outcome) { std::exchange(done_, {})(std::move(outcome)); }

}  // namespace driftwell
