#include "run/step_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "run/forecast_sharing.h"
#include "run/plan_wire.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// After an error that a faulty server may have caused: sixteen buckets, and time for a peer's sample to get under way.
constexpr uint64_t kParticlesOfALargeSample = 1 << 16;
constexpr std::chrono::milliseconds kLeastTimeForSamples(500);

// The slices that pass from one owner to another with this step.
std::vector<SliceId> handovers(const Assignment& assignment, const auto& concerns) {
  std::vector<SliceId> slices;
  if (!assignment.previous_layout || assignment.previous_layout == assignment.layout) return slices;
  for (const SliceId id : assignment.previous_layout->held) {
    const SlicePlan* now = assignment.layout->find_anywhere(id);
    const ServerId old_owner = assignment.previous_layout->find(id)->owner;
    if (now != nullptr && now->owner != old_owner && concerns(old_owner, now->owner)) slices.push_back(id);
  }
  return slices;
}

std::vector<SliceId> taken_over(const Assignment& assignment, ServerId self) {
  return handovers(assignment, [&](ServerId, ServerId new_owner) { return new_owner == self; });
}

std::vector<SliceId> given_away(const Assignment& assignment, ServerId self) {
  return handovers(assignment, [&](ServerId old_owner, ServerId) { return old_owner == self; });
}

bool is_scrambled(const pb::Run& run) { return run.balance_mode() == static_cast<uint32_t>(BalanceMode::scrambled); }

Pace::Mean mean_of(const pb::Costs& costs, const Physics& physics) {
  const double walk_s = costs.seconds().contains("forces") ? costs.seconds().at("forces") : 0;
  return {walk_s / physics.substeps, costs.mean_busy_s() / physics.substeps};
}

void log_costs(Step step, uint64_t particles, const pb::Costs& costs) {
  std::string details;
  for (const auto& [phase, time_s] : costs.seconds()) details += fmt::format(" {}_s={:.3f}", phase, time_s);
  for (const auto& [purpose, bytes] : costs.bytes()) details += fmt::format(" {}_kB={}", purpose, bytes / 1000);
  spdlog::debug("Step {}: busy for {:.4f} s, with {:.4f} s of CPU; particles={}{}", step.value, costs.mean_busy_s(),
                costs.mean_cpu_s(), particles, details);
}

}  // namespace

template <class Action>
void StepRunner::attempt(const Action& action) {
  try {
    action();
  } catch (const std::exception&) {
    has_failed_ = true;
    replicator_.send_all();
    context_.host.fail(std::current_exception());
  }
}

template <class Action>
void StepRunner::handle(const Action& action) {
  attempt(action);
  if (!is_computing_) attempt([&] { schedule(); });
}

StepRunner::StepRunner(const Parts& parts, Epoch epoch, const pb::StepPlan& plan, SharedLayout layout)
    : clock_(parts.clock),
      executor_(parts.executor),
      queue_(parts.queue),
      store_(parts.store),
      kept_forecasts_(parts.kept_forecasts),
      epoch_(epoch),
      run_(plan.start().run()),
      start_(from_wire(plan.start().version())),
      random_(parts.seed),
      context_{parts.self,         parts.host,
               parts.domain,       from_wire(run_.physics()),
               parts.reach_margin, Meter(parts.clock, parts.executor, parts.queue)},
      replicator_(parts.self, parts.clock, parts.host, [this] { ask_for_records(); }),
      warmer_(parts.self, parts.executor, parts.queue, parts.store, parts.domain.hot_slices(), context_.physics),
      forecasters_(plan.start().forecasters().begin(), plan.start().forecasters().end()),
      step_{plan.step()},
      committed_(start_.step),
      suspects_a_fault_(plan.start().is_retry()) {
  if (is_scrambled(run_)) context_.least_count_to_build_early = 0;
  // They are used only once, so that a bad one cannot spoil epoch after epoch.
  KeptForecasts kept = std::exchange(kept_forecasts_, {});
  start_distribution_ = kept.distributions[start_];
  if (start_distribution_) context_.peers_targets = std::move(kept.peers_targets);
  if (!layout->decomposition) throw DataError("a run came without slices");
  assign(plan, std::move(layout));
  if (step_ == start_.step) {
    run(open_epoch(plan.start()));
  } else {
    run({"load", [&domain = context_.domain, run = run_] { domain.join(run); }, [] {}});
  }
}

