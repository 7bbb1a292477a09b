#include "cluster/repair/replay_list.h"

#include <algorithm>
#include <random>

#include "cluster/catalog/replays.h"
#include "cluster/catalog/run_list.h"
#include "cluster/catalog/standing.h"
#include "cluster/repair/lost_steps.h"
#include "cluster/retention/disk_budget.h"
#include "cluster/retention/storage_params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;
using Replay = pb::Replay;

constexpr const char* kNoRoom = "the pool's disks have no room for a replay";

// Full disks make room within a second or two, by compacting. If a run waits for longer, readers are in its way.
constexpr std::chrono::seconds kLongestWaitForReaders(5);

uint64_t in_milliseconds(std::chrono::seconds duration) { return std::chrono::milliseconds(duration).count(); }

RetentionInputs with_unreadable(RetentionInputs inputs, RunId run, const std::set<Step>& steps) {
  std::set<RunStep> all = inputs.unreadable ? *inputs.unreadable : std::set<RunStep>{};
  for (const Step step : steps) all.insert({run, step});
  inputs.unreadable = std::make_shared<const std::set<RunStep>>(std::move(all));
  return inputs;
}

// The pool as it will be if it waits: absent servers have returned, and the lost steps that it can restore are back.
RetentionInputs after_waiting(const RetentionInputs& inputs) {
  const pb::ClusterConfig& config = inputs.config;
  RetentionInputs later = inputs;
  later.unreadable = nullptr;
  if (!inputs.unreadable || !config.retention().losses().are_certain()) return later;
  std::set<RunStep> beyond_help = *inputs.unreadable;
  std::map<RunId, LostStepRoutes> routes;
  for (const auto& [id, step] : unreadable_lasting_steps(inputs)) {
    const LostStepRoutes& of_run =
        routes.try_emplace(id, inputs, *find_run(config, id), Sources::lasting).first->second;
    const bool has_a_replay = find_restoring_replay(config, id, step) != nullptr;
    if (has_a_replay ? is_being_restored(config, id, step) : of_run.to(step).has_value()) beyond_help.erase({id, step});
  }
  later.unreadable = std::make_shared<const std::set<RunStep>>(std::move(beyond_help));
  return later;
}

// If the replay has finished, and stays only because it may just have been shown to a client: until when.
std::optional<uint64_t> released_until_ms(const pb::ClusterConfig& config, const pb::Run& run) {
  if (run.replay().stage() != Replay::FINISHED || is_restoring(run)) return std::nullopt;
  uint64_t until_ms = 0;
  for (const Hold& hold : config.retention().holds()) {
    if (hold.run() != run.id()) continue;
    // A query about a client's released replay pins it briefly, and no token's limit on replays counts that pin.
    // Names with an @ are the pool's own.
    const bool is_for_a_query = hold.reason() == Hold::PIN && hold.owner().empty() && !hold.charged_to().empty() &&
                                !hold.charged_to().starts_with('@') && run.replay().owed_to().empty();
    if (hold.reason() != Hold::UNPINNED && !is_for_a_query) return std::nullopt;
    until_ms = std::max(until_ms, hold.expires_ms());
  }
  return until_ms;
}

