#include "cluster/state/replays.h"

#include <algorithm>

#include "cluster/state/holds.h"

namespace driftwell {
namespace {

constexpr uint64_t kPaceSteps = 31;

// The median of the last few, since one step may have waited through a fault or through another run's turn.
double seconds_a_step(const History& history) {
  if (history.empty()) return 0;
  const uint64_t newest = history.newest().step();
  std::vector<double> intervals;
  for (const pb::Commit* commit : history.since({newest - std::min(newest, kPaceSteps - 1)})) {
    if (commit->interval_s() > 0) intervals.push_back(commit->interval_s());
  }
  std::ranges::sort(intervals);
  return intervals.empty() ? 0 : intervals[(intervals.size() - 1) / 2];
}

}  // namespace

const pb::Run* find_restoring_replay(const pb::ClusterConfig& config, RunId holder, Step step) {
  const auto found = std::ranges::find_if(config.runs(), [&](const pb::Run& other) {
    return other.replay().restores() == holder && std::ranges::count(other.replay().lost_steps(), step.value) > 0;
  });
  return found == config.runs().end() ? nullptr : &*found;
}

// Other failures, such as that of a replay which takes too long, say nothing about the step.
bool is_refuted(const pb::ClusterConfig& config, const pb::Run& run, Step newest) {
  const auto says = [](const pb::Run& failed, std::string_view words) {
    return failed.state() == pb::Run::FAILED && failed.failure().find(words) != std::string::npos;
  };
  const pb::Run* replay = find_restoring_replay(config, run.id(), newest);
  return says(run, "but was committed with") ||
         (replay && (says(*replay, "but the run recorded") || says(*replay, "would leave the grid") ||
                     says(*replay, "is not finite")));
}

bool is_being_restored(const pb::ClusterConfig& config, RunId holder, Step step) {
  const pb::Run* replay = find_restoring_replay(config, holder, step);
  return replay != nullptr && replay->replay().stage() != pb::Replay::FAILED;
}

bool restores_across_grids(const pb::Run& replay, const pb::Run& holder, Step step) {
  return holder.has_parent_tally() && step.value == holder.first_step() && replay.replay().restores() == holder.id() &&
         replay.replay().run() != holder.id();
}

const pb::Run* find_replay(const pb::ClusterConfig& config, RunId run, Step step) {
  const auto found = std::ranges::find_if(config.runs(), [&](const pb::Run& other) {
    return other.has_replay() && !is_restoring(other) && other.replay().run() == run && other.last_step() == step.value;
  });
  return found == config.runs().end() ? nullptr : &*found;
}

const pb::Run& run_storing(const pb::ClusterConfig& config, const pb::Run& run, Step step) {
  const pb::Run* replay = find_replay(config, run.id(), step);
  const bool is_finished = replay && replay->replay().stage() == pb::Replay::FINISHED;
  return is_finished && is_held(config, replay->id(), step) ? *replay : run;
}

std::vector<const pb::Run*> branches_with_copies(const pb::ClusterConfig& config, const pb::Run& run) {
  std::vector<const pb::Run*> branches;
  for (const pb::Run& other : config.runs()) {
    // A branch on another grid has rounded its particles anew.
    const pb::Run* parent = other.has_parent_tally() ? nullptr : find_run(config, other.parent());
    if (!parent || other.first_step() < run.first_step()) continue;
    if (run_with_step(config, *parent, {other.first_step()}).id() == run.id()) branches.push_back(&other);
  }
  return branches;
}

std::vector<Step> replayed_steps(const pb::ClusterConfig& config, RunId run) {
  std::vector<Step> steps;
  for (const pb::Run& other : config.runs()) {
    const pb::Replay& replay = other.replay();
    if (!is_restoring(other) && replay.run() == run && replay.stage() == pb::Replay::FINISHED) {
      steps.push_back({other.last_step()});
    }
  }
  return steps;
}

uint64_t steps_left(const pb::Run& replay, const Histories& histories) {
  const Step newest = newest_or_first(replay, history_of(histories, replay.id()));
  return replay.last_step() - std::min(replay.last_step(), newest.value);
}

double seconds_left(const pb::Run& replay, const Histories& histories) {
  const uint64_t left = steps_left(replay, histories);
  const bool has_own_pace = steps_to_replay(replay) - left >= kPaceSteps;
  const History& history = history_of(histories, has_own_pace ? replay.id() : replay.replay().run());
  return static_cast<double>(left) * seconds_a_step(history);
}

double run_time_per_time_of(const pb::Run& replay) {
  return is_restoring(replay) ? kRunTimePerRestoringTime : kRunTimePerReplayTime;
}

}  // namespace driftwell