void StepRunner::assign(const pb::StepPlan& plan, SharedLayout layout) {
  const Step step{plan.step()};
  Assignment assignment{version(step), layout, version(step - 1), newest_layout_, plan.preview_share()};
  for (const pb::StepPlan::Group& group : plan.groups()) {
    assignment.groups.emplace_back(group.servers().begin(), group.servers().end());
  }
  for (const pb::StepPlan::Allowance& allowance : plan.allowances()) {
    if (allowance.server() == context_.self) assignment.allowance = {allowance.count(), allowance.memory_bytes()};
  }
  if (!plan.finished().empty())
    context_.pace.compare_with(mean_of(plan.finished().rbegin()->costs(), context_.physics));
  assignments_[step] = std::make_shared<const Assignment>(std::move(assignment));
  warmer_.add_plan(step, layout);
  newest_layout_ = std::move(layout);
}

Job StepRunner::open_epoch(const pb::StepPlan::Start& start) {
  std::multimap<SliceId, ServerId> fills;
  for (const auto& fill : start.fills()) fills.emplace(fill.slice(), fill.backup());
  return make_job(
      "load",
      [&domain = context_.domain, run = run_, assignment = assignments_.at(step_),
       generate = start_.epoch == epoch_ && !start.is_stored(),
       fills = std::move(fills)] { return domain.open(run, *assignment, generate, fills); },
      [this](StepOutput output) {
        // The first round of the next step carries them, so that its second has pruned summaries already.
        context_.own_targets = std::move(output.targets);
        if (output.takeovers.hot > 0) context_.host.event("epoch opened from hot slices");
        if (output.takeovers.cold > 0) context_.host.event("epoch opened from the disk");
        if (output.preview) context_.host.report(loads_of(output));
        end_step(std::move(output));
        // The pool shows nothing until this step is stored. Waiting for idle time gained nothing
        // (journal/decisions/hot-slices.md).
        replicator_.send_all();
      });
}

void StepRunner::add_plan(const pb::StepPlan& plan, SharedLayout layout) {
  handle([&] {
    if (!layout->decomposition) throw DataError("a run came without slices");
    assign(plan, std::move(layout));
    const Step step{plan.step()};
    for (const SliceId slice : taken_over(*assignments_.at(step), context_.self)) prepare_takeover(slice, step);
  });
}

// Rebuilds a slice that this server is about to take over, so that only its last change is left to apply then. The plan
// has counted it among the owned particles, so it needs no room among the hot slices.
void StepRunner::prepare_takeover(SliceId slice, Step step) {
  context_.host.event("slice handed over");
  if (context_.domain.hot_slices().is_hot(slice)) return;
  Step newest = step - 1;
  while (newest > committed_ && !store_.holds(slice, version(newest))) newest = newest - 1;
  if (step == step_ || !store_.holds(slice, version(newest))) return;

  const auto state = std::make_shared<std::optional<SliceState>>();
  const auto load = [&store = store_, state, slice, physics = context_.physics, version = version(newest)] {
    try {
      *state = store.load(physics, slice, version);
    } catch (const std::exception& error) {
      spdlog::debug("Slice {} could not be prepared, and will be read when it is needed: {}", slice, error.what());
    }
  };
  executor_.submit(Queue::plan, load, lifetime_.guard([this, state, step] {
    if (!*state || step_ > step || (step_ == step && task_)) return;
    executor_.submit(
        queue_, [&domain = context_.domain, state] { domain.prepare(std::move(**state)); }, [] {});
  }));
}

void StepRunner::mark_committed(Step step, bool run_goes_on) {
  committed_ = step;
  warmer_.mark_committed(version(step), run_goes_on);
}

// Those that know where the particles were in the step before.
std::set<ServerId> StepRunner::informed_servers(const Assignment& assignment) const {
  if (!assignment.previous_layout) return {};
  if (assignment.previous_version == start_) return forecasters_;
  return {assignment.previous_layout->workers.begin(), assignment.previous_layout->workers.end()};
}

void StepRunner::adopt_kept_forecast(const Assignment& first) {
  if (!first.previous_layout || !forecasters_.contains(context_.self)) return;
  if (!start_distribution_) throw DataError("a plan counts on a forecast that is not here");
  context_.distribution =
      std::make_shared<const Distribution>(start_distribution_->reopened(first.previous_layout->plan));
  context_.host.event("forecast kept across epochs");
}