// Returns why this owner cannot have another replay now, or nothing.
std::string check_quota(const pb::ClusterConfig& config, const RetentionInputs& inputs, RunId replayed,
                        const std::string& owner) {
  // The pool's own replays are for the operator's snapshots, which rank above pins. They have places of their own.
  if (owner.empty()) return inputs.disks.crowded ? kNoRoom : "";
  const DiskBudget budget(config.retention(), inputs);
  double pinned_bytes = budget.taken(Rank::pinned) + budget.step_bytes(replayed);
  int in_pool = 0;
  int owned = 0;
  int awaited = 0;
  for (const pb::Run& run : config.runs()) {
    if (!run.has_replay() || is_restoring(run)) continue;
    const auto is_its_pin = [&](const Hold& hold) { return hold.run() == run.id() && hold.owner() == owner; };
    const bool waits = is_awaited_by(run.replay(), owner);
    in_pool += released_until_ms(config, run) ? 0 : 1;
    // It stores the step from which it starts, and will pin the one that it reaches.
    if (run.replay().stage() == Replay::COMPUTING) pinned_bytes += 2 * budget.step_bytes(run.replay().run());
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
  return pinned_bytes <= budget.room(Rank::pinned, replayed) ? "" : kNoRoom;
}

// The pool leaves half of the places to clients, but has a quarter however many they hold.
bool has_place_for_pools_own(const pb::ClusterConfig& config) {
  int taken = 0;
  int own = 0;
  for (const pb::Run& run : config.runs()) {
    if (!run.has_replay() || released_until_ms(config, run)) continue;
    const auto is_clients = [&](const Hold& hold) { return hold.run() == run.id() && is_clients_pin(hold); };
    const bool is_for_others = is_restoring(run) || is_asked_for(run) || !run.replay().owed_to().empty() ||
                               std::ranges::any_of(config.retention().holds(), is_clients);
    ++taken;
    own += is_for_others ? 0 : 1;
  }
  return taken < kMaxReplays / 2 || own < kMaxReplays / 4;
}

// The simulator must repeat itself exactly, so the numbers depend only on the epoch and the time.
RunId unused_run_id(const pb::ClusterConfig& config, uint64_t clock_ms) {
  std::mt19937_64 random(std::mt19937_64(config.epoch())() + clock_ms);
  RunId id = 0;
  while (id == 0 || find_run(config, id)) id = random();
  return id;
}

pb::Run& begin_replay(pb::ClusterConfig& config, const RetentionInputs& inputs, const ReplayRoute& route, RunId id) {
  const pb::Run& run = *route.run;
  const Step last = route.steps.back();
  pb::Run replay;
  replay.set_id(id);
  replay.set_name(fmt::format("{} (replay of step {})", run.name(), last.value));
  replay.set_hidden(true);
  replay.set_suspended_at(0);
  *replay.mutable_physics() = run.physics();
  if (route.from > last) replay.mutable_physics()->set_dt(-run.physics().dt());
  replay.set_last_step(std::max(last.value, route.length()));
  replay.set_first_step(replay.last_step() - route.length());
  replay.set_copies(2);
  replay.set_balance_mode(run.balance_mode());

  Replay& state = *replay.mutable_replay();
  state.set_run(run.id());
  state.set_from_step(route.from.value);
  state.set_stage_began_ms(inputs.clock_ms);

  if (const pb::Run* source = route.stored_in) {
    *replay.mutable_initial() = history_of(inputs.histories, source->id()).find(route.from)->tally();
    Hold& hold = *config.mutable_retention()->add_holds();
    hold = hold_on_step(Hold::BRANCH, source->id(), route.from, copies_of(*source));
    hold.set_branch(replay.id());
  } else {
    replay.set_model(run.model());
  }
  add_first_holds(config, replay);
  return *config.add_runs() = std::move(replay);
}

// What is left is an ordinary hidden run, which `sweep_runs` removes.
void end_replay(pb::ClusterConfig& config, pb::Run& replay) {
  replay.clear_replay();
  erase_holds(*config.mutable_retention(), [&](const Hold& hold) {
    return hold.branch() == replay.id() || (hold.run() == replay.id() && hold.reason() == Hold::RESTORING);
  });
  auto& alerts = *config.mutable_alerts();
  const auto is_about_it = [&](const pb::Alert& alert) { return alert.run() == replay.id(); };
  alerts.erase(std::remove_if(alerts.begin(), alerts.end(), is_about_it), alerts.end());
}

// A released replay is charged to nobody, so it must not keep another token's out. If all places are taken, the one
// that would go first goes now, and its step is owed for the rest of its time.
void make_way_for_a_replay(pb::ClusterConfig& config, const RetentionInputs& inputs) {
  int in_pool = 0;
  std::optional<std::pair<uint64_t, RunId>> first;
  for (const pb::Run& run : config.runs()) {
    in_pool += run.has_replay() && !is_restoring(run) ? 1 : 0;
    const std::optional<uint64_t> until_ms = released_until_ms(config, run);
    if (until_ms && (!first || *until_ms < first->first)) first = {*until_ms, run.id()};
  }
  if (in_pool < kMaxReplays || !first) return;
  pb::Run& released = *find_run(config, first->second);
  pb::Command::Pin debt;
  debt.set_step(released.last_step());
  debt.set_seconds((first->first - std::min(first->first, inputs.clock_ms)) / 1000 + 1);
  owe_step(*config.mutable_retention(), inputs, released.replay().run(), debt);
  end_replay(config, released);
}

bool is_meant_by(const pb::Run& run, const pb::Command& command) {
  const bool is_named = !command.unpin().has_step() || command.run() == run.id();
  return is_named && run.has_replay() && is_awaited_by(run.replay(), command.unpin().owner());
}

// A deleted run's step is of use only to the branches that share it, that are being copied from it, or that part from
// the run there and list its snapshot.
bool is_wanted(const pb::ClusterConfig& config, RunId id, Step step) {
  const pb::Run* run = find_run(config, id);
  if (!run) return false;
  const std::map<RunId, Step> ends = is_deleted(*run) ? shared_ends(config) : std::map<RunId, Step>();
  return !is_deleted(*run) || (ends.contains(id) && step <= ends.at(id)) || is_held(config, id, step);
}

bool is_wanted(const pb::ClusterConfig& config, const pb::Run& run) {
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
  return route->length() > step.value && !may_begin_restoring(inputs.config, kMaxRestoringReplaysForClients);
}

enum class Next { nothing, give_up_on_source, fail_with_its_restoration, conclude, end };

Next what_is_next(const RetentionInputs& inputs, const pb::Run& run) {
  const pb::ClusterConfig& config = inputs.config;
  const Replay& replay = run.replay();
  if (!run.has_replay()) return Next::nothing;
  if (!is_wanted(config, run)) return Next::end;
  if (is_for_recheck(run)) return Next::nothing;
  const uint64_t age_ms = inputs.clock_ms - std::min(inputs.clock_ms, replay.stage_began_ms());
  if (replay.stage() == Replay::FAILED) return age_ms > in_milliseconds(kFailedReplayStays) ? Next::end : Next::nothing;
  if (replay.stage() == Replay::FINISHED) {
    const auto is_its = [&](const Hold& hold) { return hold.run() == run.id(); };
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
  if (age_ms > in_milliseconds(kWaitForSource) && config.retention().losses().are_certain() && !is_restoring(run) &&
      has_lost_its_start(inputs, run) &&
      !route_to(after_waiting(inputs), *find_run(config, replay.run()), {run.last_step()}, Sources::lasting)) {
    return Next::give_up_on_source;
  }
  // There is no deadline. A failure costs branches and snapshots, and a long wait for servers, for room or for a turn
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

// The replay of an owed step must fit in the least room that `submit` leaves. If it loses its newest step, it begins
// again.
void keep_no_copy_of_start(pb::ClusterConfig& config, const pb::Run& replay) {
  erase_holds(*config.mutable_retention(),
              [&](const Hold& hold) { return hold.run() == replay.id() && hold.reason() == Hold::INITIAL; });
}

void make_replay_of_owed_step(pb::ClusterConfig& config, pb::Run& replay, const std::string& owed_to) {
  replay.mutable_replay()->set_owed_to(owed_to);
  keep_no_copy_of_start(config, replay);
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
  if (!has_it) return found == copies.end();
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
  // A replay that has lost its newest step would redo all of its steps in one turn, even those that it has restored.
  const Step newest = newest_or_first(run, history_of(inputs.histories, run.id()));
  const bool is_set_back = newest.value > run.first_step() && !is_asked_for(run) &&
                           (run.has_suspended_at() ? is_unreadable(inputs, run.id(), newest)
                                                   : inputs.recovery_step.value_or(newest) < newest);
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

bool is_asked_for_by(const pb::Command::Pin& request, const Replay::AwaitedPin& pin) {
  return pin.owner() == request.owner() && (pin.owner().empty() || pin.through() == request.through());
}

pb::Reply wait_for_replay(const RetentionInputs& inputs, Replay& replay, const pb::Command::Pin& pin) {
  auto& pins = *replay.mutable_awaited_pins();
  auto found = std::ranges::find_if(pins, std::bind_front(is_asked_for_by, std::cref(pin)));
  if (found == pins.end() && pin.follows_default()) {
    found = std::ranges::find_if(
        pins, [&](const Replay::AwaitedPin& other) { return other.owner() == pin.owner() && other.follows_default(); });
  }
  const bool is_asked_again = found != pins.end();
  Replay::AwaitedPin& awaited = is_asked_again ? *found : *pins.Add();
  awaited.set_seconds(std::max(awaited.seconds(), pin.seconds()));
  if (pin.owner().empty()) return accept();  // The pool's own pin has no number, and nobody releases it.
  awaited.set_owner(pin.owner());
  awaited.set_through(pin.through());
  awaited.set_follows_default(pin.follows_default() && (!is_asked_again || awaited.follows_default()));
  uint64_t number = inputs.clock_ms;  // It must differ from those of the owner's pins through other runs.
  for (const Replay::AwaitedPin& other : pins) {
    if (other.owner() == pin.owner()) number = std::max(number, other.asked_ms() + (&other == &awaited ? 0 : 1));
  }
  awaited.set_asked_ms(number);
  awaited.set_is_asked_again(is_asked_again);
  pb::Reply reply = accept();
  reply.set_pin_number(number);
  return reply;
}

// For a step that `holder` holds. The pin makes it a lasting step, which stays while it is restored.
pb::Reply pin_and_restore(pb::ClusterConfig& config, const RetentionInputs& known, const pb::Run& holder,
                          const pb::Command::ReplayStep& request) {
  pb::Command::Pin pin = request.pin();
  const Step step{pin.step()};
  const bool is_pools_own = pin.owner().empty();
  const pb::Run* earlier = find_restoring_replay(config, holder.id(), step);
  if (earlier && earlier->replay().stage() == Replay::FAILED) {
    if (is_pools_own) return refuse("its replay failed: " + earlier->failure());
    end_replay(config, *find_run(config, std::exchange(earlier, nullptr)->id()));
  }

  // The leader's inventory leaves out the recent steps, so only the sender can know that one of those is lost.
  std::optional<ReplayRoute> route;
  if (!earlier && (request.is_unreadable() || is_unreadable(known, holder.id(), step))) {
    std::set<Step> lost{step};
    for (const uint64_t other : request.also_unreadable()) {
      const bool is_free =
          lost.size() < kMaxStepsRestoredTogether && !find_restoring_replay(config, holder.id(), {other});
      if (is_free && is_held(config, holder.id(), {other}) && history_of(known.histories, holder.id()).find({other})) {
        lost.insert({other});
      }
    }
    route = route_to_lost_steps(with_unreadable(known, holder.id(), lost), holder, lost, Sources::any);
    std::string why_not = route ? "" : "the pool has no step of this run from which to recompute it";
    if (route && known.disks.full) why_not = kNoRoom;
    if (route && !may_begin_restoring(config, kMaxRestoringReplays)) why_not = "too many lost steps are being restored";
    // The pool itself asks again and again, and is refused only when that is of no use.
    const bool is_final =
        !route && config.retention().losses().are_certain() &&
        !route_to_lost_steps(with_unreadable(after_waiting(known), holder.id(), lost), holder, lost, Sources::lasting);
    if (!why_not.empty()) return is_pools_own && !is_final ? accept() : refuse(why_not);
  }

  if (earlier || route) {
    const double step_s =
        history_of(known.histories, route ? route->run->id() : earlier->replay().run()).typical_step_s();
    const uint64_t steps = route ? route->length() : steps_left(*earlier, known.histories);
    const double wait_s = seconds(kWaitForSource) + (1 + kRunTimePerReplayTime) * step_s * static_cast<double>(steps);
    pin.set_seconds(static_cast<uint32_t>(std::min(pin.seconds() + wait_s, seconds(kLongestPin))));
  }
  pb::Reply reply = reply_to_pin(*config.mutable_retention(), known, holder, pin);
  if (reply.outcome() == pb::Reply::REFUSED && !is_pools_own) return reply;
  if (route) begin_restoring(config, known, *route, holder.id());
  if (is_pools_own) return accept();
  reply.set_pin_number(reply.pin_asked_ms());
  if (earlier || route) reply.clear_pin_asked_ms();  // Nobody waits here for the copies of a lost step.
  return reply;
}

// Where visitors have no room left, owed steps are recomputed one after another, and share the room of one. But a step
// that takes only seconds to compute does not wait for a long replay.
double count_replays_ahead(const RetentionInputs& inputs, const ReplayRoute& route) {
  const double short_s = seconds(kLongestReplayTurn);
  const double step_s = history_of(inputs.histories, route.run->id()).typical_step_s();
  const bool is_short = step_s * static_cast<double>(route.length()) <= short_s;
  return static_cast<double>(std::ranges::count_if(inputs.config.runs(), [&](const pb::Run& other) {
    const Replay& replay = other.replay();
    if (replay.owed_to().empty() || replay.stage() == Replay::FAILED) return false;
    if (replay.stage() == Replay::COMPUTING) return !is_short || seconds_left(other, inputs.histories) <= short_s;
    return inputs.clock_ms < replay.stage_began_ms() + in_milliseconds(kRecomputedStepStays);
  }));
}

// Whether the step is wanted for a pin that would be granted. That ranks above visitors, and does not queue with them.
bool is_for_a_pin(const RetentionInputs& inputs, const DiskBudget& budget, RunId run, const pb::Command::Pin& pin) {
  if (pin.owner().empty() || !check_one_more_pin(inputs.config.retention(), inputs.config, pin.owner()).empty()) {
    return false;
  }
  const auto is_under_way = [](const pb::Run& other) {
    return !other.replay().owed_to().empty() && other.replay().stage() == Replay::COMPUTING;
  };
  const auto replays = static_cast<double>(std::ranges::count_if(inputs.config.runs(), is_under_way));
  return budget.taken(Rank::pinned) + (replays + 1) * budget.step_bytes(run) <= budget.room(Rank::pinned, run);
}

// The sender repeats this for as long as its client waits, and each time the step stays owed for longer.
pb::Reply recompute_owed_step(pb::ClusterConfig& config, const RetentionInputs& inputs, const pb::Run& run,
                              const pb::Command::ReplayStep& request) {
  const Step step{request.pin().step()};
  if (is_held(config, run_storing(config, run, step).id(), step)) return accept();
  if (!is_owed(config.retention(), run.id(), step)) return refuse("it is no longer owed");
  const pb::Run* earlier = find_replay(config, run.id(), step);
  if (earlier && earlier->replay().stage() == Replay::FAILED) return refuse("its replay failed: " + earlier->failure());
  const bool is_under_way = earlier && earlier->replay().stage() == Replay::COMPUTING;
  if (earlier && !is_under_way) end_replay(config, *find_run(config, earlier->id()));
  const std::optional<ReplayRoute> route = route_to(inputs, run, step, Sources::any);
  if (!is_under_way && !route) return refuse("the pool has no step of this run from which to recompute it");
  if (std::string why = owe_step(*config.mutable_retention(), inputs, run.id(), request.pin()); !why.empty()) {
    return refuse(why);
  }
  if (is_under_way) return accept();

  const DiskBudget budget(config.retention(), inputs);
  const double step_bytes = budget.step_bytes(run.id());
  if (!budget.has_room_to_recompute(run.id())) return refuse("the pool's disks have no room to recompute it");
  const double others = count_replays_ahead(inputs, *route);
  const double needed = budget.taken(Rank::served) + (others + 1) * (1 + kMinStepsOfRoomToAdvance) * step_bytes;
  const bool must_queue = others > 0 && needed > budget.room_for_visitors(run.id()) &&
                          !is_for_a_pin(inputs, budget, run.id(), request.pin());
  if (must_queue || std::ranges::count_if(config.runs(), &pb::Run::has_replay) >= kMaxReplays + kMaxReplays / 2) {
    return refuse("other steps are recomputed first");
  }
  pb::Run& replay = begin_replay(config, inputs, *route, unused_run_id(config, inputs.clock_ms));
  make_replay_of_owed_step(config, replay, request.pin().charged_to());
  *replay.mutable_replay()->mutable_expected() = request.expected();
  replay.mutable_replay()->add_awaited_pins()->set_seconds(kRecomputedStepStays.count());
  return accept();
}

// If such a replay has no slices after all, an inventory will find that out, and a pinned step will be recomputed.
bool is_finished_and_needed(const RetentionInputs& inputs, const pb::Run& run) {
  const pb::ClusterConfig& config = inputs.config;
  const Replay& replay = run.replay();
  const pb::Commit* reached = history_of(inputs.histories, run.id()).find({run.last_step()});
  const bool is_finished = replay.stage() == Replay::FINISHED && run.has_suspended_at() && run.has_last_step() &&
                           reached != nullptr && replay.awaited_pins().empty() && replay.legacy_seconds_of().empty() &&
                           replay.legacy_asked_ms_of().empty();
  if (!is_finished || std::cmp_greater(replay.lost_steps_size(), kMaxStepsRestoredTogether)) return false;
  if (is_restoring(run)) return true;

  const pb::Commit* recorded = history_of(inputs.histories, replay.run()).find({run.last_step()});
  if (recorded && from_wire(recorded->tally()) != from_wire(reached->tally())) return false;
  const auto relies_on_it = [&](const Hold& hold) {
    return hold.run() == run.id() && (is_clients_pin(hold) || hold.reason() == Hold::BRANCH);
  };
  // It must not stand in for a step that the run holds itself.
  return !is_held(config, replay.run(), {run.last_step()}) ||
         std::ranges::any_of(config.retention().holds(), relies_on_it);
}

// The commands with which clients would have asked for the replay. The pool repeats its own by itself.
std::vector<pb::Command> requests_for(const pb::Run& run) {
  constexpr size_t kMaxOwnerBytes = 128;
  const Replay& replay = run.replay();
  std::vector<pb::Command> requests;
  if (is_restoring(run) || replay.stage() != Replay::COMPUTING) return requests;
  for (const Replay::AwaitedPin& awaited : replay.awaited_pins()) {
    const std::string& owner = awaited.owner();
    if (owner.empty() || owner.size() > kMaxOwnerBytes || requests.size() >= kMaxWaitingForAReplay) continue;
    pb::Command& command = requests.emplace_back();
    command.set_run(replay.run());
    *command.mutable_replay()->mutable_expected() = replay.expected();
    pb::Command::Pin& pin = *command.mutable_replay()->mutable_pin();
    pin.set_step(run.last_step());
    pin.set_owner(owner);
    pin.set_through(awaited.through());
    pin.set_follows_default(awaited.follows_default());
    pin.set_seconds(awaited.seconds());
  }
  return requests;
}

}  // namespace

void restart_replays(pb::ClusterConfig& config, const RetentionInputs& inputs) {
  std::vector<pb::Command> requests;
  int count = 0;
  for (pb::Run& run : *config.mutable_runs()) {
    if (!run.has_replay()) continue;
    const bool is_within_limit = ++count <= 2 * kMaxReplays;  // For clients' replays, and for restoring ones.
    if (is_within_limit && is_finished_and_needed(inputs, run)) continue;
    if (is_within_limit) std::ranges::move(requests_for(run), std::back_inserter(requests));
    end_replay(config, run);
  }
  for (pb::Command& request : requests) {
    request.mutable_replay()->set_id(unused_run_id(config, inputs.clock_ms));
    request_replay(config, inputs, request);
  }
}

pb::Run& begin_plain_replay(pb::ClusterConfig& config, const RetentionInputs& inputs, const ReplayRoute& route) {
  return begin_replay(config, inputs, route, unused_run_id(config, inputs.clock_ms));
}

bool may_begin_restoring(const pb::ClusterConfig& config, int most) {
  const auto is_under_way = [](const pb::Run& run) {
    return is_restoring(run) && run.replay().stage() != Replay::FAILED;
  };
  return std::ranges::count_if(config.runs(), is_under_way) < most &&
         std::ranges::count_if(config.runs(), is_restoring) < kMaxReplays;
}

pb::Run& begin_restoring(pb::ClusterConfig& config, const RetentionInputs& inputs, const ReplayRoute& route,
                         RunId holder) {
  pb::Run& replay = begin_replay(config, inputs, route, unused_run_id(config, inputs.clock_ms));
  replay.mutable_replay()->set_restores(holder);
  for (const Step step : route.steps) add_lost_step(config, replay.id(), step);
  return replay;
}

void add_lost_step(pb::ClusterConfig& config, RunId id, Step step) {
  pb::Run& run = *find_run(config, id);
  Replay& replay = *run.mutable_replay();
  const Step number = step_in_replay(run, step);
  replay.add_lost_steps(step.value);
  std::ranges::sort(*replay.mutable_lost_steps(), {}, [&](uint64_t lost) { return step_in_replay(run, {lost}); });
  *config.mutable_retention()->add_holds() = hold_on_step(Hold::RESTORING, id, number, copies_of(run));
  run.set_last_step(std::max(run.last_step(), number.value));
}

void forget_lost_step(pb::ClusterConfig& config, RunId id, Step step) {
  pb::Run& run = *find_run(config, id);
  auto& steps = *run.mutable_replay()->mutable_lost_steps();
  steps.erase(std::ranges::find(steps, step.value));
  if (!steps.empty()) run.set_last_step(step_in_replay(run, {*steps.rbegin()}).value);
  erase_holds(*config.mutable_retention(), [&](const Hold& hold) {
    return hold.run() == id && hold.reason() == Hold::RESTORING && Step{hold.first()} == step_in_replay(run, step);
  });
}

pb::Reply request_replay(pb::ClusterConfig& config, const RetentionInputs& inputs, const pb::Command& command) {
  const pb::Command::ReplayStep& request = command.replay();
  const pb::Command::Pin& pin = request.pin();
  const Step step{pin.step()};
  const pb::Run* run = find_run(config, command.run());
  if (!is_wanted(config, command.run(), step) || run->has_replay()) return refuse("the run has been deleted");
  const History& history = history_of(inputs.histories, run->id());
  if (step.value < run->first_step() || step >= history.end()) return refuse("the run has not committed that step");
  if (std::chrono::seconds(pin.seconds()) > kLongestPin) return refuse("the time is beyond the limit for pins");
  if (pin.may_be_owed()) return recompute_owed_step(config, inputs, *run, request);
  if (const pb::Run& holder = run_storing(config, *run, step); is_held(config, holder.id(), step)) {
    return pin_and_restore(config, inputs, holder, request);
  }
  const bool is_pools_own = pin.owner().empty();
  if (request.id() == 0 && !is_pools_own) return refuse("a replay needs an ID");

  const pb::Run* earlier = find_replay(config, run->id(), step);
  const bool waits_already = earlier && is_awaited_by(earlier->replay(), pin.owner());
  if (!is_pools_own && !waits_already && !find_run(config, request.id())) {
    if (std::string why = check_one_more_pin(config.retention(), config, pin.owner()); !why.empty()) return refuse(why);
  }
  if (earlier && earlier->replay().stage() == Replay::COMPUTING) {
    Replay& replay = *find_run(config, earlier->id())->mutable_replay();
    if (std::cmp_greater_equal(replay.awaited_pins_size(), kMaxWaitingForAReplay)) {
      return refuse("too many wait for that step already");
    }
    return wait_for_replay(inputs, replay, pin);
  }
  if (find_run(config, request.id())) return accept();

  // One that has failed, or whose pins have just ended, makes way for a new one.
  if (earlier) end_replay(config, *find_run(config, earlier->id()));
  if (is_pools_own && !has_place_for_pools_own(config)) return accept();  // It asks again soon.
  if (std::string why_not = check_quota(config, inputs, run->id(), pin.owner()); !why_not.empty())
    return refuse(why_not);
  make_way_for_a_replay(config, inputs);
  const std::optional<ReplayRoute> route = route_to(inputs, *run, step, Sources::any);
  // A refusal would cost a snapshot for good.
  if (!route && is_pools_own && route_to(after_waiting(inputs), *run, step, Sources::lasting)) return accept();
  if (!route) return refuse("the pool has no step of this run from which to recompute it");
  const RunId id = is_pools_own ? unused_run_id(config, inputs.clock_ms) : request.id();
  Replay& replay = *begin_replay(config, inputs, *route, id).mutable_replay();
  *replay.mutable_expected() = request.expected();
  return wait_for_replay(inputs, replay, pin);
}

bool waits_for_replay(const pb::ClusterConfig& config, const pb::Command& unpin) {
  return std::ranges::any_of(config.runs(), [&](const pb::Run& run) { return is_meant_by(run, unpin); });
}

void stop_waiting_for_replay(pb::ClusterConfig& config, const pb::Command& unpin) {
  for (pb::Run& run : *config.mutable_runs()) {
    if (!is_meant_by(run, unpin)) continue;
    const pb::Command::Unpin& release = unpin.unpin();
    erase_awaited_pins(*run.mutable_replay(), [&](const Replay::AwaitedPin& pin) {
      return pin.owner() == release.owner() &&
             (!release.has_step() || is_released_by(release, pin.through(), pin.asked_ms()));
    });
  }
}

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
    if (!is_wanted(config, run)) {
      end_replay(amend(), *find_run(amend(), run.id()));
    } else if (run.replay().stage() == Replay::COMPUTING && wants_steps(run, history_of(inputs.histories, run.id()))) {
      review_start(amend, inputs, run);
    }
  }
}

}  // namespace driftwell
