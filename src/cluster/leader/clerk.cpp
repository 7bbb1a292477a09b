#include "cluster/leader/clerk.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include "store/wire.h"

namespace driftwell {
namespace {

constexpr int kMostAlerts = 32;

}  // namespace

Clerk::Clerk(Context& context, const Witness& witness, Session& session, const Roster& roster, Step step,
             std::shared_ptr<const Plan> plan, Handlers handlers)
    : context_(context),
      witness_(witness),
      session_(session),
      roster_(roster),
      handlers_(std::move(handlers)),
      draft_(*witness.charter()),
      run_(draft_.run().id()),
      tree_step_(step),
      tree_plan_(std::move(plan)) {
  draft_.set_epoch(session.epoch().value);
  draft_.set_revision(0);
  schedule();
}

pb::Charter& Clerk::amend() {
  amended_ = true;
  schedule();
  return draft_;
}

void Clerk::alert(const std::string& text) {
  spdlog::warn("{}", text);
  auto& alerts = *amend().mutable_alerts();
  if (alerts.size() >= kMostAlerts) alerts.erase(alerts.begin());
  alerts.Add(std::string(text));
}

void Clerk::when_settled(Task done) {
  waiters_.push_back(std::move(done));
  schedule();
}

void Clerk::strike(ServerId server) {
  if (striking_.insert(server).second) schedule();
}

void Clerk::record(StoredStep step) {
  if (step.commit) commits_.push_back(std::move(*step.commit));
  tree_step_ = step.version.step;
  tree_plan_ = std::move(step.plan);
  stored_ = step.version;
  schedule();
}

std::optional<Step> Clerk::newest_shown() const {
  return settled_end_ == Step{} ? std::nullopt : std::optional(settled_end_ - 1);
}

void Clerk::schedule() {
  if (!std::exchange(due_, true) && !in_flight_) context_.clock.after({}, lifetime_.guard([this] { issue(); }));
}

// A change of membership takes two decrees. The first makes it pending, so that any later leader needs a majority both
// with and without it. Only when a majority has that can the second make it final.
void Clerk::update_membership(const std::set<ServerId>& tree) {
  auto& members = *draft_.mutable_members();
  const auto is_pending = [](const pb::Enrolment& member) { return member.standing() != pb::Enrolment::ENROLLED; };
  if (std::any_of(members.begin(), members.end(), is_pending)) {
    const auto is_leaving = [](const pb::Enrolment& member) { return member.standing() == pb::Enrolment::LEAVING; };
    members.erase(std::remove_if(members.begin(), members.end(), is_leaving), members.end());
    for (pb::Enrolment& member : members) member.set_standing(pb::Enrolment::ENROLLED);
    context_.event("membership changed");
    amend();
    waiters_.push_back([this] { schedule(); });
    return;
  }

  for (const ServerId id : tree) {
    if (!enrolled_.insert(id).second) continue;
    const pb::Server& server = roster_.at(id).server();
    pb::Enrolment* member = find_member(draft_, id);
    if (!member) (member = amend().add_members())->set_standing(pb::Enrolment::JOINING);
    if (!google::protobuf::util::MessageDifferencer::Equals(member->server(), server)) {
      *member->mutable_server() = server;
      amend();
    }
  }
  std::erase_if(striking_, [&](ServerId id) {
    if (tree.contains(id)) return false;
    if (pb::Enrolment* member = find_member(draft_, id)) {
      member->set_standing(pb::Enrolment::LEAVING);
      amend();
    }
    return true;
  });
  if (std::any_of(members.begin(), members.end(), is_pending)) waiters_.push_back([this] { schedule(); });
}

// Returns the first commit that some server of the tree lacks.
Step Clerk::brief_newcomers(const std::set<ServerId>& tree) {
  Step lacking = witness_.history().end();
  for (const ServerId id : tree) {
    if (!briefed_.insert(id).second) continue;
    const pb::Standing& standing = roster_.at(id);
    lacking =
        std::min(lacking, standing.run() == draft_.run().id() ? overlap_before({standing.history_end()}) : Step{});
    amended_ = true;
  }
  return lacking;
}

void Clerk::issue() {
  if (in_flight_ || !due_) return;
  const std::set<ServerId> tree = ids_of(tree_plan_->parents);
  in_flight_ = InFlight{stored_, tree_plan_};
  if (number_ > 0) update_membership(tree);  // The first decree only confirms what the roll call found.
  const Step lacking = brief_newcomers(tree);
  // Nothing may be settled by less than a majority. The leader never plans so, and this is the last guard.
  if (!is_majority(draft_, tree)) return session_.fail(std::make_exception_ptr(DataError("the crew is no majority")));

  pb::Message message;
  pb::Decree& decree = *message.mutable_decree();
  decree.set_number(++number_);
  decree.set_step(tree_step_.value);
  // With a new run, this epoch's steps and commits are of no more use.
  if (draft_.run().id() == run_) {
    for (const pb::Commit* commit : witness_.history().since(lacking)) *decree.add_commits() = *commit;
    decree.set_history_end(commits_.empty() ? witness_.history().end().value : commits_.back().step() + 1);
    for (pb::Commit& commit : commits_) *decree.add_commits() = std::move(commit);
    decree.set_floor(handlers_.floor().value);
    if (stored_) *decree.mutable_stored() = to_wire(*stored_);
  }
  if (std::exchange(amended_, false)) {
    draft_.set_revision(draft_.revision() + 1);
    *decree.mutable_charter() = draft_;
  }
  commits_.clear();
  in_flight_->history_end = {decree.history_end()};
  in_flight_->waiters = std::exchange(waiters_, {});
  due_ = number_ == 1;
  session_.announce(std::move(message));
}

void Clerk::witnessed(uint64_t number) {
  if (!in_flight_ || number != number_) return;
  const InFlight settled = *std::exchange(in_flight_, std::nullopt);
  settled_version_ = settled.stored;
  settled_plan_ = settled.plan;
  settled_end_ = settled.history_end;
  pb::Message message;
  message.set_settled(number);
  session_.announce(std::move(message));
  if (std::exchange(due_, false)) schedule();
  for (const Task& waiter : settled.waiters) waiter();
  handlers_.settled();
}

}  // namespace driftwell