void StepRunner::receive(ServerId from, pb::StepMessage message) {
  trace_received(context_.self, from, message);
  handle([&] {
    if (message.has_ready_for_records()) return replicator_.holder_is_early(from, {message.step()});
    pb::Targets* targets = message.has_targets() ? message.mutable_targets() : nullptr;
    if (message.group_summary().has_targets()) targets = message.mutable_group_summary()->mutable_targets();
    if (targets != nullptr) context_.peers_targets[from] = share(std::move(*targets->mutable_targets()));

    const Round round{{message.step()}, message.round()};
    if (finished_pass_ && round < finished_pass_->round) return;  // A late reply that nobody needs.
    if (context_.inboxes.size() > kMaxOpenRounds) throw DataError("too many messages came out of turn");
    if (message.has_cells()) context_.domain.set_has_mail(true);
    context_.inboxes[round].add(from, std::move(message));
  });
}

void StepRunner::stored() {
  handle([&] { report_stored_steps(); });
}

std::optional<StepRunner::Progress> StepRunner::progress() const {
  if (!is_computing_) return std::nullopt;
  return Progress{context_.meter.busy_s() + context_.meter.uncharged_s(), task_ ? task_->cost_so_far() : 0};
}

void StepRunner::schedule() {
  std::optional<Job> job = next_job();
  if (job) return run(std::move(*job));

  context_.meter.stop_computing();
  executor_.set_precedence(queue_, Precedence::none);
  // A server that waits for cells may well be the last.
  const bool awaits_cells = task_ && task_->stage() == StepTask::Stage::walk;
  if (!awaits_cells) replicator_.idle();
  context_.host.set_idle(!awaits_cells);
  warmer_.set_idle(!awaits_cells);
}

void StepRunner::run(Job job) {
  DW_CHECK(!is_computing_);
  is_computing_ = true;
  context_.domain.set_has_mail(false);
  context_.meter.charge_wait(awaited_);
  context_.meter.start_computing();
  executor_.set_precedence(queue_, context_.pace.is_late(clock_.now()) ? Precedence::urgent : Precedence::none);
  trace_job(context_.self, step_, job.phase, task_ ? task_->name_of_stage() : "none");
  // The top is taken as soon as it has come, so a job before that only fills a wait.
  task_ && task_->awaits_summaries() ? replicator_.idle() : replicator_.busy();
  context_.host.set_idle(false);
  warmer_.set_idle(false);

  const auto failure = std::make_shared<std::exception_ptr>();
  auto work = [&domain = context_.domain, work = std::move(job.work), failure] {
    try {
      work();
    } catch (const std::exception&) {
      domain.clear();
      *failure = std::current_exception();
    }
  };
  auto done = [this, phase = job.phase, done = std::move(job.done), failure] {
    handle([&] {
      is_computing_ = false;
      context_.meter.charge_work(phase);
      trace_end_of_job(context_.self);
      if (*failure) std::rethrow_exception(*failure);
      done();
      if (const std::optional<Round> round = task_ ? task_->take_finished_round() : std::nullopt) keep_pass(*round);
      if (task_ && task_->is_spoiled()) return give_up_spoiled_step();
      if (task_ && task_->stage() == StepTask::Stage::done) finish_task();
      awaited_ = task_ ? task_->awaited() : "wait_plan";
    });
  };
  executor_.submit(queue_, std::move(work), lifetime_.guard(std::move(done)));
}

std::optional<Job> StepRunner::next_job() {
  if (std::optional<Job> job = answer_late_peers()) return job;
  if (has_failed_) return task_ && task_->is_spoiled() ? draw_sample() : std::nullopt;
  if (std::optional<Job> job = advance_step()) return job;
  if (std::optional<Job> job = draw_sample()) return job;
  return task_ ? task_->build_early() : std::nullopt;
}

std::optional<Job> StepRunner::answer_late_peers() {
  if (!finished_pass_) return std::nullopt;
  const Round round = finished_pass_->round;
  CellMessages& messages = context_.inboxes[round].cell_messages;
  if (messages.empty()) return std::nullopt;
  return make_job(
      "forces",
      [&domain = context_.domain, messages = std::exchange(messages, {})]() mutable {
        return domain.answer_from_finished_pass(std::move(messages));
      },
      [this, round](std::vector<ForcePass::CellMessage> answers) {
        if (!answers.empty() && task_ && task_->stage() > StepTask::Stage::migrate) {
          context_.host.event("cells served from the last tree");
        }
        send_cell_messages(context_, round, std::move(answers));
      });
}

