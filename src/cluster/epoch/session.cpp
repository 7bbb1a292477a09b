#include "cluster/epoch/session.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/common/plan_wire.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kMostEarlyPlans = 64;

// A newcomer that relays hands its whole plan on, so `start` alone does not show that none came before.
bool is_first_plan(const pb::Go& go, ServerId server) {
  const bool joins = std::find(go.newcomers().begin(), go.newcomers().end(), server) != go.newcomers().end();
  return go.has_start() && (joins || go.step() == go.start().version().step());
}

// A server that restarts without its disk forgets its promise, and may answer the same roll call again. The plan then
// counts on slices and a history that it no longer has.
bool is_for_earlier_incarnation(const pb::Go& go, const Context& context) {
  return std::any_of(go.contacts().begin(), go.contacts().end(), [&](const pb::Contact& contact) {
    return contact.server() == context.self && contact.incarnation() != 0 &&
           contact.incarnation() != context.incarnation;
  });
}

}  // namespace

Session::Session(Parts parts, Epoch epoch, ServerId leader, Handlers handlers)
    : parts_(parts),
      leader_(leader),
      handlers_(std::move(handlers)),
      team_{parts.context, epoch,
            Links(parts.context, epoch,
                  {std::bind_front(&Session::dispatch, this),
                   [this](ServerId server, bool for_long) { suspect(server, for_long); }}),
            [this](const std::exception_ptr& failure) { fail(failure); }},
      relay_(team_, {[this](pb::Down down) {
                       if (pipeline_) pipeline_->receive(std::move(down));
                     },
                     handlers_.top}),
      complaints_(parts.context, epoch, leader) {
  parts.keeper.abandon();
}

Instant Session::last_heard() const {
  if (!open()) return {};
  const ServerId parent = team_.layouts.rbegin()->second->parent;
  return parent == 0 ? parts_.context.now() : std::max(opened_, team_.links.last_heard(parent));
}

std::shared_ptr<const Plan> Session::plan() const {
  return team_.layouts.empty() ? nullptr : team_.layouts.rbegin()->second->plan;
}

void Session::receive(ServerId from, Lane lane, const pb::Frame& frame, const SharedBytes& body) {
  if (closed_) return;
  if (frame.kind() == pb::Frame::PING && has_left(from)) {
    // It missed its dismissal, and would take an answer for a sign that it still belongs.
    pb::Notice notice;
    notice.set_close(epoch().value);
    parts_.context.notify(from, notice);
  }
  try {
    team_.links.receive(from, lane, frame, body);
  } catch (const DataError&) {
    fail(std::current_exception());
  }
}

void Session::announce(pb::Message message) {
  parts_.context.clock.after({}, lifetime_.guard([this, message = std::move(message)]() mutable {
    try {
      dispatch(leader_, std::move(message));
    } catch (const DataError&) {
      fail(std::current_exception());
    }
  }));
}

void Session::dispatch(ServerId from, pb::Message message, SharedBytes payload) {
  if (closed_) return;
  switch (message.kind_case()) {
    case pb::Message::kGo:
      if (early_plans_.size() >= kMostEarlyPlans) throw DataError("too many plans came out of turn");
      early_plans_[{message.go().step()}] = std::move(*message.mutable_go());
      return take_plans();
    case pb::Message::kUp:
      return relay_.receive(from, std::move(*message.mutable_up()));
    case pb::Message::kDown:
      return relay_.receive(std::move(*message.mutable_down()));
    case pb::Message::kDecree:
      return take_decree(std::move(*message.mutable_decree()));
    case pb::Message::kSettled:
      return settle(message.settled(), true);
    case pb::Message::kRecord:
      if (!payload) throw DataError("a record came without its payload");
      return parts_.keeper.store(from_wire(message.record(), std::move(payload)));
    default:
      if (!pipeline_) {
        early_work_.emplace_back(from, std::move(message));
      } else if (message.has_migrants()) {
        pipeline_->receive(std::move(*message.mutable_migrants()));
      } else if (message.has_letter()) {
        pipeline_->receive(from, std::move(*message.mutable_letter()));
      }
  }
}

