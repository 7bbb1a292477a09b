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

Pipeline::Pipeline(Team& team, Workshop& workshop, Keeper& keeper, Auditor& auditor, Step first,
                   const pb::Go::Start& start, SendUp send_up)
    : team_(team),
      workshop_(workshop),
      keeper_(keeper),
      auditor_(auditor),
      send_up_(std::move(send_up)),
      meter_(team),
      ferry_(team),
      courier_(team),
      step_(first),
      settled_(team.start.step) {
  team.context.pacer.begin_epoch(team.start.run);
  if (first != team.start.step) {
    compute(
        "load", [&workshop, run = team.run] { workshop.join(run); }, [] {});
    return;
  }
  std::multimap<SliceId, ServerId> fills;
  for (const auto& fill : start.fills()) fills.emplace(fill.slice(), fill.follower());
  const auto produce = std::make_shared<Produce>();
  compute(
      "load",
      [&workshop, produce, fills, run = team.run, assignment = assignment(),
       generate = team.start.epoch == team.epoch] { *produce = workshop.open(run, assignment, generate, fills); },
      [this, produce] {
        if (produce->preview) report_loads(*produce);
        end_step(std::move(*produce));
      });
}

void Pipeline::receive(pb::Migrants migrants) {
  inboxes_[{migrants.step()}].batches.push_back(std::move(migrants));
  proceed();
}

void Pipeline::receive(ServerId from, pb::Letter letter) {
  inboxes_[{letter.step()}].letters.emplace_back(from, std::move(*letter.mutable_force()));
  proceed();
}

void Pipeline::receive(pb::Down down) {
  Inbox& inbox = inboxes_[{down.step()}];
  if (down.round() == 0) {
    const auto mine = down.batches().find(team_.context.self);
    inbox.expected_batches = mine == down.batches().end() ? 0 : mine->second;
    ferry_.release();
  } else {
    inbox.downs.push_back(std::move(*down.mutable_force()));
  }
  proceed();
}

std::vector<SliceId> Pipeline::takeovers(Step step) const {
  const SharedLayout before = step == step_ ? previous_layout_ : team_.layout(step - 1);
  const SharedLayout layout = team_.layout(step);
  std::vector<SliceId> slices;
  for (const size_t range : layout->owned) {
    const SlicePlan* was = before ? before->find(layout->plan->slices[range].id) : nullptr;
    if (was && was->owner != team_.context.self) slices.push_back(was->id);
  }
  return slices;
}

// Rebuilds the slices that this server is about to take over, so that only their last change is left to apply then.
void Pipeline::plan_arrived(Step step) {
  Context& context = team_.context;
  for (const SliceId slice : takeovers(step)) {
    context.event("slice handed over");
    Step newest = step - 1;
    while (newest > settled_ && !context.store.holds(slice, team_.version(newest))) newest = newest - 1;
    if (step == step_ || !context.store.holds(slice, team_.version(newest))) continue;

    const auto state = std::make_shared<SliceState>();
    context.attempt(
        Queue::plan,
        [&store = context.store, state, slice, physics = team_.physics, version = team_.version(newest)] {
          *state = store.load(physics, slice, version);
        },
        lifetime_.guard([this, state, step](const std::exception_ptr& failure) {
          if (failure || step_ > step || (step_ == step && stage_ != Stage::planning)) return;
          team_.context.workers.submit(
              Queue::compute, [&workshop = workshop_, state] { workshop.prepare(std::move(*state)); }, [] {});
        }));
  }
  proceed();
}

void Pipeline::stored() {
  while (!unstored_.empty()) {
    const Step step = unstored_.begin()->first;
    const std::vector<SliceId>& held = team_.layout(step)->held;
    const auto is_durable = [&](SliceId slice) { return team_.context.store.holds(slice, team_.version(step)); };
    if (!std::all_of(held.begin(), held.end(), is_durable)) break;
    send_up_(std::move(unstored_.extract(step).mapped()));
  }
  proceed();
}