std::optional<Job> StepRunner::advance_step() {
  if (!task_) return begin_step();
  if (task_->substep() > 0 && task_->stage() == StepTask::Stage::drift && rests()) return std::nullopt;
  // The next sort overwrites the forces from which a sample is drawn.
  if (task_->stage() == StepTask::Stage::build && finished_pass_ && finished_pass_->auditor) {
    if (passes_without_audit_ >= kMaxPassesWithoutAudit || suspects_a_fault_) return draw_sample();
    finished_pass_->auditor.reset();
  }
  std::optional<Job> job = task_->next_job();
  // Until now, records would have delayed the summaries of a late server, for which everyone waits.
  if (task_->stage() == StepTask::Stage::walk) replicator_.send_before(step_);
  return job;
}

bool StepRunner::rests() {
  if (is_resting_) return true;
  const Duration rest = context_.host.rest_before_substep();
  if (rest <= Duration{}) return false;
  clock_.after(rest, lifetime_.guard([this] { handle([this] { is_resting_ = false; }); }));
  return is_resting_ = true;
}

std::optional<Job> StepRunner::begin_step() {
  const auto found = assignments_.find(step_);
  if (found == assignments_.end()) return std::nullopt;
  const Assignment& assignment = *found->second;
  for (const SliceId slice : given_away(assignment, context_.self)) replicator_.send_slice(slice);
  for (const SliceId slice : taken_over(assignment, context_.self)) {
    if (store_.holds(slice, assignment.previous_version)) continue;
    trace_awaited(context_.self, slice);
    return std::nullopt;
  }
  if (assignment.layout->is_worker) {
    if (step_ == start_.step + 1) adopt_kept_forecast(assignment);
    const bool awaits_forecast = share_forecast(context_, assignment, informed_servers(assignment));
    return task_.emplace(context_, found->second, committed_, awaits_forecast).next_job();
  }

  context_.distribution.reset();
  context_.black_holes_known_to.reset();
  replicator_.send_all();
  if (finished_pass_ && finished_pass_->round.step <= committed_) finished_pass_.reset();
  return Job{
      "drift",
      [&domain = context_.domain, assignment = found->second, committed = committed_, is_done = !finished_pass_] {
        domain.stand_by(*assignment, committed);
        if (is_done) domain.free_passes();
      },
      [this] { end_step({}); }};
}

std::optional<Job> StepRunner::draw_sample() {
  if (!finished_pass_ || !finished_pass_->auditor) return std::nullopt;
  const ServerId auditor = *std::exchange(finished_pass_->auditor, std::nullopt);
  const double share = run_.audit_share() * std::exchange(passes_without_audit_, 0);
  const uint64_t least = std::exchange(suspects_a_fault_, false) ? kParticlesOfALargeSample : 0;
  return make_job(
      "audit",
      [&domain = context_.domain, share, least, seed = random_()] { return domain.audit_sample(share, least, seed); },
      [this, auditor, version = version(finished_pass_->round.step)](Bytes sample) {
        if (!sample.empty()) context_.host.request_audit(auditor, version, std::move(sample));
      });
}

void StepRunner::keep_pass(Round round) {
  finished_pass_ = {round};
  context_.inboxes.erase(context_.inboxes.begin(), context_.inboxes.lower_bound(round));

  const Layout& layout = *assignments_.at(step_)->layout;
  if (layout.owned.empty() || !(run_.audit_share() > 0)) return;
  finished_pass_->auditor = layout.auditor(random_());
  ++passes_without_audit_;
}

// The report ends the step on all servers. It waits until they have had time to finish their passes and draw samples.
void StepRunner::give_up_spoiled_step() {
  if (std::exchange(has_failed_, true)) return;
  context_.host.event("step spoiled by misfits");
  suspects_a_fault_ = true;
  replicator_.send_all();
  const std::chrono::duration<double> pass(context_.meter.busy_s() / task_->substep());
  clock_.after(kLeastTimeForSamples + std::chrono::duration_cast<Duration>(pass), lifetime_.guard([this] {
    context_.host.fail(std::make_exception_ptr(DataError("{}", kStepIsSpoiled)));
  }));
}

