#include "cluster/leader/replay_list.h"

#include <algorithm>

#include "cluster/leader/repair_plan.h"
#include "cluster/leader/run_list.h"
#include "cluster/state/replays.h"
#include "cluster/state/storage_params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;
using Replay = pb::Replay;

uint64_t in_milliseconds(std::chrono::seconds duration) { return std::chrono::milliseconds(duration).count(); }

uint64_t distance(Step a, Step b) { return std::max(a, b).value - std::min(a, b).value; }

bool is_unreadable(const RetentionInputs& inputs, RunId run, Step step) {
  return inputs.unreadable && inputs.unreadable->contains({run, step});
}

RetentionInputs with_unreadable(RetentionInputs inputs, const RunStep& step) {
  std::set<RunStep> steps = inputs.unreadable ? *inputs.unreadable : std::set<RunStep>{};
  steps.insert(step);
  inputs.unreadable = std::make_shared<const std::set<RunStep>>(std::move(steps));
  return inputs;
}

// The run in whose slices this step of `run` can be read: itself, a replay or a branch. Null if there is none.
const pb::Run* readable_copy(const RetentionInputs& inputs, const pb::Run& run, Step step) {
  const auto can_be_read = [&](const pb::Run& storing) {
    return is_held(inputs.config, storing.id(), step) && !is_unreadable(inputs, storing.id(), step) &&
           history_of(inputs.histories, storing.id()).find(step) != nullptr;
  };
  if (const pb::Run& storing = run_storing(inputs.config, run, step); can_be_read(storing)) return &storing;
  for (const pb::Run* branch : branches_with_copies(inputs.config, run)) {
    if (branch->first_step() == step.value && can_be_read(*branch)) return branch;
  }
  return nullptr;
}

// The step from which the fewest steps lead to `wanted`, and of two the earlier. A model can always make step 0 again.
std::optional<Step> nearest_source(const RetentionInputs& inputs, const pb::Run& run, Step wanted) {
  const pb::ClusterConfig& config = inputs.config;
  const History& history = history_of(inputs.histories, run.id());
  std::set<Step> stored = lasting_steps(config, run.id(), history.end());
  for (const Step step : replayed_steps(config, run.id())) stored.insert(step);
  for (const pb::Run* branch : branches_with_copies(config, run)) stored.insert({branch->first_step()});
  stored.insert({oldest_recent_step(config, run.id()), newest_or_first(run, history)});

  std::optional<Step> nearest = run.model().empty() ? std::nullopt : std::optional(Step{0});
  for (const Step step : stored) {
    const bool can_be_numbered = distance(step, wanted) <= wanted.value;
    const bool is_nearer = !nearest || distance(step, wanted) < distance(*nearest, wanted);
    if (can_be_numbered && is_nearer && readable_copy(inputs, run, step)) nearest = step;
  }
  return nearest;
}

// Returns why this owner cannot have another replay now, or nothing.
std::string check_quota(const pb::ClusterConfig& config, const RetentionInputs& inputs, const std::string& owner) {
  int in_pool = 0;
  int owned = 0;
  int awaited = 0;
  for (const pb::Run& run : config.runs()) {
    if (!run.has_replay()) continue;
    const auto is_its_pin = [&](const Hold& hold) { return hold.run() == run.id() && hold.owner() == owner; };
    const bool waits = run.replay().waiting().contains(owner);
    ++in_pool;
    awaited += waits && run.replay().stage() == Replay::COMPUTING ? 1 : 0;
    owned += waits || std::ranges::any_of(config.retention().holds(), is_its_pin) ? 1 : 0;
  }
  if (awaited >= kMaxAwaitedReplaysOfAnOwner) {
    return fmt::format("this token waits for {} replays, which is the most; wait, or release one", awaited);
  }
  if (owned >= kMaxReplaysOfAnOwner) {
    return fmt::format("this token has {} replayed steps, which is the most; release one first", owned);
  }
  if (in_pool >= kMaxReplays) return fmt::format("the pool has {} replayed steps, which is the most", in_pool);
  return inputs.disks.crowded ? "the pool's disks have no room for a replay" : "";
}