void Pipeline::proceed() {
  if (computing_) return;
  if (pass_) {
    const Inbox& inbox = inboxes_[pass_->step];
    if (!inbox.letters.empty() || !inbox.downs.empty() || pass_->more) return advance_pass();
  }
  if (stage_ == Stage::planning) begin_step();
  if (computing_) return;
  // Everyone waits for the last server's migrants, so its sample comes after them, while the manifest goes round.
  if (pass_ && pass_->auditor) return draw_sample();
  if (stage_ == Stage::migrating) {
    const Inbox& inbox = inboxes_[step_];
    if (inbox.expected_batches == inbox.batches.size()) return arrive();
  } else if (stage_ == Stage::pulling && pass_->finished) {
    return finish();
  }
  courier_.idle();
  if (stage_ != Stage::pulling) auditor_.idle();
}

bool Pipeline::overdue(bool was_paused) {
  team_.context.pacer.tick(team_.context.now(), was_paused);
  return computing_ && team_.context.pacer.overdue(meter_.busy_s() + meter_.uncharged_s(), cost_);
}

const char* Pipeline::awaited() const {
  if (stage_ == Stage::planning) return "wait_plan";
  if (stage_ == Stage::migrating) return "wait_migrants";
  return pass_->answered_rounds < kRoundsOfTheTree ? "wait_top" : "wait_remote_mass";
}

void Pipeline::compute(const char* phase, Task job, Task done) {
  meter_.charge(awaited());
  computing_ = true;
  courier_.busy();
  auditor_.busy();
  const auto guarded = [&workshop = workshop_, job = std::move(job)] {
    try {
      job();
    } catch (const Error&) {
      workshop.clear();
      throw;
    }
  };
  team_.context.attempt(Queue::compute, guarded,
                        lifetime_.guard([this, phase, done = std::move(done)](const std::exception_ptr& failure) {
                          if (failure) return team_.fail(failure);  // And computes no more.
                          meter_.charge_work(phase);
                          done();
                          computing_ = false;
                          stored();
                        }));
}

Assignment Pipeline::assignment() const {
  return {team_.version(step_), team_.layout(step_), team_.version(step_ - 1), previous_layout_,
          team_.preview_shares.at(step_)};
}

pb::Up Pipeline::report(pb::Up::Phase phase, Step step) const {
  pb::Up up;
  up.set_phase(phase);
  up.set_step(step.value);
  return up;
}

void Pipeline::begin_step() {
  const SharedLayout layout = team_.layout(step_);
  if (!layout) return;
  for (const SliceId slice : takeovers(step_)) {
    if (!team_.context.store.holds(slice, team_.version(step_ - 1))) return;
  }
  if (!layout->owned.empty() || layout->gives) return depart();
  compute(
      "drift", [&workshop = workshop_] { workshop.stand_by(); }, [this] { end_step({}); });
}

void Pipeline::depart() {
  const auto departures = std::make_shared<Departures>();
  compute(
      "drift",
      [&workshop = workshop_, departures, assignment = assignment(), settled = settled_] {
        *departures = workshop.depart(assignment, settled);
      },
      [this, departures] { announce(std::move(*departures)); });
}

void Pipeline::announce(Departures departures) {
  stage_ = Stage::migrating;
  pb::Up manifest = report(pb::Up::MANIFEST, step_);
  (*manifest.mutable_kept())[team_.context.self] = departures.kept;
  for (const auto& [to, batch] : departures.batches) {
    (*manifest.mutable_batches())[to] = 1;
    (*manifest.mutable_arrivals())[to] = batch.count();
  }
  send_up_(std::move(manifest));
  ferry_.depart(*team_.layout(step_), std::move(departures), previewed_);
}