void StepRunner::finish_task() {
  StepOutput output = task_->take_output();
  if (output.takeovers.hot > 0) context_.host.event("hot slices taken over");
  if (output.takeovers.cold > 0) context_.host.event("slices taken over from the disk");
  kept_forecasts_.keep(version(step_), context_.distribution);
  kept_forecasts_.peers_targets = context_.peers_targets;
  std::optional<pb::Report> loads = output.loads.empty() ? std::nullopt : std::optional(loads_of(output));
  const bool is_first = step_ == start_.step + 1;
  end_step(std::move(output), std::move(loads));
  if (is_first) replicator_.send_all();  // The pool has shown nothing since before the fault.
}

// The balancer plans for one leapfrog step.
pb::Report StepRunner::loads_of(const StepOutput& output) {
  pb::Report report;
  report.set_step(step_.value);
  const Meter& meter = context_.meter;
  // Queries come in bursts, and give way on a late server. So the time that they took says nothing of a later step.
  const double own_s = meter.busy_s() - meter.lost_to_queries_s();
  const double busy_s = own_s + std::min(meter.time_s("wait_remote_mass"), kMaxWaitInALoad * own_s);
  const double cpu_s = meter.busy_s() > 0 ? meter.cpu_s() * busy_s / meter.busy_s() : meter.cpu_s();
  const ServerLoad load{.id = context_.self,
                        .busy_s = busy_s / context_.physics.substeps,
                        .slices = output.loads,
                        .cpu_s = cpu_s / context_.physics.substeps};
  report.mutable_loads()->add_loads(to_wire(load).SerializeAsString());
  if (output.preview) report.mutable_loads()->add_previews(*output.preview);
  if (output.diagnostics) report.mutable_loads()->set_diagnostics(output.diagnostics->encode());
  return report;
}

void StepRunner::end_step(StepOutput output, std::optional<pb::Report> loads) {
  // If this server gives a slice away, these lead its hot slice on from the committed step.
  for (const Delivery& delivery : output.deliveries) {
    if (delivery.record.parent) context_.domain.hot_slices().add(delivery.record);
  }
  replicator_.end_step(step_, context_.meter.busy_s() / context_.physics.substeps, std::move(output.deliveries));
  const SharedLayout layout = assignments_.extract(step_).mapped()->layout;

  pb::Report report;
  report.set_step(step_.value);
  pb::Report::Stored& stored = *report.mutable_stored();
  *stored.mutable_tally() = to_wire(output.tally);
  pb::Costs& costs = *stored.mutable_costs() = context_.meter.take();
  context_.host.step_ended(task_ ? task_->cost_so_far() : 0, costs);
  if (spdlog::should_log(spdlog::level::debug)) log_costs(step_, output.tally.count, costs);
  costs.set_slowest_server(context_.self);
  costs.set_most_particles(output.tally.count);
  for (const SliceLoad& load : output.loads) costs.set_migrants(costs.migrants() + load.migrants);
  if (layout->owned.empty()) {  // The means are over the owners.
    costs.clear_seconds();
    costs.clear_mean_busy_s();
    costs.clear_mean_cpu_s();
  } else {
    stored.set_workers(1);
  }
  if (loads) {
    *loads->mutable_loads()->mutable_totals() = stored;
    context_.host.report(std::move(*loads));
  }
  unstored_[step_] = {layout, std::move(report)};

  task_.reset();
  step_ = step_ + 1;
  report_stored_steps();
}

void StepRunner::ask_for_records() {
  std::set<ServerId> owners;
  for (const auto& [step, unstored] : unstored_) {
    for (const SliceId slice : unstored.layout->held) {
      if (!store_.holds(slice, version(step))) owners.insert(unstored.layout->find(slice)->owner);
    }
  }
  owners.erase(context_.self);
  pb::StepMessage message = Round{step_}.message();
  message.mutable_ready_for_records();
  context_.send(std::vector(owners.begin(), owners.end()), std::move(message));
}

void StepRunner::report_stored_steps() {
  while (!unstored_.empty()) {
    const Step step = unstored_.begin()->first;
    const Layout& layout = *unstored_.begin()->second.layout;
    const auto is_durable = [&](SliceId slice) { return store_.holds(slice, version(step)); };
    if (!std::all_of(layout.held.begin(), layout.held.end(), is_durable)) return;
    context_.host.report(std::move(unstored_.extract(step).mapped().report));
  }
}

}  // namespace driftwell
