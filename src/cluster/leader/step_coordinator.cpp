#include "cluster/leader/step_coordinator.h"

#include <fmt/format.h>

#include "dynamics/diagnostics.h"
#include "store/wire.h"

namespace driftwell {

StepCoordinator::StepCoordinator(Parts parts, Version start, Planned opening)
    : parts_(std::move(parts)),
      start_(start),
      replay_(start.step + 1 < parts_.metadata.history().end()),
      physics_(from_wire(active_run(parts_.replicator.config()).physics())),
      latest_(std::move(opening)),
      planned_(start.step),
      observed_(start.step),
      checked_(start.step),
      last_progress_(parts_.context.now()) {
  plans_[start.step] = latest_.plan;
  proceed();
}

bool StepCoordinator::wants_more_steps() const {
  const pb::Run& run = active_run(parts_.replicator.config());
  const Step next = planned_ + 1;
  if (run.id() != start_.run || run.state() == pb::Run::FAILED || (fail_at_ && next >= fail_at_->first)) return false;
  if (run.hidden() || waiting_for_room_) return false;
  if (next < parts_.metadata.history().end()) return true;  // What was committed is rebuilt, even in a stopped run.
  return run.state() == pb::Run::RUNNING && (!run.has_last_step() || next.value <= run.last_step());
}

bool StepCoordinator::quiet() const {
  const std::optional<Version>& committed = parts_.replicator.committed_version();
  return !planning_ && committed && committed->step == planned_;
}

void StepCoordinator::fail_at(Step step, const std::string& why) {
  if (!fail_at_ || step < fail_at_->first) fail_at_ = {step, why};
  proceed();
}

void StepCoordinator::fail_run(const std::string& why) {
  const pb::Run& active = active_run(parts_.replicator.config());
  if (active.id() != start_.run || active.state() == pb::Run::FAILED) return;
  parts_.context.event("run failed");
  pb::Run& run = *find_run(parts_.replicator.amend(), start_.run);
  run.set_state(pb::Run::FAILED);
  run.set_failure(why);
  parts_.replicator.set_alert(fmt::format("failed {:x}", run.id()), why, run.id());
}

void StepCoordinator::proceed() {
  const std::optional<Version>& committed = parts_.replicator.committed_version();
  if (fail_at_ && committed && committed->step + 1 >= fail_at_->first) fail_run(fail_at_->second);

  // A step is planned while the one before it runs, from the loads of the one before that.
  const Step next = planned_ + 1;
  if (planning_ || held_ || !wants_more_steps() || next > observed_ + 2) return;
  if (next > (committed ? committed->step : start_.step) + kRunAheadSteps) return;
  if (latest_.wants_preview && previews_.empty()) return;

  planning_ = true;
  const auto planned = std::make_shared<Planned>();
  parts_.context.attempt(
      Queue::plan,
      [planned, planner = parts_.planner, worker_set = parts_.worker_set(*latest_.plan), current = latest_.plan,
       observations = std::exchange(observations_, {}), previews = std::exchange(previews_, {})] {
        *planned = planner->next(worker_set, current, observations, previews);
      },
      lifetime_.guard([this, planned](const std::exception_ptr& failure) {
        failure ? parts_.session.fail(failure) : announce(std::move(*planned));
      }));
}

void StepCoordinator::announce(Planned planned) {
  planning_ = false;
  if (quiet()) last_progress_ = parts_.context.now();
  planned_ = planned_ + 1;
  pb::Message message;
  pb::StepPlan& step_plan = *message.mutable_step_plan() = std::move(planned.step_plan);
  step_plan.set_step(planned_.value);
  step_plan.set_suspicion_timeout_ms(parts_.context.suspicion_timeout_ms());
  for (const auto& entry : planned.plan->parents) {
    if (latest_.plan->parents.contains(entry.first)) continue;
    step_plan.add_newcomers(entry.first);
    *step_plan.add_contacts() = contact_of(parts_.participants.at(entry.first));
  }
  parts_.session.announce(std::move(message));

  if (planned.counts.empty()) {
    planned.counts = std::move(latest_.counts);
    planned.workloads = std::move(latest_.workloads);
  }
  latest_ = std::move(planned);
  plans_[planned_] = latest_.plan;
  allowances_[planned_] = std::move(latest_.allowances);
  proceed();
}

void StepCoordinator::take(pb::Up report) {
  const Step step{report.step()};
  if (report.phase() == pb::Up::MIGRATION_COUNTS) return answer_migration_counts(std::move(report));
  if (latest_.wants_preview && step == planned_ && report.phase() == pb::Up::LOADS) {
    parts_.context.event("step previewed");
    previews_.assign(report.previews().begin(), report.previews().end());
    if (step == start_.step) return proceed();
  }
  if (!plans_.contains(step)) throw DataError("a report came for no step");
  (report.phase() == pb::Up::LOADS ? loads_ : stored_)[step] = std::move(report);
  while (auto loads = loads_.extract(observed_ + 1)) {
    observed_ = observed_ + 1;
    observations_.push_back({plans_.at(observed_), std::move(loads.mapped())});
  }
  proceed();
  check_stored();
}

// Large batches of migrants wait for the answer, so without one nobody is sent what it has no room for.
void StepCoordinator::answer_migration_counts(pb::Up migration_counts) {
  const auto allowances = allowances_.extract({migration_counts.step()});
  if (!allowances) throw DataError("a count of migrants came for no step");
  for (const auto& [server, allowance] : allowances.mapped()) {
    const uint64_t kept = (*migration_counts.mutable_kept())[server];
    const uint64_t arrivals = (*migration_counts.mutable_arrivals())[server];
    if (!allowance.admits(kept, arrivals)) return parts_.overflow(server, kept + arrivals);
  }
  pb::Message message;
  message.mutable_down()->set_step(migration_counts.step());
  message.mutable_down()->mutable_batches()->swap(*migration_counts.mutable_batches());
  parts_.session.announce(std::move(message));
}

// A step waits for its loads too, as relays forget its plan once it is committed.
void StepCoordinator::check_stored() {
  if (active_run(parts_.replicator.config()).id() != start_.run) return;  // The history is the new run's by now.
  while (checked_ <= observed_ && stored_.contains(checked_)) {
    const Step step = checked_;
    StoredStep stored{step == start_.step ? start_ : Version{start_.run, step, parts_.session.epoch()}};
    if (!verify(step, stored_.extract(step).mapped(), stored.commit)) return;
    stored.plan = std::move(plans_.extract(step).mapped());
    checked_ = step + 1;
    last_progress_ = parts_.context.now();
    parts_.committer.commit(std::move(stored));
  }
}

bool StepCoordinator::verify(Step step, const pb::Up& report, std::optional<pb::Commit>& commit) {
  const Tally tally = from_wire(report.tally());
  if (last_tally_ && (tally.count != last_tally_->count || tally.identity != last_tally_->identity)) {
    throw DataError("step {} does not hold the same particles as the step before, and is not committed", step.value);
  }
  last_tally_ = tally;

  const History& history = parts_.metadata.history();
  if (step < history.end()) {
    const pb::Commit* before = history.find(step);
    if (step != start_.step) parts_.context.event("committed step recomputed");
    if (!before || from_wire(before->tally()) == tally) return true;
    fail_run(fmt::format("steps {} to {} are lost: step {} was recomputed with digest {}, but was committed with {}",
                         step.value, history.newest().step(), step.value, tally.state.hex(),
                         from_wire(before->tally()).state.hex()));
    return false;
  }

  commit.emplace();
  commit->set_run(start_.run);
  commit->set_step(step.value);
  *commit->mutable_tally() = report.tally();
  if (step != start_.step) describe(Diagnostics::decode(report.diagnostics()).result(physics_), *commit);
  commit->set_interval_s(seconds(parts_.context.now() - last_progress_));
  commit->set_epoch(parts_.session.epoch().value);
  *commit->mutable_costs() = report.costs();
  for (auto& phase : *commit->mutable_costs()->mutable_seconds()) phase.second /= std::max(report.workers(), 1U);
  return true;
}

}  // namespace driftwell
