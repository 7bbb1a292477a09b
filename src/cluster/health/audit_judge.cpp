#include "cluster/health/audit_judge.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <sstream>

#include "cluster/catalog/bars.h"
#include "cluster/catalog/standing.h"
#include "cluster/consensus/log_text.h"
#include "cluster/health/audit_signatures.h"
#include "cluster/health/params.h"
#include "cluster/repair/recheck.h"

namespace driftwell {
namespace {

constexpr size_t kMaxAppeals = 1024;
constexpr int kMembersForEachBarred = 5;

std::string in_alert_key(ServerId server) { return fmt::format(" {:08x}", server); }

}  // namespace

std::string dispute_alert(ServerId subject, ServerId auditor) {
  return fmt::format("{}{}{}", kDisputeAlert, in_alert_key(subject), in_alert_key(auditor));
}

std::string AuditJudge::name_of(ServerId server) const {
  const pb::MemberEntry* member = find_member(config(), server);
  return member ? member->server().name() : "a server that has left";
}

std::string AuditJudge::quarrel(ServerId subject, ServerId auditor) const {
  return fmt::format("{} and {} disagree on forces", name_of(subject), name_of(auditor));
}

void AuditJudge::take(const net::Path& path, pb::Audit audit) {
  const std::set<ServerId> faulty = faulty_servers(config());
  if (faulty.contains(audit.subject()) || faulty.contains(audit.auditor())) return;
  if (!is_signed_by_sender(context_.options, config(), audit, path.origin)) {
    return spdlog::warn("Ignored a message about an audit, which its sender has not signed. It came from {}",
                        describe(config(), path));
  }
  if (audit.stage() == pb::Audit::DISPUTED) {
    if (handlers_.replicator() && path.origin == audit.auditor()) take_dispute(path, std::move(audit));
    return;
  }

  // Only a server that was asked can decide a dispute.
  const auto appeal = appeals_.find({audit.subject(), audit.auditor(), audit.step(), audit.subject_signature()});
  if (appeal == appeals_.end() || std::ranges::count(appeal->second.asked, path.origin) == 0) return;
  const Appeal decided = std::move(appeals_.extract(appeal).mapped());
  const ServerId loser = audit.stage() == pb::Audit::REJECTED ? audit.subject() : audit.auditor();
  spdlog::info("The dispute between {} and its auditor {} was decided by {}", name_and_lab(config(), audit.subject()),
               name_and_lab(config(), audit.auditor()), describe(config(), path));
  convict(loser, {.name = loser == audit.subject() ? decided.subject : decided.auditor,
                  .why = fmt::format("it computed wrong forces for step {}", audit.step()),
                  .is_proven = true,
                  .last_begun = handlers_.last_step_begun()});
}

void AuditJudge::begin_epoch() {
  for (const auto& [server, conviction] : std::map(convictions_)) convict(server, conviction);
}

void AuditJudge::take_spoiled_step() { spoiled_since_ = spoiled_since_.value_or(context_.now()); }

void AuditJudge::review_spoiled_step() {
  if (!spoiled_since_ || context_.now() < *spoiled_since_ + health::kAppealTimeouts * context_.suspicion_timeout)
    return;
  spoiled_since_ = context_.now();  // The epoch may end before the doubts are committed.
  context_.event("spoiled step left unexplained");
  raise_doubts(doubt_steps_of(handlers_.replicator()->amend(), metadata_.histories(), "an unknown server",
                              "Some server computes wrongly, and no audit has shown which, so test the machines.",
                              handlers_.last_step_begun()));
  handlers_.replicator()->when_committed([this] { spoiled_since_.reset(); });
}

void AuditJudge::tick() {
  if (!handlers_.replicator()) return;
  review_spoiled_step();
  std::map<std::string, Instant> known = std::exchange(last_heard_, {});
  for (const pb::Alert& alert : config().alerts()) {
    if (alert.key().starts_with(kDisputeAlert))
      last_heard_.insert(*known.try_emplace(alert.key(), context_.now()).first);
  }
  for (const auto& [key, heard] : last_heard_) {
    if (context_.now() < heard + health::kAppealTimeouts * context_.suspicion_timeout) continue;
    context_.event("dispute left undecided");
    ServerId subject = 0, auditor = 0;
    std::istringstream(key.substr(kDisputeAlert.size())) >> std::hex >> subject >> auditor;
    const std::string verdict = quarrel(subject, auditor) + ", and no verdict has followed, so test both machines.";
    handlers_.replicator()->set_alert(key, "");
    for (const ServerId server : {subject, auditor}) {
      raise_doubts(doubt_steps_of(handlers_.replicator()->amend(), metadata_.histories(), name_of(server), verdict,
                                  handlers_.last_step_begun()));
    }
  }
}

void AuditJudge::raise_doubts(const std::vector<pb::Alert>& alerts) {
  LogReplicator& replicator = *handlers_.replicator();
  for (const pb::Alert& alert : alerts) {
    replicator.set_alert(alert.key(), alert.text(), alert.run());
    schedule_recheck(*find_run(replicator.amend(), alert.run()), metadata_.clock_ms());
  }
}

// Nothing more that the server has computed may be committed, so the steps under way are given up. The next epoch gives
// it no work if it is barred, and otherwise waits (recovery_point.h).
void AuditJudge::convict(ServerId server, const Conviction& conviction) {
  const pb::MemberEntry* member = find_member(config(), server);
  if (faulty_servers(config()).contains(server)) {
    return void(convictions_.erase(server));
  }
  convictions_[server] = conviction;
  spoiled_since_.reset();
  metadata_.forget_finished();
  if (!handlers_.replicator()) return;  // The next epoch begins with it.
  LogReplicator& replicator = *handlers_.replicator();
  for (const pb::Alert& alert : std::vector(config().alerts().begin(), config().alerts().end())) {
    if (alert.key().starts_with(kDisputeAlert) && alert.key().find(in_alert_key(server)) != std::string::npos)
      replicator.set_alert(alert.key(), "");
  }
  if (!member) {
    (*replicator.amend().mutable_notes())[kBarNote + conviction.name] = conviction.why;
  } else if (!conviction.is_proven || !bar(server, conviction.why)) {
    context_.event("run waits for a server that failed an audit");
    find_member(replicator.amend(), server)->set_failed_audit(conviction.why);
  }
  pb::MemberEntry former;
  former.mutable_server()->set_name(conviction.name);
  former.set_barred(conviction.why);
  raise_doubts(
      doubt_steps(replicator.amend(), metadata_.histories(), member ? *member : former, conviction.last_begun));
  handlers_.hold_steps();
  replicator.refuse_further_steps();
  replicator.when_committed([this, server] {
    convictions_.erase(server);
    handlers_.reopen("a server has failed an audit");
  });
}

void AuditJudge::take_dispute(const net::Path& path, pb::Audit audit) {
  // An auditor that learns that the subject has left brings the dispute up again without it.
  if (audit.subject() == 0) return note_dispute(audit);
  if (!find_member(config(), audit.subject())) return;
  if (!is_signed_by_subject(context_.options, config(), audit)) {
    spdlog::warn("A sample that {} has not signed was disputed by {}", name_and_lab(config(), audit.subject()),
                 describe(config(), path));
    if (bar(audit.auditor(), "it disputed a forged audit sample, so it may be hostile")) return;
    const std::string who = name_and_lab(config(), audit.auditor());
    handlers_.replicator()->set_alert("not barred " + who,
                                      who + " disputed a forged audit sample, so it may be hostile: revoke it.");
    return;
  }
  if (!find_run(config(), audit.run())) return note_dispute(audit);
  if (appeals_.size() >= kMaxAppeals) appeals_.erase(appeals_.begin());
  Appeal& appeal = appeals_[{audit.subject(), audit.auditor(), audit.step(), audit.subject_signature()}];
  appeal.subject = name_of(audit.subject());
  appeal.auditor = name_of(audit.auditor());
  if (appeal.asked.empty() || context_.now() >= appeal.next_turn ||
      !handlers_.participants().contains(appeal.asked.back())) {
    const ServerId third = choose_third(audit, appeal.asked);
    if (third == 0) {
      const std::string why = fmt::format("{} of step {}, and no third server can decide",
                                          quarrel(audit.subject(), audit.auditor()), audit.step());
      for (const ServerId id : {audit.subject(), audit.auditor()})
        convict(id, {.name = name_of(id), .why = why, .last_begun = handlers_.last_step_begun()});
      return;
    }
    std::erase(appeal.asked, third);
    appeal.asked.push_back(third);
    appeal.next_turn = context_.now() + health::kAppealTimeouts * context_.suspicion_timeout;
  }
  note_dispute(audit);
  pb::Datagram datagram;
  *datagram.mutable_audit() = std::move(audit);
  datagram.mutable_audit()->set_stage(pb::Audit::APPEAL);
  context_.notify(appeal.asked.back(), datagram, Lane::background);
}

// The alert outlasts the run, both servers and this leader. The auditor may die with the only copy of the sample.
void AuditJudge::note_dispute(const pb::Audit& audit) {
  const std::string key = dispute_alert(audit.subject(), audit.auditor());
  last_heard_[key] = context_.now();
  handlers_.replicator()->set_alert(key, quarrel(audit.subject(), audit.auditor()) +
                                             ", so one of them computes wrongly. If no verdict follows, every step "
                                             "that they have worked on will be in doubt.");
}

// One that has not been asked yet, and is in another lab than both, if there is such a one. Returns 0 if there is none.
ServerId AuditJudge::choose_third(const pb::Audit& audit, const std::vector<ServerId>& asked) const {
  const std::set<ServerId> faulty = faulty_servers(config());
  const std::string& subjects_lab = find_member(config(), audit.subject())->server().lab();
  const std::string& auditors_lab = find_member(config(), audit.auditor())->server().lab();
  ServerId third = 0;
  std::pair<bool, int> best_merit;
  for (const auto& [id, status] : handlers_.participants()) {
    if (id == audit.subject() || id == audit.auditor() || departures_.contains(id) || faulty.contains(id)) continue;
    const std::pair merit(std::ranges::count(asked, id) == 0,
                          1 + (status.server().lab() != subjects_lab) + (status.server().lab() != auditors_lab));
    if (merit > best_merit) std::tie(third, best_merit) = std::pair(id, merit);
  }
  return third;
}

// Two hostile servers can outvote an honest one in a dispute, so only a fifth of the pool can be barred, or one server.
// Returns whether this one is.
bool AuditJudge::bar(ServerId server, const std::string& why) {
  if (!find_member(config(), server)) return false;
  const auto is_barred = [](const pb::MemberEntry& each) { return !each.barred().empty(); };
  const int most = std::max(1, config().members_size() / kMembersForEachBarred);
  if (std::ranges::count_if(config().members(), is_barred) >= most) {
    context_.event("too many servers barred");
    return false;
  }
  context_.event("server barred");
  spdlog::warn("{} is barred: {}", name_and_lab(config(), server), why);
  find_member(handlers_.replicator()->amend(), server)->set_barred(why);
  return true;
}

}  // namespace driftwell
