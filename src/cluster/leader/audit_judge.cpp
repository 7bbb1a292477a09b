#include "cluster/leader/audit_judge.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/common/audit_signatures.h"
#include "cluster/common/log_text.h"
#include "cluster/leader/run_list.h"

namespace driftwell {
namespace {

constexpr size_t kMaxAppeals = 1024;
constexpr int kMembersForEachBarred = 5;

std::string not_barred_alert(const pb::MemberEntry& member) { return "not barred " + member.server().name(); }

}  // namespace

void AuditJudge::take(const net::Path& path, pb::Audit audit, const RunDriver& driver, Draft& draft) {
  const Participants& participants = driver.participants();
  if (!participants.contains(audit.subject()) || !find_member(draft.config(), audit.subject())) return;
  if (roster_.is_shunned(audit.subject()) || roster_.is_shunned(audit.auditor())) return;
  if (!is_signed_by_sender(context_.options, draft.config(), audit, path.origin)) {
    return spdlog::warn("Ignored a message about an audit, which its sender has not signed. It came from {}",
                        describe(draft.config(), path));
  }
  if (audit.stage() == pb::Audit::DISPUTED) {
    if (path.origin == audit.auditor()) take_dispute(path, std::move(audit), participants, draft);
    return;
  }

  // Only the server that was asked can decide a dispute.
  const auto appeal = appeals_.find({audit.subject(), audit.auditor(), audit.step(), audit.subject_signature()});
  if (appeal == appeals_.end() || appeal->second != path.origin) return;
  appeals_.erase(appeal);
  const ServerId faulty = audit.stage() == pb::Audit::REJECTED ? audit.subject() : audit.auditor();
  spdlog::info("The dispute between {} and its auditor {} was decided by {}",
               name_and_lab(draft.config(), audit.subject()), name_and_lab(draft.config(), audit.auditor()),
               describe(draft.config(), path));
  if (!bar(faulty, fmt::format("it computed wrong forces for step {}", audit.step()), draft)) return;
  const Step last_begun = driver.coordinator()->planned() + 1;
  const pb::MemberEntry& member = *find_member(draft.config(), faulty);
  for (const pb::Alert& alert : doubt_steps(draft.amend(), metadata_.histories(), member, last_begun)) {
    draft.set_alert(alert.key(), alert.text(), alert.run());
  }
}

void AuditJudge::take_dispute(const net::Path& path, pb::Audit audit, const Participants& participants, Draft& draft) {
  if (!is_signed_by_subject(context_.options, draft.config(), audit)) {
    spdlog::warn("A sample that {} has not signed was disputed by {}", name_and_lab(draft.config(), audit.subject()),
                 describe(draft.config(), path));
    bar(audit.auditor(), "it disputed a forged audit sample, so it may be hostile", draft);
    return;
  }
  if (!participants.contains(audit.auditor())) return;
  const auto server = [&](ServerId id) -> const pb::Server& { return participants.at(id).server(); };
  const auto merit = [&](ServerId id) {
    if (id == audit.subject() || id == audit.auditor() || roster_.is_shunned(id)) return 0;
    return 1 + (server(id).lab() != server(audit.subject()).lab()) +
           (server(id).lab() != server(audit.auditor()).lab());
  };
  const auto less_fit = [&](const auto& a, const auto& b) { return merit(a.first) < merit(b.first); };
  const ServerId third = std::max_element(participants.begin(), participants.end(), less_fit)->first;
  if (merit(third) == 0) {
    draft.set_alert("undecided audit",
                    fmt::format("{} and {} disagree on forces of step {}, and no third server can decide",
                                server(audit.subject()).name(), server(audit.auditor()).name(), audit.step()),
                    audit.run());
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
bool AuditJudge::bar(ServerId server, const std::string& why, Draft& draft) {
  const pb::MemberEntry* member = find_member(draft.config(), server);
  if (!member) return false;
  const auto is_barred = [](const pb::MemberEntry& each) { return !each.barred().empty(); };
  const int most = std::max(1, draft.config().members_size() / kMembersForEachBarred);
  if (std::ranges::count_if(draft.config().members(), is_barred) >= most) {
    context_.event("too many servers barred");
    draft.set_alert(not_barred_alert(*member),
                    fmt::format("{} has failed an audit, but goes on working, because at most a fifth of the pool "
                                "can be barred. Every step that it works on is in doubt: remove it.",
                                member->server().name()));
    return false;
  }
  context_.event("server barred");
  spdlog::warn("{} is barred: {}", name_and_lab(draft.config(), server), why);
  draft.set_alert(not_barred_alert(*member), "");
  find_member(draft.amend(), server)->set_barred(why);
  return true;
}

}  // namespace driftwell
