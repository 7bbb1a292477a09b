#include "cluster/leader/draft.h"

#include <spdlog/spdlog.h>

#include "cluster/leader/alert_text.h"
#include "cluster/leader/run_list.h"
#include "cluster/state/config_check.h"
#include "cluster/state/config_size.h"
#include "store/wire.h"

namespace driftwell {
namespace {

void omit_members_if_unchanged(pb::Entry& entry, const pb::ClusterConfig& before) {
  const auto bytes_of = [](const pb::MemberEntry& member) { return member.SerializeAsString(); };
  pb::ClusterConfig& config = *entry.mutable_config();
  if (!std::ranges::equal(config.members(), before.members(), {}, bytes_of, bytes_of) ||
      !std::ranges::equal(config.lab_certificates(), before.lab_certificates())) {
    return;
  }
  config.clear_members();
  config.clear_lab_certificates();
  entry.set_omits_members(true);
}

}  // namespace

Draft::Draft(Context& context, const MetadataLog& metadata, Log& log, Task review_holds)
    : context_(context),
      metadata_(metadata),
      log_(log),
      review_holds_(std::move(review_holds)),
      draft_(*metadata.config()) {}

pb::ClusterConfig& Draft::amend() {
  amended_ = true;
  log_.request_entry();
  return draft_;
}

void Draft::set_retention(pb::Retention retention) {
  if (retention.SerializeAsString() == draft_.retention().SerializeAsString()) return;
  *draft_.mutable_retention() = std::move(retention);
  retention_changed_ = true;
  log_.request_entry();
}

bool Draft::set_alert(const std::string& key, const std::string& text, RunId run) {
  const auto old = std::ranges::find(draft_.alerts(), key, &pb::Alert::key);
  const bool was_raised = old != draft_.alerts().end();
  if (was_raised ? old->text() == text : text.empty()) return false;
  auto& alerts = *amend().mutable_alerts();
  if (was_raised) alerts.erase(old);
  if (text.empty()) return true;
  spdlog::warn("{}", text);
  if (alerts.size() >= kMaxAlerts) alerts.erase(alerts.begin());
  pb::Alert& alert = *alerts.Add();
  alert.set_key(key);
  alert.set_text(text);
  alert.set_run(run);
  return true;
}

void Draft::when_committed(Task done) {
  next_.waiters.push_back(std::move(done));
  log_.request_entry();
}

void Draft::strike(const pb::Command& order) {
  const ServerId server = server_id(order.remove());
  if (striking_.contains(server) || !may_strike(order)) return;
  striking_[server] = order;
  log_.request_entry();
}

bool Draft::may_strike(const pb::Command& order) const {
  return check_removal(draft_, order.remove(), order.signed_request(), context_.signatures).empty();
}

// A server whose lab has no room for it is not listed. The others then close their links to it.
void Draft::enrol_participant(ServerId server) {
  const pb::NodeStatus& status = participants_->at(server);
  if (is_enrolled_as(draft_, status.server())) return;
  if (!check_enrolment(draft_, status.server(), status.enrolment(), context_.signatures).empty()) return;
  const bool is_new = !find_member(draft_, server);
  pb::MemberEntry& member = enrol(amend(), status.server(), status.enrolment());
  if (is_new) member.set_state(pb::MemberEntry::JOINING);
}

void Draft::review_members(const std::map<ServerId, uint64_t>& admitted) {
  const auto& names = draft_.incarnations();
  for (const auto& [id, follower] : log_.followers()) {
    const uint64_t incarnation = follower.standing.incarnation();
    const bool is_named = names.contains(id) && names.at(id) == incarnation;
    if (!is_named && admitted.contains(id) && admitted.at(id) == incarnation)
      (*amend().mutable_incarnations())[id] = incarnation;
    if (is_ready_to_enrol(id)) log_.request_entry();
  }
}

// A new server catches up first. Its empty disk would otherwise count for little in the quorum that enrols it.
bool Draft::is_ready_to_enrol(ServerId server) const {
  if (!participants_ || !participants_->contains(server) || enrolled_.contains(server)) return false;
  const auto follower = log_.followers().find(server);
  return follower != log_.followers().end() && follower->second.standing.caught_up() &&
         follower->second.standing.incarnation() == participants_->at(server).incarnation();
}

// A change of membership takes two entries. The first makes it pending, so that it takes a quorum both with and without
// it to show anything or to restore. Only when that entry is shown can the second make it final.
void Draft::update_membership() {
  DW_CHECK(log_.shown() == log_.head().index());
  auto& members = *draft_.mutable_members();
  const auto is_pending = [](const pb::MemberEntry& member) { return member.state() != pb::MemberEntry::ENROLLED; };
  const auto go_on = [this] { log_.request_entry(); };
  if (std::ranges::any_of(members, is_pending)) {
    const auto is_leaving = [](const pb::MemberEntry& member) { return member.state() == pb::MemberEntry::LEAVING; };
    members.erase(std::remove_if(members.begin(), members.end(), is_leaving), members.end());
    for (pb::MemberEntry& member : members) member.set_state(pb::MemberEntry::ENROLLED);
    drop_unused_certificates(amend());
    context_.event("membership changed");
    return next_.waiters.push_back(go_on);
  }

  for (const auto& entry : *participants_) {
    if (is_ready_to_enrol(entry.first)) enrol_participant(*enrolled_.insert(entry.first).first);
  }
  std::erase_if(striking_, [&](const auto& entry) {
    const auto& [id, order] = entry;
    if (next_.plan->parents.contains(id)) return false;
    if (pb::MemberEntry* member = find_member(draft_, id); member && may_strike(order)) {
      member->set_state(pb::MemberEntry::LEAVING);
      (*draft_.mutable_removals())[order.remove()] = order.signed_request();
      note_removal(amend(), id);
    }
    return true;
  });
  if (std::ranges::any_of(members, is_pending)) next_.waiters.push_back(go_on);
}

void Draft::begin_epoch(Epoch epoch, const Participants& participants, std::shared_ptr<const Plan> plan) {
  DW_CHECK(commits_.empty() && epoch > next_.epoch);
  participants_ = &participants;
  run_ = active_run(draft_).id();
  next_.epoch = epoch;
  next_.stored.reset();
  next_.plan = std::move(plan);
  shown_ = {};
  log_.request_entry();
}

void Draft::end_epoch() {
  participants_ = nullptr;
  enrolled_.clear();
  striking_.clear();
}

void Draft::record(StoredStep step) {
  std::ranges::move(step.commits, std::back_inserter(commits_));
  next_.plan = std::move(step.plan);
  next_.stored = step.version;
  log_.request_entry();
}

std::optional<Step> Draft::newest_shown() const {
  return committed_end() == Step{} ? std::nullopt : std::optional(committed_end() - 1);
}

pb::Entry Draft::next_entry(uint64_t index) {
  if (participants_) update_membership();
  review_holds_();
  pb::Entry entry;
  entry.set_index(index);
  entry.set_epoch(next_.epoch.value);
  if (index == 1) {  // No server has any entry of this generation.
    amend().set_epoch(log_.head().generation());
    draft_.set_is_checked(true);
    metadata_.fill_whole_entry(metadata_.history_ends(), entry);
  }
  const RunId active = active_run(draft_).id();
  entry.set_history_end(metadata_.history(active).end().value);
  // Once another run is active, this epoch's steps are of no more use.
  if (active == run_) {
    DW_CHECK(commits_.size() <= kMaxCommitsOfAnEntry);
    if (!commits_.empty()) entry.set_history_end(commits_.back().step() + 1);
    for (pb::Commit& commit : commits_) *entry.add_commits() = std::move(commit);
    if (next_.stored) *entry.mutable_stored() = to_wire(*next_.stored);
  }
  commits_.clear();

  if (amended_ || retention_changed_) {
    draft_.set_revision(index);
    draft_.mutable_retention()->set_clock_ms(metadata_.clock_ms());
  }
  if (amended_) {
    forget_strangers();
    *entry.mutable_config() = draft_;
    if (!entry.has_basis()) omit_members_if_unchanged(entry, *metadata_.config());
  } else if (retention_changed_) {
    entry.mutable_update()->set_revision(index);
    *entry.mutable_update()->mutable_retention() = draft_.retention();
  }
  amended_ = retention_changed_ = false;
  written_ = next_;
  written_.history_end = {entry.history_end()};
  next_.waiters.clear();
  return entry;
}

void Draft::forget_strangers() {
  auto& names = *draft_.mutable_incarnations();
  for (auto name = names.begin(); name != names.end();) {
    name = log_.followers().contains(name->first) ? std::next(name) : names.erase(name);
  }
}

void Draft::entry_shown() {
  const std::vector<Task> waiters = std::exchange(written_.waiters, {});
  if (written_.epoch == next_.epoch) shown_ = written_;
  for (const Task& waiter : waiters) waiter();
}

}  // namespace driftwell
