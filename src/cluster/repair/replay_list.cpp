#include "cluster/repair/replay_list.h"

#include <algorithm>
#include <random>

#include "cluster/catalog/replay_queue.h"
#include "cluster/catalog/replays.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;
using Replay = pb::Replay;

}  // namespace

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
  replay.set_share(share_of_its_kind(replay));

  if (const pb::Run* source = route.stored_in) {
    *replay.mutable_initial() = history_of(inputs.histories, source->id()).find(route.from)->tally();
    Hold& hold = *config.mutable_retention()->add_holds();
    hold = hold_on_step(Hold::BRANCH, source->id(), route.from, copies_of(*source));
    hold.set_branch(replay.id());
  } else {
    replay.set_model(run.model());
  }
  open_slots(config, replay);
  return *config.add_runs() = std::move(replay);
}

void end_replay(pb::ClusterConfig& config, pb::Run& replay) {
  replay.clear_replay();
  erase_holds(*config.mutable_retention(), [&](const Hold& hold) {
    return hold.branch() == replay.id() || (hold.run() == replay.id() && hold.reason() == Hold::RESTORING);
  });
  auto& alerts = *config.mutable_alerts();
  const auto is_about_it = [&](const pb::Alert& alert) { return alert.run() == replay.id(); };
  alerts.erase(std::remove_if(alerts.begin(), alerts.end(), is_about_it), alerts.end());
}

bool is_wanted(const pb::ClusterConfig& config, RunId id, Step step) {
  const pb::Run* run = find_run(config, id);
  if (!run) return false;
  const std::map<RunId, Step> ends = is_deleted(*run) ? shared_ends(config) : std::map<RunId, Step>();
  return !is_deleted(*run) || (ends.contains(id) && step <= ends.at(id)) || is_held(config, id, step);
}

void keep_no_copy_of_start(pb::ClusterConfig& config, const pb::Run& replay) {
  slots_of(*config.mutable_retention(), replay).set_lacks_first_step(true);
}

void make_replay_of_owed_step(pb::ClusterConfig& config, pb::Run& replay, const std::string& owed_to) {
  replay.mutable_replay()->set_owed_to(owed_to);
  keep_no_copy_of_start(config, replay);
}

pb::Run& begin_plain_replay(pb::ClusterConfig& config, const RetentionInputs& inputs, const ReplayRoute& route) {
  return begin_replay(config, inputs, route, unused_run_id(config, inputs.clock_ms));
}

bool waits_for_memory(const RetentionInputs& inputs, const pb::Run& replayed) {
  return inputs.lacks_memory_for && inputs.lacks_memory_for(particles_of(inputs.config, inputs.histories, replayed));
}

bool may_begin_restoring(const RetentionInputs& inputs, const pb::Run& replayed, int most) {
  const pb::ClusterConfig& config = inputs.config;
  const bool waits = waits_for_memory(inputs, replayed);
  const auto is_under_way = [&](const pb::Run& run) {
    return is_restoring(run) && run.replay().stage() != Replay::FAILED && waits_for_memory(inputs, run) == waits;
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

}  // namespace driftwell
