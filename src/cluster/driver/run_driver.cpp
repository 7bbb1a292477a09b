#include "cluster/driver/run_driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/catalog/submitters.h"
#include "cluster/driver/start_search.h"
#include "dynamics/leapfrog.h"
#include "store/wire.h"

namespace driftwell {
namespace {

Setback setback_from(const std::exception_ptr& failure) try {
  std::rethrow_exception(failure);
} catch (const OffGridError& error) {
  return {Setback::Kind::final, error.what()};
} catch (const std::exception& error) {
  return {Setback::Kind::error, error.what()};
}

std::set<ServerId> sole_holders_of(const WholeVersion& version) {
  std::set<ServerId> servers;
  for (const FoundSlice& slice : version.slices) {
    if (slice.holders.size() == 1) servers.insert(slice.holders.front());
  }
  return servers;
}

}  // namespace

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
  epoch_is_a_rest_ = point.steps && must_rest();
  if (epoch_is_a_rest_) {
    point.steps = point.replays = false;
    point.blocked_reason = {setbacks_.why_resting(context_.now())};
  }
  adopt_finished_steps(point, run(), parts_.metadata.history(), parts_.metadata.finished_steps(), epoch.participants);
  for (auto& entry : epoch.participants) entry.second.clear_slices();
  note(point);
  if (point.replays_after) epoch.holders_awaited_until = *lacking_since_ + *point.replays_after;
  plan(point);
}

// It waits for an append, so that every server knows the run, and has ended its last stint.
void RunDriver::search_when_due() {
  if (context_.now() < next_try_ || must_rest() || is_in_the_way() || !lead_.epoch()->stints.try_emplace(id_).second)
    return;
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
                     } catch (const std::exception& error) {
                       set_back({.why = error.what()});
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
    ask_for_new_epoch();
    return try_later();
  }
  plan(point);
}

// Even a failed run's stint makes or loads its first step, which may be the very thing that fails.
bool RunDriver::must_rest() const {
  return setbacks_.has_verdict() || (has_given_up_ && run().state() == pb::Run::FAILED) ||
         !setbacks_.why_resting(context_.now()).empty();
}

// A stint hands a departing server's slices over by way of steps. Without a stint, the repair loop moves them.
bool RunDriver::is_in_the_way() const {
  if (!has_long_steps_ && !parts_.usage.is_over_limit(run().submitter())) return false;
  const bool has_stint = lead_.coordinator_of(id_) != nullptr;
  return parts_.workers.is_any_departing(has_stint ? stint().servers : ids_of(lead_.participants()));
}

// The end of an epoch waits for the active run's steps, but not for those of side runs. The operator's runs and
// the replays wait for no submitter's.
void RunDriver::ask_for_new_epoch() {
  const auto would_gain_nothing = [&](const auto& entry) {
    const StepCoordinator* other = entry.second.coordinator.get();
    const pb::Run* others_run = find_run(lead_.config(), entry.first);
    if (!other || !others_run || (run().submitter().empty() && !others_run->submitter().empty())) return false;
    return entry.second.number > 0U && entry.second.number <= last_older_stint_ && !other->quiet() &&
           !other->has_gained_a_step();
  };
  if (std::ranges::any_of(lead_.epoch()->stints, would_gain_nothing)) {
    why_waiting_ = "it has to repeat a step, and does so once the other runs have finished one";
    return;
  }
  context_.event("side run needs a new epoch");
  if (!lead_.epoch()->winding_down)
    spdlog::info("Run {} has to repeat a step, so a new epoch follows the active run's steps under way", run().name());
  lead_.epoch()->winding_down = true;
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
  if (point.found) {
    stint().sole_holders = sole_holders_of(*point.found);
    stint().has_false_slices =
        std::ranges::any_of(point.found->slices, [](const FoundSlice& slice) { return !slice.unable.empty(); });
  }
  if (!is_active()) {
    if (std::string lack = parts_.workers.choose_panel(run()); !lack.empty())
      return set_back({Setback::Kind::final, std::move(lack)});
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
      during_stint(
          [this, join](const std::exception_ptr& failure) { failure ? set_back(setback_from(failure)) : join(); }));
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
  wire.set_is_retry(point.steps && setbacks_.take_error());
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
    const auto next_worker_set = [this] {
      return is_active() ? parts_.workers.next_worker_set() : recent_worker_set();
    };
    stint().coordinator = std::make_unique<StepCoordinator>(
        StepCoordinator::Parts{context_, parts_.metadata, session, lead_.replicator(), lead_.participants(),
                               lead_.epoch()->terms, planner_, next_worker_set, last_plan_, *stint().number},
        start, std::move(planned), point.adopted);
    if (point.found && run().model().empty() && !run().has_replay() && parts_.metadata.history(id_).empty())
      check_ids(*point.found);
  };
  is_active() ? lead_.begin_to_run(start, planned.plan, coordinate) : coordinate();
}

