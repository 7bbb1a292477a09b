#include "cluster/consensus/log_replicator.h"

#include <spdlog/spdlog.h>

#include "cluster/consensus/alert_list.h"
#include "cluster/consensus/history_tails.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kServersForEachExcused = 5;
constexpr int64_t kLongestSilenceSeconds = 60;

}  // namespace

std::map<RunId, Step> history_ends(const pb::Append& append, const pb::ClusterConfig& config) {
  std::map<RunId, Step> ends{{active_run(config).id(), {append.history_end()}}};
  for (const pb::Append::Side& side : append.sides()) {
    const pb::Run* run = find_run(config, side.run());
    if (run && !run->has_suspended_at()) ends.try_emplace(side.run(), Step{side.history_end()});
  }
  return ends;
}

LogReplicator::LogReplicator(Context& context, const MetadataLog& metadata, const MemberRules& rules, Epoch epoch,
                             const Participants& participants, Step step, std::shared_ptr<const Plan> plan,
                             Handlers handlers)
    : context_(context),
      metadata_(metadata),
      rules_(rules),
      participants_(participants),
      handlers_(std::move(handlers)),
      draft_(*metadata.config()),
      run_(active_run(draft_).id()),
      tree_step_(step),
      tree_plan_(std::move(plan)) {
  draft_.set_epoch(epoch.value);
  draft_.set_revision(0);
  draft_.set_is_checked(true);
  schedule();
}

pb::ClusterConfig& LogReplicator::amend() {
  amended_ = true;
  schedule();
  return draft_;
}

void LogReplicator::set_retention(pb::Retention retention) {
  if (retention.SerializeAsString() == draft_.retention().SerializeAsString()) return;
  *draft_.mutable_retention() = std::move(retention);
  retention_changed_ = true;
  schedule();
}

bool LogReplicator::set_alert(const std::string& key, const std::string& text, RunId run) {
  const auto old = std::ranges::find(draft_.alerts(), key, &pb::Alert::key);
  const bool was_raised = old != draft_.alerts().end();
  if (was_raised ? old->text() == text : text.empty()) return false;
  const bool is_full = !was_raised && draft_.alerts_size() >= kMaxAlerts;
  const std::optional<int> evicted = is_full ? alert_to_evict(draft_, key) : std::nullopt;
  if (is_full && !evicted) return false;
  auto& alerts = *amend().mutable_alerts();
  if (was_raised) alerts.erase(old);
  if (text.empty()) return true;
  spdlog::warn("{}", text);
  if (evicted) alerts.DeleteSubrange(*evicted, 1);
  pb::Alert& alert = *alerts.Add();
  alert.set_key(key);
  alert.set_text(text);
  alert.set_run(run);
  return true;
}

void LogReplicator::when_committed(Task done) {
  waiters_.push_back(std::move(done));
  schedule();
}

// A server whose lab has no room for it is not listed. The others then close their links to it.
void LogReplicator::enrol_participant(ServerId server) {
  const bool is_new = !find_member(draft_, server);
  pb::MemberEntry* member = rules_.enrol(draft_, participants_.at(server), context_.signatures);
  if (!member) return;
  amend();
  if (!is_new) return;
  if (has_vote(*member)) member->set_state(pb::MemberEntry::JOINING);
  note_taken_in(*member);
}

// A process counts from its first append, which may be the one that is being issued.
void LogReplicator::note_taken_in(pb::MemberEntry& member) const {
  member.set_taken_in_epoch(draft_.epoch());
  const auto first = caught_up_.find(id_of(member.server()));
  member.set_taken_in_revision(first == caught_up_.end() ? draft_.revision() + 1 : first->second);
}

