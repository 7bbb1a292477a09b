#include "cluster/leader/log_replicator.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include "store/wire.h"

namespace driftwell {
namespace {

constexpr int kMaxAlerts = 32;

}  // namespace

LogReplicator::LogReplicator(Context& context, const MetadataLog& metadata, Session& session,
                             const Participants& participants, Step step, std::shared_ptr<const Plan> plan,
                             Handlers handlers)
    : context_(context),
      metadata_(metadata),
      session_(session),
      participants_(participants),
      handlers_(std::move(handlers)),
      draft_(*metadata.config()),
      run_(draft_.run().id()),
      tree_step_(step),
      tree_plan_(std::move(plan)) {
  draft_.set_epoch(session.epoch().value);
  draft_.set_revision(0);
  schedule();
}

pb::ClusterConfig& LogReplicator::amend() {
  amended_ = true;
  schedule();
  return draft_;
}

void LogReplicator::alert(const std::string& text) {
  spdlog::warn("{}", text);
  auto& alerts = *amend().mutable_alerts();
  if (alerts.size() >= kMaxAlerts) alerts.erase(alerts.begin());
  alerts.Add(std::string(text));
}

void LogReplicator::when_committed(Task done) {
  waiters_.push_back(std::move(done));
  schedule();
}

void LogReplicator::strike(ServerId server) {
  if (striking_.insert(server).second) schedule();
}

void LogReplicator::record(StoredStep step) {
  if (step.commit) commits_.push_back(std::move(*step.commit));
  tree_step_ = step.version.step;
  tree_plan_ = std::move(step.plan);
  stored_ = step.version;
  schedule();
}

std::optional<Step> LogReplicator::newest_shown() const {
  return committed_end_ == Step{} ? std::nullopt : std::optional(committed_end_ - 1);
}

void LogReplicator::schedule() {
  if (!std::exchange(due_, true) && !in_flight_) context_.clock.after({}, lifetime_.guard([this] { issue(); }));
}

// A change of membership takes two appends. The first makes it pending, so that any later leader needs a majority both
// with and without it. Only when a majority has that can the second make it final.
void LogReplicator::update_membership(const std::set<ServerId>& tree) {
  auto& members = *draft_.mutable_members();
  const auto is_pending = [](const pb::MemberEntry& member) { return member.state() != pb::MemberEntry::ENROLLED; };
  if (std::any_of(members.begin(), members.end(), is_pending)) {
    const auto is_leaving = [](const pb::MemberEntry& member) { return member.state() == pb::MemberEntry::LEAVING; };
    members.erase(std::remove_if(members.begin(), members.end(), is_leaving), members.end());
    for (pb::MemberEntry& member : members) member.set_state(pb::MemberEntry::ENROLLED);
    context_.event("membership changed");
    amend();
    waiters_.push_back([this] { schedule(); });
    return;
  }

  for (const ServerId id : tree) {
    if (!enrolled_.insert(id).second) continue;
    const pb::Server& server = participants_.at(id).server();
    pb::MemberEntry* member = find_member(draft_, id);
    if (!member) (member = amend().add_members())->set_state(pb::MemberEntry::JOINING);
    if (!google::protobuf::util::MessageDifferencer::Equals(member->server(), server)) {
      *member->mutable_server() = server;
      amend();
    }
  }
  std::erase_if(striking_, [&](ServerId id) {
    if (tree.contains(id)) return false;
    if (pb::MemberEntry* member = find_member(draft_, id)) {
      member->set_state(pb::MemberEntry::LEAVING);
      amend();
    }
    return true;
  });
  if (std::any_of(members.begin(), members.end(), is_pending)) waiters_.push_back([this] { schedule(); });
}

// Returns the first commit that some server of the tree lacks.
Step LogReplicator::catch_up_newcomers(const std::set<ServerId>& tree) {
  Step lacking = metadata_.history().end();
  for (const ServerId id : tree) {
    if (!caught_up_.insert(id).second) continue;
    const pb::NodeStatus& node_status = participants_.at(id);
    lacking = std::min(lacking,
                       node_status.run() == draft_.run().id() ? overlap_before({node_status.history_end()}) : Step{});
    amended_ = true;
  }
  return lacking;
}

void LogReplicator::issue() {
  if (in_flight_ || !due_) return;
  const std::set<ServerId> tree = ids_of(tree_plan_->parents);
  in_flight_ = InFlight{stored_, tree_plan_};
  if (number_ > 0) update_membership(tree);  // The first append only confirms what the prepare round found.
  const Step lacking = catch_up_newcomers(tree);
  // Nothing may be committed by less than a majority. The leader never plans so, and this is the last guard.
  if (!is_majority(draft_, tree))
    return session_.fail(std::make_exception_ptr(DataError("the worker set is no majority")));

  pb::Message message;
  pb::Append& append = *message.mutable_append();
  append.set_number(++number_);
  append.set_step(tree_step_.value);
  // With a new run, this epoch's steps and commits are of no more use.
  if (draft_.run().id() == run_) {
    for (const pb::Commit* commit : metadata_.history().since(lacking)) *append.add_commits() = *commit;
    append.set_history_end(commits_.empty() ? metadata_.history().end().value : commits_.back().step() + 1);
    for (pb::Commit& commit : commits_) *append.add_commits() = std::move(commit);
    append.set_floor(handlers_.floor().value);
    if (stored_) *append.mutable_stored() = to_wire(*stored_);
  }
  if (std::exchange(amended_, false)) {
    draft_.set_revision(draft_.revision() + 1);
    *append.mutable_config() = draft_;
  }
  commits_.clear();
  in_flight_->history_end = {append.history_end()};
  in_flight_->waiters = std::exchange(waiters_, {});
  due_ = number_ == 1;
  session_.announce(std::move(message));
}

void LogReplicator::acked(uint64_t number) {
  if (!in_flight_ || number != number_) return;
  const InFlight committed = *std::exchange(in_flight_, std::nullopt);
  committed_version_ = committed.stored;
  committed_plan_ = committed.plan;
  committed_end_ = committed.history_end;
  pb::Message message;
  message.set_committed(number);
  session_.announce(std::move(message));
  if (std::exchange(due_, false)) schedule();
  for (const Task& waiter : committed.waiters) waiter();
  handlers_.committed();
}

}  // namespace driftwell
