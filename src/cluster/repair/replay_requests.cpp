#include "cluster/repair/replay_requests.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/replay_queue.h"
#include "cluster/consensus/replies.h"
#include "cluster/repair/lost_steps.h"
#include "cluster/repair/repair_plan.h"
#include "cluster/repair/replay_source.h"
#include "cluster/repair/store_worker.h"
#include "cluster/retention/pins.h"
#include "cluster/retention/room.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;
using Replay = pb::Replay;

constexpr const char* kNoRoom = "the pool's disks have no room for a replay";

RetentionInputs with_unreadable(RetentionInputs inputs, RunId run, const std::set<Step>& steps) {
  std::set<RunStep> all = inputs.unreadable ? *inputs.unreadable : std::set<RunStep>{};
  for (const Step step : steps) all.insert({run, step});
  inputs.unreadable = std::make_shared<const std::set<RunStep>>(std::move(all));
  return inputs;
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
                        const std::string& owner, uint64_t kept_changes) {
  // The pool's own replays are for the operator's snapshots, which rank above pins. They have places of their own.
  if (owner.empty()) return inputs.disks.crowded ? kNoRoom : "";
  const PoolRoom room(config.retention(), inputs);
  const auto log_bytes = [&](RunId run, uint64_t changes) {
    return static_cast<double>(changes) * kStepsOfRoomToAdvance / kChangesInALog * room.step_bytes(run);
  };
  double pinned_bytes = room.taken_by_pins() + room.step_bytes(replayed) + log_bytes(replayed, kept_changes);
  int in_pool = 0;
  int owned = 0;
  int awaited = 0;
  for (const pb::Run& run : config.runs()) {
    if (!run.has_replay() || is_restoring(run)) continue;
    const auto is_its_pin = [&](const Hold& hold) { return hold.run() == run.id() && hold.owner() == owner; };
    const bool waits = is_awaited_by(run.replay(), owner);
    in_pool += released_until_ms(config, run) ? 0 : 1;
    // It stores the step from which it starts, and will pin the one that it reaches.
    if (run.replay().stage() == Replay::COMPUTING) pinned_bytes += 2 * room.step_bytes(run.replay().run());
    if (run.replay().has_first_frame()) {
      pinned_bytes += log_bytes(run.replay().run(), steps_between({run.replay().first_frame()}, {run.last_step()}));
    }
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
  return pinned_bytes <= room.for_pins(replayed) ? "" : kNoRoom;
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
    if (route && !may_begin_restoring(known, *route->run, kMaxRestoringReplays))
      why_not = "too many lost steps are being restored";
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
    const double wait_s = seconds(kWaitForSource) +
                          2 * slowdown_beside_a_run(ReplayPurpose::lost_step) * step_s * static_cast<double>(steps);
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
  constexpr double kShortS = 15;
  const double step_s = history_of(inputs.histories, route.run->id()).typical_step_s();
  const bool is_short = step_s * static_cast<double>(route.length()) <= kShortS;
  return static_cast<double>(std::ranges::count_if(inputs.config.runs(), [&](const pb::Run& other) {
    const Replay& replay = other.replay();
    if (replay.owed_to().empty() || replay.stage() == Replay::FAILED) return false;
    if (replay.stage() == Replay::COMPUTING) return !is_short || seconds_left(other, inputs.histories) <= kShortS;
    return inputs.clock_ms < replay.stage_began_ms() + milliseconds_in(kRecomputedStepStays);
  }));
}

// Whether the step is wanted for a pin that would be granted. That ranks above visitors, and does not queue with them.
bool is_for_a_pin(const RetentionInputs& inputs, const PoolRoom& room, RunId run, const pb::Command::Pin& pin) {
  if (pin.owner().empty() || !check_one_more_pin(inputs.config.retention(), inputs.config, pin.owner()).empty()) {
    return false;
  }
  const auto is_under_way = [](const pb::Run& other) {
    return !other.replay().owed_to().empty() && other.replay().stage() == Replay::COMPUTING;
  };
  const auto replays = static_cast<double>(std::ranges::count_if(inputs.config.runs(), is_under_way));
  return room.taken_by_pins() + (replays + 1) * room.step_bytes(run) <= room.for_pins(run);
}

// The sender repeats this for as long as its client waits, and each time the step stays owed for longer.
pb::Reply recompute_owed_step(pb::ClusterConfig& config, const RetentionInputs& inputs, const pb::Run& run,
                              const pb::Command& command) {
  if (const auto reply = wait_for_owed_step(*config.mutable_retention(), inputs, command)) return *reply;
  const pb::Command::ReplayStep& request = command.replay();
  const Step step{request.pin().step()};
  if (const pb::Run* earlier = find_replay(config, run.id(), step))
    end_replay(config, *find_run(config, earlier->id()));
  const std::optional<ReplayRoute> route = route_to(inputs, run, step, Sources::any);
  if (!route) return refuse("the pool has no step of this run from which to recompute it");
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

std::optional<pb::Reply> wait_for_owed_step(pb::Retention& retention, const RetentionInputs& inputs,
                                            const pb::Command& command) {
  const pb::ClusterConfig& config = inputs.config;
  const pb::Command::Pin& pin = command.replay().pin();
  const Step step{pin.step()};
  const pb::Run* run = find_run(config, command.run());
  if (!pin.may_be_owed() || !is_wanted(config, command.run(), step) || run->has_replay()) return std::nullopt;
  if (std::chrono::seconds(pin.seconds()) > kLongestPin) return std::nullopt;
  if (is_held(config, run_storing(config, *run, step).id(), step)) return accept();
  if (!is_owed(retention, run->id(), step)) return refuse("it is no longer owed");
  const pb::Run* earlier = find_replay(config, run->id(), step);
  if (earlier && earlier->replay().stage() == Replay::FAILED) return refuse("its replay failed: " + earlier->failure());
  if (std::string why = owe_step(retention, inputs, run->id(), pin); !why.empty()) return refuse(why);
  if (earlier && earlier->replay().stage() == Replay::COMPUTING) return accept();

  const std::optional<ReplayRoute> route = route_to(inputs, *run, step, Sources::any);
  if (!route) return refuse("the pool has no step of this run from which to recompute it");
  const PoolRoom room(retention, inputs);
  if (!room.has_room_for_owed_step(run->id())) return refuse("the pool's disks have no room to recompute it");
  const double others = count_replays_ahead(inputs, *route);
  const bool must_queue = others > 0 && (others + 1) * kStepsOfRoomForAReplay > room.free_slots(run->id()) &&
                          !is_for_a_pin(inputs, room, run->id(), pin);
  if (must_queue || std::ranges::count_if(config.runs(), &pb::Run::has_replay) >= kMaxReplays + kMaxReplays / 2) {
    return refuse("other steps are recomputed first");
  }
  return std::nullopt;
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
  if (pin.may_be_owed()) return recompute_owed_step(config, inputs, *run, command);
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
  const uint64_t kept_changes = request.has_first_frame() ? steps_between({request.first_frame()}, step) : 0;
  if (std::string why_not = check_quota(config, inputs, run->id(), pin.owner(), kept_changes); !why_not.empty())
    return refuse(why_not);
  make_way_for_a_replay(config, inputs);
  const std::optional<ReplayRoute> route = kept_changes > 0 ? route_past(inputs, *run, {request.first_frame()}, step)
                                                            : route_to(inputs, *run, step, Sources::any);
  // A refusal would cost a snapshot for good.
  if (!route && is_pools_own && route_to(after_waiting(inputs), *run, step, Sources::lasting)) return accept();
  if (!route) return refuse("the pool has no step of this run from which to recompute it");
  const RunId id = is_pools_own ? unused_run_id(config, inputs.clock_ms) : request.id();
  Replay& replay = *begin_replay(config, inputs, *route, id).mutable_replay();
  *replay.mutable_expected() = request.expected();
  if (kept_changes > 0) replay.set_first_frame(request.first_frame());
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

}  // namespace driftwell