// The tree changes from step to step, so plans can come by different ways and out of order.
void Session::take_plans() {
  while (!early_plans_.empty()) {
    const pb::Go& go = early_plans_.begin()->second;
    if (team_.layouts.empty() ? !is_first_plan(go, parts_.context.self)
                              : Step{go.step()} != team_.layouts.rbegin()->first + 1)
      return;
    if (team_.layouts.empty() && is_for_earlier_incarnation(go, parts_.context)) {
      parts_.context.event("plan was for an earlier incarnation");
      return close();
    }
    take_plan(early_plans_.extract(early_plans_.begin()).mapped());
  }
}

void Session::take_plan(const pb::Go& go) {
  const Step step{go.step()};
  const SharedLayout before = team_.layouts.empty() ? nullptr : team_.layouts.rbegin()->second;
  parts_.context.set_patience_ms(go.patience_ms());
  for (const pb::Contact& contact : go.contacts()) {
    contacts_[contact.server()] = contact;
    parts_.context.meet(contact);
  }

  std::shared_ptr<const Plan> plan = before ? before->plan : std::make_shared<const Plan>();
  if (go.has_plan()) plan = std::make_shared<const Plan>(apply_delta(go.has_start() ? Plan() : *plan, go.plan()));
  const std::set<ServerId> givers(go.givers().begin(), go.givers().end());
  const bool same = before && !go.has_plan() && givers.empty() && !before->has_givers;
  const SharedLayout layout = same ? before : std::make_shared<const Layout>(plan, parts_.context.self, givers);
  team_.layouts[step] = layout;
  team_.preview_shares[step] = go.preview_share();
  if (!before) start_ = go.start();
  if (!before || before->plan->parents != plan->parents)
    parts_.context.routes.arrange(*parts_.witness.charter(), *plan);
  pass_on(go, *layout, before.get());
  if (!same) watch_neighbours();

  if (!before) begin(step);
  if (before && pipeline_) pipeline_->plan_arrived(step);
  relay_.plan_arrived(step);
}

void Session::begin(Step step) {
  opened_ = parts_.context.now();
  obstacle_ = {start_.waiting(), {start_.waiting_for().begin(), start_.waiting_for().end()}};
  if (!start_.has_run()) return;
  team_.run = start_.run();
  team_.physics = from_wire(start_.run().physics());
  team_.start = from_wire(start_.version());
  if (!team_.layout(step)->territory) throw DataError("a run came without slices");
  pipeline_ = std::make_unique<Pipeline>(team_, parts_.workshop, parts_.keeper, parts_.auditor, step, start_,
                                         [this](pb::Up up) { report(std::move(up)); });
  for (auto& early : std::exchange(early_work_, {})) dispatch(early.first, std::move(early.second));
}

// A child that was in the plan before gets the changes. One that is new gets everything.
void Session::pass_on(const pb::Go& go, const Layout& layout, const Layout* before) {
  std::vector<ServerId> known;
  std::vector<ServerId> joining;
  for (const ServerId child : layout.children) {
    (go.has_start() || before->plan->parents.contains(child) ? known : joining).push_back(child);
  }
  pb::Message message;
  pb::Go& copy = *message.mutable_go() = go;
  team_.links.send(known, Lane::step, message);
  if (joining.empty()) return;

  *copy.mutable_start() = start_;
  *copy.mutable_plan() = plan_delta({}, *layout.plan);
  copy.clear_contacts();
  for (const auto& contact : contacts_) *copy.add_contacts() = contact.second;
  team_.links.send(joining, Lane::step, message);
}

void Session::watch_neighbours() {
  std::set<ServerId> neighbours;
  for (const auto& entry : team_.layouts) {
    neighbours.insert(entry.second->children.begin(), entry.second->children.end());
    if (entry.second->parent != 0) neighbours.insert(entry.second->parent);
  }
  team_.links.watch(neighbours);
}

bool Session::has_left(ServerId server) const {
  const auto includes = [&](const auto& entry) { return entry.second->plan->parents.contains(server); };
  return settled_plan_ && !settled_plan_->parents.contains(server) &&
         std::none_of(team_.layouts.begin(), team_.layouts.end(), includes);
}

void Session::report(pb::Up up) {
  if (closed_) return;
  try {
    relay_.receive(parts_.context.self, std::move(up));
  } catch (const DataError&) {
    fail(std::current_exception());
  }
}

