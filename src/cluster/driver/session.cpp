#include "cluster/driver/session.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/catalog/config_check.h"
#include "cluster/catalog/runs.h"
#include "cluster/consensus/log_replicator.h"
#include "cluster/consensus/log_text.h"

namespace driftwell {
namespace {

// A server that restarts without its disk forgets its promise, and may answer the same prepare round again. The plan
// then counts on slices and a history that it no longer has.
bool is_for_earlier_incarnation(const pb::StepPlan& step_plan, const Context& context) {
  return std::any_of(step_plan.contacts().begin(), step_plan.contacts().end(), [&](const pb::Contact& contact) {
    return contact.server() == context.self && contact.incarnation() != 0 &&
           contact.incarnation() != context.incarnation;
  });
}

// A poll can bring an append's configuration before the append itself has come, so the very same one is not old.
bool has_old_revision(const pb::Append& append, const SharedConfig& config, const pb::ClusterConfig& known) {
  using google::protobuf::util::MessageDifferencer;
  if (config) return config_version(*config) <= config_version(known) && !MessageDifferencer::Equals(*config, known);
  if (!append.has_update() || append.update().revision() > known.revision()) return false;
  return append.update().revision() < known.revision() ||
         !MessageDifferencer::Equals(append.update().retention(), known.retention());
}

// A run begins by sending them every particle, which would otherwise pass through the gateways.
std::vector<ServerId> own_backups(const Layout& layout) {
  std::vector<ServerId> backups;
  for (const size_t range : layout.owned) {
    const std::vector<ServerId>& of_slice = layout.plan->slices[range].backups;
    backups.insert(backups.end(), of_slice.begin(), of_slice.end());
  }
  return backups;
}

}  // namespace

Session::Session(Parts parts, Epoch epoch, ServerId leader, Handlers handlers)
    : parts_(parts),
      leader_(leader),
      handlers_(std::move(handlers)),
      epoch_(epoch),
      links_(parts.context, epoch, std::bind_front(&Session::dispatch, this),
             std::bind_front(&Session::grace_for, this)),
      active_((stints_[0] = make_run_session(0)).get()),
      failure_reports_(parts.context, epoch, leader) {
  parts.store_worker.abandon();
}

std::unique_ptr<RunSession> Session::make_run_session(uint32_t stint) {
  RunSession::Parts parts{parts_.domains, parts_.store_worker, parts_.auditor, parts_.own_speed.detector(),
                          std::bind_front(handlers_.top, stint)};
  if (stint == 0) parts.follow_plan = std::bind_front(&Session::follow_plan, this);
  const auto on_failure = [this, stint](const std::exception_ptr& failure) { fail_in(stint, failure); };
  return std::make_unique<RunSession>(EpochContext{parts_.context, epoch_, stint, links_, on_failure},
                                      std::move(parts));
}

Instant Session::last_heard() const {
  if (!open()) return {};
  const Layout& layout = *active_->layouts().rbegin()->second;
  if (layout.parent != 0) return std::max(opened_, links_.last_heard(layout.parent));
  Instant heard = layout.children.empty() ? parts_.context.now() : opened_;
  for (const ServerId child : layout.children) heard = std::max(heard, links_.last_heard(child));
  return heard;
}

std::shared_ptr<const Plan> Session::plan() const {
  return active_->layouts().empty() ? nullptr : active_->layouts().rbegin()->second->plan;
}

PoolPace::Runs Session::runs() const {
  return {active_->worker() && wants_steps(active_run(*parts_.metadata.config()), parts_.metadata.history()),
          side_runs_};
}

double Session::busy_s() const {
  double longest_s = 0;
  for (const auto& [stint, run_session] : stints_) {
    if (run_session->worker() && (stint == 0 || parts_.step_pace.is_set_by_side_runs()))
      longest_s = std::max(longest_s, run_session->worker()->busy_s());
  }
  return longest_s;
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
    links_.receive(arrival);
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
  if (message.has_append()) return take_append(from, std::move(*message.mutable_append()));
  if (message.has_committed()) return mark_committed(message.committed(), true);
  if (!accept("a plan", from, objection_to(message.step_plan().start()))) return;
  if (message.has_record() && !message.record().has_parent()) patience_.note_whole_slice();
  // No stint begins until all of its servers know of it, so one that is not known has ended.
  const uint32_t stint = message.stint();
  if (!stints_.contains(stint)) return;
  const bool is_of_epoch = stint == 0 && message.report().has_acked();
  try {
    stints_.at(stint)->take(from, std::move(message), std::move(payload));
  } catch (const std::exception&) {
    if (is_of_epoch) throw;
    fail_in(stint, std::current_exception());
    // The active run's stint is the epoch, and the caller knows by which way the message came.
    if (stint == 0 && is_error<DataError>(std::current_exception())) throw;
    spdlog::warn("A message that ends a stint came from {}", name_and_lab(*parts_.metadata.config(), from));
  }
}

// The active run's plans also say who takes part in the epoch, and how patient they are to be.
bool Session::follow_plan(const pb::StepPlan& step_plan, const Layout& layout, const Layout* before) {
  if (!before && is_for_earlier_incarnation(step_plan, parts_.context)) {
    parts_.context.event("plan was for an earlier incarnation");
    close();
    return false;
  }
  parts_.context.set_suspicion_timeout_ms(step_plan.suspicion_timeout_ms());
  for (const pb::Commit& commit : step_plan.finished()) parts_.metadata.note_finished(commit);
  for (const pb::Contact& contact : step_plan.contacts()) parts_.context.meet(contact);
  if (!before || before->plan->parents != layout.plan->parents) announce_active_servers(layout);
  std::set<ServerId> resting;
  for (const auto& [server, parent] : layout.plan->parents) {
    if (!std::ranges::binary_search(layout.workers, server)) resting.insert(server);
  }
  parts_.context.net.overlay.set_slow_servers(std::move(resting));
  if (before != &layout) watch_neighbours();
  if (before) return true;
  const pb::StepPlan::Start& start = step_plan.start();
  if (Epoch{start.version().epoch()} == epoch_) parts_.context.net.overlay.expect_bulk(own_backups(layout));
  opened_ = parts_.context.now();
  blocked_reason_ = {start.waiting(), {start.waiting_for().begin(), start.waiting_for().end()}};
  if (!start.has_run()) blocked_run_ = start.version().run();
  return true;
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
  for (const auto& entry : active_->layouts()) {
    neighbours.insert(entry.second->children.begin(), entry.second->children.end());
    if (entry.second->parent != 0) neighbours.insert(entry.second->parent);
  }
  links_.watch(neighbours);
}

bool Session::has_slices_for(ServerId server) const {
  const auto is_held = [&](const SlicePlan& slice) { return holds(slice, server); };
  return std::ranges::any_of(
      active_->layouts(), [&](const auto& entry) { return std::ranges::any_of(entry.second->plan->slices, is_held); });
}

bool Session::has_left(ServerId server) const {
  const auto includes = [&](const auto& entry) { return entry.second->plan->parents.contains(server); };
  return committed_plan_ && !committed_plan_->parents.contains(server) &&
         std::none_of(active_->layouts().begin(), active_->layouts().end(), includes);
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
  const SharedLayout layout = active_->layout(step);
  if (!layout || (active_->worker() && active_->worker()->runner().unreported() < step) ||
      Epoch{(append.has_config() ? append.config() : *parts_.metadata.config()).epoch()} != epoch()) {
    throw DataError("an append came out of turn");
  }
  pb::Message message;
  *message.mutable_append() = append;
  if (append.has_config()) parts_.backlog.fill_in(*append.mutable_config());
  const SharedConfig config = append.has_config() ? unabridged(append.config(), parts_.metadata.config()) : nullptr;
  // After a forged revision the leader's own would be acknowledged and ignored. A new epoch starts again from 0.
  if (has_old_revision(append, config, *parts_.metadata.config())) {
    // If its plan came very late, this server may have stood for election meanwhile, and heard of the revision then.
    if (!confirmed_ && !uncommitted_) return close();
    throw DataError("an append has an old revision of the cluster configuration");
  }
  // The leader goes by the tails that this server had when it promised, and a pre-vote of its own may have changed one.
  const bool is_first = !confirmed_ && !uncommitted_;
  if (is_first && leader_ != parts_.context.self && parts_.metadata.disputes() != disputes_at_promise_) return close();
  mark_committed(append.number() - 1, false);
  if (config && !accept("a cluster configuration", from, parts_.metadata.objection_to(*config))) return;
  parts_.backlog.put_before(*append.mutable_commits());
  if (!accept("an append", from, parts_.metadata.doubt_about(config.get(), append.commits()))) return;
  links_.send(layout->children, Lane::step, message);

  active_->forget_plans_before(step);
  watch_neighbours();
  follow_stints(append);

  pb::MetadataRecord news;
  const bool amends = append.has_config();
  if (amends) news.mutable_config()->Swap(append.mutable_config());
  if (append.has_update()) news.mutable_update()->Swap(append.mutable_update());
  news.mutable_commits()->Swap(append.mutable_commits());
  news.set_history_epoch(epoch().value);
  parts_.metadata.learn(std::move(news));
  if (parts_.metadata.config()->disks_trusted().signed_at() >
      parts_.metadata.committed_config().disks_trusted().signed_at()) {
    parts_.metadata.drop_given_up_commits(history_ends(append, *parts_.metadata.config()));
  }

  pb::Report acked;
  acked.set_step(append.step());
  acked.mutable_acked()->set_number(append.number());
  pb::DiskReport& disk = *acked.mutable_acked()->add_disks() = parts_.store_worker.disk_report();
  disk.set_sync_s(static_cast<float>(seconds(parts_.metadata.sync_time())));
  disk.set_cpu_ms(parts_.context.executor.process_cpu_time() / std::chrono::milliseconds(1));
  const bool is_excused = std::ranges::count(append.excused(), parts_.context.self) > 0;
  const auto& on_config = parts_.context.options.on_appended_config;
  if (config && on_config) on_config(*config);
  uncommitted_ = std::move(append);
  parts_.metadata.save(lifetime_.guard([this, acked, is_excused] {
    handlers_.accepted();
    if (!is_excused) active_->report(acked);
  }));
  if (!is_excused) return;
  parts_.context.event("acknowledged before syncing");
  active_->report(acked);
}

void Session::follow_stints(const pb::Append& append) {
  std::map<uint32_t, std::unique_ptr<RunSession>> earlier = std::exchange(stints_, {});
  stints_.insert(earlier.extract(0));
  side_runs_.clear();
  for (const pb::Append::Side& side : append.sides()) {
    if (side.stint() == 0 || stints_.size() > kSideQueues) continue;
    side_runs_.insert(side.run());
    stints_.insert(earlier.extract(side.stint()));
    std::unique_ptr<RunSession>& stint = stints_[side.stint()];
    if (!stint) stint = make_run_session(side.stint());
    if (side.has_stored()) stint->forget_plans_before({side.stored()});
  }
}

void Session::mark_committed(uint64_t number, bool pass_on) {
  if (!uncommitted_ || uncommitted_->number() != number) return;
  const pb::Append append = *std::exchange(uncommitted_, std::nullopt);
  committed_plan_ = active_->layout({append.step()})->plan;
  if (pass_on) {
    pb::Message message;
    message.set_committed(number);
    links_.send(active_->layout({append.step()})->children, Lane::step, message);
  }
  confirmed_ = true;
  if (active_->worker() && append.has_stored()) {
    const bool run_goes_on = wants_steps(active_run(*parts_.metadata.config()), parts_.metadata.history());
    active_->worker()->runner().mark_committed({append.stored().step()}, run_goes_on);
  }
  for (const pb::Append::Side& side : append.sides()) {
    Worker* worker = stints_.contains(side.stint()) ? stints_.at(side.stint())->worker() : nullptr;
    if (worker && side.has_stored()) worker->runner().mark_committed({side.stored()}, false);  // It warms no slices.
  }
  handlers_.committed(append);
}

void Session::stored() {
  for (const auto& entry : stints_) {
    if (Worker* worker = entry.second->worker()) worker->runner().stored();
  }
}

void Session::fail_in(std::optional<uint32_t> stint, const std::exception_ptr& failure) {
  pb::FailureReport failure_report;
  failure_report.set_stint(stint.value_or(0));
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
    const auto failed = stints_.find(failure_report.stint());
    if (Worker* worker = failed == stints_.end() ? nullptr : failed->second->worker())
      failure_report.set_step(worker->runner().step().value);
    if (!stint) failure_report.set_stuck(error.what());  // It may be about any run.
  } catch (const std::exception& error) {
    spdlog::warn("{} cannot go on: {}", failure_report.stint() == 0 ? "This epoch" : "A side run", error.what());
    parts_.context.event("epoch stuck");
    failure_report.set_stuck(error.what());
    failure_report.set_is_of_run(stint.has_value());
  }
  complain(std::move(failure_report));
}