void begin_replay(pb::ClusterConfig& config, const RetentionInputs& inputs, const pb::Run& run, Step from,
                  const pb::Command::ReplayStep& request) {
  const Step wanted{request.pin().step()};
  pb::Run replay;
  replay.set_id(request.id());
  replay.set_name(fmt::format("{} (replay of step {})", run.name(), wanted.value));
  replay.set_hidden(true);
  replay.set_suspended_at(0);
  *replay.mutable_physics() = run.physics();
  if (from > wanted) replay.mutable_physics()->set_dt(-run.physics().dt());
  replay.set_first_step(wanted.value - distance(from, wanted));
  replay.set_last_step(wanted.value);
  replay.set_copies(2);
  replay.set_balance_mode(run.balance_mode());

  Replay& state = *replay.mutable_replay();
  state.set_run(run.id());
  state.set_from_step(from.value);
  *state.mutable_expected() = request.expected();
  (*state.mutable_waiting())[request.pin().owner()] = request.pin().seconds();
  state.set_stage_began_ms(inputs.clock_ms);
  const auto estimate_ms = static_cast<uint64_t>(1000 * seconds_left(replay, inputs.histories));
  state.set_allowed_ms(in_milliseconds(kReplaySlack) + kReplayTimeOverEstimate * estimate_ms);

  // A model makes step 0 again even if it is stored, since the stored one may be lost without anyone knowing yet.
  const bool starts_from_model = from == Step{0} && !run.model().empty();
  if (const pb::Run* source = starts_from_model ? nullptr : readable_copy(inputs, run, from)) {
    *replay.mutable_initial() = history_of(inputs.histories, source->id()).find(from)->tally();
    Hold& hold = *config.mutable_retention()->add_holds();
    hold = hold_on_step(Hold::BRANCH, source->id(), from, copies_of(*source));
    hold.set_branch(replay.id());
  } else {
    replay.set_model(run.model());
  }
  add_first_holds(config, replay);
  *config.add_runs() = std::move(replay);
}

// What is left is an ordinary hidden run, which `sweep_runs` removes.
void end_replay(pb::ClusterConfig& config, pb::Run& replay) {
  replay.clear_replay();
  erase_holds(*config.mutable_retention(), [&](const Hold& hold) { return hold.branch() == replay.id(); });
  auto& alerts = *config.mutable_alerts();
  const auto is_about_it = [&](const pb::Alert& alert) { return alert.run() == replay.id(); };
  alerts.erase(std::remove_if(alerts.begin(), alerts.end(), is_about_it), alerts.end());
}

bool is_meant_by(const pb::Run& run, const pb::Command& command) {
  const bool is_named = !command.unpin().has_step() || command.run() == run.id();
  return is_named && run.has_replay() && run.replay().waiting().contains(command.unpin().owner());
}

// A deleted run's step is of use only to the branches that share it, or that are being copied from it.
bool is_wanted(const pb::ClusterConfig& config, RunId id, Step step) {
  const pb::Run* run = find_run(config, id);
  return run && (is_in_use(config, *run, step) || is_held(config, id, step));
}

enum class Next { nothing, give_up_on_source, give_up, conclude, end };

Next what_is_next(const RetentionInputs& inputs, const pb::Run& run) {
  const pb::ClusterConfig& config = inputs.config;
  const Replay& replay = run.replay();
  if (!run.has_replay()) return Next::nothing;
  if (!is_wanted(config, replay.run(), {run.last_step()})) return Next::end;
  const uint64_t age_ms = inputs.clock_ms - std::min(inputs.clock_ms, replay.stage_began_ms());
  if (replay.stage() == Replay::FAILED) return age_ms > in_milliseconds(kFailedReplayStays) ? Next::end : Next::nothing;
  if (replay.stage() == Replay::FINISHED) {
    const auto is_its = [&](const Hold& hold) { return hold.run() == run.id(); };
    return std::ranges::any_of(config.retention().holds(), is_its) ? Next::nothing : Next::end;
  }

  if (replay.waiting().empty()) return Next::end;
  // Its holds must not change while steps may be under way.
  if (!wants_steps(run, history_of(inputs.histories, run.id()))) {
    return run.has_suspended_at() ? Next::conclude : Next::nothing;
  }
  const auto is_lost_source = [&](const Hold& hold) {
    return hold.branch() == run.id() && is_unreadable(inputs, hold.run(), {hold.first()});
  };
  if (age_ms > in_milliseconds(kWaitForSource) && std::ranges::any_of(config.retention().holds(), is_lost_source)) {
    return Next::give_up_on_source;
  }
  return age_ms > replay.allowed_ms() ? Next::give_up : Next::nothing;
}

void fail(pb::Run& replay, std::string why) {
  replay.set_state(pb::Run::FAILED);
  replay.set_failure(std::move(why));
}

void check_digest(pb::ClusterConfig& config, pb::Run& replay, const pb::Commit& reached) {
  const Digest computed = from_wire(reached.tally()).state;
  const Digest recorded = from_wire(replay.replay().expected()).state;
  if (computed == recorded) return;
  fail(replay, fmt::format("recomputed from step {}, it has the digest {}, but the run recorded {}",
                           replay.replay().from_step(), computed.hex(), recorded.hex()));
  pb::Alert& alert = *config.add_alerts();
  alert.set_key(fmt::format("replay {:x}", replay.id()));
  alert.set_run(replay.id());
  alert.set_text(fmt::format("Step {} of run {} is in doubt: {}. A server computed wrongly, either then or now.",
                             replay.last_step(), find_run(config, replay.replay().run())->name(), replay.failure()));
}

