#include "cluster/repair/replay_review.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/standing.h"
#include "cluster/repair/lost_steps.h"
#include "cluster/repair/store_worker.h"
#include "cluster/retention/room.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;
using Replay = pb::Replay;

// Full disks make room within a second or two, by compacting. If a run waits for longer, readers are in its way.
constexpr std::chrono::seconds kLongestWaitForReaders(5);

bool has_a_purpose(const pb::ClusterConfig& config, const pb::Run& run) {
  const Replay& replay = run.replay();
  if (is_for_recheck(run)) {
    const pb::Run* rechecked = find_run(config, replay.rechecks());
    return rechecked && !rechecked->hidden() && rechecked->recheck().replay() == run.id();
  }
  if (!is_restoring(run)) return is_wanted(config, replay.run(), {run.last_step()});
  return !replay.lost_steps().empty() && find_run(config, replay.run()) && find_run(config, replay.restores());
}

// Whether the replay has nothing that it can go on from.
bool has_lost_its_start(const RetentionInputs& inputs, const pb::Run& run) {
  for (const Hold& hold : inputs.config.retention().holds()) {
    if (hold.branch() == run.id()) return is_unreadable(inputs, hold.run(), {hold.first()});
  }
  const Step first{run.first_step()};
  return run.model().empty() && (!is_held(inputs.config, run.id(), first) || is_unreadable(inputs, run.id(), first)) &&
         is_unreadable(inputs, run.id(), newest_or_first(run, history_of(inputs.histories, run.id())));
}

// A failed replay makes its step answer 410, which is final. So one that has come out with a wrong digest does not fail
// while the way from the other side lacks only a place for its restoring replay, or a start that will come back.
bool waits_to_try_other_side(const RetentionInputs& inputs, const pb::Run& run) {
  if (is_restoring(run) || is_from_other_side(run)) return false;
  const Step step{run.last_step()};
  const pb::Commit* reached = history_of(inputs.histories, run.id()).find(step);
  if (!reached || from_wire(reached->tally()).state == from_wire(run.replay().expected()).state) return false;
  const std::optional<ReplayRoute> route = route_from_other_side(inputs, run, {step});
  if (!route) return route_from_other_side(after_waiting(inputs), run, {step}).has_value();
  return route->length() > step.value && !may_begin_restoring(inputs, *route->run, kMaxRestoringReplaysForClients);
}

enum class Next { nothing, give_up_on_source, fail_with_its_restoration, conclude, end };

Next what_is_next(const RetentionInputs& inputs, const pb::Run& run) {
  const pb::ClusterConfig& config = inputs.config;
  const Replay& replay = run.replay();
  if (!run.has_replay()) return Next::nothing;
  if (!has_a_purpose(config, run)) return Next::end;
  if (is_for_recheck(run)) return Next::nothing;
  const uint64_t age_ms = inputs.clock_ms - std::min(inputs.clock_ms, replay.stage_began_ms());
  if (replay.stage() == Replay::FAILED) return age_ms > milliseconds_in(kFailedReplayStays) ? Next::end : Next::nothing;
  if (replay.stage() == Replay::FINISHED) {
    const auto is_its = [&](const Hold& hold) { return hold.run() == run.id() && hold.reason() != Hold::RECENT; };
    return std::ranges::any_of(config.retention().holds(), is_its) ? Next::nothing : Next::end;
  }

  if (replay.awaited_pins().empty() && !is_restoring(run)) return Next::end;
  const bool is_only_for_a_debt =
      !replay.owed_to().empty() && replay.awaited_pins_size() == 1 && is_awaited_by(replay, "");
  if (is_only_for_a_debt && !is_owed(config.retention(), replay.run(), {run.last_step()})) return Next::end;
  // The step stays owed, so the next request begins another replay if there is room then.
  const bool gives_way =
      is_only_for_a_debt && inputs.disks.full_for > kLongestWaitForReaders && does_a_run_advance(inputs);
  if (const pb::Run* restoring = find_restoring_replay(config, run.id(), {run.last_step()})) {
    if (gives_way) return Next::end;
    return restoring->replay().stage() == Replay::FAILED ? Next::fail_with_its_restoration : Next::nothing;
  }
  // Its holds must not change while steps may be under way.
  if (!wants_steps(run, history_of(inputs.histories, run.id()))) {
    return run.has_suspended_at() && !waits_to_try_other_side(inputs, run) ? Next::conclude : Next::nothing;
  }
  if (gives_way) return Next::end;
  // It begins again as soon as an inventory finds a step to start from. The inventory ends a restoring one by itself.
  if (age_ms > milliseconds_in(kWaitForSource) && config.retention().losses().are_certain() && !is_restoring(run) &&
      has_lost_its_start(inputs, run) &&
      !route_to(after_waiting(inputs), *find_run(config, replay.run()), {run.last_step()}, Sources::lasting)) {
    return Next::give_up_on_source;
  }
  // There is no deadline. A failure costs branches and snapshots, and a long wait for servers, for room or for others
  // says nothing against the step.
  return Next::nothing;
}

