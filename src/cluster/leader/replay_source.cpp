#include "cluster/leader/replay_source.h"

#include <algorithm>

#include "cluster/state/storage_params.h"

namespace driftwell {
namespace {

// The steps from which a replay can start, each with the run that stores it, or with null if the model makes it.
using StoredSteps = std::map<Step, const pb::Run*>;

StoredSteps find_sources(const RetentionInputs& inputs, const pb::Run& run, Sources sources) {
  const pb::ClusterConfig& config = inputs.config;
  StoredSteps found;
  const auto consider = [&](const pb::Run& holder, Step step) {
    const bool can_be_read = is_held(config, holder.id(), step) && !is_unreadable(inputs, holder.id(), step) &&
                             history_of(inputs.histories, holder.id()).find(step) != nullptr;
    if (can_be_read) found.try_emplace(step, &holder);
  };
  // A model makes step 0 again even if it is stored, since the stored one may be lost without anyone knowing yet.
  if (!run.model().empty()) found[Step{0}] = nullptr;
  for (const Step step : replayed_steps(config, run.id())) consider(run_storing(config, run, step), step);
  const History& history = history_of(inputs.histories, run.id());
  consider(run, newest_or_first(run, history));
  if (sources == Sources::any) consider(run, oldest_recent_step(config, run.id()));
  for (const pb::Hold& hold : config.retention().holds()) {
    if (hold.run() != run.id() || hold.reason() == pb::Hold::RECENT || !is_readable(hold)) continue;
    if (is_brief(hold) && sources != Sources::any) continue;
    for (const Step step : steps_of(hold, history.end())) consider(run, step);
  }
  for (const pb::Run* branch : branches_with_copies(config, run)) consider(*branch, {branch->first_step()});
  return found;
}

// Of two that are equally near, the earlier. There must be one.
StoredSteps::const_iterator nearest(const StoredSteps& sources, Step step) {
  const auto later = sources.lower_bound(step);
  if (later == sources.begin()) return later;
  const auto earlier = std::prev(later);
  const bool is_later_nearer =
      later != sources.end() && steps_between(later->first, step) < steps_between(earlier->first, step);
  return is_later_nearer ? later : earlier;
}

uint64_t steps_from_nearest(const StoredSteps& sources, Step step) {
  return steps_between(nearest(sources, step)->first, step);
}

// The run that first computed the particles with which this branch began, perhaps on another grid, or null.
const pb::Run* origin_of_first_step(const pb::ClusterConfig& config, const pb::Run& run) {
  const pb::Run* parent = find_run(config, run.parent());
  if (!parent) return nullptr;
  const pb::Run& origin = run_with_step(config, *parent, {run.first_step()});
  return origin.first_step() <= run.first_step() ? &origin : nullptr;
}

// A step is stored twice over while it is restored, so a replay takes along only as many as the disks have room for.
size_t most_steps_to_restore(const RetentionInputs& inputs, const History& history) {
  if (history.empty() || inputs.disks.tight || inputs.disks.fullest_share > kTightShare) return 1;
  const uint64_t step_bytes = 2 * kPackedBytesPerParticle * (history.newest().tally().count() + 1);
  const auto room = static_cast<uint64_t>(kRestoringShare * static_cast<double>(inputs.disks.usable_bytes));
  return std::clamp<uint64_t>(room / step_bytes, 1, kMaxStepsRestoredTogether);
}

std::optional<ReplayRoute> route_within(const RetentionInputs& inputs, const pb::Run& run, const std::set<Step>& lost,
                                        Sources kind) {
  const StoredSteps sources = find_sources(inputs, run, kind);
  if (sources.empty()) return std::nullopt;
  const Step first = std::ranges::min(lost, {}, [&](Step step) { return steps_from_nearest(sources, step); });
  const auto source = nearest(sources, first);
  ReplayRoute route{&run, source->first, source->second, {first}};

  std::vector<Step> beyond(lost.upper_bound(first), lost.end());
  if (route.from > first) beyond.assign(std::make_reverse_iterator(lost.find(first)), lost.rend());
  const History& history = history_of(inputs.histories, run.id());
  const double step_s = history.typical_step_s();
  const auto time_for = [&](uint64_t steps) {
    return std::chrono::duration<double>(static_cast<double>(steps) * step_s);
  };
  const size_t most = most_steps_to_restore(inputs, history);
  for (const Step next : beyond) {
    const bool is_too_long =
        route.steps.size() >= most || time_for(steps_between(first, next)) > kLongestRestoringStretch;
    const bool has_shorter_way = time_for(steps_between(route.steps.back(), next)) >
                                 time_for(steps_from_nearest(sources, next)) + kTimeToBeginAReplay;
    if (is_too_long || has_shorter_way) break;
    route.steps.push_back(next);
  }
  return route;
}

}  // namespace

bool is_unreadable(const RetentionInputs& inputs, RunId run, Step step) {
  return inputs.unreadable && inputs.unreadable->contains({run, step});
}

std::optional<ReplayRoute> route_to(const RetentionInputs& inputs, const pb::Run& run, Step step, Sources kind) {
  StoredSteps sources = find_sources(inputs, run, kind);
  // Clients read the step from the replay under its own number, and a replay that goes backward counts up to that.
  sources.erase(sources.upper_bound(step + step.value), sources.end());
  if (sources.empty()) return std::nullopt;
  const auto source = nearest(sources, step);
  return ReplayRoute{&run, source->first, source->second, {step}};
}

std::optional<ReplayRoute> route_to_lost_steps(const RetentionInputs& inputs, const pb::Run& holder,
                                               const std::set<Step>& lost, Sources sources) {
  const pb::Run* run = holder.has_replay() ? find_run(inputs.config, holder.replay().run()) : &holder;
  if (!run || lost.empty()) return std::nullopt;
  std::optional<ReplayRoute> own = route_within(inputs, *run, lost, sources);
  const Step first{holder.first_step()};
  const pb::Run* origin = lost.contains(first) ? origin_of_first_step(inputs.config, holder) : nullptr;
  std::optional<ReplayRoute> inherited = origin ? route_within(inputs, *origin, {first}, sources) : std::nullopt;
  const bool is_inherited_shorter =
      inherited && (!own || inherited->length() < steps_between(own->from, own->steps.front()));
  return is_inherited_shorter ? inherited : own;
}

bool can_be_recomputed(const RetentionInputs& inputs, const pb::Run& run) {
  const pb::Run* next = run.has_replay() ? find_run(inputs.config, run.replay().run()) : &run;
  for (int left = inputs.config.runs_size(); next != nullptr && left > 0; --left) {
    if (!find_sources(inputs, *next, Sources::lasting).empty()) return true;
    next = origin_of_first_step(inputs.config, *next);
  }
  return false;
}

}  // namespace driftwell
