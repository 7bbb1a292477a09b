#include "cluster/retention/floor.h"

#include <algorithm>
#include <unordered_map>

#include "cluster/catalog/holds.h"
#include "cluster/catalog/runs.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using Checkpoints = google::protobuf::RepeatedPtrField<pb::Floor::Checkpoint>;

static_assert(Floor::kShortShare <= kTightShare, "a store must obey when the leader has it drop spare copies");

constexpr uint64_t kCheckpointsInAnHour = 6;
constexpr uint64_t kCheckpointsInADay = 24 * kCheckpointsInAnHour;
// There are two or three while the pool's clock keeps time. A leader can make it race.
constexpr int kMaxCheckpointsOfAKind = 4;

// All servers must choose the same checkpoints, since each has only some of the slices. So they take the first of each
// period by the pool's clock. But only a server's own clock says when it may let one go.
bool review(Checkpoints& checkpoints, std::optional<Step> completed, uint64_t period_ms, uint64_t pool_clock_ms,
            uint64_t own_clock_ms) {
  const int before = checkpoints.size();
  while (checkpoints.size() > 1 && own_clock_ms - checkpoints[1].noted_ms() > period_ms) {
    checkpoints.erase(checkpoints.begin());
  }
  const uint64_t period = pool_clock_ms / period_ms;
  const bool is_first_of_period = checkpoints.empty() || checkpoints.rbegin()->period() != period;
  if (!completed || !is_first_of_period || checkpoints.size() >= kMaxCheckpointsOfAKind) {
    return checkpoints.size() != before;
  }
  pb::Floor::Checkpoint& added = *checkpoints.Add();
  added.set_step(completed->value);
  added.set_period(period);
  added.set_noted_ms(own_clock_ms);
  return true;
}

uint64_t most_kept_steps(const pb::Run& run, const History& history) {
  if (run.keep_bytes() == 0) return kMaxKeptSteps;
  const pb::Commit* first = history.find({run.first_step()});
  const uint64_t particles = std::max<uint64_t>(first ? first->tally().count() : 0, 1);
  return std::min(run.keep_bytes() / particles / kPackedBytesPerParticle / copies_of(run), kMaxKeptSteps);
}

bool is_old(const History& history, const pb::ClusterConfig& config, const pb::Run& run) {
  constexpr uint64_t kRunsWithCosts = 100;  // Of those that rest. The costs take most of a commit's memory.
  return run.number() != 0 && run.number() + kRunsWithCosts <= config.runs_submitted() && run.has_suspended_at() &&
         !wants_steps(run, history);
}

}  // namespace

bool note_checkpoints(pb::Floor& floor, const pb::ClusterConfig& committed, const Histories& histories,
                      Duration checkpoint_every) {
  const std::map<RunId, Step> ends = ends_of_use(committed);
  auto& runs = *floor.mutable_runs();
  const size_t before = runs.size();
  for (auto entry = runs.begin(); entry != runs.end();) {
    entry = ends.contains(entry->first) ? std::next(entry) : runs.erase(entry);
  }
  bool has_changed = runs.size() != before;

  const uint64_t every_ms = std::max<int64_t>(checkpoint_every / std::chrono::milliseconds(1), 1);
  std::unordered_map<RunId, std::optional<Step>> newest;
  for (const pb::Hold& hold : wanted(committed)) {
    if (hold.complete()) newest[hold.run()] = std::max(newest[hold.run()], std::optional(Step{hold.first()}));
  }
  const uint64_t pool_clock_ms = committed.retention().clock_ms();
  for (const auto& [id, end] : ends) {
    std::optional<Step> completed = newest[id];
    const bool is_new = completed && history_of(histories, id).find(*completed) &&
                        (!runs.contains(id) || completed->value > runs[id].newest());
    if (!is_new && !runs.contains(id)) continue;
    pb::Floor::OfRun& of_run = runs[id];
    is_new ? of_run.set_newest(completed->value) : completed.reset();
    has_changed |= is_new;
    has_changed |=
        review(*of_run.mutable_hourly(), completed, kCheckpointsInAnHour * every_ms, pool_clock_ms, floor.clock_ms());
    has_changed |=
        review(*of_run.mutable_daily(), completed, kCheckpointsInADay * every_ms, pool_clock_ms, floor.clock_ms());
  }
  return has_changed;
}

