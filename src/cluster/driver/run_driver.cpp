#include "cluster/driver/run_driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/driver/start_search.h"
#include "store/wire.h"

namespace driftwell {

template <class Callback>
auto RunDriver::during_stint(Callback callback) {
  return stint().lifetime.guard([this, callback = std::move(callback)](auto&&... args) {
    if (lead_.in_epoch()) callback(std::forward<decltype(args)>(args)...);
  });
}

const pb::Run& RunDriver::run() const {
  const pb::Run* run = find_run(lead_.config(), id_);
  return run ? *run : pb::Run::default_instance();
}

// ---- Finding the start ----

void RunDriver::open_epoch(Participants present) {
  LeaderEpoch& epoch = *lead_.epoch();
  RecoveryPoint& point = epoch.recovery_point;
  epoch.run = id_;
  epoch.stints[id_].number = 0;
  epoch.participants = parts_.workers.choose_participants(std::move(present), *last_plan_, waited_for_holders(), point);
  adopt_finished_steps(point, run(), parts_.metadata.history(), parts_.metadata.finished_steps(), epoch.participants);
  for (auto& entry : epoch.participants) entry.second.clear_slices();
  note(point);
  if (point.replays_after) epoch.holders_awaited_until = *lacking_since_ + *point.replays_after;
  plan(point);
}

// It waits for an append, so that every server knows the run, and has ended its last stint.
void RunDriver::search_when_due() {
  if (context_.now() < next_try_ || !lead_.epoch()->stints.try_emplace(id_).second) return;
  lead_.replicator().when_committed(during_stint([this] { poll(search_for_start(parts_.metadata, run())); }));
}

void RunDriver::poll(const Search& search) {
  PollTargets targets;
  for (const auto& entry : lead_.participants()) {
    if (parts_.workers.may_take_part(entry.first)) targets[entry.first].contact.set_server(entry.first);
  }
  stint().servers = ids_of(targets);
  pb::Poll::Question question = question_from(context_, parts_.metadata, pb::Poll::INVENTORY, lead_.number());
  search->add_to(question);
  parts_.polls.ask(question, targets, during_stint([this, search, question](pb::Answers answers) {
                     try {
                       weigh(search, question, std::move(answers));
                     } catch (const DataError&) {
                       lead_.epoch()->session.fail(std::current_exception());
                     }
                   }));
}

void RunDriver::weigh(const Search& search, const pb::Poll::Question& question, pb::Answers answers) {
  const auto try_later = [&] {
    next_try_ = context_.now() + context_.suspicion_timeout;
    end_stint();
  };
  Participants present;
  for (pb::NodeStatus& answer : *answers.mutable_servers()) {
    const ServerId server = id_of(answer.server());
    if (!answer.willing() || !stint().servers.contains(server)) continue;
    *answer.mutable_server() = lead_.participants().at(server).server();
    present[server] = std::move(answer);
  }
  // A server that did not answer would seem to have lost everything.
  if (present.size() < stint().servers.size()) return try_later();
  if (search->weigh(question, present) != PrepareSurvey::Next::done) return poll(search);

  // The stores go on deleting meanwhile, so only a step that is held will still be there.
  const auto is_let_go = [&](const pb::SliceInfo& slice) {
    const Step step{slice.version().step()};
    return step + 1 < parts_.metadata.history(id_).end() &&
           std::ranges::none_of(wanted(lead_.config(), id_),
                                [&](const pb::Hold& hold) { return range_of(hold).contains(step); });
  };
  for (auto& entry : present) {
    auto& slices = *entry.second.mutable_slices();
    slices.erase(std::remove_if(slices.begin(), slices.end(), is_let_go), slices.end());
  }
  const RecoveryPoint point = choose_recovery_point(lead_.config(), run(), parts_.metadata.history(id_), present,
                                                    parts_.workers.draining_among(present), *last_plan_,
                                                    waited_for_holders(), context_.options.timing.wait_for_holders);
  note(point);
  if (is_blocked_) return try_later();
  const auto planned = lead_.epoch()->planned_until.find(id_);
  if (planned != lead_.epoch()->planned_until.end() && (!point.found || point.found->version.step < planned->second)) {
    context_.event("side run needs a new epoch");
    lead_.epoch()->winding_down = true;
    return try_later();
  }
  plan(point);
}

void RunDriver::note(const RecoveryPoint& point) {
  const bool is_lacking = point.replays || point.replays_after;
  lacking_since_ = is_lacking ? std::optional(lacking_since_.value_or(context_.now())) : std::nullopt;
  why_waiting_ = point.blocked_reason.why;
  is_blocked_ = !point.steps;
}

// ---- The stint ----

void RunDriver::plan(const RecoveryPoint& point) {
  const Version start = point.found ? point.found->version : Version{id_, {}, lead_.number()};
  const auto planned = std::make_shared<Planned>();
  const auto awaited = std::make_shared<int>(is_active() ? 1 : 2);
  const Task join = during_stint([=, this] {
    if (--*awaited == 0) announce(point, start, std::move(*planned));
  });
  stint().planner = planner_;
  if (!is_active()) {
    parts_.workers.choose_servers_of_stint(run(), point.found);
    stint().number = lead_.replicator().begin_stint(id_);
    lead_.epoch()->storage->begin_stint(id_, start.step);
    // The next append lists the stint, and holds the steps that it will store. A store learns of holds only once they
    // are committed, which the append after that tells it at the latest.
    lead_.replicator().when_committed([&lead = lead_, join] { lead.replicator().when_committed(join); });
  }
  context_.attempt(
      Queue::plan,
      [planned, planner = planner_, run = run(), point, previous = last_plan_,
       worker_set = is_active() ? parts_.workers.worker_set() : parts_.workers.worker_set_of_stint(run())] {
        *planned =
            point.steps ? planner->open(run, worker_set, point.found, *previous) : Planner::idle(worker_set, *previous);
      },
      during_stint([this, join](const std::exception_ptr& failure) {
        failure ? lead_.epoch()->session.fail(failure) : join();
      }));
}

void RunDriver::announce(const RecoveryPoint& point, const Version& start, Planned planned) {
  pb::Message message;
  message.set_stint(*stint().number);
  pb::StepPlan& step_plan = *message.mutable_step_plan() = std::move(planned.step_plan);
  step_plan.set_step(start.step.value);
  step_plan.set_suspicion_timeout_ms(context_.suspicion_timeout_ms());
  pb::StepPlan::Start& wire = *step_plan.mutable_start();
  if (point.steps) *wire.mutable_run() = run();
  if (const pb::Run* replayed = find_run(lead_.config(), wire.run().replay().run()))
    *wire.mutable_replayed_run() = *replayed;
  *wire.mutable_version() = to_wire(start);
  wire.set_is_stored(point.found && !is_active());
  if (is_active()) {
    describe_epoch(lead_.participants(), point.blocked_reason, *planned.plan, step_plan);
  } else {
    spdlog::info("Run {} goes on from step {} as a side run, on {} servers", run().name(), start.step.value,
                 stint().workers.size());
    context_.event("side run started");
  }
  Session& session = lead_.epoch()->session;
  session.announce(std::move(message));

  const auto coordinate = [&] {
    if (!point.steps) return;
    const auto next_worker_set = [this](const Plan& current) {
      return is_active() ? parts_.workers.next_worker_set(current) : recent_worker_set();
    };
    stint().coordinator = std::make_unique<StepCoordinator>(
        StepCoordinator::Parts{context_, parts_.metadata, session, lead_.replicator(), lead_.participants(), planner_,
                               next_worker_set, last_plan_, *stint().number},
        start, std::move(planned), point.adopted);
  };
  is_active() ? lead_.begin_to_run(start, planned.plan, coordinate) : coordinate();
}

// Choosing takes time in proportion to the pool, and dozens of small runs may each plan many steps a second.
const WorkerSet& RunDriver::recent_worker_set() {
  constexpr std::chrono::milliseconds kRestPerServer(2);
  if (context_.now() >= stint().next_choice) {
    stint().worker_set = parts_.workers.worker_set_of_stint(run());
    stint().next_choice = context_.now() + kRestPerServer * lead_.config().members_size();
  }
  return stint().worker_set;
}

void RunDriver::drive(bool is_wanted) {
  if (!lead_.is_running() || !lead_.epoch()->stints.contains(id_)) return;
  StepCoordinator* coordinator = stint().coordinator.get();
  if (!coordinator) return is_wanted ? void() : end_stint();

  if (!is_wanted) coordinator->hold();
  if (!coordinator->replaying()) note({.steps = true});
  parts_.usage.charge(lead_.config(), run().submitter(), coordinator->take_core_s());
  coordinator->throttle(parts_.usage.is_over_limit(run().submitter()));
  coordinator->wait_for_room(parts_.disks.outlook().full);
  coordinator->proceed();
  // The step at which a run has failed will never be committed.
  const LogReplicator& replicator = lead_.replicator();
  const bool is_over = coordinator->failing()
                           ? replicator.stored_version(id_) == replicator.committed_version(id_)
                           : coordinator->quiet() && (coordinator->held() || !coordinator->wants_more_steps());
  is_over && !is_active() ? end_stint() : review_stall(*coordinator);
}

void RunDriver::review_stall(const StepCoordinator& coordinator) {
  const std::optional<Version> committed = lead_.replicator().committed_version(id_);
  if (stall_limit_ > kFirstStallLimit && committed && committed->epoch == lead_.number()) {
    const std::chrono::duration<double> few_steps(kRunAheadSteps * parts_.metadata.history(id_).typical_step_s());
    if (few_steps < stall_limit_ / 2) stall_limit_ /= 2;
  }
  const Instant progress = std::max(coordinator.last_progress(), lead_.epoch()->opened);
  if (coordinator.quiet() || coordinator.failing() ||
      context_.now() - progress <= stall_limit_ * coordinator.substeps())
    return;
  stall_limit_ *= 2;
  context_.event("stall");
  lead_.reopen("no step has been stored for a long time");
}

void RunDriver::end_stint() {
  DW_CHECK(!is_active());
  if (stint().coordinator) lead_.epoch()->planned_until[id_] = stint().coordinator->planned();
  if (stint().number) {
    lead_.replicator().end_stint(id_);
    lead_.epoch()->storage->end_stint(id_);
  }
  lead_.epoch()->stints.erase(id_);
}

}  // namespace driftwell
