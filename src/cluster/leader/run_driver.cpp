#include "cluster/leader/run_driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/common/log_text.h"
#include "cluster/leader/config_rebuild.h"
#include "cluster/leader/opening.h"
#include "cluster/leader/run_list.h"
#include "store/wire.h"

namespace driftwell {

RunDriver::RunDriver(Parts parts, Epoch epoch, Participants present)
    : parts_(std::move(parts)),
      context_(parts_.context),
      draft_(parts_.draft),
      roster_(parts_.roster),
      memory_(parts_.memory),
      epoch_(epoch),
      answered_(ids_of(present)) {
  participants_ = choose_worker_set(std::move(present), recovery_point_);
  adopt_finished_steps(recovery_point_, active_run(config()), parts_.metadata.history(),
                       parts_.metadata.finished_steps(), participants_);
  for (auto& entry : participants_) entry.second.clear_slices();
  seen_ = ids_of(participants_);

  const RecoveryPoint& recovery_point = recovery_point_;
  const bool lacking = recovery_point.replays || recovery_point.replays_after;
  memory_.lacking_since = lacking ? std::optional(memory_.lacking_since.value_or(context_.now())) : std::nullopt;
  spdlog::info("Epoch {:x} opens with {} of {} servers{}", epoch_.value, participants_.size(),
               std::max<size_t>(config().members_size(), participants_.size()),
               recovery_point.blocked_reason.why.empty() ? "" : ": " + recovery_point.blocked_reason.why);
  context_.event("epoch opened");
  if (!recovery_point.adopted.empty()) {
    spdlog::info("It goes on from step {}, which was finished but not committed", recovery_point.adopted.back().step());
    context_.event("finished step adopted");
  }
  if (!recovery_point.blocked_reason.why.empty())
    context_.event(recovery_point.replays ? "replay begun" : "waited for a slice");

  const auto planned = std::make_shared<Planned>();
  context_.attempt(
      Queue::plan,
      [planned, planner = memory_.planner, recovery_point, run = active_run(config()), worker_set = worker_set(),
       previous = memory_.last_plan] {
        *planned = recovery_point.steps ? planner->open(run, worker_set, recovery_point.found, *previous)
                                        : Planner::idle(worker_set, *previous);
      },
      lifetime_.guard([this, planned](const std::exception_ptr& failure) {
        if (in_epoch()) failure ? parts_.session.fail(failure) : announce(std::move(*planned));
      }));
}

// Leaves out the relieved and the departing, as far as the rest can do as much without them.
Participants RunDriver::choose_worker_set(Participants present, RecoveryPoint& recovery_point) {
  const Duration waited = context_.now() - memory_.lacking_since.value_or(context_.now());
  const auto recovery_point_for = [&](const Participants& participants) {
    return choose_recovery_point(config(), parts_.metadata.history(), participants, *memory_.last_plan, waited,
                                 context_.options.timing.wait_for_holders);
  };
  const auto start_of = [](const RecoveryPoint& o) {
    return o.found ? std::optional(o.found->version.step) : std::nullopt;
  };
  recovery_point = recovery_point_for(present);
  for (const ServerId id : ids_of(present)) {
    const bool unwanted =
        id != context_.self && (!roster_.eligibility().may_work(id) || roster_.departures().is_free_to_go(id));
    if (!unwanted || !are_enough(config(), present, {id})) continue;
    auto spared = present.extract(id);
    RecoveryPoint without = recovery_point_for(present);
    if (without.steps == recovery_point.steps && start_of(without) == start_of(recovery_point)) {
      recovery_point = std::move(without);
    } else {
      present.insert(std::move(spared));
    }
  }
  return present;
}

void RunDriver::announce(Planned planned) {
  DW_CHECK(stage_ == Stage::planning);
  stage_ = Stage::running;
  const RecoveryPoint& recovery_point = recovery_point_;
  const Version start =
      recovery_point.found ? recovery_point.found->version : Version{active_run(config()).id(), {}, epoch_};

  pb::Message message;
  pb::StepPlan& step_plan = *message.mutable_step_plan() = std::move(planned.step_plan);
  step_plan.set_step(start.step.value);
  step_plan.set_suspicion_timeout_ms(context_.suspicion_timeout_ms());
  for (const auto& entry : participants_) *step_plan.add_contacts() = contact_of(entry.second);
  pb::StepPlan::Start& wire = *step_plan.mutable_start();
  if (recovery_point.steps) *wire.mutable_run() = active_run(config());
  if (const pb::Run* replayed = find_run(config(), wire.run().replay().run())) *wire.mutable_replayed_run() = *replayed;
  *wire.mutable_version() = to_wire(start);
  wire.set_waiting(recovery_point.blocked_reason.why);
  wire.mutable_waiting_for()->Add(recovery_point.blocked_reason.servers.begin(),
                                  recovery_point.blocked_reason.servers.end());
  parts_.session.announce(std::move(message));

  draft_.begin_epoch(epoch_, participants_, planned.plan);
  const bool has_start = recovery_point.found || recovery_point.steps;
  storage_ = std::make_unique<StorageManager>(
      StorageManager::Parts{context_, parts_.metadata, parts_.polls, parts_.retention_window, draft_, roster_.disks()},
      epoch_, has_start ? std::optional(start.step) : std::nullopt);
  draft_.set_alert("recomputing", recovery_point.replays ? recovery_point.blocked_reason.why : "", start.run);
  note_newcomers();
  if (recovery_point.steps) {
    coordinator_ = std::make_unique<StepCoordinator>(
        StepCoordinator::Parts{context_, parts_.metadata, parts_.session, draft_, participants_, memory_.planner,
                               [this](const Plan& current) { return next_worker_set(current); },
                               std::bind_front(&HealthMonitor::take_step, &roster_.health())},
        start, std::move(planned), recovery_point.adopted);
  }
  // This may suspend the epoch's run, so it comes after the coordinator has read that run's physics.
  if (needs_rebuilding(config(), context_.signatures)) {
    spdlog::warn("No honest leader can have made this cluster configuration, so it is rebuilt");
    rebuild_config();
  }
  parts_.on_running();
}

void RunDriver::end(const std::string& why, const std::set<ServerId>& suspected, bool was_held_up) {
  if (std::exchange(stage_, Stage::ended) == Stage::ended) return;
  spdlog::info("Epoch {:x} ends: {}", epoch_.value, why);
  context_.event("epoch reopened");
  parts_.on_end({why, suspected, was_held_up});
}

std::string RunDriver::rebuild_config() {
  context_.event("configuration rebuilt");
  const bool had_failed = active_run(config()).state() == pb::Run::FAILED;
  std::string message =
      driftwell::rebuild_config(draft_.amend(), storage_->inputs(), parts_.metadata.floor(), context_.signatures);
  // The epoch chose where to start by the holds that it found, and a step that has failed is still under way.
  const bool was_blocked = !recovery_point_.blocked_reason.why.empty() && !stepping();
  winding_down_ |= was_blocked || (had_failed && active_run(config()).state() != pb::Run::FAILED);
  return message;
}

// ---- Events ----

void RunDriver::take(const net::Path& path, const pb::FailureReport& failure_report) {
  const ServerId from = path.origin;
  if (!in_epoch() || Epoch{failure_report.epoch()} != epoch_ || !participant(from)) return;
  spdlog::info("The failure report {} came from {}", quote_briefly(failure_report.ShortDebugString()),
               describe(config(), path));
  if (failure_report.has_off_grid()) {
    if (coordinator_) coordinator_->fail_at({failure_report.step()}, failure_report.off_grid());
  } else if (failure_report.has_no_room_for()) {
    overflow(from, failure_report.no_room_for());
  } else if (failure_report.has_overdue()) {
    stragglers_.add(from, {failure_report.step()}, context_.now());
  } else if (failure_report.has_stuck()) {
    end(fmt::format("{} says that {}", participant(from)->server().name(), quote_briefly(failure_report.stuck())));
  }
}

void RunDriver::take(const net::Path& path, pb::Delays delays) {
  const ServerId from = path.origin;
  if (!in_epoch() || Epoch{delays.epoch()} != epoch_ || !participant(from)) return;
  const auto is_irrelevant = [&](ServerId id) { return id == from || !participant(id); };
  auto& slow = *delays.mutable_slow();
  slow.erase(std::remove_if(slow.begin(), slow.end(), is_irrelevant), slow.end());
  auto& silent = *delays.mutable_silent();
  silent.erase(std::remove_if(silent.begin(), silent.end(), [&](auto& each) { return is_irrelevant(each.server()); }),
               silent.end());
  if (const auto verdict = roster_.health().take_report(from, delays)) {
    end(fmt::format("{}, as reported by {}", verdict->why, describe(config(), path)), verdict->suspected);
  }
}

void RunDriver::take(pb::Report report) {
  if (stage_ == Stage::running && coordinator_) coordinator_->take(std::move(report));
}

void RunDriver::take(const net::Path& path, const pb::JoinRequest& request) {
  const pb::NodeStatus& status = request.node_status();
  const bool has_restarted = participant(path.origin)->incarnation() != status.incarnation();
  const Epoch epoch{status.epoch()};
  if (has_restarted || epoch > epoch_ || (epoch == epoch_ && request.orphaned())) {
    end(fmt::format("{} has dropped out, says {}", status.server().name(), describe(config(), path)));
  }
}

void RunDriver::entry_shown() {
  if (!is_running()) return;
  if (coordinator_) coordinator_->proceed();
  dismiss_departed();
  review_epoch();
}

void RunDriver::tick(bool was_paused) {
  if (is_running()) review_health();
  if (!is_running()) return;
  if (context_.now() >= next_disk_review_) {
    next_disk_review_ = context_.now() + context_.options.timing.suspicion / 8;
    roster_.review_disks(config(), participants_);
  }
  if (coordinator_) coordinator_->wait_for_room(roster_.disks().outlook().full);
  storage_->tick(steps_under_way());
  roster_.departures().review(
      *storage_, [this](ServerId id) { return participant(id) != nullptr; },
      [this](ServerId id) { return steps_under_way() && parts_.session.has_slices_for(id); });
  welcome();
  dismiss_departed();
  review_epoch();

  if (!coordinator_ || !in_epoch()) return;
  coordinator_->proceed();
  review_stragglers();
  if (!coordinator_->replaying()) {
    memory_.lacking_since.reset();
    draft_.set_alert("recomputing", "");
  }
  if (was_paused) opened_ = context_.now();
  const Instant progress = std::max(coordinator_->last_progress(), opened_);
  if (!coordinator_->quiet() && coordinator_->wants_more_steps() &&
      context_.now() - progress > memory_.stall_limit * coordinator_->substeps()) {
    memory_.stall_limit *= 2;
    context_.event("stall");
    end("no step has been stored for a long time");
  }
}

bool RunDriver::stepping() const {
  return coordinator_ && coordinator_->wants_more_steps() && !coordinator_->replaying() && !coordinator_->held() &&
         !winding_down_;
}

bool RunDriver::steps_under_way() const {
  return coordinator_ && !coordinator_->failing() && (coordinator_->wants_more_steps() || !coordinator_->quiet());
}

void RunDriver::review_health() {
  const auto can_spare = [this](const std::set<ServerId>& servers) {
    // Those who were relieved before and are here all the same were needed for their slices. Until a step has been
    // committed without that need, a new epoch would only take them again.
    const auto was_needed = [&](ServerId id) { return participant(id) && !roster_.eligibility().may_work(id); };
    const std::optional<Version>& committed = draft_.committed_version();
    const bool has_advanced = committed && committed->epoch == epoch_;
    return are_enough(config(), participants_, servers) &&
           (has_advanced || std::none_of(servers.begin(), servers.end(), was_needed));
  };
  const bool is_late = parts_.step_pace.is_late(context_.now());
  if (const auto verdict = roster_.health().tick(is_late, stepping() ? can_spare : HealthMonitor::CanSpare())) {
    end(verdict->why, verdict->suspected);
  }
}

// Opens a new epoch for changes that no next step will carry.
void RunDriver::review_epoch() {
  if (stage_ != Stage::running || !draft_.committed_plan()) return;
  if (draft_.idle() && active_run(config()).id() != draft_.opening_run()) {
    return end("there is a new run");
  }
  review_runs();
  const auto has_room_again = [&](const auto& entry) {
    return entry.second.disk().refuses_writes() && !roster_.disks().full_servers().contains(entry.first);
  };
  if (!coordinator_ && std::ranges::any_of(participants_, has_room_again)) return end("a disk has room again");
  if (recovery_point_.replays_after && context_.now() - *memory_.lacking_since > *recovery_point_.replays_after) {
    return end("the holders of lost slices have not returned");
  }
  if (stepping()) return;

  const Plan& plan = coordinator_ ? *coordinator_->latest().plan : *draft_.committed_plan();
  const bool settling_in = context_.now() - opened_ < context_.repeat_every();  // Lets newcomers gather.
  winding_down_ |= !settling_in && (!roster_.pending_joins().empty() || plan.parents.size() != participants_.size());
  for (const auto& entry : roster_.departures().all()) {
    const ServerId id = entry.first;
    winding_down_ |= !settling_in && entry.second.copied && id != context_.self && plan.parents.contains(id) &&
                     are_enough(config(), participants_, {id});
  }
  if (!winding_down_) return;
  if (coordinator_) coordinator_->hold();
  if (draft_.idle() && (!coordinator_ || coordinator_->quiet() || coordinator_->failing())) end("servers come or go");
}

// Turns to another run when the active one has ended, has had its turn, or has long been unable to go on.
void RunDriver::review_runs() {
  const pb::Run& active = active_run(config());
  if (active.id() != draft_.opening_run()) return;
  if (coordinator_ && coordinator_->replaying() && coordinator_->wants_more_steps()) return;
  const Duration waited = context_.now() - opened_;
  const bool blocked =
      !coordinator_ && !recovery_point_.replays_after && waited > context_.options.timing.wait_for_holders;
  const RunId next = choose_run(config(), parts_.metadata.histories(), blocked, parts_.metadata.clock_ms());
  if (next == active.id()) return;
  // The steps under way are committed first, unless they never can be.
  winding_down_ |= coordinator_ && coordinator_->wants_more_steps();
  if (!draft_.idle() || (coordinator_ && !coordinator_->quiet() && !coordinator_->failing())) return;
  context_.event("another run is activated");
  activate_run(draft_.amend(), parts_.metadata.histories(), next, parts_.metadata.clock_ms());
}

void RunDriver::review_stragglers() {
  const std::set<ServerId> slow = stragglers_.take(context_.now(), coordinator_->observed(), participants_.size());
  const auto adaptive = static_cast<uint32_t>(BalanceMode::adaptive);
  if (slow.empty() || !stepping() || active_run(config()).balance_mode() != adaptive) return;
  context_.event("step taken from a straggler");

  context_.executor.submit(
      Queue::plan, [planner = memory_.planner, slow] { planner->slowed(slow); }, [] {});
  const auto first = participant(*slow.begin());
  end(fmt::format("{} turned very slow", slow.size() == 1 && first ? first->server().name() : "some servers"), {},
      true);
}

void RunDriver::overflow(ServerId server, uint64_t count) {
  context_.event("step given up for lack of memory");
  context_.executor.submit(
      Queue::plan, [planner = memory_.planner] { planner->surprised(); }, [] {});
  const pb::NodeStatus* node_status = participant(server);
  end(fmt::format("{} would get {} particles, which is more than it has memory for",
                  node_status ? node_status->server().name() : "a server", count));
}

// ---- Servers that come and go ----

// While the run waits for lost slices, even a relieved server is asked once what it holds.
bool RunDriver::may_join(ServerId server) const {
  if (roster_.departures().contains(server)) return false;
  const Eligibility::Entry* obstacle = roster_.eligibility().obstacle(server);
  if (!obstacle) return true;
  return obstacle->state != Eligibility::State::unfit && !recovery_point_.blocked_reason.why.empty() &&
         !answered_.contains(server);
}

const pb::NodeStatus* RunDriver::participant(ServerId server) const {
  if (const auto found = participants_.find(server); found != participants_.end()) return &found->second;
  const auto released = released_.find(server);
  if (released == released_.end()) return nullptr;
  const std::optional<Version>& committed = draft_.committed_version();
  return committed && committed->step > released->second.second ? nullptr : &released->second.first;
}

// A departing server leaves the worker set once it has held nothing for a step, and has no vote.
WorkerSet RunDriver::next_worker_set(const Plan& current) {
  for (const auto& entry : roster_.departures().all()) {
    const ServerId id = entry.first;
    const auto is_held = [&](const SlicePlan& slice) { return holds(slice, id); };
    const bool relieved = entry.second.copied && std::none_of(current.slices.begin(), current.slices.end(), is_held) &&
                          !parts_.log.voters().servers().contains(id);
    if (relieved && id != context_.self && participants_.contains(id) && are_enough(config(), participants_, {id}) &&
        draft_.has_caught_up(id)) {
      released_[id] = {std::move(participants_.extract(id).mapped()), coordinator_->planned()};
    }
  }
  return worker_set();
}

// Takes servers into the running epoch, with an opening of their own. The next plan gives them a place.
void RunDriver::welcome() {
  std::erase_if(roster_.pending_joins(), [&](ServerId id) { return participants_.contains(id) || !may_join(id); });
  if (welcoming_ || roster_.pending_joins().empty() || !stepping()) return;
  for (const ServerId id : roster_.pending_joins()) winding_down_ |= seen_.contains(id);  // Its links are used up.
  if (winding_down_) return;

  welcoming_ = true;
  const pb::Poll::Question question = call_to_epoch(context_, parts_.metadata, parts_.log.head(), epoch_);
  const auto done =
      lifetime_.guard([this, asked = roster_.pending_joins()](const pb::Answers& answers) { take_in(asked, answers); });
  PollTargets targets;
  for (const ServerId id : roster_.pending_joins()) targets[id].contact = parts_.polls.target_for(id).contact;
  parts_.polls.ask(question, targets, done);
}

void RunDriver::take_in(const std::set<ServerId>& asked, const pb::Answers& answers) {
  welcoming_ = false;
  for (const ServerId id : asked) roster_.pending_joins().erase(id);
  for (const pb::NodeStatus& node_status : answers.servers()) {
    // It has been called to this epoch or a later one before, so only a new epoch can take it.
    if (node_status.willing() || node_status.promised() != parts_.log.head().generation() ||
        Epoch{node_status.epoch()} < epoch_)
      continue;
    roster_.pending_joins().insert(id_of(node_status.server()));
    winding_down_ = true;
  }
  for (auto& [id, node_status] : willing_servers(context_, config(), answers)) {
    if (!asked.contains(id) || !seen_.insert(id).second) continue;
    spdlog::info("{} joins the running epoch", node_status.server().name());
    context_.event("server joined without a pause");
    roster_.health().add(node_status.server());
    roster_.admit(node_status);
    participants_[id] = std::move(node_status);
  }
  note_newcomers();
}

void RunDriver::note_newcomers() {
  std::set<ServerId> newcomers = ids_of(participants_);
  for (const pb::MemberEntry& member : config().members()) newcomers.erase(id_of(member.server()));
  for (const ServerId id : newcomers) note_newcomer(draft_.amend(), parts_.metadata.histories(), id);
}

void RunDriver::dismiss_departed() {
  const Plan* plan = draft_.committed_plan();
  // A server's copies are not needed once a step has been stored without it.
  if (!in_epoch() || !plan || (coordinator_ && !draft_.committed_version())) return;
  if (roster_.departures().contains(context_.self)) return;  // The next leader sees to all of them.
  for (const auto& [id, departure] : std::map(roster_.departures().all())) {
    if (participant(id) || plan->parents.contains(id) || !departure.copied ||
        parts_.log.voters().servers().contains(id))
      continue;
    // While the newest step is being recomputed, an absent server may have one of its two copies. A failed run
    // recomputes nothing, so a forced removal does not wait for it.
    const bool is_recomputing = coordinator_ && coordinator_->replaying();
    if (departure.for_good && is_recomputing && (!departure.force || steps_under_way())) continue;
    if (departure.for_good && find_member(*parts_.metadata.config(), id)) {
      draft_.strike(departure.order);
    } else if (draft_.idle() || !departure.for_good) {
      roster_.dismiss(id);
    }
  }
}

// A departing leader gives its slices away like any server. Then it lets the steps under way settle.
bool RunDriver::prepare_to_leave() {
  if (!is_running() || !draft_.committed_plan() || (coordinator_ && !draft_.committed_version())) return false;
  if (!coordinator_) return draft_.idle();
  const auto is_mine = [&](const SlicePlan& slice) { return holds(slice, context_.self); };
  if (stepping() && std::ranges::any_of(coordinator_->latest().plan->slices, is_mine)) return false;
  coordinator_->hold();
  return coordinator_->quiet() && draft_.idle();
}

}  // namespace driftwell
