#include "cluster/driver/step_coordinator.h"

#include <fmt/format.h>

#include "cluster/catalog/accuracy_marks.h"
#include "cluster/catalog/alert_text.h"
#include "cluster/catalog/run_list.h"
#include "dynamics/diagnostics.h"
#include "run/reports.h"
#include "store/wire.h"

namespace driftwell {
namespace {

bool has_new_holder(const Plan& before, const Plan& after) {
  if (&before == &after) return false;
  std::map<SliceId, const SlicePlan*> old;
  for (const SlicePlan& slice : before.slices) old[slice.id] = &slice;
  return std::ranges::any_of(after.slices, [&](const SlicePlan& slice) {
    const auto is_new = [&](ServerId server) { return old.contains(slice.id) && !holds(*old.at(slice.id), server); };
    return is_new(slice.owner) || std::ranges::any_of(slice.backups, is_new);
  });
}

// Whether a step is computed by the same servers, with the same slices, after its plan and the one before are mended.
bool has_same_workers(const Plan& old_before, const Plan& old, const Plan& before, const Plan& plan) {
  return std::ranges::equal(old.slices, plan.slices, {}, &SlicePlan::owner, &SlicePlan::owner) &&
         drained_owners_between(old_before, old) == drained_owners_between(before, plan);
}

void list_fills(const Plan& as_stored, const Plan& mended, pb::Takeover& takeover) {
  for (size_t i = 0; i < mended.slices.size(); ++i) {
    for (const ServerId backup : mended.slices[i].backups) {
      if (holds(as_stored.slices[i], backup)) continue;
      pb::StepPlan::Start::Fill& fill = *takeover.add_fills();
      fill.set_slice(mended.slices[i].id);
      fill.set_backup(backup);
    }
  }
}

}  // namespace

void describe_epoch(const Participants& participants, const BlockedReason& blocked, const Plan& plan,
                    pb::StepPlan& step_plan) {
  pb::StepPlan::Start& start = *step_plan.mutable_start();
  start.set_waiting(blocked.why);
  start.mutable_waiting_for()->Add(blocked.servers.begin(), blocked.servers.end());
  const auto is_start = [&](const pb::Version& version) { return from_wire(version) == from_wire(start.version()); };
  for (const auto& [id, node_status] : participants) {
    *step_plan.add_contacts() = contact_of(node_status);
    if (plan.parents.contains(id) && std::ranges::any_of(node_status.forecasts(), is_start)) start.add_forecasters(id);
  }
}

void fail_run(Context& context, LogReplicator& replicator, const History& history, RunId id, const std::string& why) {
  const pb::Run* known = find_run(replicator.config(), id);
  if (!known || known->state() == pb::Run::FAILED) return;
  context.event("run failed");
  pb::Run& run = *find_run(replicator.amend(), id);
  run.set_state(pb::Run::FAILED);
  run.set_failure(shortened(why));
  if (!run.submitter().empty()) return;  // Alerts are for the operator.
  const std::string sequel = has_advanced(run, history) ? "" : describe_failed_replacement(replicator.config(), run);
  replicator.set_alert(failure_alert(id), sequel.empty() ? run.failure() : run.failure() + ". " + sequel, id);
}

StepCoordinator::StepCoordinator(Parts parts, Version start, Planned opening, std::vector<pb::Commit> adopted)
    : parts_(std::move(parts)),
      start_(start),
      replay_(start.step + 1 < history().end()),
      physics_(from_wire(run().physics())),
      latest_(std::move(opening)),
      planned_(start.step),
      finished_(adopted.begin(), adopted.end()),
      announced_(start.step),
      last_finished_(parts_.context.now()),
      observed_(start.step),
      checked_(start.step),
      last_progress_(parts_.context.now()) {
  plans_[start.step].plan = parts_.last_plan = latest_.plan;
  proceed();
}

const pb::Run& StepCoordinator::run() const {
  const pb::Run* run = find_run(parts_.replicator.config(), start_.run);
  return run && !run->has_suspended_at() ? *run : pb::Run::default_instance();
}

bool StepCoordinator::has_slices_for(ServerId server) const {
  const auto has_one = [&](const Plan& plan) {
    return std::ranges::any_of(plan.slices, [&](const SlicePlan& slice) { return holds(slice, server); });
  };
  return has_one(*latest_.plan) || std::any_of(plans_.lower_bound(checked_), plans_.end(),
                                               [&](const auto& entry) { return has_one(*entry.second.plan); });
}

bool StepCoordinator::wants_more_steps() const {
  const pb::Run& run = this->run();
  const Step next = planned_ + 1;
  if (run.id() != start_.run || run.state() == pb::Run::FAILED || (fail_at_ && next >= fail_at_->first)) return false;
  if (is_deleted(run) || waiting_for_room_) return false;
  // What was committed is rebuilt even in a run that has stopped, unless its replacement is waiting for the pool.
  const auto is_to_replace_it = [&](const pb::Run& other) {
    return other.replaces() == run.id() && wants_steps(other, parts_.metadata.history(other.id())) &&
           !is_being_branched(parts_.replicator.config(), other.id());
  };
  if (next < history().end()) return std::ranges::none_of(parts_.replicator.config().runs(), is_to_replace_it);
  return run.state() == pb::Run::RUNNING && (!run.has_last_step() || next.value <= run.last_step());
}

bool StepCoordinator::quiet() const {
  const std::optional<Version> committed = parts_.replicator.committed_version(start_.run);
  return !planning_ && !awaits_fills_ && committed && committed->step == planned_;
}

bool StepCoordinator::has_gained_a_step() const {
  return parts_.replicator.committed_version(start_.run).value_or(start_).step > start_.step;
}

void StepCoordinator::fail_at(Step step, const std::string& why) {
  if (!fail_at_ || step < fail_at_->first) fail_at_ = {step, why};
  proceed();
}

void StepCoordinator::fail(const std::string& why) {
  fail_run(parts_.context, parts_.replicator, history(), run().id(), why);
}

void StepCoordinator::proceed() {
  const std::optional<Version> committed = parts_.replicator.committed_version(start_.run);
  if (fail_at_ && committed && committed->step + 1 >= fail_at_->first) fail(fail_at_->second);

  if (committed) plans_.erase(plans_.begin(), plans_.lower_bound(committed->step));
  // A step is planned while the one before it runs, from the loads of the one before that.
  const Step next = planned_ + 1;
  if (planning_ || held_ || is_throttled_ || !wants_more_steps() || next > observed_ + 2) return;
  if (next > (committed ? committed->step : start_.step) + kRunAheadSteps) return;
  if (latest_.wants_preview && previews_.empty()) return;

  planning_ = true;
  const auto planned = std::make_shared<Planned>();
  parts_.context.attempt(
      Queue::plan,
      [planned, planner = parts_.planner, worker_set = parts_.worker_set(), current = latest_.plan,
       observations = std::exchange(observations_, {}), previews = std::exchange(previews_, {})] {
        *planned = planner->next(worker_set, current, observations, previews);
      },
      lifetime_.guard([this, planned](const std::exception_ptr& failure) {
        if (failure) return parts_.session.fail_in(parts_.stint, failure);
        try {
          mend_late_plan(*planned);
        } catch (const Error&) {
          return parts_.session.fail_in(parts_.stint, std::current_exception());
        }
        announce(std::move(*planned));
      }));
}

void StepCoordinator::mend_late_plan(Planned& planned) {
  if (!late_mender_) return;
  parts_.context.event("plan mended before it was announced");
  Plan plan = std::exchange(late_mender_, std::nullopt)->mend_later(*planned.plan, *latest_.plan);
  describe_change(*latest_.plan, plan, planned.step_plan);
  planned.plan = std::make_shared<const Plan>(std::move(plan));
}

StepCoordinator::Mending StepCoordinator::mend(PlanMender mender) const {
  if (!parts_.replicator.committed_version(start_.run)) throw Error("a run's start is not committed yet");
  if (abandoned_ || fail_at_ || failing() || !may_commit_ || run().id() == 0) throw Error("a run is in trouble");
  std::map<Step, std::shared_ptr<const Plan>> plans;
  for (const auto& [step, announced] : plans_) {
    const Plan& old = *announced.plan;
    Plan plan = step < stored()    ? mender.mend_earlier(old)
                : step == stored() ? mender.mend_stored(old, *as_stored_, *plans_.at(std::min(step + 1, planned_)).plan)
                                   : mender.mend_later(old, *plans.at(step - 1));
    plans[step] = std::make_shared<const Plan>(std::move(plan));
  }
  return {std::move(mender), std::move(plans)};
}

void StepCoordinator::take_over(uint32_t take, const Mending& mending) {
  DW_CHECK(take > take_ && mending.plans.size() == plans_.size());
  take_ = take;
  pb::Message message;
  pb::Takeover& takeover = *message.mutable_takeover();
  takeover.set_stored(stored().value);
  std::shared_ptr<const Plan> old_before;
  std::shared_ptr<const Plan> before = std::make_shared<const Plan>();
  for (auto& [step, announced] : plans_) {
    const std::shared_ptr<const Plan> old = std::exchange(announced.plan, mending.plans.at(step));
    const Plan& plan = *announced.plan;
    if (step > stored() && !has_same_workers(*old_before, *old, *before, plan)) repeated_in_ = take;
    if (repeated_in_ == take) announced.notes.set_repeated_in(take);
    if (step > stored() && old->slices != plan.slices) last_fill_ = std::max(last_fill_, step);
    pb::StepPlan& step_plan = *takeover.add_plans() = announced.notes;
    step_plan.set_step(step.value);
    describe_change(*before, plan, step_plan);
    old_before = old;
    before = announced.plan;
  }
  if (parts_.stint != 0) parts_.context.event("side run mended");
  if (repeated_in_ == take) parts_.context.event("slices taken over inside the epoch");
  list_fills(*as_stored_, *plans_.at(stored()).plan, takeover);
  awaits_fills_ = !takeover.fills().empty();
  pb::StepPlan& first = *takeover.mutable_plans(0);
  first.set_suspicion_timeout_ms(parts_.context.suspicion_timeout_ms());
  if (parts_.stint == 0) first.mutable_finished()->Add(finished_.begin(), finished_.end());
  latest_.plan = parts_.last_plan = before;
  if (planning_) late_mender_ = late_mender_ ? mending.mender.with(*late_mender_) : mending.mender;
  loads_.clear();
  stored_.clear();
  announce(std::move(message));
}

void StepCoordinator::announce(pb::Message message) {
  message.set_stint(parts_.stint);
  message.set_take(take_);
  parts_.session.announce(std::move(message));
}

void StepCoordinator::announce(Planned planned) {
  planning_ = false;
  if (quiet()) last_progress_ = parts_.context.now();
  planned_ = planned_ + 1;
  if (has_new_holder(*latest_.plan, *planned.plan)) last_fill_ = planned_;
  pb::Message message;
  pb::StepPlan& step_plan = *message.mutable_step_plan() = std::move(planned.step_plan);
  step_plan.set_step(planned_.value);
  step_plan.set_suspicion_timeout_ms(parts_.context.suspicion_timeout_ms());
  for (const auto& entry : planned.plan->parents) {
    if (latest_.plan->parents.contains(entry.first)) continue;
    step_plan.add_newcomers(entry.first);
    pb::Contact& contact = *step_plan.add_contacts() = contact_of(parts_.participants.at(entry.first));
    if (parts_.terms.contains(entry.first)) contact.set_term(parts_.terms.at(entry.first));
  }
  for (const pb::Commit& commit : finished_) {
    if (parts_.stint == 0 && Step{commit.step()} > announced_) *step_plan.add_finished() = commit;
  }
  announced_ = observed_;
  add_groups(*planned.plan, step_plan);
  for (const auto& [server, allowance] : planned.allowances) {
    pb::StepPlan::Allowance& wire = *step_plan.add_allowances();
    wire.set_server(server);
    wire.set_count(static_cast<float>(allowance.count));
    wire.set_memory_bytes(allowance.memory_bytes);
  }
  step_plan.set_repeated_in(repeated_in_);
  pb::StepPlan& notes = plans_[planned_].notes;
  notes.set_preview_share(step_plan.preview_share());
  notes.set_repeated_in(repeated_in_);
  *notes.mutable_groups() = step_plan.groups();
  *notes.mutable_allowances() = step_plan.allowances();
  announce(std::move(message));

  if (planned.counts.empty()) {
    planned.counts = std::move(latest_.counts);
    planned.workloads = std::move(latest_.workloads);
  }
  latest_ = std::move(planned);
  plans_[planned_].plan = parts_.last_plan = latest_.plan;
  proceed();
}

// The servers learn of a change of membership at different times, so each step is told which groups it uses.
void StepCoordinator::add_groups(const Plan& plan, pb::StepPlan& step_plan) const {
  std::set<ServerId> left_out;
  for (const auto& entry : plan.parents) left_out.insert(entry.first);
  for (const net::Group& group : parts_.context.net.overlay.topology().groups()) {
    step_plan.add_groups()->mutable_servers()->Add(group.begin(), group.end());
    for (const ServerId server : group) left_out.erase(server);
  }
  if (step_plan.groups().empty()) step_plan.add_groups();
  step_plan.mutable_groups()->rbegin()->mutable_servers()->Add(left_out.begin(), left_out.end());
}

void StepCoordinator::take(pb::Report report) {
  if (abandoned_ || report.take() != take_) return;
  const Step step{report.step()};
  // The word of a take's new holders. The next step has another tree, so its report may have overtaken this one.
  if (take_ > 0 && step < checked_ && report.has_stored()) {
    if (std::exchange(awaits_fills_, false)) as_stored_ = plans_.at(stored()).plan;
    return;
  }
  if (latest_.wants_preview && step == planned_ && report.has_loads()) {
    parts_.context.event("step previewed");
    previews_.assign(report.loads().previews().begin(), report.loads().previews().end());
    if (step == start_.step) return proceed();
  }
  if (step < checked_ || step > planned_) throw DataError("a report came for no step");
  // A step that is repeated has the same totals, and its times say less than those of its first try.
  if (report.has_loads() && step > observed_) loads_[step] = std::move(*report.mutable_loads());
  if (report.has_stored()) stored_[step] = std::move(*report.mutable_stored());
  while (auto loads = loads_.extract(observed_ + 1)) {
    observed_ = observed_ + 1;
    note_finished(loads.mapped());
    observations_.push_back({plans_.at(observed_).plan, std::move(loads.mapped())});
  }
  proceed();
  check_stored();
}

void StepCoordinator::note_finished(const pb::Report::Loads& loads) {
  pb::Commit commit;
  commit.set_run(start_.run);
  commit.set_step(observed_.value);
  *commit.mutable_tally() = to_wire(from_wire(loads.totals().tally()));
  *commit.mutable_costs() = mean_costs(loads.totals());
  describe(Diagnostics::decode(loads.diagnostics()).result(physics_), commit);
  const Instant now = parts_.context.now();
  commit.set_interval_s(seconds(now - std::exchange(last_finished_, now)));
  work_.core_s += commit.costs().core_s();
  work_.elapsed_s += commit.interval_s();
  if (parts_.stint == 0) parts_.metadata.note_finished(commit);  // A side run computes such a step again.
  finished_.push_back(std::move(commit));
}

void StepCoordinator::release_commits() try {
  may_commit_ = true;
  if (!abandoned_) check_stored();
} catch (const DataError&) {
  parts_.session.fail_in(parts_.stint, std::current_exception());
}

// A step waits for its loads too, as relays forget its plan once it is committed.
void StepCoordinator::check_stored() {
  if (run().id() == 0 || !may_commit_) return;
  while (checked_ <= observed_ && stored_.contains(checked_)) {
    const Step step = checked_;
    StoredStep stored{step == start_.step ? start_ : Version{start_.run, step, parts_.session.epoch()}};
    if (!verify(step, stored_.extract(step).mapped(), stored.commits)) return;
    for (const pb::Commit& commit : stored.commits) judge_accuracy(commit);
    stored.plan = as_stored_ = plans_.at(step).plan;
    // Every append costs all servers some time, which the active run would lose.
    stored.may_wait =
        is_one_of_many(run()) && wants_steps(active_run(parts_.replicator.config()), parts_.metadata.history());
    checked_ = step + 1;
    awaits_fills_ = false;
    last_progress_ = parts_.context.now();
    parts_.replicator.record(std::move(stored));
  }
}

// The marks are committed no later than the step, so nobody sees the step without them.
void StepCoordinator::judge_accuracy(const pb::Commit& commit) {
  const pb::Run& run = this->run();
  if (run.has_replay()) return;
  const Step first{run.first_step() + 1};
  if (const pb::Commit* known = Step{commit.step()} == first ? &commit : history().find(first))
    first_energy_.emplace(*known);
  if (pb::AccuracyMarks marks = run.accuracy_marks(); add_marks(marks, run, first_energy_, commit)) {
    *find_run(parts_.replicator.amend(), run.id())->mutable_accuracy_marks() = std::move(marks);
  }
  if (!must_pause_for_dt(run, commit)) return;
  pb::ClusterConfig& config = parts_.replicator.amend();
  pause_for_dt(config, *find_run(config, run.id()), commit);
}

bool StepCoordinator::verify(Step step, const pb::Report::Stored& report, std::vector<pb::Commit>& commits) {
  const Tally tally = from_wire(report.tally());
  if (last_tally_ && (tally.count != last_tally_->count || tally.identity != last_tally_->identity)) {
    throw DataError("step {} does not hold the same particles as the step before, and is not committed", step.value);
  }
  last_tally_ = tally;
  std::vector<pb::Commit> finished;
  for (; !finished_.empty() && Step{finished_.front().step()} <= step; finished_.pop_front()) {
    finished.push_back(std::move(finished_.front()));
  }
  if (!finished.empty() && from_wire(finished.back().tally()) != tally) {
    throw DataError("step {} was not stored as it was computed, and is not committed", step.value);
  }

  const History& history = this->history();
  if (step < history.end()) {
    const pb::Commit* before = history.find(step);
    if (step != start_.step) parts_.context.event("committed step recomputed");
    if (!before || from_wire(before->tally()) == tally) return true;
    fail(fmt::format("steps {} to {} are lost: step {} was recomputed with digest {}, but was committed with {}",
                     step.value, history.newest().step(), step.value, tally.state.hex(),
                     from_wire(before->tally()).state.hex()));
    return false;
  }

  commits = std::move(finished);
  const bool is_adopted = step == start_.step && !commits.empty();
  if (commits.empty()) commits.emplace_back();  // A run's first step has no diagnostics.
  for (pb::Commit& commit : commits) commit.set_epoch(parts_.session.epoch().value);
  if (is_adopted) return true;
  pb::Commit& commit = commits.back();
  commit.set_run(start_.run);
  commit.set_step(step.value);
  *commit.mutable_tally() = report.tally();
  commit.set_interval_s(seconds(parts_.context.now() - last_progress_));
  *commit.mutable_costs() = mean_costs(report);
  return true;
}

}  // namespace driftwell