void conclude(pb::ClusterConfig& config, const RetentionInputs& inputs, pb::Run& run) {
  if (run.state() != pb::Run::FAILED) check_digest(config, run, history_of(inputs.histories, run.id()).newest());
  Replay& replay = *run.mutable_replay();
  replay.set_stage(run.state() == pb::Run::FAILED ? Replay::FAILED : Replay::FINISHED);
  replay.set_stage_began_ms(inputs.clock_ms);
  pb::Retention& retention = *config.mutable_retention();
  erase_holds(retention, [&](const Hold& hold) { return hold.run() == run.id() || hold.branch() == run.id(); });
  if (replay.stage() == Replay::FAILED) return;

  // The order of a map's entries is not defined, and the simulator must repeat itself exactly.
  for (const auto& [owner, seconds] : std::map(replay.waiting().begin(), replay.waiting().end())) {
    Hold& pin = *retention.add_holds() = hold_on_step(Hold::PIN, run.id(), {run.last_step()}, copies_of(run));
    pin.set_owner(owner);
    pin.set_expires_ms(expiry_after(std::chrono::seconds(seconds), inputs));
  }
  replay.clear_waiting();
}

}  // namespace

pb::Reply request_replay(pb::ClusterConfig& config, const RetentionInputs& known, const pb::Command& command) {
  const pb::Command::ReplayStep& request = command.replay();
  const pb::Command::Pin& pin = request.pin();
  const Step step{pin.step()};
  // The leader's inventory leaves out the recent steps, so only the sender can know that one of those is lost.
  const RetentionInputs inputs = request.is_unreadable() ? with_unreadable(known, {command.run(), step}) : known;
  const pb::Run* run = find_run(config, command.run());
  if (!is_wanted(config, command.run(), step) || run->has_replay()) return refuse("the run has been deleted");
  const History& history = history_of(inputs.histories, run->id());
  if (step.value < run->first_step() || step >= history.end()) return refuse("the run has not committed that step");
  if (request.id() == 0 || pin.owner().empty() || std::chrono::seconds(pin.seconds()) > kLongestPin) {
    return refuse("a replay needs an ID, an owner and a time within the limit for pins");
  }

  const pb::Run* earlier = find_replay(config, run->id(), step);
  if (earlier && earlier->replay().stage() == Replay::COMPUTING) {
    auto& waiting = *find_run(config, earlier->id())->mutable_replay()->mutable_waiting();
    if (waiting.size() >= kMaxWaitingForAReplay) return refuse("too many wait for that step already");
    waiting[pin.owner()] = std::max(waiting[pin.owner()], pin.seconds());
    return accept();
  }
  if (find_run(config, request.id())) return accept();

  const auto can_be_read = [&](RunId id) { return is_held(config, id, step) && !is_unreadable(inputs, id, step); };
  // One that has failed or is lost makes way for a new one, unless a branch is still to be copied from it.
  if (earlier && !can_be_read(earlier->id())) {
    const auto is_source = [&](const Hold& hold) {
      return hold.run() == earlier->id() && hold.reason() == Hold::BRANCH;
    };
    if (std::ranges::any_of(config.retention().holds(), is_source)) return refuse("some of its holders are absent");
    end_replay(config, *find_run(config, earlier->id()));
  }
  if (const pb::Run& storing = run_storing(config, *run, step); can_be_read(storing.id())) {
    return reply_to_pin(*config.mutable_retention(), inputs, storing, pin);
  }
  if (std::string why_not = check_quota(config, inputs, pin.owner()); !why_not.empty()) return refuse(why_not);
  const std::optional<Step> from = nearest_source(inputs, *run, step);
  if (!from) return refuse("the pool has no step of this run from which to recompute it");
  begin_replay(config, inputs, *run, *from, request);
  return accept();
}

bool waits_for_replay(const pb::ClusterConfig& config, const pb::Command& unpin) {
  return std::ranges::any_of(config.runs(), [&](const pb::Run& run) { return is_meant_by(run, unpin); });
}

void stop_waiting_for_replay(pb::ClusterConfig& config, const pb::Command& unpin) {
  for (pb::Run& run : *config.mutable_runs()) {
    if (is_meant_by(run, unpin)) run.mutable_replay()->mutable_waiting()->erase(unpin.unpin().owner());
  }
}

bool has_replays_to_review(const RetentionInputs& inputs) {
  return std::ranges::any_of(inputs.config.runs(),
                             [&](const pb::Run& run) { return what_is_next(inputs, run) != Next::nothing; });
}

void review_replays(pb::ClusterConfig& config, const RetentionInputs& inputs) {
  for (pb::Run& run : *config.mutable_runs()) {
    switch (what_is_next(inputs, run)) {
      case Next::nothing:
        break;
      case Next::give_up_on_source:
        fail(run,
             fmt::format("step {}, from which it would start, cannot be read; ask again", run.replay().from_step()));
        break;
      case Next::give_up:
        fail(run, "it took far longer than it should have");
        break;
      case Next::conclude:
        conclude(config, inputs, run);
        break;
      case Next::end:
        end_replay(config, run);
        break;
    }
  }
}

}  // namespace driftwell