// It waits for an append, so that every holder knows the run.
void RunDriver::check_ids(const WholeVersion& first_step) {
  stint().coordinator->hold_commits();
  const auto done = during_stint([this](const std::optional<Setback>& setback) {
    setback ? set_back(*setback) : stint().coordinator->release_commits();
  });
  lead_.replicator().when_committed(during_stint(
      [this, first_step, done] { stint().id_check = std::make_unique<IdCheck>(context_, first_step, done); }));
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
  if (!lead_.is_running()) return;
  if (const std::optional<std::string> verdict = setbacks_.take_verdict()) {
    has_given_up_ = true;
    fail_run(context_, lead_.replicator(), parts_.metadata.history(id_), id_, *verdict);
  }
  lead_.epoch()->winding_down |= epoch_is_a_rest_ && !must_rest();
  if (!lead_.epoch()->stints.contains(id_)) return;
  StepCoordinator* coordinator = stint().coordinator.get();
  if (!coordinator) return is_wanted ? void() : end_stint();

  if (!is_active()) review_need(*coordinator, is_wanted);
  if (!coordinator->replaying()) note({.steps = true});
  const StepCoordinator::Work work = coordinator->take_work();
  parts_.usage.charge(lead_.config(), run().submitter(), work.core_s, work.elapsed_s);
  coordinator->throttle(parts_.usage.is_over_limit(run().submitter()));
  coordinator->wait_for_room(parts_.disks.outlook().full ||
                             (!run().has_replay() && lead_.epoch()->storage->must_runs_make_way()));
  coordinator->proceed();
  // The step at which a run has failed will never be committed.
  const LogReplicator& replicator = lead_.replicator();
  const bool is_over = coordinator->failing() || coordinator->abandoned()
                           ? replicator.stored_version(id_) == replicator.committed_version(id_)
                           : coordinator->quiet() && (coordinator->held() || !coordinator->wants_more_steps());
  is_over && !is_active() ? end_stint() : review_stall(*coordinator);
}

// One step may take hours, so not every stint that has to end may finish it.
void RunDriver::review_need(StepCoordinator& coordinator, bool is_wanted) {
  const std::string& submitter = run().submitter();
  const bool is_in_a_long_step =
      !submitter.empty() && !coordinator.quiet() && context_.now() - coordinator.last_progress() > kLongStep;
  has_long_steps_ |= is_in_a_long_step;
  if (is_wanted && !is_in_the_way()) return;
  coordinator.hold();
  const bool is_revoked = !submitter.empty() && !limits_of(lead_.config(), submitter);
  if (is_deleted(run()) || is_revoked || (is_in_a_long_step && is_in_the_way())) coordinator.abandon();
}

void RunDriver::set_back(const Setback& setback) {
  StepCoordinator* coordinator = stint().coordinator.get();
  setbacks_.note(setback, {parts_.metadata.history(id_).end(), coordinator ? coordinator->observed() : Step{}},
                 context_.now(), context_.suspicion_timeout);
  if (is_active()) return lead_.reopen(setback.text());
  spdlog::info("The stint of run {} ends: {}", run().name(), setback.text());
  context_.event("side run set back");
  why_waiting_ = setbacks_.why_resting(context_.now());
  coordinator ? coordinator->abandon() : end_stint();
}

void RunDriver::review_stall(const StepCoordinator& coordinator) {
  const std::optional<Version> committed = lead_.replicator().committed_version(id_);
  if (stall_limit_ > kFirstStallLimit && committed && committed->epoch == lead_.number()) {
    const std::chrono::duration<double> few_steps(kRunAheadSteps * parts_.metadata.history(id_).typical_step_s());
    if (few_steps < stall_limit_ / 2) stall_limit_ /= 2;
  }
  const Instant progress = std::max(coordinator.last_progress(), lead_.epoch()->opened);
  const double cores = limits_of(lead_.config(), run().submitter()).value_or(pb::Submitter()).cores();
  const double waited_s = seconds(context_.now() - progress) * (cores > 0 ? std::min(cores, 1.0) : 1);
  if (coordinator.quiet() || coordinator.failing() || waited_s <= seconds(stall_limit_) * coordinator.substeps())
    return;
  stall_limit_ *= 2;
  context_.event("stall");
  const std::string why = "no step has been stored for a long time";
  // A stint that has been abandoned waits only for an append, and those belong to the epoch.
  coordinator.abandoned() ? lead_.reopen(why) : set_back({Setback::Kind::passing, why});
}

void RunDriver::end_stint() {
  DW_CHECK(!is_active());
  if (stint().coordinator) lead_.epoch()->planned_until[id_] = stint().coordinator->planned();
  last_older_stint_ = 0;
  for (const auto& entry : lead_.epoch()->stints)
    last_older_stint_ = std::max(last_older_stint_, entry.second.number.value_or(0));
  if (stint().number) {
    lead_.replicator().end_stint(id_);
    lead_.epoch()->storage->end_stint(id_);
  }
  lead_.epoch()->stints.erase(id_);
}

}  // namespace driftwell