void LogReplicator::enrol_participants(const std::set<ServerId>& tree) {
  std::vector<ServerId> due;
  std::vector<const pb::NodeStatus*> newcomers;
  for (const ServerId id : tree) {
    if (!participants_.contains(id)) continue;  // Only a participant can describe itself.
    const bool is_new = !find_member(draft_, id);
    // A member that is no witness yet counts against rule 5. With several, the leader's crash would stop the pool.
    if (is_new && !participants_.at(id).server().is_guest() && !committed_plan_->parents.contains(id)) {
      waiters_.push_back([this] { schedule(); });
    } else if (!enrolled_.contains(id)) {
      due.push_back(id);
      if (is_new) newcomers.push_back(&participants_.at(id));
    }
  }
  const std::set<ServerId> held_back = rules_.held_back(draft_, newcomers, context_.signatures);
  for (const ServerId id : due) {
    if (held_back.contains(id)) continue;
    enrolled_.insert(id);
    enrol_participant(id);
  }
}

uint32_t LogReplicator::begin_stint(RunId run) {
  DW_CHECK(run != run_ && !stints_.contains(run));
  schedule();
  return stints_[run] = ++last_stint_;
}

void LogReplicator::end_stint(RunId run) {
  DW_CHECK(stored_version(run) == committed_version(run));  // Or the run might be suspended before one of its commits.
  stints_.erase(run);
  stored_.erase(run);
  committed_versions_.erase(run);
  schedule();
}

void LogReplicator::record(StoredStep step) {
  const RunId run = step.version.run;
  DW_CHECK(run == run_ || stints_.contains(run));
  if (refuses_steps_) return;
  std::ranges::move(step.commits, std::back_inserter(commits_[run]));
  stored_[run] = step.version;
  if (run == run_) {
    tree_step_ = step.version.step;
    tree_plan_ = std::move(step.plan);
  }
  if (!step.may_wait) return schedule();
  waiting_since_ = waiting_since_.value_or(context_.now());
}

std::optional<Version> LogReplicator::stored_version(RunId run) const {
  return stored_.contains(run) ? std::optional(stored_.at(run)) : std::nullopt;
}

std::optional<Version> LogReplicator::committed_version(RunId run) const {
  return committed_versions_.contains(run) ? std::optional(committed_versions_.at(run)) : std::nullopt;
}

std::optional<Step> LogReplicator::newest_shown() const {
  const Step end = committed_end(run_);
  return end == Step{} ? std::nullopt : std::optional(end - 1);
}

bool LogReplicator::is_settled() const {
  if (stints_.empty()) return idle();
  return !amended_ && !(in_flight_ && in_flight_->amends) && stored_version(run_) == committed_version(run_);
}

bool LogReplicator::is_tree_growing() const {
  const auto is_new = [&](const auto& entry) { return !committed_plan_->parents.contains(entry.first); };
  return in_flight_ && committed_plan_ && std::ranges::any_of(in_flight_->plan->parents, is_new);
}

bool LogReplicator::may_drop(const std::set<ServerId>& servers) const {
  return committed_version() &&
         may_leave_tree(draft_, ids_of(participants_), ids_of(committed_plan_->parents), servers);
}

void LogReplicator::drop(const std::set<ServerId>& servers, const std::map<Step, std::shared_ptr<const Plan>>& plans) {
  for (const ServerId server : servers) {
    caught_up_.erase(server);
    enrolled_.erase(server);
  }
  committed_plan_ = plans.at(committed_versions_.at(run_).step);
  tree_plan_ = plans.at(tree_step_);
  is_drop_pending_ = true;
  DW_CHECK(is_majority(draft_, ids_of(committed_plan_->parents)));  // Rule 6 of quorum.h.
  // Word of the last commit may have been lost with a relay, and the next append implies it.
  if (!in_flight_) return schedule();
  context_.event("append sent again");
  pb::Append& append = *in_flight_->message.mutable_append();
  in_flight_->plan = plans.at({append.step()});
  append.clear_excused();  // Rule 3: the dropped may have been among the majority that had to sync.
  handlers_.announce(in_flight_->message);
}

void LogReplicator::schedule() {
  if (!std::exchange(due_, true) && !in_flight_) context_.clock.after({}, lifetime_.guard([this] { issue(); }));
}

