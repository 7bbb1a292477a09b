#include "cluster/epoch/pipeline.h"

#include <algorithm>

#include "cluster/common/plan_wire.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// A pass has built its tree when it has sent up its counts and then its cells.
constexpr size_t kRoundsOfTheTree = 2;
// Sent and received. This much keeps one core busy for about half a second, with the records that follow.
constexpr size_t kBytesOfALargeMove = 24 << 20;

}  // namespace

Pipeline::Pipeline(EpochContext& epoch_context, LocalDomain& local_domain, StoreWorker& store_worker, Auditor& auditor,
                   Step first, const pb::StepPlan::Start& start, SendUp send_up)
    : epoch_context_(epoch_context),
      local_domain_(local_domain),
      store_worker_(store_worker),
      auditor_(auditor),
      send_up_(std::move(send_up)),
      meter_(epoch_context),
      migrant_sender_(epoch_context),
      delta_replicator_(epoch_context),
      step_(first),
      committed_(epoch_context.start.step) {
  epoch_context.context.straggler_detector.begin_epoch(epoch_context.start.run);
  if (first != epoch_context.start.step) {
    compute(
        "load", [&local_domain, run = epoch_context.run] { local_domain.join(run); }, [] {});
    return;
  }
  std::multimap<SliceId, ServerId> fills;
  for (const auto& fill : start.fills()) fills.emplace(fill.slice(), fill.backup());
  const auto step_output = std::make_shared<StepOutput>();
  compute(
      "load",
      [&local_domain, step_output, fills, run = epoch_context.run, assignment = assignment(),
       generate = epoch_context.start.epoch == epoch_context.epoch] {
        *step_output = local_domain.open(run, assignment, generate, fills);
      },
      [this, step_output] {
        if (step_output->preview) report_loads(*step_output);
        end_step(std::move(*step_output));
      });
}

void Pipeline::receive(pb::Migrants migrants) {
  inboxes_[{migrants.step()}].batches.push_back(std::move(migrants));
  proceed();
}

void Pipeline::receive(ServerId from, pb::CellMessage cell_message) {
  inboxes_[{cell_message.step()}].cell_messages.emplace_back(from, std::move(*cell_message.mutable_force()));
  proceed();
}

void Pipeline::receive(pb::Down down) {
  Inbox& inbox = inboxes_[{down.step()}];
  if (down.round() == 0) {
    const auto mine = down.batches().find(epoch_context_.context.self);
    inbox.expected_batches = mine == down.batches().end() ? 0 : mine->second;
    migrant_sender_.release();
  } else {
    inbox.downs.push_back(std::move(*down.mutable_force()));
  }
  proceed();
}

std::vector<SliceId> Pipeline::takeovers(Step step) const {
  const SharedLayout before = step == step_ ? previous_layout_ : epoch_context_.layout(step - 1);
  const SharedLayout layout = epoch_context_.layout(step);
  std::vector<SliceId> slices;
  for (const size_t range : layout->owned) {
    const SlicePlan* was = before ? before->find(layout->plan->slices[range].id) : nullptr;
    if (was && was->owner != epoch_context_.context.self) slices.push_back(was->id);
  }
  return slices;
}

// Rebuilds the slices that this server is about to take over, so that only their last change is left to apply then.
void Pipeline::plan_arrived(Step step) {
  Context& context = epoch_context_.context;
  for (const SliceId slice : takeovers(step)) {
    context.event("slice handed over");
    Step newest = step - 1;
    while (newest > committed_ && !context.store.holds(slice, epoch_context_.version(newest))) newest = newest - 1;
    if (step == step_ || !context.store.holds(slice, epoch_context_.version(newest))) continue;

    const auto state = std::make_shared<SliceState>();
    context.attempt(
        Queue::plan,
        [&store = context.store, state, slice, physics = epoch_context_.physics,
         version = epoch_context_.version(newest)] { *state = store.load(physics, slice, version); },
        lifetime_.guard([this, state, step](const std::exception_ptr& failure) {
          if (failure || step_ > step || (step_ == step && stage_ != Stage::planning)) return;
          epoch_context_.context.executor.submit(
              Queue::compute, [&local_domain = local_domain_, state] { local_domain.prepare(std::move(*state)); },
              [] {});
        }));
  }
  proceed();
}

void Pipeline::stored() {
  while (!unstored_.empty()) {
    const Step step = unstored_.begin()->first;
    const std::vector<SliceId>& held = epoch_context_.layout(step)->held;
    const auto is_durable = [&](SliceId slice) {
      return epoch_context_.context.store.holds(slice, epoch_context_.version(step));
    };
    if (!std::all_of(held.begin(), held.end(), is_durable)) break;
    send_up_(std::move(unstored_.extract(step).mapped()));
  }
  proceed();
}