// Work beyond the next commit does not make a wait free, since it only lengthens the gap before that commit.
void Session::take_testimony(ServerId from, const pb::Testimony& testimony, bool is_open) {
  Worker* worker = active_->worker();
  const bool is_ahead = worker != nullptr && worker->runner().step() > parts_.metadata.history().end();
  patience_.take(from, testimony, is_open && !is_ahead);
}

Duration Session::grace_for(ServerId peer, Duration time_left) {
  return patience_.grace_for(peer, time_left, active_->worker() ? active_->layouts().rbegin()->second : nullptr);
}

void Session::report_delays(bool was_paused) {
  const pb::Delays delays = links_.tick(was_paused, parts_.step_pace.is_late(parts_.context.now()));
  if (open()) failure_reports_.report_delays(delays);
  for (const pb::Delays::Silent& silent : delays.silent()) close_if_parent(silent.server());
}

void Session::complain(pb::FailureReport failure_report) {
  if (!closed_) failure_reports_.make(std::move(failure_report));
}

void Session::close_if_parent(ServerId server) {
  const auto is_under = [&](const auto& entry) { return entry.second->parent == server; };
  if (std::any_of(active_->layouts().begin(), active_->layouts().end(), is_under)) close();
}

void Session::close() {
  if (std::exchange(closed_, true)) return;
  std::set<ServerId> children;
  for (const auto& entry : active_->layouts())
    children.insert(entry.second->children.begin(), entry.second->children.end());
  pb::Datagram datagram;
  datagram.set_close(epoch().value);
  for (const ServerId child : children) parts_.context.notify(child, datagram);
  for (const auto& entry : stints_) entry.second->close();
}

void Session::hangup(ServerId server) {
  if (!closed_ && links_.hangup(server)) report_delays(false);
}

void Session::watch_own_speed(uint32_t stint, Worker& worker, bool was_paused) {
  if (!worker.overdue(was_paused) || (stint != 0 && !parts_.step_pace.is_set_by_side_runs())) return;
  parts_.own_speed.probe(lifetime_.guard([this, stint, step = worker.runner().step()] {
    const Worker* overdue = !closed_ && stints_.contains(stint) ? stints_.at(stint)->worker() : nullptr;
    if (overdue && overdue->may_lack_cpu(parts_.own_speed.cpu_share())) failure_reports_.mention_overdue(stint, step);
  }));
}

void Session::tick(bool was_paused) {
  if (closed_) return;
  report_delays(was_paused);

  for (const auto& [stint, run_session] : stints_) {
    if (Worker* worker = run_session->worker()) watch_own_speed(stint, *worker, was_paused);
  }
  // If the leader cannot hear this one, it will hear of this server's silence.
  if (failure_reports_.unheard()) close();
}

}  // namespace driftwell