std::set<Step> floor_checkpoints(const pb::Floor& floor, RunId run) {
  const auto found = floor.runs().find(run);
  if (found == floor.runs().end()) return {};
  std::set<Step> steps{{found->second.newest()}};
  for (const pb::Floor::Checkpoint& checkpoint : found->second.hourly()) steps.insert({checkpoint.step()});
  for (const pb::Floor::Checkpoint& checkpoint : found->second.daily()) steps.insert({checkpoint.step()});
  return steps;
}

std::map<RunId, Step> fixed_ends(const pb::Floor& floor, const pb::ClusterConfig& config) {
  std::map<RunId, Step> fixed;
  for (const auto& [id, end] : ends_of_use(config)) {
    if (floor.runs().contains(id)) fixed[id] = std::min(end, Step{floor.runs().at(id).newest() + 1});
  }
  for (const pb::Run& run : config.runs()) {
    if (is_recoverable(run) && fixed.contains(run.id())) fixed[run.id()] = {floor.runs().at(run.id()).newest() + 1};
  }
  return fixed;
}

void add_floors(Retention& retention, const pb::Floor& floor, const pb::ClusterConfig& committed,
                const Histories& histories) {
  for (const auto& [id, end] : ends_of_use(committed)) {
    const pb::Run* run = find_run(committed, id);
    if (!run || end <= Step{run->first_step()}) continue;
    Floor& of_run = retention.runs[id].floor;
    of_run.first = Step{run->first_step()};
    of_run.first_is_irreplaceable = run->model().empty();
    if (run->keep_every() > 0) of_run.kept = {*of_run.first, end - 1, run->keep_every()};
    of_run.max_kept = most_kept_steps(*run, history_of(histories, id));
    std::set<Step> checkpoints = floor_checkpoints(floor, id);
    if (!checkpoints.empty() && !run->hidden()) of_run.newest_checkpoint = *checkpoints.rbegin();
    of_run.older_checkpoints = {checkpoints.begin(), checkpoints.lower_bound(end)};
  }
}

History::StepFilter steps_that_may_be_stored(const pb::ClusterConfig& config, RunId run, std::set<Step> checkpoints) {
  const pb::Run* listed = find_run(config, run);
  const std::vector<StepRange> schedules = listed ? schedules_of(*listed) : std::vector<StepRange>();
  // A replaced run has no holds, but may be brought back with all of its kept steps, and with those of its ancestors.
  const uint64_t most = listed && is_deleted(*listed) ? kMaxKeptSteps : kKeptStepsOfAFloor;
  // This depends on the step's place in its schedule and not on the run's length, which a hostile leader can invent.
  const auto may_be_kept = [schedules, most](uint64_t step) {
    return std::ranges::any_of(schedules, [&](const StepRange& schedule) {
      if (!schedule.contains({step})) return false;
      const uint64_t place = (step - schedule.first.value) / schedule.stride;
      return step / schedule.stride % std::bit_ceil(place / (2 * most) + 1) == 0;
    });
  };
  const Wanted listed_holds = wanted(config, run);
  std::vector<StepRange> held = evicted_steps(config.retention(), run);
  for (const pb::Hold& hold : listed_holds) held.push_back(range_of(hold));
  return [may_be_kept, held = std::move(held), checkpoints = std::move(checkpoints)](uint64_t step) {
    return std::ranges::any_of(held, [&](const StepRange& range) { return range.contains({step}); }) ||
           checkpoints.contains({step}) || may_be_kept(step);
  };
}

bool may_need_thinning(const History& history, const pb::ClusterConfig& config, const pb::Run& run) {
  return !history.empty() && (history.newest().has_costs() || !is_old(history, config, run));
}

void thin_history(History& history, const pb::ClusterConfig& config, RunId run, const std::set<Step>& checkpoints) {
  const pb::Run* listed = find_run(config, run);
  history.thin(steps_that_may_be_stored(config, run, checkpoints), !listed || !is_old(history, config, *listed));
}

}  // namespace driftwell
