#include "cluster/driver/run_session.h"

#include <algorithm>

#include "run/plan_wire.h"
#include "run/shared_plans.h"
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

}  // namespace

void RunSession::take(ServerId from, pb::Message message, SharedBytes payload) {
  switch (message.kind_case()) {
    case pb::Message::kStepPlan:
      if (early_plans_.size() >= kMaxEarlyPlans) throw DataError("too many plans came out of turn");
      early_plans_[{message.step_plan().step()}] = std::move(*message.mutable_step_plan());
      take_plans();
      return take_records();
    case pb::Message::kReport:
      return relay_.receive(from, std::move(*message.mutable_report()));
    case pb::Message::kRecord:
      if (!payload) throw DataError("a record came without its payload");
      early_records_.emplace_back(from, from_wire(message.record(), std::move(payload)));
      trace_received(epoch_context_.context.self, from, early_records_.back().second);
      return take_records();
    case pb::Message::kStep:
      if (worker_) return worker_->runner().receive(from, std::move(*message.mutable_step()));
      return void(early_work_.emplace_back(from, std::move(*message.mutable_step())));
    default:
      return;
  }
}

// The tree changes from step to step, so plans can come by different ways and out of order.
void RunSession::take_plans() {
  while (!early_plans_.empty() && !closed_) {
    const pb::StepPlan& step_plan = early_plans_.begin()->second;
    const bool is_next = layouts().empty() ? is_first_plan(step_plan, epoch_context_.context.self)
                                           : Step{step_plan.step()} == layouts().rbegin()->first + 1;
    if (!is_next) return;
    take_plan(early_plans_.extract(early_plans_.begin()).mapped());
  }
}

// A record can overtake the plan of its step, and then waits for it. Only a slice's owner in that plan may send it, and
// only to the slice's holders.
void RunSession::take_records() {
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
    const Version planned = version.step == start.step ? start : Version{start.run, version.step, epoch_context_.epoch};
    // The step from which an epoch starts is not computed in it, so it has no changes.
    if (!slice || slice->owner != from || version != planned || (record.parent && version == start)) {
      throw DataError("a record came that the plan does not call for");
    }
    record.info.copied_in = version == start ? epoch_context_.epoch : Epoch{};
    if (slot_ && !epoch_context_.is_side_run()) slot_->domain->hot_slices().add(record);
    parts_.store_worker.store(std::move(record));
  }
}

void RunSession::take_plan(const pb::StepPlan& step_plan) {
  const Context& context = epoch_context_.context;
  const Step step{step_plan.step()};
  const SharedLayout before = layouts().empty() ? nullptr : layouts().rbegin()->second;
  for (const pb::Contact& contact : step_plan.contacts()) contacts_[contact.server()] = contact;

  std::shared_ptr<const Plan> plan = before ? before->plan : std::make_shared<const Plan>();
  if (step_plan.has_plan()) plan = share_plan(step_plan.has_start() ? nullptr : plan, step_plan.plan());
  const std::set<ServerId> drained_owners(step_plan.drained_owners().begin(), step_plan.drained_owners().end());
  const bool same = before && !step_plan.has_plan() && drained_owners.empty() && !before->has_drained_owners;
  const SharedLayout layout = same ? before : std::make_shared<const Layout>(plan, context.self, drained_owners);
  epoch_context_.layouts[step] = layout;
  if (!before) start_ = step_plan.start();
  if (parts_.follow_plan && !parts_.follow_plan(step_plan, *layout, before.get())) return;
  if (context.options.on_plan && !start_.run().has_replay())
    context.options.on_plan({start_.version().run(), step, epoch_context_.epoch}, *plan);
  pass_on(step_plan, *layout, before.get());

  if (!before && start_.has_run()) begin(step_plan, layout);
  if (before && worker_) worker_->runner().add_plan(step_plan, layout);
  if (slot_ && !same && epoch_context_.is_side_run())
    slot_->has_work = std::ranges::count(plan->slices, context.self, &SlicePlan::owner) > 0;
  relay_.plan_arrived(step);
}

void RunSession::begin(const pb::StepPlan& step_plan, SharedLayout layout) {
  slot_ = parts_.domains.take(start_.run().id(), epoch_context_.is_side_run());
  const Worker::Parts parts{epoch_context_,
                            *slot_->domain,
                            slot_->kept_forecasts,
                            slot_->queue,
                            slot_->most_cores,
                            parts_.store_worker,
                            parts_.auditor,
                            parts_.straggler_detector,
                            std::bind_front(&RunSession::report, this)};
  worker_ = std::make_unique<Worker>(parts, step_plan, std::move(layout));
  for (auto& [from, message] : std::exchange(early_work_, {})) worker_->runner().receive(from, std::move(message));
}

// A child that was in the plan before gets the changes. One that is new gets everything.
void RunSession::pass_on(const pb::StepPlan& step_plan, const Layout& layout, const Layout* before) {
  std::vector<ServerId> known;
  std::vector<ServerId> joining;
  for (const ServerId child : layout.children) {
    (step_plan.has_start() || before->plan->parents.contains(child) ? known : joining).push_back(child);
  }
  pb::Message message = epoch_context_.message();
  pb::StepPlan& copy = *message.mutable_step_plan() = step_plan;
  epoch_context_.links.send(known, Lane::step, message);
  if (joining.empty()) return;

  *copy.mutable_start() = start_;
  *copy.mutable_plan() = plan_delta({}, *layout.plan);
  copy.clear_contacts();
  for (const auto& contact : contacts_) *copy.add_contacts() = contact.second;
  epoch_context_.links.send(joining, Lane::step, message);
}

void RunSession::report(pb::Report report) {
  if (closed_) return;
  const bool is_of_epoch = report.has_acked();
  try {
    relay_.receive(epoch_context_.context.self, std::move(report));
  } catch (const std::exception&) {
    if (is_of_epoch && !is_error<DataError>(std::current_exception())) throw;
    epoch_context_.fail(std::current_exception());
  }
}

void RunSession::forget_plans_before(Step step) {
  auto& layouts = epoch_context_.layouts;
  if (layouts.contains(step)) layouts.erase(layouts.begin(), layouts.find(step));
}

void RunSession::close() {
  closed_ = true;
  epoch_context_.context.clock.after({}, lifetime_.guard([this] { worker_.reset(); }));
}

}  // namespace driftwell
