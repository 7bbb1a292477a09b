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

struct MendedLayouts {
  std::map<Step, SharedLayout> layouts;  // Of the plans that have this server, and that it is not done with.
  std::set<ServerId> servers;            // Of all plans.
  std::vector<ServerId> children;        // In any of them.
};

MendedLayouts mended_layouts(const pb::Takeover& takeover, ServerId self, const std::map<Step, SharedLayout>& known) {
  MendedLayouts mended;
  std::set<ServerId> children;
  std::shared_ptr<const Plan> plan;
  for (int i = 0; i < takeover.plans_size(); ++i) {
    const pb::StepPlan& step_plan = takeover.plans(i);
    const Step step{step_plan.step()};
    if (step != Step{takeover.plans(0).step()} + i) throw DataError("the plans of a takeover have a gap");
    plan = share_plan(plan, step_plan.plan());
    for (const auto& [server, parent] : plan->parents) {
      mended.servers.insert(server);
      if (parent == self) children.insert(server);
    }
    if (!plan->parents.contains(self) || (!known.empty() && step < known.begin()->first)) continue;
    const std::set<ServerId> drained_owners(step_plan.drained_owners().begin(), step_plan.drained_owners().end());
    mended.layouts[step] = std::make_shared<const Layout>(plan, self, drained_owners);
  }
  const auto& layouts = mended.layouts;
  if (layouts.empty() || layouts.begin()->first + (layouts.size() - 1) != layouts.rbegin()->first ||
      (!known.empty() && !layouts.contains(known.rbegin()->first))) {
    throw DataError("a takeover does not fit the plans that it mends");
  }
  mended.children.assign(children.begin(), children.end());
  return mended;
}

}  // namespace

bool RunSession::is_of_a_later_take(const pb::Message& message) const {
  const bool begins_a_take =
      message.has_takeover() || (layouts().empty() && is_first_plan(message.step_plan(), epoch_context_.context.self));
  return message.take() > take() && !begins_a_take;
}

void RunSession::take(ServerId from, pb::Message message, SharedBytes payload) {
  switch (message.kind_case()) {
    case pb::Message::kTakeover:
      if (message.take() > take()) take_over(std::move(message));
      return take_records();
    case pb::Message::kStepPlan:
      if (message.take() < take()) return;  // The takeover has brought it.
      epoch_context_.take = message.take();
      if (early_plans_.size() >= kMaxEarlyPlans) throw DataError("too many plans came out of turn");
      early_plans_[{message.step_plan().step()}] = std::move(*message.mutable_step_plan());
      take_plans();
      return take_records();
    case pb::Message::kReport:
      return relay_.receive(from, std::move(*message.mutable_report()));
    case pb::Message::kRecord:
      if (!payload) throw DataError("a record came without its payload");
      early_records_.push_back({from, message.take(), from_wire(message.record(), std::move(payload))});
      trace_received(epoch_context_.context.self, from, early_records_.back().record);
      return take_records();
    case pb::Message::kStep:
      if (worker_) return worker_->runner().receive(from, std::move(*message.mutable_step()), message.take());
      return early_work_.push_back({from, message.take(), std::move(*message.mutable_step())});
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
  for (auto& [from, its_take, record] : std::exchange(early_records_, {})) {
    const Version& version = record.info.version;
    if (version.step > epoch_context_.layouts.rbegin()->first) {
      early_records_.push_back({from, its_take, std::move(record)});
      continue;
    }
    const SharedLayout layout = epoch_context_.layout(version.step);
    if (!layout) continue;                                                     // The step is stored already.
    if (its_take < take() && !layout->plan->parents.contains(from)) continue;  // Its sender has been dropped.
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
  take_early_work();
  if (!same) note_work(*plan);
  relay_.plan_arrived(step);
}

void RunSession::note_work(const Plan& plan) {
  if (slot_ && epoch_context_.is_side_run())
    slot_->has_work = std::ranges::count(plan.slices, epoch_context_.context.self, &SlicePlan::owner) > 0;
}

// It may be the first that a newcomer hears of the epoch, if its plans were lost with a relay.
void RunSession::take_over(pb::Message message) {
  const Context& context = epoch_context_.context;
  pb::Takeover& takeover = *message.mutable_takeover();
  const SharedLayout before = layouts().empty() ? nullptr : layouts().rbegin()->second;
  MendedLayouts mended = mended_layouts(takeover, context.self, layouts());
  if (before && before->parent == 0) {
    *takeover.mutable_plans(0)->mutable_start() = start_;
    for (const auto& [server, contact] : contacts_) {
      if (mended.servers.contains(server)) *takeover.mutable_plans(0)->add_contacts() = contact;
    }
  }
  std::set<ServerId> dropped;
  for (const auto& [step, layout] : std::exchange(epoch_context_.layouts, std::move(mended.layouts))) {
    for (const auto& [server, parent] : layout->plan->parents) {
      if (!mended.servers.contains(server)) dropped.insert(server);
    }
  }
  epoch_context_.take = message.take();
  early_plans_.clear();
  relay_.forget_reports();
  if (!epoch_context_.is_side_run()) epoch_context_.links.forget(dropped);

  const pb::StepPlan& opening = takeover.plans(0);
  contacts_.clear();
  for (const pb::Contact& contact : opening.contacts()) contacts_[contact.server()] = contact;
  if (!before) start_ = opening.start();
  const Layout& newest = *layouts().rbegin()->second;
  if (parts_.follow_plan && !parts_.follow_plan(opening, newest, before.get())) return;
  epoch_context_.links.send(mended.children, Lane::step, message);
  for (const auto& [step, layout] : layouts()) {
    if (context.options.on_plan && !start_.run().has_replay() && step > Step{takeover.stored()})
      context.options.on_plan({start_.version().run(), step, epoch_context_.epoch}, *layout->plan);
  }
  if (!before && start_.has_run()) {
    const auto& [step, layout] = *layouts().begin();
    pb::StepPlan first = takeover.plans(static_cast<int>(step.value - opening.step()));
    *first.mutable_start() = start_;
    begin(first, layout);
  }
  if (worker_) worker_->runner().take_over(takeover, layouts());
  take_early_work();
  note_work(*newest.plan);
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
}

void RunSession::take_early_work() {
  if (!worker_) return;
  for (EarlyWork& work : std::exchange(early_work_, {}))
    worker_->runner().receive(work.from, std::move(work.message), work.take);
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