// A change of membership takes two appends. The first makes it pending, so that any later leader needs a majority both
// with and without it. Only when a majority has that can the second make it final.
void LogReplicator::update_membership(const std::set<ServerId>& tree) {
  DW_CHECK(committed_plan_ != nullptr);  // Rule 4 of quorum.h: this epoch has confirmed the members that it inherited.
  auto& members = *draft_.mutable_members();
  const auto is_pending = [](const pb::MemberEntry& member) { return member.state() != pb::MemberEntry::ENROLLED; };
  if (std::any_of(members.begin(), members.end(), is_pending)) {
    rules_.drop_leaving_members(draft_);
    for (pb::MemberEntry& member : members) member.set_state(pb::MemberEntry::ENROLLED);
    drop_unused_certificates(draft_);
    context_.event("membership changed");
    amend();
    waiters_.push_back([this] { schedule(); });
    return;
  }

  enrol_participants(tree);
  for (pb::MemberEntry& member : members) {
    if (!member.has_departure()) continue;
    const ServerId id = id_of(member.server());
    if (tree.contains(id) || !handlers_.is_removal_done(id)) continue;
    if (!rules_.record_removal(draft_, member, context_.signatures)) continue;
    member.set_state(pb::MemberEntry::LEAVING);
    amend();
  }
  if (std::any_of(members.begin(), members.end(), is_pending)) waiters_.push_back([this] { schedule(); });
}

// A server that has had no append in this epoch gets the configuration, and the commits that it lacks. Returns the
// blocks of runs that all servers of the tree have.
std::set<uint64_t> LogReplicator::catch_up_newcomers(const std::set<ServerId>& tree, pb::Append& append) {
  std::set<uint64_t> blocks = blocks_of(metadata_.config());
  std::map<RunId, uint64_t> lacking;
  std::map<RunId, uint64_t> tails;
  for (const ServerId id : tree) {
    if (!caught_up_.try_emplace(id, draft_.revision() + 1).second) continue;
    amended_ = true;
    const pb::NodeStatus& status = participants_.at(id);
    pb::MemberEntry* member = find_member(draft_, id);
    if (member && (!status.caught_up() || is_replaced(draft_, status))) note_taken_in(*member);
    std::erase_if(blocks, [&](uint64_t block) { return !std::ranges::binary_search(status.run_blocks(), block); });
    const MetadataLog::HistoryEnds& ends = status.history_ends();
    for (const pb::Run& run : draft_.runs()) {
      uint64_t& tail = tails[run.id()];
      if (tail == 0) tail = tail_checksum(run.id(), metadata_.history(run.id()));
      if (std::ranges::binary_search(status.matching_tails(), tail)) continue;
      const uint64_t end = ends.contains(run.id()) ? ends.at(run.id()) : 0;
      lacking[run.id()] = lacking.contains(run.id()) ? std::min(lacking.at(run.id()), end) : end;
    }
  }
  for (const auto& [run, end] : lacking) add_commits_from({end}, metadata_.history(run), *append.mutable_commits());
  return blocks;
}

// A commit needs only a majority of synced logs, but each further one helps the next election. So most are waited for.
// Like a step, the commit must also be on two machines and in two labs, if the tree has that many.
void LogReplicator::excuse_slow_disks(std::set<ServerId> tree, pb::Append& append) const {
  const size_t most = (tree.size() + 2) / kServersForEachExcused;
  const auto spread = [&] {
    std::set<std::string> machines;
    std::set<std::string> labs;
    for (const auto& [id, status] : participants_) {
      if (!tree.contains(id) || status.server().is_guest()) continue;
      if (machines.size() < 2) machines.insert(status.server().machine());
      if (labs.size() < 2) labs.insert(status.server().lab());
    }
    return std::pair(machines.size(), labs.size());
  };
  const auto whole_spread = spread();
  std::vector<ServerId> slow;
  for (const ServerId server : handlers_.slow_to_sync()) {
    if (slow.size() < most && tree.erase(server) > 0) slow.push_back(server);
  }
  for (; !slow.empty() && (!is_majority(draft_, tree) || spread() != whole_spread); slow.pop_back()) {
    tree.insert(slow.back());
  }
  DW_CHECK(is_majority(draft_, tree));  // Rule 3 of quorum.h: those who must sync.
  append.mutable_excused()->Add(slow.begin(), slow.end());
}

