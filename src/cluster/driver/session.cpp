#include "cluster/driver/session.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/catalog/config_check.h"
#include "cluster/catalog/run_list.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/replies.h"
#include "cluster/driver/leadership.h"
#include "run/plan_wire.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kMaxEarlyPlans = 64;

// A newcomer that relays hands its whole plan on, so `start` alone does not show that none came before.
bool is_first_plan(const pb::StepPlan& step_plan, ServerId server) {
  const bool joins =
      std::find(step_plan.newcomers().begin(), step_plan.newcomers().end(), server) != step_plan.newcomers().end();
  return step_plan.has_start() && (joins || step_plan.step() == step_plan.start().version().step());
}

// A server that restarts without its disk forgets its promise, and may answer the same prepare round again. The plan
// then counts on slices and a history that it no longer has.
bool is_for_earlier_incarnation(const pb::StepPlan& step_plan, const Context& context) {
  return std::any_of(step_plan.contacts().begin(), step_plan.contacts().end(), [&](const pb::Contact& contact) {
    return contact.server() == context.self && contact.incarnation() != 0 &&
           contact.incarnation() != context.incarnation;
  });
}

// A poll can bring an append's configuration before the append itself has come, so the very same one is not old.
bool has_old_revision(const pb::Append& append, const pb::ClusterConfig& known) {
  using google::protobuf::util::MessageDifferencer;
  if (append.has_config()) {
    return config_version(append.config()) <= config_version(known) &&
           !MessageDifferencer::Equals(append.config(), known);
  }
  if (!append.has_update() || append.update().revision() > known.revision()) return false;
  return append.update().revision() < known.revision() ||
         !MessageDifferencer::Equals(append.update().retention(), known.retention());
}

// A step is also late if the server's own queries and messages have taken its core. That is over sooner than a new
// epoch would be. A probe tells the two apart, except among several busy threads, which use a core between them in any
// case.
bool may_lack_cpu(const Context& context, const OwnSpeed& speed) {
  return context.options.self.threads() > 1 || speed.has_lost_cpu();
}

}  // namespace

Session::Session(Parts parts, Epoch epoch, ServerId leader, Handlers handlers)
    : parts_(parts),
      leader_(leader),
      handlers_(std::move(handlers)),
      epoch_context_{parts.context, epoch, Links(parts.context, epoch, std::bind_front(&Session::dispatch, this)),
                     [this](const std::exception_ptr& failure) { fail(failure); }},
      relay_(epoch_context_, handlers_.top),
      failure_reports_(parts.context, epoch, leader) {
  parts.store_worker.abandon();
}

Instant Session::last_heard() const {
  if (!open()) return {};
  const ServerId parent = epoch_context_.layouts.rbegin()->second->parent;
  return parent == 0 ? parts_.context.now() : std::max(opened_, epoch_context_.links.last_heard(parent));
}

std::shared_ptr<const Plan> Session::plan() const {
  return epoch_context_.layouts.empty() ? nullptr : epoch_context_.layouts.rbegin()->second->plan;
}

void Session::receive(const net::Arrival& arrival) {
  if (closed_) return;
  if (arrival.frame.channel().kind() == pb::ChannelFrame::PING && has_left(arrival.from)) {
    // It missed its decommission order, and would take an answer for a sign that it still belongs.
    pb::Datagram datagram;
    datagram.set_close(epoch().value);
    parts_.context.notify(arrival.from, datagram);
  }
  try {
    epoch_context_.links.receive(arrival);
  } catch (const DataError&) {
    spdlog::warn("A message that ends the epoch came from {}", describe(*parts_.metadata.config(), arrival.path));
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
    case pb::Message::kStepPlan:
      if (early_plans_.size() >= kMaxEarlyPlans) throw DataError("too many plans came out of turn");
      if (!accept("a plan", from, objection_to(message.step_plan().start()))) return;
      early_plans_[{message.step_plan().step()}] = std::move(*message.mutable_step_plan());
      take_plans();
      return take_records();
    case pb::Message::kReport:
      return relay_.receive(from, std::move(*message.mutable_report()));
    case pb::Message::kAppend:
      return take_append(from, std::move(*message.mutable_append()));
    case pb::Message::kCommitted:
      return mark_committed(message.committed(), true);
    case pb::Message::kRecord:
      if (!payload) throw DataError("a record came without its payload");
      early_records_.emplace_back(from, from_wire(message.record(), std::move(payload)));
      return take_records();
    case pb::Message::kStep:
      if (worker_) return worker_->runner().receive(from, std::move(*message.mutable_step()));
      return void(early_work_.emplace_back(from, std::move(*message.mutable_step())));
    case pb::Message::KIND_NOT_SET:
      return;
  }
}

