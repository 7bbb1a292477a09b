#include "cluster/catalog/replays.h"

#include <algorithm>

#include "cluster/catalog/holds.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr uint64_t kPaceSteps = 31;

}  // namespace

// The median of the last few, since one step may have waited through a fault.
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

uint32_t copies_for_clients(const pb::ClusterConfig& config, const pb::Run& holder) {
  const pb::Run* replayed = holder.has_replay() ? find_run(config, holder.replay().run()) : nullptr;
  return copies_of(replayed ? *replayed : holder);
}

bool is_awaited_by(const pb::Replay& replay, const std::string& owner) {
  return std::ranges::count(replay.awaited_pins(), owner, &pb::Replay::AwaitedPin::owner) > 0;
}

void erase_awaited_pins(pb::Replay& replay, const std::function<bool(const pb::Replay::AwaitedPin&)>& goes) {
  auto& pins = *replay.mutable_awaited_pins();
  pins.erase(std::remove_if(pins.begin(), pins.end(), goes), pins.end());
}

bool is_asked_for(const pb::Run& run) {
  const pb::Replay& replay = run.replay();
  if (is_for_recheck(run)) return true;
  return !is_for_readers(run) &&
         std::ranges::any_of(replay.awaited_pins(), [](const auto& pin) { return !pin.owner().empty(); });
}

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

std::vector<const pb::Run*> changes_of_grid(const pb::ClusterConfig& config, const pb::Run& replay,
                                            const pb::Run& holder, Step step) {
  if (step.value != holder.first_step() || replay.replay().restores() != holder.id()) return {};
  std::vector<const pb::Run*> branches = lineage_of(config, holder);
  const auto origin = std::ranges::find(branches, replay.replay().run(), &pb::Run::id);
  if (origin == branches.end()) return {};
  branches.erase(branches.begin(), origin + 1);
  std::erase_if(branches,
                [&](const pb::Run* run) { return !run->has_parent_tally() || run->first_step() != step.value; });
  return branches;
}

uint64_t steps_to_reach(const pb::Run& replay, const Histories& histories, Step step) {
  const Step target = step_in_replay(replay, step);
  return target.value - std::min(target, newest_or_first(replay, history_of(histories, replay.id()))).value;
}

bool has_reached(const pb::Run& replay, const Histories& histories, Step step) {
  return step_in_replay(replay, step) < history_of(histories, replay.id()).end();
}

const pb::Tally* expected_tally(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& replay,
                                Step step) {
  const pb::Run* holder = find_run(config, replay.replay().restores());
  if (!holder) return nullptr;
  const std::vector<const pb::Run*> changes = changes_of_grid(config, replay, *holder, step);
  return changes.empty() ? tally_of(*holder, history_of(histories, holder->id()), step) : &changes[0]->parent_tally();
}

bool has_recomputed(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& replay, Step step) {
  const pb::Commit* reached = history_of(histories, replay.id()).find(step_in_replay(replay, step));
  const pb::Tally* expected = reached ? expected_tally(config, histories, replay, step) : nullptr;
  return expected && replay.replay().stage() != pb::Replay::FAILED &&
         from_wire(reached->tally()).state == from_wire(*expected).state;
}

const pb::Run* find_replay(const pb::ClusterConfig& config, RunId run, Step step) {
  const auto found = std::ranges::find_if(config.runs(), [&](const pb::Run& other) {
    return other.has_replay() && !is_restoring(other) && !is_for_recheck(other) && other.replay().run() == run &&
           other.last_step() == step.value;
  });
  return found == config.runs().end() ? nullptr : &*found;
}

const pb::Run* find_stretch(const pb::ClusterConfig& config, RunId run, Step step) {
  const auto found = std::find_if(config.runs().rbegin(), config.runs().rend(), [&](const pb::Run& other) {
    const pb::Replay& replay = other.replay();
    return replay.has_first_frame() && replay.run() == run && replay.stage() != pb::Replay::FAILED &&
           step.value >= std::min(replay.first_frame(), other.last_step()) &&
           step.value <= std::max(replay.first_frame(), other.last_step());
  });
  return found == config.runs().rend() ? nullptr : &*found;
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
  return seconds_for_steps(replay, histories, steps_left(replay, histories));
}

double seconds_for_steps(const pb::Run& replay, const Histories& histories, uint64_t steps) {
  return static_cast<double>(steps) * seconds_a_step(history_of(histories, replay.replay().run()));
}

bool is_worth_starting_again(const pb::Run& replay, const Histories& histories, uint64_t length) {
  const uint64_t left = steps_left(replay, histories);
  return 2 * length < left && !replay.replay().has_first_frame() &&
         std::chrono::duration<double>(seconds_for_steps(replay, histories, left - length)) >= kTimeToBeginAReplay;
}

std::optional<Step> better_start(const pb::Run& replay, const Histories& histories,
                                 const std::set<std::pair<RunId, Step>>& lost) {
  if (!replay.has_replay() || is_restoring(replay) || replay.replay().stage() != pb::Replay::COMPUTING) return {};
  if (is_for_recheck(replay)) return {};
  const RunId run = replay.replay().run();
  const Step from{replay.replay().from_step()};
  const Step to{replay.last_step()};
  const auto first = lost.lower_bound({run, std::min(from, to)});
  const auto end = lost.upper_bound({run, std::max(from, to)});
  if (first == end) return {};
  const Step last = (from < to ? std::prev(end) : first)->second;
  return is_worth_starting_again(replay, histories, steps_between(last, to)) ? std::optional(last) : std::nullopt;
}

std::set<std::pair<RunId, Step>> steps_in_demand(const pb::ClusterConfig& config, const Histories& histories,
                                                 const std::set<std::pair<RunId, Step>>& lost) {
  std::set<std::pair<RunId, Step>> wanted;
  if (lost.empty()) return wanted;
  for (const pb::Hold& hold : config.retention().holds()) {
    const std::pair step(hold.run(), Step{hold.first()});
    const bool is_a_wish = is_requested(hold) || hold.reason() == pb::Hold::BRANCH;
    if (is_a_wish && lost.contains(step)) wanted.insert(step);
  }
  for (const pb::Run& run : config.runs()) {
    if (const auto step = better_start(run, histories, lost)) wanted.emplace(run.replay().run(), *step);
  }
  return wanted;
}

bool is_awaited(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run, Step step) {
  const History& history = history_of(histories, run.id());
  if (step == newest_or_first(run, history) && wants_steps(run, history)) return true;
  return std::ranges::any_of(config.retention().holds(), [&](const pb::Hold& hold) {
    return hold.run() == run.id() && hold.first() == step.value && waiting_branch(config, hold);
  });
}

}  // namespace driftwell
