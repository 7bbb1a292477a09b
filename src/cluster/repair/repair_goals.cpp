#include "cluster/repair/repair_goals.h"

#include <algorithm>

#include "cluster/catalog/replays.h"
#include "cluster/repair/store_worker.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// All of a large run's. A small run may have many more, which are only recomputed if they are lost.
constexpr uint64_t kMaxVisitedStepsToRepair = kMaxPinsOfALargeRun;

}  // namespace

std::map<RunStep, WantedStep> steps_to_repair(const RetentionInputs& inputs, const RepairCircumstances& epoch) {
  const pb::ClusterConfig& config = inputs.config;
  std::map<RunStep, WantedStep> wanted;
  const Wanted holds = driftwell::wanted(config);
  std::map<RunId, Step> oldest_recent;
  for (const Hold& hold : holds) {
    if (hold.reason() == Hold::RECENT && !oldest_recent.emplace(hold.run(), Step{hold.first()}).second)
      oldest_recent[hold.run()] = oldest_recent_step(config, hold.run());
  }
  const auto want = [&](const pb::Run& run, Step step, const Hold& hold, uint32_t copies) {
    const pb::Commit* commit = history_of(inputs.histories, run.id()).find(step);
    const pb::Run* first_of = hold.reason() == Hold::BRANCH ? find_run(config, hold.branch()) : &run;
    if (!commit && !(first_of && first_of->has_initial() && first_of->first_step() == step.value)) return;
    const pb::Tally& tally = commit ? commit->tally() : first_of->initial();
    // Nothing brings back the first step of a run that has failed to start, so the status must not wait for it.
    const bool is_given_up = !commit && run.state() == pb::Run::FAILED;
    const Rank rank = is_given_up ? Rank::served : rank_of(hold);
    const WantedStep fresh{copies, tally.count(), from_wire(tally).state, rank, true};
    WantedStep& entry = wanted.try_emplace({run.id(), step}, fresh).first->second;
    entry.copies = std::max(entry.copies, copies);
    entry.rank = std::min(entry.rank, rank);
    entry.is_promised |= is_promised(config, history_of(inputs.histories, run.id()), run, hold);
    entry.needs_checked_copies |= is_checkpoint(hold) && !hold.complete();
    entry.is_awaited |= entry.needs_checked_copies || awaits_confirmation(hold) || hold.reason() == Hold::BRANCH ||
                        hold.reason() == Hold::RESTORING;
    // The epoch's plans count on every copy of the step from which it starts, and of those that it is recomputing.
    const RunProgress progress = inputs.of(run);
    const bool is_in_use =
        (run.id() == epoch.run || is_side_run(run)) && (step == (is_side_run(run) ? progress.start : epoch.start) ||
                                                        step >= progress.recovery_step.value_or(Step{UINT64_MAX}));
    const bool is_irreplaceable = step.value == run.first_step() && run.model().empty();  // No store would drop it.
    entry.may_drop_spares = step < oldest_recent[run.id()] && !is_in_use && !is_irreplaceable && entry.copies > 1;
    // Epochs that full disks have cut short leave several versions of the newest step, and an epoch without a start
    // may be waiting for their room.
    entry.needs_only_one_version = run.id() == epoch.run && !epoch.start && step.value > run.first_step() &&
                                   step + 1 == history_of(inputs.histories, run.id()).end();
    if (hold.reason() == Hold::BRANCH && first_of) entry.branches.push_back({hold.branch(), {first_of->first_step()}});
  };

  // A brief pin is charged to a token when a visitor stays on its step. Others would expire before they are copied.
  uint64_t visited = 0;
  std::map<std::string, uint64_t> visited_by;
  const auto is_visited = [&](const Hold& hold) {
    return !hold.charged_to().empty() &&
           ++visited_by[hold.charged_to()] <= kMaxVisitedStepsToRepair / kBriefPinsPerTokensShare &&
           ++visited <= kMaxVisitedStepsToRepair;
  };
  for (const Hold& hold : holds) {
    const pb::Run* run = find_run(config, hold.run());
    if (!run) continue;
    const History& history = history_of(inputs.histories, run->id());
    if (hold.reason() == Hold::RECENT) {
      const bool is_stepping = is_side_run(*run) ? inputs.of(*run).start.has_value() : epoch.is_stepping;
      const bool at_rest = run->has_suspended_at() || !is_stepping;
      if (at_rest && !hold.has_expires_ms()) want(*run, newest_or_first(*run, history), hold, copies_of(*run));
    } else if (is_brief(hold) && !epoch.is_anyone_leaving && !is_visited(hold)) {
      if (!hold.charged_to().empty()) want(*run, {hold.first()}, hold, 1);
    } else if (hold.reason() == Hold::TRUSTED && hold.copies() == 0) {
      // An older checkpoint that a revocation holds. It may have been gone before, so it stands in nobody's way.
      want(*run, {hold.first()}, hold_on_step(Hold::UNPINNED, run->id(), {}, 0), copies_of(*run));
    } else if (hold.copies() > 0) {
      const Step end = hold.stride() > 0 ? history.end() : Step{hold.first() + 1};
      for (const Step step : steps_of(hold, end)) want(*run, step, hold, hold.copies());
    }
  }
  for (const pb::Run& replay : config.runs()) {
    const pb::Run* holder = find_run(config, replay.replay().restores());
    if (!holder) continue;
    for (const uint64_t number : replay.replay().lost_steps()) {
      const Step step{number};
      want(*holder, step, hold_on_step(Hold::RESTORING, holder->id(), step, 0), copies_of(*holder));
      const auto result = wanted.find({replay.id(), step_in_replay(replay, step)});
      const bool is_checked = has_recomputed(config, inputs.histories, replay, step);
      if (is_checked && result != wanted.end()) result->second.branches.push_back({holder->id(), step});
    }
  }
  return wanted;
}

}  // namespace driftwell