// The tree changes from step to step, so plans can come by different ways and out of order.
void Session::take_plans() {
  while (!early_plans_.empty()) {
    const pb::StepPlan& step_plan = early_plans_.begin()->second;
    if (epoch_context_.layouts.empty() ? !is_first_plan(step_plan, parts_.context.self)
                                       : Step{step_plan.step()} != epoch_context_.layouts.rbegin()->first + 1)
      return;
    if (epoch_context_.layouts.empty() && is_for_earlier_incarnation(step_plan, parts_.context)) {
      parts_.context.event("plan was for an earlier incarnation");
      return close();
    }
    take_plan(early_plans_.extract(early_plans_.begin()).mapped());
  }
}

// A record can overtake the plan of its step, and then waits for it. Only a slice's owner in that plan may send it, and
// only to the slice's holders.
void Session::take_records() {
  if (closed_ || epoch_context_.layouts.empty()) return;
  const Version start = from_wire(start_.version());
  for (auto& [from, record] : std::exchange(early_records_, {})) {
    const Version& version = record.info.version;
    if (version.step > epoch_context_.layouts.rbegin()->first) {
      early_records_.emplace_back(from, std::move(record));
      continue;
    }
    const SharedLayout layout = epoch_context_.layout(version.step);
    if (!layout) continue;  // The step is stored already.
    const SlicePlan* slice = layout->find(record.info.slice);
    const Version planned = version.step == start.step ? start : Version{start.run, version.step, epoch()};
    // The step from which an epoch starts is not computed in it, so it has no changes.
    if (!slice || slice->owner != from || version != planned || (record.parent && version == start)) {
      throw DataError("a record came that the plan does not call for");
    }
    record.info.copied_in = version == start ? epoch() : Epoch{};
    parts_.local_domain.hot_slices().add(record);
    parts_.store_worker.store(std::move(record));
  }
}

void Session::take_plan(const pb::StepPlan& step_plan) {
  const Step step{step_plan.step()};
  const SharedLayout before = epoch_context_.layouts.empty() ? nullptr : epoch_context_.layouts.rbegin()->second;
  parts_.context.set_suspicion_timeout_ms(step_plan.suspicion_timeout_ms());
  for (const pb::Commit& commit : step_plan.finished()) parts_.metadata.note_finished(commit);
  for (const pb::Contact& contact : step_plan.contacts()) {
    contacts_[contact.server()] = contact;
    parts_.context.meet(contact);
  }

  std::shared_ptr<const Plan> plan = before ? before->plan : std::make_shared<const Plan>();
  if (step_plan.has_plan())
    plan = std::make_shared<const Plan>(apply_delta(step_plan.has_start() ? Plan() : *plan, step_plan.plan()));
  const std::set<ServerId> drained_owners(step_plan.drained_owners().begin(), step_plan.drained_owners().end());
  const bool same = before && !step_plan.has_plan() && drained_owners.empty() && !before->has_drained_owners;
  const SharedLayout layout = same ? before : std::make_shared<const Layout>(plan, parts_.context.self, drained_owners);
  epoch_context_.layouts[step] = layout;
  if (!before) start_ = step_plan.start();
  if (const auto& on_plan = parts_.context.options.on_plan) on_plan({start_.version().run(), step, epoch()}, *plan);
  if (!before || before->plan->parents != plan->parents) announce_active_servers(*layout);
  pass_on(step_plan, *layout, before.get());
  if (!same) watch_neighbours();

  if (!before) begin(step_plan, layout);
  if (before && worker_) worker_->runner().add_plan(step_plan, layout);
  relay_.plan_arrived(step);
}

void Session::begin(const pb::StepPlan& step_plan, SharedLayout layout) {
  opened_ = parts_.context.now();
  blocked_reason_ = {start_.waiting(), {start_.waiting_for().begin(), start_.waiting_for().end()}};
  if (!start_.has_run()) {
    HotSlices& hot = parts_.local_domain.hot_slices();
    const auto release = [&hot] { hot.clear(); };
    if (hot.bytes() > 0) parts_.context.executor.submit(Queue::compute, release, [] {});
    return;
  }
  const Worker::Parts parts{epoch_context_,
                            parts_.local_domain,
                            parts_.kept_forecasts,
                            parts_.store_worker,
                            parts_.auditor,
                            parts_.own_speed.detector(),
                            std::bind_front(&Session::report, this)};
  worker_ = std::make_unique<Worker>(parts, step_plan, std::move(layout));
  for (auto& [from, message] : std::exchange(early_work_, {})) worker_->runner().receive(from, std::move(message));
}

