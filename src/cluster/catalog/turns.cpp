#include "cluster/catalog/turns.h"

#include <algorithm>

#include "cluster/catalog/holds.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/run_order.h"
#include "cluster/catalog/runs.h"
#include "env/runtime.h"

namespace driftwell {
namespace {

bool can_work(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  const History& history = history_of(histories, run.id());
  return wants_steps(run, history) && !is_being_branched(config, run.id()) &&
         !is_being_restored(config, run.id(), newest_or_first(run, history));
}

// The run that would have the pool if there were no replays, or 0. `current` is the one that had it last.
RunId choose_ordinary_run(const pb::ClusterConfig& config, const Histories& histories, RunId current, bool blocked) {
  std::vector<RunId> queue;
  for (const pb::Run* run : runs_in_order(config)) {
    if (!run->has_replay() && can_work(config, histories, *run)) queue.push_back(run->id());
  }
  auto next = std::ranges::find(queue, current);
  // After a blocked run the search starts behind it, so that two blocked runs cannot keep a third waiting.
  if (next != queue.end() && blocked) ++next;
  return next != queue.end() ? *next : queue.empty() ? 0 : queue.front();
}

// Whether the replay has yet to reach a step without which a run or a branch cannot go on.
bool holds_up_a_run(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& replay) {
  const pb::Run* holder = is_restoring(replay) ? find_run(config, replay.replay().restores()) : nullptr;
  return holder && std::ranges::any_of(replay.replay().lost_steps(), [&](uint64_t step) {
           return !has_reached(replay, histories, {step}) && is_awaited(config, histories, *holder, {step});
         });
}

bool can_restore(const pb::ClusterConfig& config, const Histories& histories) {
  return std::ranges::any_of(config.runs(),
                             [&](const pb::Run& run) { return is_restoring(run) && can_work(config, histories, run); });
}

std::set<std::pair<RunId, Step>> steps_being_restored(const pb::ClusterConfig& config) {
  std::set<std::pair<RunId, Step>> steps;
  for (const pb::Run& run : config.runs()) {
    if (run.replay().stage() == pb::Replay::FAILED) continue;
    for (const uint64_t step : run.replay().lost_steps()) steps.emplace(run.replay().restores(), Step{step});
  }
  return steps;
}

// A replay does not compute a stretch that is being restored anyway. It starts again from the restored step.
bool waits_for_a_better_start(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run,
                              const std::set<std::pair<RunId, Step>>& being_restored) {
  const std::optional<Step> start = better_start(run, histories, being_restored);
  const pb::Run* restoring = start ? find_restoring_replay(config, run.replay().run(), *start) : nullptr;
  return restoring &&
         steps_to_reach(*restoring, histories, *start) <= steps_between({run.replay().from_step()}, *start);
}

// The one that can finish soonest, or 0. One that holds up a run comes first, and a blocked one last. Those that
// restore lost steps and those of clients have the turns alternately, since either kind could otherwise hold back the
// other for ever. For the same reason, the time that a replay still needs is measured against its age
// ("highest response ratio next"). Steps that are in demand are restored before the others.
RunId choose_replay(const pb::ClusterConfig& config, const Histories& histories, RunId blocked, uint64_t clock_ms) {
  const auto being_restored = steps_being_restored(config);
  const auto in_demand = steps_in_demand(config, histories, being_restored);
  std::optional<std::tuple<bool, bool, bool, bool, double, uint64_t, RunId>> best;
  for (const pb::Run& run : config.runs()) {
    if (!run.has_replay() || !can_work(config, histories, run)) continue;
    if (waits_for_a_better_start(config, histories, run, being_restored)) continue;
    const auto& lost = run.replay().lost_steps();
    const auto wanted = std::ranges::find_if(lost, [&](uint64_t step) {
      return in_demand.contains({run.replay().restores(), {step}}) && !has_reached(run, histories, {step});
    });
    const uint64_t steps =
        wanted != lost.end() ? steps_to_reach(run, histories, {*wanted}) : steps_left(run, histories);
    const bool has_had_its_turn = is_restoring(run) == config.turn().last_replay_restored();
    const uint64_t waited_ms = clock_ms - std::min(clock_ms, run.replay().stage_began_ms());
    const double need = seconds_for_steps(run, histories, steps) / static_cast<double>(waited_ms + 1);
    const std::tuple rank(run.id() == blocked, has_had_its_turn, !holds_up_a_run(config, histories, run),
                          wanted == lost.end(), need, steps, run.id());
    if (!best || rank < *best) best = rank;
  }
  return best ? std::get<6>(*best) : 0;
}

uint64_t age_ms(const pb::Turn& turn, uint64_t clock_ms) { return clock_ms - std::min(clock_ms, turn.began_ms()); }

constexpr uint64_t kLongestReplayTurnMs = std::chrono::milliseconds(kLongestReplayTurn).count();
// A short turn allows for steps that take longer than the median by this share.
constexpr double kStepTimeMargin = 0.15;

// How long a short turn may be, if it begins now. The run's own turn shows what it takes to change back to the run.
// That counts twice, since it varies.
uint64_t short_turn_ms(const pb::ClusterConfig& config, const Histories& histories, uint64_t clock_ms) {
  const History& history = history_of(histories, active_run(config).id());
  const uint64_t steps = history.end().value - std::min(history.end().value, config.turn().history_end());
  const double step_s = seconds_a_step(history);
  const pb::Commit* first = history.find({config.turn().history_end()});
  const double change_s =
      std::max({0.0, first ? first->interval_s() - step_s : 0,
                static_cast<double>(age_ms(config.turn(), clock_ms)) / 1000 - static_cast<double>(steps) * step_s});
  return static_cast<uint64_t>(1000 * std::max(0.0, seconds(kPauseForAShortTurn) - 2 * change_s));
}

// A replay that nobody has asked for must not make a gap that looks like a fault. But while a client's long replay
// makes such gaps anyway, lost steps get long turns too, or they would have only a small share of the time.
bool has_short_turns(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  if (!is_restoring(run)) return run.has_replay() && !is_asked_for(run);
  return std::ranges::none_of(config.runs(), [&](const pb::Run& other) {
    return is_asked_for(other) && other.replay().stage() == pb::Replay::COMPUTING &&
           seconds_left(other, histories) > seconds(kTimeToBeginAReplay);
  });
}

}  // namespace

bool is_short_turn(const pb::ClusterConfig& config, const Histories& histories) {
  return has_short_turns(config, histories, active_run(config)) &&
         choose_ordinary_run(config, histories, 0, false) != 0;
}

// Steps are planned ahead, so what counts is when the step would begin.
bool is_beyond_the_turn(const pb::ClusterConfig& config, const Histories& histories, Step step, uint64_t clock_ms) {
  const pb::Run& active = active_run(config);
  const History& history = history_of(histories, active.id());
  const Step next = newest_or_first(active, history) + 1;
  if (step.value <= config.turn().history_end() || step < next) return false;
  if (active.has_replay() ? !is_short_turn(config, histories) : !can_restore(config, histories)) return false;
  const double step_s = active.has_replay() ? seconds_for_steps(active, histories, 1) : seconds_a_step(history);
  const double begins_s = static_cast<double>(age_ms(config.turn(), clock_ms)) / 1000 +
                          step_s * static_cast<double>(step.value - next.value);
  // The run waits for the steps before this one, for this one and for its own. Each may take longer than the median.
  const double steps_to_wait_for = active.has_replay() ? static_cast<double>(step.value - next.value + 2) : 0;
  const double margin_s = kStepTimeMargin * step_s * steps_to_wait_for;
  return 1000 * (begins_s + margin_s) > static_cast<double>(config.turn().owed_ms());
}

RunId choose_run(const pb::ClusterConfig& config, const Histories& histories, bool blocked, uint64_t clock_ms) {
  const pb::Run& active = active_run(config);
  const pb::Turn& turn = config.turn();
  const RunId ordinary = turn.interrupted() != 0 ? choose_ordinary_run(config, histories, turn.interrupted(), false)
                                                 : choose_ordinary_run(config, histories, active.id(), blocked);
  const RunId replay = choose_replay(config, histories, blocked ? active.id() : 0, clock_ms);
  if (ordinary == 0 && replay == 0) return active.hidden() ? 0 : active.id();

  // A turn lasts for at least one step, however long it takes to change from one run to another.
  const bool can_go_on = can_work(config, histories, active) && !blocked;
  const bool has_stepped = history_of(histories, active.id()).end().value > turn.history_end();
  // Only the run that a replay has interrupted waits for its whole turn. Any other has not had its own turn yet, and
  // may be paused again before it gets one.
  const bool is_overtaken = ordinary != 0 && (turn.is_spare_time() || ordinary != turn.interrupted());
  // Lost steps keep most of their share while clients' replays have turns between theirs.
  const bool delays_restoring = replay != 0 && !is_restoring(active) && is_restoring(*find_run(config, replay));
  // In spare time, too, the pool's own replays let the most urgent one have the pool soon.
  const bool is_brief = ordinary == 0 && !is_asked_for(active);
  const uint64_t replays_length_ms = is_overtaken ? 0 : kLongestReplayTurnMs / (delays_restoring || is_brief ? 3 : 1);
  const uint64_t length_ms = active.has_replay() ? replays_length_ms : turn.owed_ms();
  const bool is_over = age_ms(turn, clock_ms) >= length_ms ||
                       is_beyond_the_turn(config, histories, history_of(histories, active.id()).end(), clock_ms);
  if (can_go_on && (!has_stepped || !is_over)) return active.id();
  if (ordinary == 0 || replay == 0) return ordinary != 0 ? ordinary : replay;
  const bool replay_had_the_pool = active.has_replay() || turn.interrupted() != 0;
  return replay_had_the_pool ? ordinary : replay;
}

void activate_run(pb::ClusterConfig& config, const Histories& histories, RunId id, uint64_t clock_ms) {
  const pb::Run& last = active_run(config);
  const pb::Run* next = find_run(config, id);
  pb::Turn turn;
  turn.set_began_ms(clock_ms);
  if (next) turn.set_history_end(newest_or_first(*next, history_of(histories, id)).value + 1);
  turn.set_last_replay_restored(config.turn().last_replay_restored());
  if (next && next->has_replay()) {
    turn.set_last_replay_restored(is_restoring(*next));
    turn.set_owed_ms(short_turn_ms(config, histories, clock_ms));
    turn.set_is_spare_time(choose_ordinary_run(config, histories, 0, false) == 0);
    turn.set_interrupted(last.hidden() ? config.turn().interrupted() : last.id());
  } else if (last.has_replay() || config.turn().interrupted() != 0) {
    // The limit is for a replay that had the pool to itself, because no other run had work.
    const uint64_t taken_ms = std::min(age_ms(config.turn(), clock_ms), 2 * kLongestReplayTurnMs);
    // Lost steps outrank the run, so what clients' replays take does not come out of their share alone.
    const double ratio = can_restore(config, histories) ? kRunTimePerRestoringTime : run_time_per_time_of(last);
    turn.set_owed_ms(static_cast<uint64_t>(ratio * static_cast<double>(taken_ms)));
  }
  *config.mutable_turn() = turn;

  for (pb::Run& run : *config.mutable_runs()) {
    if (run.id() == id) {
      run.clear_suspended_at();
    } else if (!run.has_suspended_at()) {
      run.set_suspended_at(history_of(histories, run.id()).end().value);
    }
  }
}

}  // namespace driftwell