void Pipeline::proceed() {
  if (computing_) return;
  if (pass_) {
    const Inbox& inbox = inboxes_[pass_->step];
    if (!inbox.cell_messages.empty() || !inbox.downs.empty() || pass_->more) return advance_pass();
  }
  if (stage_ == Stage::planning) begin_step();
  if (computing_) return;
  // Everyone waits for the last server's migrants, so its sample comes after them, while the count of migrants goes
  // round.
  if (pass_ && pass_->auditor) return draw_sample();
  if (stage_ == Stage::migrating) {
    const Inbox& inbox = inboxes_[step_];
    if (inbox.expected_batches == inbox.batches.size()) return arrive();
  } else if (stage_ == Stage::pulling && pass_->finished) {
    return finish();
  }
  delta_replicator_.idle();
  if (stage_ != Stage::pulling) auditor_.idle();
}

bool Pipeline::overdue(bool was_paused) {
  epoch_context_.context.straggler_detector.tick(epoch_context_.context.now(), was_paused);
  return computing_ && epoch_context_.context.straggler_detector.overdue(meter_.busy_s() + meter_.uncharged_s(), cost_);
}

const char* Pipeline::awaited() const {
  if (stage_ == Stage::planning) return "wait_plan";
  if (stage_ == Stage::migrating) return "wait_migrants";
  return pass_->answered_rounds < kRoundsOfTheTree ? "wait_top" : "wait_remote_mass";
}

void Pipeline::compute(const char* phase, Task job, Task done) {
  meter_.charge(awaited());
  computing_ = true;
  delta_replicator_.busy();
  auditor_.busy();
  const auto guarded = [&local_domain = local_domain_, job = std::move(job)] {
    try {
      job();
    } catch (const Error&) {
      local_domain.clear();
      throw;
    }
  };
  epoch_context_.context.attempt(
      Queue::compute, guarded,
      lifetime_.guard([this, phase, done = std::move(done)](const std::exception_ptr& failure) {
        if (failure) return epoch_context_.fail(failure);  // And computes no more.
        meter_.charge_work(phase);
        done();
        computing_ = false;
        stored();
      }));
}

Assignment Pipeline::assignment() const {
  return {epoch_context_.version(step_), epoch_context_.layout(step_), epoch_context_.version(step_ - 1),
          previous_layout_, epoch_context_.preview_shares.at(step_)};
}

pb::Up Pipeline::report(pb::Up::Phase phase, Step step) const {
  pb::Up up;
  up.set_phase(phase);
  up.set_step(step.value);
  return up;
}

void Pipeline::begin_step() {
  const SharedLayout layout = epoch_context_.layout(step_);
  if (!layout) return;
  for (const SliceId slice : takeovers(step_)) {
    if (!epoch_context_.context.store.holds(slice, epoch_context_.version(step_ - 1))) return;
  }
  if (!layout->owned.empty() || layout->gives) return depart();
  compute(
      "drift", [&local_domain = local_domain_] { local_domain.stand_by(); }, [this] { end_step({}); });
}

void Pipeline::depart() {
  const auto departures = std::make_shared<Departures>();
  compute(
      "drift",
      [&local_domain = local_domain_, departures, assignment = assignment(), committed = committed_] {
        *departures = local_domain.depart(assignment, committed);
      },
      [this, departures] { announce(std::move(*departures)); });
}

void Pipeline::announce(Departures departures) {
  stage_ = Stage::migrating;
  pb::Up migration_counts = report(pb::Up::MIGRATION_COUNTS, step_);
  (*migration_counts.mutable_kept())[epoch_context_.context.self] = departures.kept;
  for (const auto& [to, batch] : departures.batches) {
    (*migration_counts.mutable_batches())[to] = 1;
    (*migration_counts.mutable_arrivals())[to] = batch.count();
  }
  send_up_(std::move(migration_counts));
  migrant_sender_.depart(*epoch_context_.layout(step_), std::move(departures), previewed_);
}

void Pipeline::arrive() {
  // The count of migrants has come back, so everyone has finished the pass before.
  pass_.reset();
  inboxes_.erase(inboxes_.begin(), inboxes_.find(step_));
  size_t moved_bytes = migrant_sender_.take_bytes_sent();
  for (const pb::Migrants& batch : inboxes_[step_].batches) moved_bytes += batch.ByteSizeLong();
  if (moved_bytes > kBytesOfALargeMove) epoch_context_.context.straggler_detector.forgive();
  compute(
      "migrate",
      [&local_domain = local_domain_, assignment = assignment(), batches = std::move(inboxes_[step_].batches)] {
        local_domain.arrive(assignment, batches);
      },
      [this] {
        if (epoch_context_.layout(step_)->owned.empty()) return end_step({});
        stage_ = Stage::pulling;
        pass_ = Pass{step_};
      });
}