void Session::take_decree(pb::Decree decree) {
  const Step step{decree.step()};
  const SharedLayout layout = team_.layout(step);
  if (!layout || (pipeline_ && pipeline_->unreported() < step) ||
      (decree.has_charter() && Epoch{decree.charter().epoch()} != epoch())) {
    throw DataError("a decree came out of turn");
  }
  settle(decree.number() - 1, false);
  pb::Message message;
  *message.mutable_decree() = decree;
  team_.links.send(layout->children, Lane::step, message);

  // Everything before this step is stored, so its plans are done with.
  team_.layouts.erase(team_.layouts.begin(), team_.layouts.find(step));
  team_.preview_shares.erase(team_.preview_shares.begin(), team_.preview_shares.find(step));
  watch_neighbours();

  pb::Testimony news;
  const bool amends = decree.has_charter();
  if (amends) {
    parts_.keeper.hold();  // The charter may name steps that the last retention would let go.
    news.mutable_charter()->Swap(decree.mutable_charter());
  }
  news.mutable_commits()->Swap(decree.mutable_commits());
  news.set_floor(decree.floor());
  parts_.witness.learn(std::move(news));
  parts_.witness.mark_complete();
  if (amends) parts_.context.routes.arrange(*parts_.witness.charter(), *plan());

  pb::Up up;
  up.set_phase(pb::Up::WITNESSED);
  up.set_step(decree.step());
  up.set_round(decree.number());
  unsettled_ = std::move(decree);
  parts_.witness.save(lifetime_.guard([this, up] {
    handlers_.accepted();
    report(up);
  }));
}

void Session::settle(uint64_t number, bool pass_on) {
  if (!unsettled_ || unsettled_->number() != number) return;
  const pb::Decree decree = *std::exchange(unsettled_, std::nullopt);
  settled_plan_ = team_.layout({decree.step()})->plan;
  if (pass_on) {
    pb::Message message;
    message.set_settled(number);
    team_.links.send(team_.layout({decree.step()})->children, Lane::step, message);
  }
  confirmed_ = true;
  if (pipeline_ && decree.has_stored()) pipeline_->settle({decree.stored().step()});
  handlers_.settled(decree);
}

void Session::stored() {
  if (pipeline_) pipeline_->stored();
}

void Session::fail(const std::exception_ptr& failure) {
  pb::Complaint complaint;
  try {
    std::rethrow_exception(failure);
  } catch (const DiskError&) {
    return handlers_.disk_failed(failure);
  } catch (const OffGridError& error) {
    complaint.set_off_grid(error.what());
    complaint.set_step(pipeline_->step().value);
  } catch (const Error& error) {
    spdlog::warn("This epoch cannot go on: {}", error.what());
    parts_.context.event("epoch stuck");
    complaint.set_stuck(error.what());
  }
  complain(std::move(complaint));
}

void Session::suspect(ServerId server, bool long_silence) {
  pb::Complaint complaint;
  complaint.set_silent(server);
  complaint.set_long_silence(long_silence);
  complain(std::move(complaint));
  close_if_parent(server);
}

void Session::complain(pb::Complaint complaint) {
  if (!closed_) complaints_.make(std::move(complaint));
}

void Session::close_if_parent(ServerId server) {
  const auto is_under = [&](const auto& entry) { return entry.second->parent == server; };
  if (std::any_of(team_.layouts.begin(), team_.layouts.end(), is_under)) close();
}

void Session::close() {
  if (std::exchange(closed_, true)) return;
  std::set<ServerId> children;
  for (const auto& entry : team_.layouts) children.insert(entry.second->children.begin(), entry.second->children.end());
  pb::Notice notice;
  notice.set_close(epoch().value);
  for (const ServerId child : children) parts_.context.notify(child, notice);
  // The pipeline may be further up the stack.
  parts_.context.clock.after({}, lifetime_.guard([this] { pipeline_.reset(); }));
}

void Session::hangup(ServerId server) {
  if (!closed_) team_.links.hangup(server);
}

void Session::tick(bool was_paused) {
  if (closed_) return;
  if (was_paused) team_.links.forgive();
  team_.links.tick();

  if (pipeline_ && pipeline_->overdue(was_paused)) complaints_.mention_overdue(pipeline_->step());
  // If the leader cannot hear this one, it will hear of this server's silence.
  if (complaints_.unheard()) return close();
  complaints_.repeat(parts_.witness);
}

}  // namespace driftwell