void fail(pb::Run& replay, std::string why) {
  replay.set_state(pb::Run::FAILED);
  replay.set_failure(std::move(why));
}

// `step` is numbered as in the original run.
void check_digest(pb::ClusterConfig& config, const Histories& histories, pb::Run& replay, Step step,
                  const pb::Tally& expected) {
  const pb::Commit* reached = history_of(histories, replay.id()).find(step_in_replay(replay, step));
  if (!reached) return fail(replay, fmt::format("it has no record of step {}", step.value));
  const Digest computed = from_wire(reached->tally()).state;
  const Digest recorded = from_wire(expected).state;
  if (computed == recorded) return;
  fail(replay, fmt::format("recomputed from step {}, it has the digest {}, but the run recorded {}",
                           replay.replay().from_step(), computed.hex(), recorded.hex()));
  const uint64_t from = replay.replay().from_step();
  doubt_unless_explained(config, replay.replay().run(), {std::min(from, step.value) + 1, std::max(from, step.value)});
  pb::Alert& alert = *config.add_alerts();
  alert.set_key(fmt::format("replay {:x}", replay.id()));
  alert.set_run(replay.id());
  alert.set_text(fmt::format("Step {} of run {} is in doubt: {}. A server computed wrongly, either then or now.",
                             step.value, find_run(config, replay.replay().run())->name(), replay.failure()));
}

void check_digests(pb::ClusterConfig& config, const Histories& histories, pb::Run& run) {
  if (!is_restoring(run)) return check_digest(config, histories, run, {run.last_step()}, run.replay().expected());
  for (const uint64_t step : run.replay().lost_steps()) {
    const pb::Tally* expected = expected_tally(config, histories, run, {step});
    if (expected && run.state() != pb::Run::FAILED) check_digest(config, histories, run, {step}, *expected);
  }
}

// Ends the replay, and begins one that has its purpose. That gets a new ID, since the commits and slices so far would
// be wrong for another start.
pb::Run& begin_again(pb::ClusterConfig& config, const RetentionInputs& inputs, RunId id, const ReplayRoute& route) {
  const Replay replay = find_run(config, id)->replay();
  end_replay(config, *find_run(config, id));
  if (replay.restores() != 0) return begin_restoring(config, inputs, route, replay.restores());
  pb::Run& successor = begin_replay(config, inputs, route, unused_run_id(config, inputs.clock_ms));
  if (!replay.owed_to().empty()) make_replay_of_owed_step(config, successor, replay.owed_to());
  Replay& state = *successor.mutable_replay();
  *state.mutable_expected() = replay.expected();
  *state.mutable_awaited_pins() = replay.awaited_pins();
  return successor;
}

// A client's replay counts its steps up to the number of the one that is wanted, so it cannot take more steps than
// that. For a longer way it becomes a replay of no steps, whose first step is missing. Returns the replay that restores
// this.
pb::Run& begin_again_by_restoring(pb::ClusterConfig& config, const RetentionInputs& inputs, const pb::Run& run,
                                  const ReplayRoute& route) {
  const Step step{run.last_step()};
  pb::Tally tally = history_of(inputs.histories, route.stored_in->id()).find(route.from)->tally();
  tally.set_state_low(run.replay().expected().state_low());
  tally.set_state_high(run.replay().expected().state_high());
  pb::Run& holder = begin_again(config, inputs, run.id(), {route.run, step, nullptr, {step}});
  holder.clear_model();
  *holder.mutable_initial() = tally;
  pb::Run& restoring = begin_restoring(config, inputs, route, holder.id());
  if (!holder.replay().owed_to().empty()) keep_no_copy_of_start(config, restoring);
  return restoring;
}

