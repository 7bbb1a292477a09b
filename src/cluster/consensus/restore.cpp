#include "cluster/consensus/restore.h"

#include <fmt/format.h>

namespace driftwell {
namespace {

bool names_a_leader(const pb::Answers& answers) {
  return std::ranges::any_of(answers.servers(), &pb::NodeStatus::has_leader);
}

// An old disk brings an old membership with it, perhaps so small that its server would be a quorum alone.
bool is_known_to_be_old(const pb::ClusterConfig& config, const Participants& present) {
  return std::ranges::any_of(present, [&](const auto& entry) {
    return config_version(config) <
           ConfigVersion(entry.second.seen_config_epoch(), entry.second.seen_config_revision());
  });
}

}  // namespace

Restore::Restore(Context& context, MetadataLog& metadata, StateCopy& copy, Polls& polls, Options options,
                 std::function<void(Outcome)> done)
    : context_(context),
      metadata_(metadata),
      copy_(copy),
      options_(std::move(options)),
      poll_(metadata, polls, {}, options_.suspected),
      done_(std::move(done)) {
  options_.above = std::max(options_.above, metadata.promised());
  if (metadata_.forget_revoked_majority()) copy_.forget_position();
  ask(pb::Poll::PRE_VOTE);
}

void Restore::ask(pb::Poll::Kind kind) {
  if (kind == pb::Poll::FENCE && (generation_ == Generation{} || generation_ < options_.above)) {
    generation_ = generation_after(options_.above, static_cast<uint32_t>(context_.random()));
  }
  pb::Poll::Question question = question_from(context_, metadata_, kind);
  question.mutable_head()->set_generation(
      (kind == pb::Poll::FENCE ? generation_ : generation_after(options_.above, 0)).value);
  question.set_waiting(options_.blocked_reason.why);
  question.set_awaits_operator(options_.blocked_reason.awaits_operator);
  question.mutable_waiting_for()->Add(options_.blocked_reason.servers.begin(), options_.blocked_reason.servers.end());
  version_asked_with_ = metadata_.version();
  poll_.ask(std::move(question), std::bind_front(&Restore::weigh, this));
}

bool Restore::has_quorum(const Participants& present) const {
  const pb::ClusterConfig& config = *metadata_.config();
  if (!present.contains(context_.self)) return false;
  if (options_.trust_disks) return is_majority(config, ids_of(present));
  if (is_known_to_be_old(config, present)) return false;
  Witnesses witnesses;
  for (const auto& [id, status] : present) {
    witnesses[id] = status.caught_up() ? Trust::caught_up : status.informed() ? Trust::doubted : Trust::uninformed;
  }
  return is_quorum(config, witnesses);
}

// The others may have been a moment behind in missing the leader. The next pre-vote need not wait for the silent again.
void Restore::pre_vote_again_or_lose(const pb::Poll::Question& question, const pb::Answers& answers,
                                     const Participants& willing) {
  const size_t doubted = poll_.suspected().size();
  poll_.note_silences(answers, true);
  const bool has_waited = question.fast() && poll_.suspected().size() > doubted;
  if (has_waited && poll_.has_only_begun()) return ask(pb::Poll::PRE_VOTE);
  lose(answers, willing);
}

void Restore::weigh(const pb::Poll::Question& question, pb::Answers answers) {
  const pb::Poll::Kind kind = question.kind();
  bool is_outbid = false;
  for (const pb::NodeStatus& status : answers.servers()) {
    if (metadata_.is_out_of_reach({status.promised()})) continue;
    options_.above = std::max(options_.above, Generation{status.promised()});
    is_outbid |= kind == pb::Poll::FENCE && Generation{status.promised()} > generation_;
  }
  if (kind == pb::Poll::PRE_VOTE && names_a_leader(answers)) {
    const Participants willing = willing_servers(context_, *metadata_.config(), answers);
    if (!has_quorum(willing)) return pre_vote_again_or_lose(question, answers, willing);
  }

  // The copy is taken as a whole, so that this server's own is always one that some leader has written.
  if (MetadataLog::version_of(answers.copy()) > metadata_.version() && metadata_.can_take_whole(answers.copy())) {
    metadata_.take(*answers.mutable_copy());  // Polls has dropped any configuration that this would refuse.
    metadata_.forget_revoked_majority();
    copy_.forget_position();
  }
  // Safety rests on asking again after any news. The members may have changed. And a server may have promised, lost its
  // disk, and been taken back by the old generation. That takes a later entry, which some other answer then reveals.
  const bool has_learned = answers.has_copy() || version_asked_with_ != metadata_.version();
  const Participants present = willing_servers(context_, *metadata_.config(), answers);
  const bool is_quorate = has_quorum(present);
  const bool has_grown = poll_.note_silences(answers, is_quorate);
  // Another server that is restoring has a later generation, and is left to it.
  if (poll_.is_exhausted() || (is_outbid && names_a_leader(answers))) return lose(answers, present);
  if (!is_quorate) {
    poll_.be_patient();
    const bool may_improve = ((has_grown || question.fast()) && !names_a_leader(answers)) || has_learned || is_outbid;
    return may_improve ? ask(kind) : lose(answers, present);
  }
  if (kind == pb::Poll::PRE_VOTE || has_learned || is_outbid) return ask(pb::Poll::FENCE);
  win(question, answers, present);
}

void Restore::win(const pb::Poll::Question& question, const pb::Answers& answers, const Participants& present) {
  if (metadata_.promised() != generation_) return lose(answers, present);
  copy_.forget_position();

  Term term{.head = question.head(), .suspected = poll_.suspected()};
  for (const auto& [id, status] : present) {
    if (options_.trust_disks) term.vouched[id] = status.incarnation();
  }
  context_.event("restored");
  std::exchange(done_, {})({.won = std::move(term)});
}

void Restore::lose(const pb::Answers& answers, const Participants& present) {
  Outcome outcome;
  for (const pb::NodeStatus& status : answers.servers()) {
    if (!status.has_leader() || status.leader().server() == context_.self) continue;
    if (context_.net.overlay.is_connected(outcome.informant)) break;
    outcome.leader = status.leader();
    outcome.informant = id_of(status.server());
  }
  const pb::ClusterConfig& config = *metadata_.config();
  for (const pb::MemberEntry& member : config.members()) {
    if (!present.contains(id_of(member.server()))) outcome.blocked_reason.servers.push_back(member.server().name());
  }
  const size_t here = config.members().size() - outcome.blocked_reason.servers.size();
  if (is_majority(config, ids_of(present))) {
    context_.event("waited for servers after an outage");
    outcome.blocked_reason.why = fmt::format(
        "{} of {} servers are back, too few to rule out that old disks hide a commit; wait for more, or vouch "
        "for the disks with `driftwell trust-disks`",
        here, config.members().size());
    if (is_known_to_be_old(config, present)) {
      outcome.blocked_reason.why += ". Beware: a server has seen a later membership than any of these disks holds";
    }
    outcome.blocked_reason.awaits_operator = true;
  } else {
    context_.event("no majority");
    outcome.blocked_reason.why =
        fmt::format("no majority: {} of {} servers can take part", here, config.members().size());
  }
  std::exchange(done_, {})(std::move(outcome));
}

}  // namespace driftwell