// A child that was in the plan before gets the changes. One that is new gets everything.
void Session::pass_on(const pb::StepPlan& step_plan, const Layout& layout, const Layout* before) {
  std::vector<ServerId> known;
  std::vector<ServerId> joining;
  for (const ServerId child : layout.children) {
    (step_plan.has_start() || before->plan->parents.contains(child) ? known : joining).push_back(child);
  }
  pb::Message message;
  pb::StepPlan& copy = *message.mutable_step_plan() = step_plan;
  epoch_context_.links.send(known, Lane::step, message);
  if (joining.empty()) return;

  *copy.mutable_start() = start_;
  *copy.mutable_plan() = plan_delta({}, *layout.plan);
  copy.clear_contacts();
  for (const auto& contact : contacts_) *copy.add_contacts() = contact.second;
  epoch_context_.links.send(joining, Lane::step, message);
}

// Only the servers of the plan forward packets. The others may be left out for their bad links.
void Session::announce_active_servers(const Layout& layout) {
  std::vector<ServerId> active;
  for (const auto& [server, parent] : layout.plan->parents) active.push_back(server);
  std::vector<ServerId> neighbours(layout.children.begin(), layout.children.end());
  if (layout.parent != 0) neighbours.push_back(layout.parent);
  parts_.context.net.overlay.set_active(active, std::move(neighbours));
}

void Session::watch_neighbours() {
  std::set<ServerId> neighbours;
  for (const auto& entry : epoch_context_.layouts) {
    neighbours.insert(entry.second->children.begin(), entry.second->children.end());
    if (entry.second->parent != 0) neighbours.insert(entry.second->parent);
  }
  epoch_context_.links.watch(neighbours);
}

bool Session::has_slices_for(ServerId server) const {
  const auto is_held = [&](const SlicePlan& slice) { return holds(slice, server); };
  return std::ranges::any_of(epoch_context_.layouts, [&](const auto& entry) {
    return std::ranges::any_of(entry.second->plan->slices, is_held);
  });
}

bool Session::has_left(ServerId server) const {
  const auto includes = [&](const auto& entry) { return entry.second->plan->parents.contains(server); };
  return committed_plan_ && !committed_plan_->parents.contains(server) &&
         std::none_of(epoch_context_.layouts.begin(), epoch_context_.layouts.end(), includes);
}

void Session::report(pb::Report report) {
  if (closed_) return;
  try {
    relay_.receive(parts_.context.self, std::move(report));
  } catch (const DataError&) {
    fail(std::current_exception());
  }
}

bool Session::accept(const char* what, ServerId from, const std::string& objection) {
  if (objection.empty()) return true;
  const pb::ClusterConfig& config = *parts_.metadata.config();
  spdlog::warn("Refused {} from {}, and no longer follows the leader, {}: {}", what, name_and_lab(config, from),
               name_and_lab(config, leader_), objection);
  parts_.context.event("configuration refused");
  close();
  handlers_.refused();
  return false;
}

std::string Session::objection_to(const pb::StepPlan::Start& start) const {
  if (!start.has_run()) return "";
  if (start.run().id() != start.version().run()) return "it would store the steps of one run as those of another";
  return check_planned_run(parts_.metadata.committed_config(), start.run(), start.replayed_run(),
                           parts_.context.signatures);
}

void Session::take_append(ServerId from, pb::Append append) {
  const Step step{append.step()};
  const SharedLayout layout = epoch_context_.layout(step);
  if (!layout || (worker_ && worker_->runner().unreported() < step) ||
      Epoch{(append.has_config() ? append.config() : *parts_.metadata.config()).epoch()} != epoch()) {
    throw DataError("an append came out of turn");
  }
  // After a forged revision the leader's own would be acknowledged and ignored. A new epoch starts again from 0.
  if (has_old_revision(append, *parts_.metadata.config())) {
    throw DataError("an append has an old revision of the cluster configuration");
  }
  mark_committed(append.number() - 1, false);
  if (append.has_config() && !accept("a cluster configuration", from, parts_.metadata.objection_to(append.config()))) {
    return;
  }
  const pb::ClusterConfig* config = append.has_config() ? &append.config() : nullptr;
  pb::Message message;
  *message.mutable_append() = append;
  parts_.backlog.put_before(*append.mutable_commits());
  if (!accept("an append", from, parts_.metadata.doubt_about(config, append.commits()))) return;
  epoch_context_.links.send(layout->children, Lane::step, message);

  // Everything before this step is stored, so its plans are done with.
  epoch_context_.layouts.erase(epoch_context_.layouts.begin(), epoch_context_.layouts.find(step));
  watch_neighbours();

  pb::MetadataRecord news;
  const bool amends = append.has_config();
  if (amends) news.mutable_config()->Swap(append.mutable_config());
  if (append.has_update()) news.mutable_update()->Swap(append.mutable_update());
  news.mutable_commits()->Swap(append.mutable_commits());
  news.set_history_epoch(epoch().value);
  parts_.metadata.learn(std::move(news));
  parts_.metadata.mark_complete();
  if (parts_.metadata.config()->disks_trusted().signed_at() >
      parts_.metadata.committed_config().disks_trusted().signed_at()) {
    parts_.metadata.drop_given_up_commits({append.history_end()});
  }

  pb::Report acked;
  acked.set_step(append.step());
  acked.mutable_acked()->set_number(append.number());
  pb::DiskReport& disk = *acked.mutable_acked()->add_disks() = parts_.store_worker.disk_report();
  disk.set_sync_s(static_cast<float>(seconds(parts_.metadata.sync_time())));
  const bool is_excused = std::ranges::count(append.excused(), parts_.context.self) > 0;
  uncommitted_ = std::move(append);
  parts_.metadata.save(lifetime_.guard([this, acked, is_excused] {
    handlers_.accepted();
    if (!is_excused) report(acked);
  }));
  if (!is_excused) return;
  parts_.context.event("acknowledged before syncing");
  report(acked);
}