void fail_with_its_restoration(pb::ClusterConfig& config, pb::Run& run) {
  pb::Run& restoring = *find_run(config, find_restoring_replay(config, run.id(), {run.last_step()})->id());
  fail(run, restoring.failure());
  for (pb::Alert& alert : *config.mutable_alerts()) {
    if (alert.run() == restoring.id()) alert.set_run(run.id());
  }
  end_replay(config, restoring);
}

// For a replay that has come out with a wrong digest. If a faulty server has spoiled a step on its way, no sound one
// gets past that step, but the recorded bits can still be reached from beyond. Returns whether that is tried.
bool try_other_side(pb::ClusterConfig& config, const RetentionInputs& inputs, const pb::Run& run) {
  auto& alerts = *config.mutable_alerts();
  const std::string key = fmt::format("replayed {:x}", run.replay().run());
  const auto withdraw_alert = [&] {
    const auto is_it = [&](const pb::Alert& alert) { return alert.key() == key; };
    alerts.erase(std::remove_if(alerts.begin(), alerts.end(), is_it), alerts.end());
  };
  if (is_from_other_side(run)) {
    withdraw_alert();  // The failed replay has its own.
    return false;
  }
  std::vector<Step> wrong;
  for (const uint64_t step : run.replay().lost_steps()) {
    if (!has_recomputed(config, inputs.histories, run, {step})) wrong.push_back({step});
  }
  if (!is_restoring(run)) wrong.push_back({run.last_step()});
  const std::optional<ReplayRoute> route = route_from_other_side(inputs, run, wrong);
  if (!route) return false;
  const bool needs_restoring = !is_restoring(run) && route->length() > run.last_step();

  // The operator must still learn of the wrong digest, so the alert passes to the run, which keeps its latest.
  if (!alerts.empty() && alerts.rbegin()->run() == run.id()) {
    withdraw_alert();
    alerts.rbegin()->set_key(key);
    alerts.rbegin()->set_run(route->run->id());
  }
  pb::Run& successor = needs_restoring ? begin_again_by_restoring(config, inputs, run, *route)
                                       : begin_again(config, inputs, run.id(), *route);
  successor.mutable_name()->append(kFromOtherSide);
  return true;
}

void conclude(pb::ClusterConfig& config, const RetentionInputs& inputs, pb::Run& run) {
  if (run.state() != pb::Run::FAILED) {
    check_digests(config, inputs.histories, run);
    if (run.state() == pb::Run::FAILED && try_other_side(config, inputs, run)) return;
  }
  Replay& replay = *run.mutable_replay();
  replay.set_stage(run.state() == pb::Run::FAILED ? Replay::FAILED : Replay::FINISHED);
  replay.set_stage_began_ms(inputs.clock_ms);
  pb::Retention& retention = *config.mutable_retention();
  pb::Slots& slots = slots_of(retention, run);
  slots.set_lacks_first_step(true);
  slots.clear_recovering_from();
  if (!replay.has_first_frame() || replay.stage() == Replay::FAILED) slots.set_end(0);
  erase_holds(retention, [&](const Hold& hold) {
    const bool is_result = hold.reason() == Hold::RESTORING && replay.stage() == Replay::FINISHED;
    return (hold.run() == run.id() && !is_result) || hold.branch() == run.id();
  });
  if (replay.stage() == Replay::FAILED) return;

  for (const Replay::AwaitedPin& awaited : replay.awaited_pins()) {
    Hold& pin = *retention.add_holds() = hold_on_step(Hold::PIN, run.id(), {run.last_step()}, copies_of(run));
    pin.set_owner(awaited.owner());
    if (awaited.owner().empty()) pin.set_charged_to(replay.owed_to());
    pin.set_expires_ms(expiry_after(std::chrono::seconds(awaited.seconds()), inputs));
    if (awaited.owner().empty()) continue;
    pin.set_through(awaited.through());
    pin.set_follows_default(awaited.follows_default());
    pin.set_requests(awaited.is_asked_again() ? 1 : 0);
    pin.set_copies(copies_for_clients(config, run));
    pin.set_notice_ms(inputs.timing.retention / std::chrono::milliseconds(1));
    // The pin keeps the number that its request got. It is promised at once, and an inventory still checks its copies.
    pin.set_asked_ms(awaited.asked_ms());
    pin.set_copies_seen_ms(pin.asked_ms());
  }
  replay.clear_awaited_pins();
}