void LogReplicator::add_steps(pb::Append& append) {
  const auto add_commits = [&](RunId run) {
    uint64_t end = metadata_.history(run).end().value;
    for (pb::Commit& commit : commits_[run]) end = (*append.add_commits() = std::move(commit)).step() + 1;
    return end;
  };
  // Once another run is active, this epoch's steps are of no more use.
  const RunId active = active_run(draft_).id();
  append.set_history_end(add_commits(active));
  if (const std::optional<Version> stored = stored_version(active)) *append.mutable_stored() = to_wire(*stored);
  for (const pb::Run& run : draft_.runs()) {
    if (!is_side_run(run) || run.has_suspended_at()) continue;
    pb::Append::Side& side = *append.add_sides();
    side.set_run(run.id());
    side.set_history_end(add_commits(run.id()));
    if (stints_.contains(run.id())) side.set_stint(stints_.at(run.id()));
    if (const std::optional<Version> stored = stored_version(run.id())) side.set_stored(stored->step.value);
  }
  commits_.clear();
  waiting_since_.reset();
}

void LogReplicator::issue() {
  if (in_flight_ || !due_) return;
  const std::set<ServerId> tree = ids_of(tree_plan_->parents);
  in_flight_ = InFlight{stored_, tree_plan_};
  if (number_ > 0) update_membership(tree);  // The first append only confirms what the prepare round found.
  handlers_.before_append();
  // Nothing may be committed by less than a majority. The leader never plans so, and this is the last guard.
  if (!is_majority(draft_, tree))
    return handlers_.fail(std::make_exception_ptr(DataError("the worker set is no majority")));

  pb::Message message;
  pb::Append& append = *message.mutable_append();
  append.set_number(++number_);
  append.set_step(tree_step_.value);
  append.set_date(handlers_.date());
  append.set_median_date(static_cast<uint32_t>(handlers_.median_date()));
  issued_on_ = context_.options.date();
  const std::set<uint64_t> known_blocks = catch_up_newcomers(tree, append);
  excuse_slow_disks(tree, append);
  add_steps(append);
  if (amended_ || retention_changed_) {
    draft_.set_revision(draft_.revision() + 1);
    draft_.mutable_retention()->set_clock_ms(metadata_.clock_ms());
  }
  if (amended_) {
    *append.mutable_config() = abridged(draft_, known_blocks);
  } else if (retention_changed_) {
    append.mutable_update()->set_revision(draft_.revision());
    *append.mutable_update()->mutable_retention() = draft_.retention();
  }
  amended_ = retention_changed_ = false;
  in_flight_->history_ends = history_ends(append, draft_);
  in_flight_->amends = append.has_config();
  in_flight_->waiters = std::exchange(waiters_, {});
  in_flight_->message = message;
  due_ = number_ == 1;
  handlers_.announce(std::move(message));
}

void LogReplicator::tick() {
  if (waiting_since_ && context_.now() - *waiting_since_ >= context_.options.timing.tick) schedule();
  if (std::abs(context_.options.date() - issued_on_) >= kLongestSilenceSeconds) schedule();
}

void LogReplicator::acked(uint64_t number) {
  if (!in_flight_ || number != number_) return;
  const InFlight committed = *std::exchange(in_flight_, std::nullopt);
  committed_versions_ = committed.stored;
  std::erase_if(committed_versions_, [&](const auto& entry) { return !stored_.contains(entry.first); });
  committed_plan_ = committed.plan;
  is_drop_pending_ = false;
  committed_ends_ = committed.history_ends;
  pb::Message message;
  message.set_committed(number);
  handlers_.announce(std::move(message));
  if (std::exchange(due_, false)) schedule();
  for (const Task& waiter : committed.waiters) waiter();
  handlers_.committed();
}

}  // namespace driftwell
