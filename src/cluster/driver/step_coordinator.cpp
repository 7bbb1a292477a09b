#include "cluster/driver/step_coordinator.h"

#include <fmt/format.h>

#include "cluster/catalog/accuracy_marks.h"
#include "cluster/catalog/alert_text.h"
#include "cluster/catalog/run_list.h"
#include "dynamics/diagnostics.h"
#include "run/reports.h"
#include "store/wire.h"

#include <spdlog/spdlog.h>
namespace driftwell {
extern std::string g_planned, g_observed;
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
  plans_[start.step] = parts_.last_plan = latest_.plan;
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
  return has_one(*latest_.plan) ||
         std::ranges::any_of(plans_, [&](const auto& entry) { return has_one(*entry.second); });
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
  return !planning_ && committed && committed->step == planned_;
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

  // A step is planned while the one before it runs, from the loads of the one before that.
  const Step next = planned_ + 1;
  if (planning_ || held_ || is_throttled_ || !wants_more_steps() || next > observed_ + 2) return;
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
        failure ? parts_.session.fail_in(parts_.stint, failure) : announce(std::move(*planned));
      }));
}

void StepCoordinator::announce(Planned planned) {
  planning_ = false;
  if (quiet()) last_progress_ = parts_.context.now();
  planned_ = planned_ + 1;
  spdlog::trace("0 planned {}{}", planned_.value, g_planned);
  spdlog::trace("0 observed {}{}", planned_.value - 2, g_observed);
  if (has_new_holder(*latest_.plan, *planned.plan)) last_fill_ = planned_;
  pb::Message message;
  message.set_stint(parts_.stint);
  pb::StepPlan& step_plan = *message.mutable_step_plan() = std::move(planned.step_plan);
  step_plan.set_step(planned_.value);
  step_plan.set_suspicion_timeout_ms(parts_.context.suspicion_timeout_ms());
  for (const auto& entry : planned.plan->parents) {
    if (latest_.plan->parents.contains(entry.first)) continue;
    step_plan.add_newcomers(entry.first);
    *step_plan.add_contacts() = contact_of(parts_.participants.at(entry.first));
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
  parts_.session.announce(std::move(message));

  if (planned.counts.empty()) {
    planned.counts = std::move(latest_.counts);
    planned.workloads = std::move(latest_.workloads);
  }
  latest_ = std::move(planned);
  plans_[planned_] = parts_.last_plan = latest_.plan;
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
  if (abandoned_) return;
  const Step step{report.step()};
  if (latest_.wants_preview && step == planned_ && report.has_loads()) {
    parts_.context.event("step previewed");
    previews_.assign(report.loads().previews().begin(), report.loads().previews().end());
    if (step == start_.step) return proceed();
  }
  if (!plans_.contains(step)) throw DataError("a report came for no step");
  if (report.has_loads()) loads_[step] = std::move(*report.mutable_loads());
  if (report.has_stored()) stored_[step] = std::move(*report.mutable_stored());
  while (auto loads = loads_.extract(observed_ + 1)) {
    observed_ = observed_ + 1;
    note_finished(loads.mapped());
    observations_.push_back({plans_.at(observed_), std::move(loads.mapped())});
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
    stored.plan = std::move(plans_.extract(step).mapped());
    // Every append costs all servers some time, which the active run would lose.
    stored.may_wait =
        is_one_of_many(run()) && wants_steps(active_run(parts_.replicator.config()), parts_.metadata.history());
    checked_ = step + 1;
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
