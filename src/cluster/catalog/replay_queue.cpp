#include "cluster/catalog/replay_queue.h"

#include <algorithm>

#include "cluster/catalog/holds.h"
#include "cluster/catalog/replays.h"

namespace driftwell {
namespace {

// A replay's messages and writes cost the run time too. With these shares it loses less than two thirds of its pace to
// lost steps, and less than a fifth to other replays (journal/decisions/runs-side-by-side.md).
constexpr double kShareOfLostSteps = 0.5, kShareOfRequests = 0.1, kShareOfRechecks = 0.04;
constexpr double kPartOfTheOldest = 0.2, kPartOfThoseThatGoOn = 0.04;
constexpr double kIdleShare = 0.2;  // Of a step, in which a server waits for others.

double share_for(ReplayPurpose purpose) {
  if (purpose == ReplayPurpose::lost_step) return kShareOfLostSteps;
  return purpose == ReplayPurpose::request ? kShareOfRequests : kShareOfRechecks;
}

// Whether the replay has yet to reach a step without which a run or a branch cannot go on.
bool holds_up_a_run(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& replay) {
  const pb::Run* holder = is_restoring(replay) ? find_run(config, replay.replay().restores()) : nullptr;
  return holder && std::ranges::any_of(replay.replay().lost_steps(), [&](uint64_t step) {
           return !has_reached(replay, histories, {step}) && is_awaited(config, histories, *holder, {step});
         });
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

// The replays that can work, the most urgent first: those that hold up a run, then those with a step that is in demand,
// and among equals the one that has the fewest steps to go.
std::vector<const pb::Run*> queue_of_replays(const pb::ClusterConfig& config, const Histories& histories) {
  const auto being_restored = steps_being_restored(config);
  const auto in_demand = steps_in_demand(config, histories, being_restored);
  std::map<std::tuple<bool, bool, uint64_t, size_t>, const pb::Run*> ranked;
  for (const pb::Run& run : config.runs()) {
    if (!run.has_replay() || !is_side_run(run) || !can_work(config, histories, run)) continue;
    if (waits_for_a_better_start(config, histories, run, being_restored)) continue;
    const auto& lost = run.replay().lost_steps();
    const auto wanted = std::ranges::find_if(lost, [&](uint64_t step) {
      return in_demand.contains({run.replay().restores(), {step}}) && !has_reached(run, histories, {step});
    });
    const uint64_t steps =
        wanted != lost.end() ? steps_to_reach(run, histories, {*wanted}) : steps_left(run, histories);
    const std::tuple rank(!holds_up_a_run(config, histories, run), wanted == lost.end(), steps, ranked.size());
    ranked[rank] = &run;
  }
  std::vector<const pb::Run*> queue;
  for (const auto& entry : ranked) queue.push_back(entry.second);
  return queue;
}

}  // namespace

ReplayPurpose purpose_of(const pb::Run& replay) {
  if (is_restoring(replay)) return ReplayPurpose::lost_step;
  return is_for_recheck(replay) ? ReplayPurpose::recheck : ReplayPurpose::request;
}

bool can_work(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  const History& history = history_of(histories, run.id());
  return wants_steps(run, history) && !is_being_branched(config, run.id()) &&
         !is_being_restored(config, run.id(), newest_or_first(run, history));
}

// The most urgent replay of each purpose advances, and so does the oldest, which newer ones could otherwise hold back
// for ever. A restoring replay that is overtaken goes on: it has to be finished anyway, each read of another lost step
// changes the order, and a new start costs several steps.
std::vector<ClaimOnCores> choose_replays(const pb::ClusterConfig& config, const Histories& histories,
                                         const std::set<RunId>& blocked, size_t spare_places) {
  std::map<ReplayPurpose, std::vector<const pb::Run*>> waiting;
  for (const pb::Run* replay : queue_of_replays(config, histories)) {
    if (!blocked.contains(replay->id())) waiting[purpose_of(*replay)].push_back(replay);
  }
  std::vector<ClaimOnCores> claims;
  for (const auto& [purpose, queue] : waiting) {
    const double share = share_for(purpose);
    const pb::Run* oldest =
        std::ranges::min(queue, {}, [](const pb::Run* run) { return run->replay().stage_began_ms(); });
    std::vector<const pb::Run*> going_on;
    for (const pb::Run* run : queue) {
      const bool is_overtaken = is_restoring(*run) && !run->has_suspended_at() && run != queue.front() && run != oldest;
      if (is_overtaken && going_on.size() < spare_places) going_on.push_back(run);
    }
    const double of_oldest = oldest == queue.front() ? 0 : share * kPartOfTheOldest;
    const double of_others = going_on.empty() ? 0 : share * kPartOfThoseThatGoOn;
    claims.push_back({queue.front(), share - of_oldest - of_others});
    if (oldest != queue.front()) claims.push_back({oldest, of_oldest});
    for (const pb::Run* run : going_on) claims.push_back({run, of_others / static_cast<double>(going_on.size()), true});
  }
  return claims;
}

double share_of_its_kind(const pb::Run& replay) { return share_for(purpose_of(replay)); }

double slowdown_beside_a_run(ReplayPurpose purpose) { return 1 / (kIdleShare + (1 - kIdleShare) * share_for(purpose)); }

}  // namespace driftwell