void Pipeline::advance_pass() {
  struct Turn {
    Inbox inbox;
    ForcePass::Output output;
    bool finished = false;
    double cost = 0;
  };
  const auto turn = std::make_shared<Turn>();
  const double busy_before_s = meter_.busy_s();
  Inbox& inbox = inboxes_[pass_->step];
  turn->inbox.downs.swap(inbox.downs);
  turn->inbox.cell_messages.swap(inbox.cell_messages);

  compute(
      pass_->rounds < kRoundsOfTheTree ? "tree" : "forces",
      [&local_domain = local_domain_, turn] {
        ForcePass& pass = local_domain.pass();
        for (Bytes& down : turn->inbox.downs) pass.receive_down(std::move(down));
        for (auto& cell_message : turn->inbox.cell_messages)
          pass.receive_cell_message(cell_message.first, std::move(cell_message.second));
        turn->output = pass.advance();
        turn->finished = pass.finished();
        turn->cost = pass.cost_so_far();
      },
      [this, turn, busy_before_s] {
        pass_->answered_rounds += turn->inbox.downs.size();
        pass_->more = turn->output.more;
        pass_->finished = turn->finished;
        if (pass_->step == step_) {
          epoch_context_.context.straggler_detector.worked(turn->cost - std::exchange(cost_, turn->cost),
                                                           meter_.busy_s() - busy_before_s);
        }
        if (turn->output.up) {
          pb::Up up = report(pb::Up::FORCE, pass_->step);
          up.set_round(++pass_->rounds);
          up.set_force(std::move(*turn->output.up));
          send_up_(std::move(up));
          if (pass_->rounds == kRoundsOfTheTree) delta_replicator_.send();  // The top of the tree is a while in coming.
        }
        for (ForcePass::CellMessage& cell_message : turn->output.cell_messages) {
          pb::Message message;
          message.mutable_cell_message()->set_step(pass_->step.value);
          message.mutable_cell_message()->set_force(std::move(cell_message.bytes));
          epoch_context_.links.send(cell_message.to, Lane::step, message);
        }
      });
}

void Pipeline::report_loads(const StepOutput& step_output) {
  pb::Up loads = report(pb::Up::LOADS, step_);
  loads.add_loads(
      to_wire(ServerLoad{epoch_context_.context.self, meter_.busy_s(), step_output.loads}).SerializeAsString());
  if (step_output.preview) loads.add_previews(*step_output.preview);
  send_up_(std::move(loads));
}

void Pipeline::finish() {
  const auto step_output = std::make_shared<StepOutput>();
  compute(
      "kick",
      [&local_domain = local_domain_, step_output, assignment = assignment()] {
        *step_output = local_domain.finish(assignment);
      },
      [this, step_output] {
        report_loads(*step_output);
        // A backup is in another lab, and the link to it is warm.
        const Layout& layout = *epoch_context_.layout(step_);
        const SlicePlan& slice =
            layout.plan->slices[layout.owned[epoch_context_.context.random() % layout.owned.size()]];
        if (epoch_context_.run.audit_share() > 0 && !slice.backups.empty()) pass_->auditor = slice.backups[0];
        end_step(std::move(*step_output));
      });
}

void Pipeline::draw_sample() {
  const auto sample = std::make_shared<Bytes>();
  compute(
      "audit",
      [&local_domain = local_domain_, sample, share = epoch_context_.run.audit_share(),
       seed = epoch_context_.context.random()] { *sample = local_domain.pass().audit_sample(share, seed); },
      [this, sample, auditor = *std::exchange(pass_->auditor, std::nullopt)] {
        if (!sample->empty()) auditor_.send_sample(auditor, epoch_context_.version(pass_->step), std::move(*sample));
      });
}

void Pipeline::end_step(StepOutput step_output) {
  for (Delivery& delivery : step_output.deliveries) {
    if (std::erase(delivery.holders, epoch_context_.context.self) > 0) store_worker_.store(delivery.record);
    if (!delivery.holders.empty()) delta_replicator_.keep(std::move(delivery));
  }
  // What an epoch opens with is not put off, and a server without slices has nothing to hurry for.
  if (step_ == epoch_context_.start.step || epoch_context_.layout(step_)->owned.empty()) delta_replicator_.send();

  previous_layout_ = epoch_context_.layout(step_);
  previewed_ = step_output.preview.has_value();
  pb::Up& up = unstored_[step_] = report(pb::Up::STORED, step_);
  *up.mutable_tally() = to_wire(step_output.tally);
  if (step_output.diagnostics) up.set_diagnostics(step_output.diagnostics->encode());
  *up.mutable_costs() = meter_.take(previous_layout_->parent == 0);
  if (previous_layout_->owned.empty()) up.mutable_costs()->clear_seconds();
  up.mutable_costs()->set_most_particles(step_output.tally.count);
  up.set_workers(previous_layout_->owned.empty() ? 0 : 1);
  for (const SliceLoad& load : step_output.loads)
    up.mutable_costs()->set_migrants(up.costs().migrants() + load.migrants);

  epoch_context_.context.straggler_detector.end_step(epoch_context_.context.now(), std::exchange(cost_, 0));
  step_ = step_ + 1;
  stage_ = Stage::planning;
}

}  // namespace driftwell