// The step stays on the list until the holder has two copies of it, or until the replay's own copy is of no use.
bool is_still_to_restore(const RetentionInputs& inputs, const pb::Run& run, Step step,
                         const std::map<RunStep, size_t>& copies) {
  const RunId holder = run.replay().restores();
  if (!is_held(inputs.config, holder, step)) return false;
  const auto found = copies.find({holder, step});
  const bool has_it =
      run.replay().stage() == Replay::FINISHED || has_recomputed(inputs.config, inputs.histories, run, step);
  if (!has_it) return found == copies.end() && !is_left_to_its_run(inputs, run, step);
  return (found == copies.end() || found->second < 2) && !is_unreadable(inputs, run.id(), step_in_replay(run, step));
}

void review_start(const Amend& amend, const RetentionInputs& inputs, const pb::Run& run) {
  const pb::ClusterConfig& config = inputs.config;
  if (find_restoring_replay(config, run.id(), {run.last_step()})) return;
  const bool is_lost = has_lost_its_start(inputs, run);
  if (is_for_recheck(run)) {
    if (is_lost) end_replay(amend(), *find_run(amend(), run.id()));  // The recheck begins another.
    return;
  }
  // A replay that has lost its newest step would redo all of its steps, even those that it has restored.
  const Step newest = newest_or_first(run, history_of(inputs.histories, run.id()));
  const std::optional<Step> whole = inputs.of(run).recovery_step;
  const bool is_set_back = newest.value > run.first_step() && !is_asked_for(run) &&
                           (whole ? *whole < newest : is_unreadable(inputs, run.id(), newest));
  if (!is_lost && !is_set_back && (is_from_other_side(run) || !is_worth_starting_again(run, inputs.histories, 0)))
    return;
  const Replay& replay = run.replay();
  std::set<Step> lost;
  for (const uint64_t step : replay.lost_steps()) lost.insert({step});
  const std::optional<ReplayRoute> route =
      is_restoring(run) ? route_to_lost_steps(inputs, *find_run(config, replay.restores()), lost, Sources::lasting)
                        : route_to(inputs, *find_run(config, replay.run()), {run.last_step()}, Sources::lasting);
  // The steps of a restoring replay that the new one does not take along are left to the next.
  const bool is_much_nearer =
      route && route->steps.size() >= lost.size() && is_worth_starting_again(run, inputs.histories, route->length());
  if (is_lost ? !route && !is_restoring(run) : !is_much_nearer && !(is_set_back && route)) return;

  if (!route) return end_replay(amend(), *find_run(amend(), run.id()));
  begin_again(amend(), inputs, run.id(), *route);
}

}  // namespace

bool has_replays_to_review(const RetentionInputs& inputs) {
  return std::ranges::any_of(inputs.config.runs(),
                             [&](const pb::Run& run) { return what_is_next(inputs, run) != Next::nothing; });
}

void review_replays(pb::ClusterConfig& config, const RetentionInputs& inputs) {
  // The list may grow meanwhile.
  for (int i = 0, count = config.runs_size(); i < count; ++i) {
    pb::Run& run = *config.mutable_runs(i);
    switch (what_is_next(inputs, run)) {
      case Next::nothing:
        break;
      case Next::give_up_on_source:
        fail(run, fmt::format("step {}, from which it would start, cannot be read, and no other can",
                              run.replay().from_step()));
        break;
      case Next::fail_with_its_restoration:
        fail_with_its_restoration(config, run);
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

void review_replays_after_inventory(const Amend& amend, const RetentionInputs& inputs,
                                    const std::map<RunStep, size_t>& copies) {
  const pb::ClusterConfig& config = inputs.config;
  note_steps_that_are_back(amend, config, copies);
  // The list may grow meanwhile.
  for (int i = 0, count = config.runs_size(); i < count; ++i) {
    const pb::Run& run = config.runs(i);
    if (!run.has_replay()) continue;
    for (const uint64_t step : std::vector(run.replay().lost_steps().begin(), run.replay().lost_steps().end())) {
      if (!is_still_to_restore(inputs, run, {step}, copies)) forget_lost_step(amend(), run.id(), {step});
    }
    if (!has_a_purpose(config, run)) {
      end_replay(amend(), *find_run(amend(), run.id()));
    } else if (run.replay().stage() == Replay::COMPUTING && wants_steps(run, history_of(inputs.histories, run.id()))) {
      review_start(amend, inputs, run);
    }
  }
}

}  // namespace driftwell
