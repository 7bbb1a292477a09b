#include "cluster/driver/joins.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/catalog/bars.h"
#include "cluster/catalog/enrolments.h"
#include "cluster/catalog/former_members.h"
#include "cluster/catalog/member_rules.h"
#include "cluster/catalog/standing.h"
#include "cluster/consensus/campaign.h"
#include "cluster/consensus/cold_starts.h"
#include "cluster/consensus/history_tails.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/vote.h"

namespace driftwell {

void Joins::take(const net::Path& path, const pb::JoinRequest& join_request) {
  const ServerId from = path.origin;
  const pb::NodeStatus& node_status = join_request.node_status();
  const std::string& name = node_status.server().name();
  if (node_status.enrolment().signed_at() < last_removal_of(lead_.config(), name, context_.signatures)) {
    tell_of_removal(node_status);
    if (!find_member(lead_.config(), from)) return;
  }
  if (const std::string why = member_rules().refusal(context_, lead_.config(), node_status); !why.empty()) {
    context_.event("server refused");
    return turn_away(from, node_status.incarnation(), why);
  }
  if (would_outvote(node_status)) return;
  // A restarted process has not caught up, so this is one that the participant has replaced.
  if (lead_.in_epoch() && lead_.participant(from) &&
      lead_.participant(from)->incarnation() != node_status.incarnation() && node_status.caught_up()) {
    return context_.event("replaced process ignored");
  }
  departures_.note_join_request(node_status, context_.now());
  dismissals_.cancel_unwanted_drain(node_status);
  if (const DepartureList::Entry* gone = departures_.find(from); gone && gone->record.has_ended()) {
    return dismissals_.dismiss(from);  // It has not heard.
  }
  if (lead_.is_running()) note_missing_changes(node_status);
  // The disk of a member that is left out still counts for its lab's room, and it may have been enlarged.
  const bool is_left_out = find_member(lead_.config(), from) && lead_.in_epoch() && !lead_.participant(from);
  if (is_left_out && node_status.disk().server() == from) disks_.take(node_status.disk());
  if (!can_outbid({node_status.promised()}, metadata_.epoch_ceiling())) return climb_toward(path, node_status);
  highest_promise_ = std::max(highest_promise_, Epoch{node_status.promised()});
  health_.take_join_request(node_status, [this](ServerId id) { return lead_.epoch() && lead_.participant(id); });

  pb::Datagram datagram = redirect();
  const Eligibility::Entry* obstacle = health_.eligibility().obstacle(from);
  datagram.mutable_redirect()->set_on_probation(obstacle && obstacle->state == Eligibility::State::probation);
  // Otherwise its full share would drive it out again, before its link could be judged.
  if (obstacle && join_request.link_was_slow())
    slow_links_.spare(from, lead_.config().members().size(), context_.now());
  const bool is_far_behind = node_status.unfit().empty() && lacks_pieces(context_, metadata_, node_status, 1);
  datagram.mutable_redirect()->set_lacks_many_commits(is_far_behind);
  if (is_far_behind && join_request.wants_commits()) {
    pb::Datagram piece;
    *piece.mutable_backlog_piece() = next_piece(metadata_, node_status, context_.options.commits_in_a_piece);
    context_.notify(from, piece, Lane::background);
  }
  if (!node_status.unfit().empty() && lead_.is_running() && lead_.replicator().idle()) {
    pb::ClusterConfig& committed = *datagram.mutable_redirect()->mutable_config() = *metadata_.config();
    committed.clear_members();
    committed.clear_notes();
    committed.clear_removals();
    committed.clear_lab_certificates();
  }
  context_.notify(from, datagram);

  if (lead_.in_epoch() && lead_.participant(from)) {
    const bool restarted = lead_.participant(from)->incarnation() != node_status.incarnation();
    const Epoch promised{node_status.promised()};
    if (restarted || promised > lead_.number() || (promised == lead_.number() && join_request.orphaned())) {
      lead_.reopen(
          fmt::format("{} has dropped out, says {}", node_status.server().name(), describe(lead_.config(), path)));
    }
  } else if (may_join(from) && !is_far_behind) {
    pending_joins_.insert(from);
  }
}

pb::Datagram Joins::redirect() const {
  pb::Datagram datagram;
  *datagram.mutable_redirect()->mutable_leader() = context_.contact();
  datagram.mutable_redirect()->set_epoch(lead_.number().value);
  datagram.mutable_redirect()->set_suspicion_timeout_ms(context_.suspicion_timeout_ms());
  return datagram;
}

void Joins::announce_backlogs(const std::map<ServerId, pb::NodeStatus>& present) {
  pb::Datagram datagram = redirect();
  datagram.mutable_redirect()->set_lacks_many_commits(true);
  for (const auto& [id, node_status] : present) {
    if (id != context_.self && lacks_pieces(context_, metadata_, node_status, kPiecesInAnAppend))
      context_.notify(id, datagram);
  }
}

std::optional<Duration> Joins::await_backlogs() {
  std::vector<std::string> names;
  uint64_t lacking = 0;
  for (const auto& [id, node_status] : lead_.participants()) {
    if (id == context_.self || !lacks_pieces(context_, metadata_, node_status, kPiecesInAnAppend)) continue;
    lacking += count_lacking(metadata_, node_status);
    names.push_back(node_status.server().name());
  }
  const Instant now = context_.now();
  BacklogWait wait = std::exchange(backlog_wait_, std::nullopt).value_or(BacklogWait{.began = now});
  if (lacking < wait.least_lacking) wait.last_progress = now;
  wait.least_lacking = std::min(wait.least_lacking, lacking);
  const Duration patience = 2 * election::kBacklogPieceTimeouts * context_.suspicion_timeout;
  if (names.empty() || now - wait.last_progress > patience) return std::nullopt;

  wait.reason = {fmt::format("the pool needs {}, which must first fetch many commits or runs", list_some(names)),
                 names};
  if (wait.began == now) spdlog::info("The run waits: {}", wait.reason.why);
  context_.event("waited for a backlog");
  backlog_wait_ = wait;
  // The others keep their promises only while the prepare rounds go on.
  return std::clamp(now - wait.began, context_.options.timing.tick, context_.suspicion_timeout);
}

bool Joins::would_outvote(const pb::NodeStatus& node_status) {
  const pb::Server& server = node_status.server();
  if (find_member(lead_.config(), id_of(server))) return false;
  if (server.is_guest() || !has_plain_invitation(node_status, context_.signatures)) {
    votes_.forget(id_of(server));
    return false;
  }
  const VoteBalance::Verdict verdict = votes_.judge(lead_.config(), server, context_.now());
  if (verdict == VoteBalance::Verdict::refuse) {
    turn_away(id_of(server), node_status.incarnation(),
              fmt::format("the lab {} would have half of the votes, so that its loss would stop the pool; start this "
                          "server with --guest, or ask the operator for an invitation with --servers",
                          server.lab()));
  }
  return verdict != VoteBalance::Verdict::admit;
}

void Joins::review_votes() {
  votes_.review(lead_.config(), lead_.participants(), context_.now());
  for (const auto& entry : lead_.participants()) lead_.epoch()->winding_down |= must_wait_for_votes(entry.first);
}

void Joins::welcome() {
  LeaderEpoch& leader_epoch = *lead_.epoch();
  std::erase_if(pending_joins_, [&](ServerId id) { return leader_epoch.participants.contains(id) || !may_join(id); });
  if (leader_epoch.welcoming || pending_joins_.empty() || !lead_.stepping()) return;
  for (const ServerId id : pending_joins_) {
    leader_epoch.winding_down |= leader_epoch.seen.contains(id);  // Its links are used up.
    leader_epoch.winding_down |= has_failed_audit(lead_.config(), id);
  }
  if (leader_epoch.winding_down) return;

  leader_epoch.welcoming = true;
  pb::Poll::Question question = question_from(context_, metadata_, pb::Poll::PREPARE, lead_.number());
  state_tails(question, *metadata_.config(), metadata_.histories());
  const auto done = leader_epoch.lifetime.guard(
      [this, asked = pending_joins_](const pb::Answers& answers) { take_in(asked, answers); });
  PollTargets targets;
  for (const ServerId id : pending_joins_) targets[id].contact = polls_.target_for(id).contact;
  polls_.ask(question, targets, done);
}

void Joins::note_missing_changes(const pb::NodeStatus& node_status) {
  if (!has_changes_missing_from(lead_.config(), node_status)) return;
  const std::string& name = node_status.server().name();
  const std::string text = fmt::format(
      "{0} has returned with commits that the pool lacks, as the two went on apart after an outage. Check the runs, "
      "commands and pins of that time. If {0} stays out, keep its folder: it may hold their only copy",
      name);
  if (lead_.replicator().set_alert("missing changes " + name, text)) context_.event("missing changes found");
}

void Joins::note_newcomers() {
  std::set<ServerId> newcomers = ids_of(lead_.participants());
  for (const pb::MemberEntry& member : lead_.config().members()) newcomers.erase(id_of(member.server()));
  // Nothing tells when a guest first worked, so a faulty server that may have been one puts all steps in doubt.
  std::erase_if(newcomers,
                [&](ServerId id) { return may_have_been_guest(lead_.config(), lead_.participants().at(id).server()); });
  for (const ServerId id : newcomers) note_newcomer(lead_.replicator().amend(), metadata_.histories(), id);
}

// While the run waits for lost slices, even a relieved server is asked once what it holds.
bool Joins::may_join(ServerId server) const {
  if (departures_.is_free(server) || departures_.is_forced(server) || must_wait_for_votes(server)) return false;
  // A server that is being removed may have handed everything over under the last leader. An inventory soon shows
  // that, while leaving the relay tree again would take five steps.
  constexpr int kTimeoutsForAVerdict = 4;
  if (departures_.is_removal(server) && lead_.is_running() && lead_.stepping() &&
      std::cmp_equal(lead_.participants().size() + 1, lead_.config().members_size()) &&
      context_.now() < lead_.epoch()->opened + kTimeoutsForAVerdict * context_.suspicion_timeout) {
    return false;
  }
  const Eligibility::Entry* obstacle = health_.eligibility().obstacle(server);
  if (!obstacle) return true;
  return obstacle->state != Eligibility::State::unfit && lead_.epoch() &&
         !lead_.epoch()->recovery_point.blocked_reason.why.empty() && !lead_.epoch()->answered.contains(server);
}

// No epoch that this leader may open now could take the server in. The pool's ceiling rises only while part of its
// allowance is spent (EpochLimiter), so the leader spends half. If the promise is beyond reach, that costs one epoch
// every few hours.
void Joins::climb_toward(const net::Path& path, const pb::NodeStatus& node_status) {
  context_.event("epoch too far ahead");
  if (!lead_.in_epoch() || !find_member(lead_.config(), path.origin)) return;
  if (!lead_.participant(path.origin)) {
    pb::NodeStatus waiting = node_status;  // So that the pool's status says why it is left out.
    waiting.set_unfit("it was led to promise an epoch that is far ahead of the pool's");
    health_.take_join_request(waiting, [](ServerId) { return false; });
  }
  constexpr uint64_t kHalfBurst = static_cast<uint64_t>(election::kEpochBurst / 2) << kEpochRandomBits;
  if (metadata_.epoch_ceiling().value - lead_.number().value < kHalfBurst * 3 / 2) return;
  highest_promise_ = std::max(highest_promise_, Epoch{lead_.number().value + kHalfBurst});
  lead_.reopen(fmt::format("the far later epoch {:x} was promised by {}", node_status.promised(),
                           describe(lead_.config(), path)));
}

void Joins::take_in(const std::set<ServerId>& asked, const pb::Answers& answers) {
  LeaderEpoch& leader_epoch = *lead_.epoch();
  leader_epoch.welcoming = false;
  for (const ServerId id : asked) pending_joins_.erase(id);
  for (const pb::NodeStatus& node_status : answers.servers()) {
    // It has promised this epoch or a later one before, so only a new epoch can take it.
    if (node_status.willing() || Epoch{node_status.promised()} < lead_.number()) continue;
    if (!can_outbid({node_status.promised()}, metadata_.epoch_ceiling())) continue;
    highest_promise_ = std::max(highest_promise_, Epoch{node_status.promised()});
    pending_joins_.insert(id_of(node_status.server()));
    leader_epoch.winding_down = true;
  }
  for (auto& [id, node_status] : willing_servers(context_, member_rules(), lead_.config(), answers)) {
    if (lacks_pieces(context_, metadata_, node_status, kPiecesInAnAppend)) continue;
    if (!asked.contains(id) || !leader_epoch.seen.insert(id).second) continue;
    spdlog::info("{} joins the running epoch", node_status.server().name());
    context_.event("server joined without a pause");
    health_.add(node_status.server());
    leader_epoch.participants[id] = std::move(node_status);
  }
  note_newcomers();
}

// Only the server can tell whether the removal was meant for it, or for an earlier process of the same name.
void Joins::tell_of_removal(const pb::NodeStatus& node_status) {
  const auto removal = lead_.config().removals().find(node_status.server().name());
  if (removal == lead_.config().removals().end()) return;
  pb::Datagram datagram;
  pb::Decommission& order = *datagram.mutable_decommission();
  order.set_incarnation(node_status.incarnation());
  order.set_why("it was removed");
  order.set_is_carried_out(true);
  *order.mutable_command() = context_.signatures.read_order(removal->second).command;
  *order.mutable_command()->mutable_signed_request() = removal->second;
  context_.notify(id_of(node_status.server()), datagram);
}

void Joins::turn_away(ServerId server, uint64_t incarnation, const std::string& why) {
  pb::Datagram datagram;
  pb::Decommission& order = *datagram.mutable_decommission();
  order.set_incarnation(incarnation);
  order.set_refused(true);
  order.set_why(why);
  context_.notify(server, datagram);
}

}  // namespace driftwell
