// The leader's handling of disputed audit samples, and of the servers that it bars.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/common/audit_signatures.h"
#include "cluster/common/log_text.h"
#include "cluster/leader/config_rebuild.h"
#include "cluster/leader/leader.h"
#include "cluster/leader/run_list.h"

namespace driftwell {
namespace {

constexpr size_t kMaxAppeals = 1024;
constexpr int kMembersForEachBarred = 5;

}  // namespace

void Leader::take(const net::Path& path, pb::Audit audit) {
  if (!in_epoch() || !leader_epoch_->coordinator) return;
  const Participants& participants = leader_epoch_->participants;
  if (!participants.contains(audit.subject()) || !find_member(config(), audit.subject())) return;
  const std::set<ServerId> barred = barred_servers();
  if (barred.contains(audit.subject()) || barred.contains(audit.auditor())) return;
  if (!is_signed_by_sender(context_.options, config(), audit, path.origin)) {
    return spdlog::warn("Ignored a message about an audit, which its sender has not signed. It came from {}",
                        describe(config(), path));
  }
  if (audit.stage() == pb::Audit::DISPUTED) {
    if (path.origin == audit.auditor()) take_dispute(path, std::move(audit));
    return;
  }

  // Only the server that was asked can decide a dispute.
  const auto appeal = appeals_.find({audit.subject(), audit.auditor(), audit.step(), audit.subject_signature()});
  if (appeal == appeals_.end() || appeal->second != path.origin) return;
  appeals_.erase(appeal);
  const ServerId faulty = audit.stage() == pb::Audit::REJECTED ? audit.subject() : audit.auditor();
  spdlog::info("The dispute between {} and its auditor {} was decided by {}", name_and_lab(config(), audit.subject()),
               name_and_lab(config(), audit.auditor()), describe(config(), path));
  convict(faulty, {.why = fmt::format("it computed wrong forces for step {}", audit.step()),
                   .is_proven = true,
                   .last_begun = leader_epoch_->coordinator->planned() + 1});
}

// Nothing more that the server has computed may be committed, so the steps under way are given up. The next epoch gives
// it no work if it is barred, and otherwise waits (recovery_point.h).
void Leader::convict(ServerId server, const Conviction& conviction) {
  const pb::MemberEntry* member = find_member(config(), server);
  if (!member || barred_servers().contains(server) || !member->failed_audit().empty()) {
    return void(convictions_.erase(server));
  }
  convictions_[server] = conviction;
  LogReplicator& replicator = *leader_epoch_->replicator;
  if (!conviction.is_proven || !bar(server, conviction.why)) {
    context_.event("run waits for a server that failed an audit");
    find_member(replicator.amend(), server)->set_failed_audit(conviction.why);
  }
  for (const pb::Alert& alert :
       doubt_steps(replicator.amend(), parts_.metadata.histories(), *member, conviction.last_begun)) {
    replicator.set_alert(alert.key(), alert.text(), alert.run());
  }
  if (leader_epoch_->coordinator) leader_epoch_->coordinator->hold();
  parts_.metadata.forget_finished();
  replicator.refuse_further_steps();
  replicator.when_committed([this, server] {
    convictions_.erase(server);
    reopen("a server has failed an audit");
  });
}

void Leader::take_dispute(const net::Path& path, pb::Audit audit) {
  if (!is_signed_by_subject(context_.options, config(), audit)) {
    spdlog::warn("A sample that {} has not signed was disputed by {}", name_and_lab(config(), audit.subject()),
                 describe(config(), path));
    if (bar(audit.auditor(), "it disputed a forged audit sample, so it may be hostile")) return;
    const std::string who = name_and_lab(config(), audit.auditor());
    leader_epoch_->replicator->set_alert("not barred " + who,
                                         who + " disputed a forged audit sample, so it may be hostile: revoke it.");
    return;
  }
  const Participants& participants = leader_epoch_->participants;
  if (!participants.contains(audit.auditor())) return;
  const auto server = [&](ServerId id) -> const pb::Server& { return participants.at(id).server(); };
  const auto merit = [&](ServerId id) {
    if (id == audit.subject() || id == audit.auditor() || shunned(id)) return 0;
    return 1 + (server(id).lab() != server(audit.subject()).lab()) +
           (server(id).lab() != server(audit.auditor()).lab());
  };
  const auto less_fit = [&](const auto& a, const auto& b) { return merit(a.first) < merit(b.first); };
  const ServerId third = std::max_element(participants.begin(), participants.end(), less_fit)->first;
  if (merit(third) == 0) {
    const std::string why = fmt::format("{} and {} disagree on forces of step {}, and no third server can decide",
                                        server(audit.subject()).name(), server(audit.auditor()).name(), audit.step());
    for (const ServerId id : {audit.subject(), audit.auditor()})
      convict(id, {.why = why, .last_begun = leader_epoch_->coordinator->planned() + 1});
    return;
  }
  if (appeals_.size() >= kMaxAppeals) appeals_.erase(appeals_.begin());
  appeals_[{audit.subject(), audit.auditor(), audit.step(), audit.subject_signature()}] = third;
  pb::Datagram datagram;
  *datagram.mutable_audit() = std::move(audit);
  datagram.mutable_audit()->set_stage(pb::Audit::APPEAL);
  context_.notify(third, datagram, Lane::background);
}

// Two hostile servers can outvote an honest one in a dispute, so only a fifth of the pool can be barred, or one server.
// Returns whether this one is.
bool Leader::bar(ServerId server, const std::string& why) {
  if (!find_member(config(), server)) return false;
  const auto is_barred = [](const pb::MemberEntry& each) { return !each.barred().empty(); };
  const int most = std::max(1, config().members_size() / kMembersForEachBarred);
  if (std::ranges::count_if(config().members(), is_barred) >= most) {
    context_.event("too many servers barred");
    return false;
  }
  context_.event("server barred");
  spdlog::warn("{} is barred: {}", name_and_lab(config(), server), why);
  find_member(leader_epoch_->replicator->amend(), server)->set_barred(why);
  return true;
}

// The steps that were in doubt stay so.
void Leader::pardon(pb::MemberEntry& member) {
  leader_epoch_->winding_down |= !member.failed_audit().empty();  // The epoch may be waiting for that reason.
  member.clear_barred();
  member.clear_failed_audit();
}

// A hostile leader can bar any server and raise any alert, and the next leader cannot tell those from true ones.
pb::Reply Leader::pardon_all() {
  pb::ClusterConfig& draft = leader_epoch_->replicator->amend();
  pb::Reply reply;
  std::string& withdrawn = *reply.mutable_message();
  for (pb::MemberEntry& member : *draft.mutable_members()) {
    if (member.barred().empty() && member.failed_audit().empty()) continue;
    withdrawn += fmt::format("Pardoned {}.\n", member.server().name());
    pardon(member);
  }
  auto& notes = *draft.mutable_notes();
  for (auto note = notes.begin(); note != notes.end();) {
    note = note->first.starts_with(kBarNote) ? notes.erase(note) : std::next(note);
  }
  for (const pb::Alert& alert : draft.alerts()) withdrawn += fmt::format("Withdrew {}\n", quote_briefly(alert.text()));
  draft.clear_alerts();
  return reply;
}

}  // namespace driftwell