void Pipeline::arrive() {
  // The manifest has come back, so everyone has finished the pass before.
  pass_.reset();
  inboxes_.erase(inboxes_.begin(), inboxes_.find(step_));
  size_t moved_bytes = ferry_.take_bytes_sent();
  for (const pb::Migrants& batch : inboxes_[step_].batches) moved_bytes += batch.ByteSizeLong();
  if (moved_bytes > kBytesOfALargeMove) team_.context.pacer.forgive();
  compute(
      "migrate",
      [&workshop = workshop_, assignment = assignment(), batches = std::move(inboxes_[step_].batches)] {
        workshop.arrive(assignment, batches);
      },
      [this] {
        if (team_.layout(step_)->owned.empty()) return end_step({});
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
  turn->inbox.letters.swap(inbox.letters);

  compute(
      pass_->rounds < kRoundsOfTheTree ? "tree" : "forces",
      [&workshop = workshop_, turn] {
        ForcePass& pass = workshop.pass();
        for (Bytes& down : turn->inbox.downs) pass.receive_down(std::move(down));
        for (auto& letter : turn->inbox.letters) pass.receive_letter(letter.first, std::move(letter.second));
        turn->output = pass.advance();
        turn->finished = pass.finished();
        turn->cost = pass.cost_so_far();
      },
      [this, turn, busy_before_s] {
        pass_->answered_rounds += turn->inbox.downs.size();
        pass_->more = turn->output.more;
        pass_->finished = turn->finished;
        if (pass_->step == step_) {
          team_.context.pacer.worked(turn->cost - std::exchange(cost_, turn->cost), meter_.busy_s() - busy_before_s);
        }
        if (turn->output.up) {
          pb::Up up = report(pb::Up::FORCE, pass_->step);
          up.set_round(++pass_->rounds);
          up.set_force(std::move(*turn->output.up));
          send_up_(std::move(up));
          if (pass_->rounds == kRoundsOfTheTree) courier_.send();  // The top of the tree is a while in coming.
        }
        for (ForcePass::Letter& letter : turn->output.letters) {
          pb::Message message;
          message.mutable_letter()->set_step(pass_->step.value);
          message.mutable_letter()->set_force(std::move(letter.bytes));
          team_.links.send(letter.to, Lane::step, message);
        }
      });
}

void Pipeline::report_loads(const Produce& produce) {
  pb::Up loads = report(pb::Up::LOADS, step_);
  loads.add_loads(to_wire(ServerLoad{team_.context.self, meter_.busy_s(), produce.loads}).SerializeAsString());
  if (produce.preview) loads.add_previews(*produce.preview);
  send_up_(std::move(loads));
}

void Pipeline::finish() {
  const auto produce = std::make_shared<Produce>();
  compute(
      "kick", [&workshop = workshop_, produce, assignment = assignment()] { *produce = workshop.finish(assignment); },
      [this, produce] {
        report_loads(*produce);
        // A follower is in another lab, and the link to it is warm.
        const Layout& layout = *team_.layout(step_);
        const SlicePlan& slice = layout.plan->slices[layout.owned[team_.context.random() % layout.owned.size()]];
        if (team_.run.audit_share() > 0 && !slice.followers.empty()) pass_->auditor = slice.followers[0];
        end_step(std::move(*produce));
      });
}

void Pipeline::draw_sample() {
  const auto sample = std::make_shared<Bytes>();
  compute(
      "audit",
      [&workshop = workshop_, sample, share = team_.run.audit_share(), seed = team_.context.random()] {
        *sample = workshop.pass().audit_sample(share, seed);
      },
      [this, sample, auditor = *std::exchange(pass_->auditor, std::nullopt)] {
        if (!sample->empty()) auditor_.send_sample(auditor, team_.version(pass_->step), std::move(*sample));
      });
}

void Pipeline::end_step(Produce produce) {
  for (Delivery& delivery : produce.deliveries) {
    if (std::erase(delivery.holders, team_.context.self) > 0) keeper_.store(delivery.record);
    if (!delivery.holders.empty()) courier_.keep(std::move(delivery));
  }
  // What an epoch opens with is not put off, and a server without slices has nothing to hurry for.
  if (step_ == team_.start.step || team_.layout(step_)->owned.empty()) courier_.send();

  previous_layout_ = team_.layout(step_);
  previewed_ = produce.preview.has_value();
  pb::Up& up = unstored_[step_] = report(pb::Up::STORED, step_);
  *up.mutable_tally() = to_wire(produce.tally);
  if (produce.diagnostics) up.set_diagnostics(produce.diagnostics->encode());
  *up.mutable_costs() = meter_.take(previous_layout_->parent == 0);
  if (previous_layout_->owned.empty()) up.mutable_costs()->clear_seconds();
  up.mutable_costs()->set_most_particles(produce.tally.count);
  up.set_workers(previous_layout_->owned.empty() ? 0 : 1);
  for (const SliceLoad& load : produce.loads) up.mutable_costs()->set_migrants(up.costs().migrants() + load.migrants);

  team_.context.pacer.end_step(team_.context.now(), std::exchange(cost_, 0));
  step_ = step_ + 1;
  stage_ = Stage::planning;
}

}  // namespace driftwell