void Session::mark_committed(uint64_t number, bool pass_on) {
  if (!uncommitted_ || uncommitted_->number() != number) return;
  const pb::Append append = *std::exchange(uncommitted_, std::nullopt);
  committed_plan_ = epoch_context_.layout({append.step()})->plan;
  if (pass_on) {
    pb::Message message;
    message.set_committed(number);
    epoch_context_.links.send(epoch_context_.layout({append.step()})->children, Lane::step, message);
  }
  confirmed_ = true;
  if (worker_ && append.has_stored()) {
    const bool run_goes_on = wants_steps(active_run(*parts_.metadata.config()), parts_.metadata.history());
    worker_->runner().mark_committed({append.stored().step()}, run_goes_on);
  }
  handlers_.committed(append);
}

void Session::stored() {
  if (worker_) worker_->runner().stored();
}

void Session::fail(const std::exception_ptr& failure) {
  pb::FailureReport failure_report;
  try {
    std::rethrow_exception(failure);
  } catch (const DiskFullError& error) {
    parts_.context.event("step refused by a full disk");
    failure_report.set_stuck(error.what());
  } catch (const DiskError&) {
    return handlers_.disk_failed(failure);
  } catch (const NoRoomError& error) {
    failure_report.set_no_room_for(error.count);
  } catch (const OffGridError& error) {
    failure_report.set_off_grid(error.what());
    failure_report.set_step(worker_->runner().step().value);
  } catch (const Error& error) {
    spdlog::warn("This epoch cannot go on: {}", error.what());
    parts_.context.event("epoch stuck");
    failure_report.set_stuck(error.what());
  }
  complain(std::move(failure_report));
}

void Session::report_delays(bool was_paused) {
  const pb::Delays delays = epoch_context_.links.tick(was_paused, parts_.step_pace.is_late(parts_.context.now()));
  if (open()) failure_reports_.report_delays(delays);
  for (const pb::Delays::Silent& silent : delays.silent()) close_if_parent(silent.server());
}

void Session::complain(pb::FailureReport failure_report) {
  if (!closed_) failure_reports_.make(std::move(failure_report));
}

void Session::close_if_parent(ServerId server) {
  const auto is_under = [&](const auto& entry) { return entry.second->parent == server; };
  if (std::any_of(epoch_context_.layouts.begin(), epoch_context_.layouts.end(), is_under)) close();
}

void Session::close() {
  if (std::exchange(closed_, true)) return;
  std::set<ServerId> children;
  for (const auto& entry : epoch_context_.layouts)
    children.insert(entry.second->children.begin(), entry.second->children.end());
  pb::Datagram datagram;
  datagram.set_close(epoch().value);
  for (const ServerId child : children) parts_.context.notify(child, datagram);
  // A call to the worker may be further up the stack.
  parts_.context.clock.after({}, lifetime_.guard([this] { worker_.reset(); }));
}

void Session::hangup(ServerId server) {
  if (!closed_ && epoch_context_.links.hangup(server)) report_delays(false);
}

void Session::tick(bool was_paused) {
  if (closed_) return;
  report_delays(was_paused);

  if (worker_ && worker_->overdue(was_paused)) {
    parts_.own_speed.probe(lifetime_.guard([this, step = worker_->runner().step()] {
      if (!closed_ && may_lack_cpu(parts_.context, parts_.own_speed)) failure_reports_.mention_overdue(step);
    }));
  }
  // If the leader cannot hear this one, it will hear of this server's silence.
  if (failure_reports_.unheard()) close();
}

}  // namespace driftwell
