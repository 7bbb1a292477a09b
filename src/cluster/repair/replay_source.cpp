#include "cluster/repair/replay_source.h"

#include <algorithm>

#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

StoredSteps find_sources(const RetentionInputs& inputs, const pb::Run& run, Sources sources) {
  const pb::ClusterConfig& config = inputs.config;
  StoredSteps found;
  const auto consider_held = [&](const pb::Run& holder, Step step) {
    const bool can_be_read =
        !is_unreadable(inputs, holder.id(), step) && history_of(inputs.histories, holder.id()).find(step) != nullptr;
    if (can_be_read) found.try_emplace(step, &holder);
  };
  const auto consider = [&](const pb::Run& holder, Step step) {
    if (is_held(config, holder.id(), step)) consider_held(holder, step);
  };
  // A model makes step 0 again even if it is stored, since the stored one may be lost without anyone knowing yet.
  if (!run.model().empty()) found[Step{0}] = nullptr;
  for (const Step step : replayed_steps(config, run.id())) consider(run_storing(config, run, step), step);
  const History& history = history_of(inputs.histories, run.id());
  consider(run, newest_or_first(run, history));
  if (sources == Sources::any) consider(run, oldest_recent_step(config, run.id()));
  for (const pb::Hold& hold : wanted(config.retention(), run)) {
    if (hold.reason() == pb::Hold::RECENT && hold.has_expires_ms() && sources == Sources::any) {
      for (const Step end : {range_of(hold).first, range_of(hold).last}) consider(run, end);
    }
    if (hold.reason() == pb::Hold::RECENT || !is_readable(hold)) continue;
    if (is_brief(hold) && sources != Sources::any) continue;
    for (const Step step : steps_of(hold, history.end())) consider_held(run, step);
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

// A step is stored twice over until its run has it again, so the restoring replays share the room that is left.
size_t most_steps_to_restore(const RetentionInputs& inputs, const History& history) {
  if (history.empty()) return 1;
  const uint64_t step_bytes = 2 * kPackedBytesPerParticle * (history.newest().tally().count() + 1);
  const double free_share = std::max(0.0, kFullShare - std::max(inputs.disks.used_share, inputs.disks.fullest_share));
  const auto room = static_cast<uint64_t>(free_share * static_cast<double>(inputs.disks.usable_bytes));
  return std::clamp<uint64_t>(room / kMaxRestoringReplays / step_bytes, 1, kMaxStepsRestoredTogether);
}

std::optional<ReplayRoute> route_from(const StoredSteps& sources, const pb::Run* run, Step step) {
  if (sources.empty()) return std::nullopt;
  const auto source = nearest(sources, step);
  return ReplayRoute{run, source->first, source->second, {step}};
}

}  // namespace

bool is_unreadable(const RetentionInputs& inputs, RunId run, Step step) {
  return inputs.unreadable && inputs.unreadable->contains({run, step});
}

std::optional<ReplayRoute> route_to(const RetentionInputs& inputs, const pb::Run& run, Step step, Sources kind) {
  StoredSteps sources = find_sources(inputs, run, kind);
  // Clients read the step from the replay under its own number, and a replay that goes backward counts up to that.
  sources.erase(sources.upper_bound(step + step.value), sources.end());
  return route_from(sources, &run, step);
}

std::optional<ReplayRoute> route_past(const RetentionInputs& inputs, const pb::Run& run, Step passed, Step step) {
  StoredSteps sources = find_sources(inputs, run, Sources::any);
  std::erase_if(sources, [&](const auto& source) {
    return passed < step ? source.first > passed : source.first < passed || source.first > step + step.value;
  });
  return route_from(sources, &run, step);
}

std::optional<ReplayRoute> route_from_before(const RetentionInputs& inputs, const pb::Run& run, Step step) {
  StoredSteps sources = find_sources(inputs, run, Sources::lasting);
  sources.erase(sources.upper_bound(step), sources.end());
  return route_from(sources, &run, step);
}

LostStepRoutes::LostStepRoutes(const RetentionInputs& inputs, const pb::Run& holder, Sources kind)
    : inputs_(inputs),
      holder_(holder),
      kind_(kind),
      run_(holder.has_replay() ? find_run(inputs.config, holder.replay().run()) : &holder) {
  if (!run_) return;
  const History& history = history_of(inputs.histories, run_->id());
  sources_ = find_sources(inputs, *run_, kind);
  step_s_ = history.typical_step_s();
  most_steps_ = most_steps_to_restore(inputs, history);
}

std::optional<ReplayRoute> LostStepRoutes::to(Step step) const {
  std::optional<ReplayRoute> best = route_from(sources_, run_, step);
  // A first step is also that of each ancestor that began there.
  const pb::Run* run = &holder_;
  for (int left = inputs_.config.runs_size(); run_ && step.value == run->first_step() && left > 0; --left) {
    run = origin_of_first_step(inputs_.config, *run);
    if (!run) break;
    std::optional<ReplayRoute> inherited = route_from(find_sources(inputs_, *run, kind_), run, step);
    if (inherited && (!best || inherited->length() < best->length())) best = std::move(inherited);
  }
  return best;
}

// Several replays begin side by side, so each costs only a part of the time that its beginning takes.
bool LostStepRoutes::is_worth_going_on(Step last, Step next) const {
  if (sources_.empty()) return true;
  const uint64_t steps = steps_between(last, next);
  const uint64_t needless = steps - std::min(steps, steps_from_nearest(sources_, next));
  return static_cast<double>(needless) * step_s_ <= seconds(kTimeToBeginAReplay) / kMaxUnawaitedRestoringReplays;
}

bool LostStepRoutes::is_within_a_stretch(uint64_t steps) const {
  return static_cast<double>(steps) * step_s_ <= seconds(kLongestRestoringStretch);
}

std::optional<ReplayRoute> route_to_lost_steps(const RetentionInputs& inputs, const pb::Run& holder,
                                               const std::set<Step>& lost, Sources sources) {
  const LostStepRoutes routes(inputs, holder, sources);
  std::optional<ReplayRoute> route;
  for (const Step step : lost) {
    std::optional<ReplayRoute> other = routes.to(step);
    if (other && (!route || other->length() < route->length())) route = std::move(other);
  }
  if (!route || route->run != &holder) return route;

  const Step first = route->steps.front();
  std::vector<Step> beyond(lost.upper_bound(first), lost.end());
  if (route->from > first) beyond.assign(std::make_reverse_iterator(lost.find(first)), lost.rend());
  for (const Step next : beyond) {
    const bool fits =
        route->steps.size() < routes.most_steps() && routes.is_within_a_stretch(steps_between(first, next));
    if (!fits || !routes.is_worth_going_on(route->steps.back(), next)) break;
    route->steps.push_back(next);
  }
  return route;
}

std::optional<ReplayRoute> route_from_other_side(const RetentionInputs& inputs, const pb::Run& replay,
                                                 const std::vector<Step>& wrong) {
  const pb::Run& run = *find_run(inputs.config, replay.replay().run());
  const Step from{replay.replay().from_step()};
  if (wrong.empty() || wrong.front() == from) return std::nullopt;
  const Step first = wrong.front();
  StoredSteps sources = find_sources(inputs, run, Sources::lasting);
  from < first ? sources.erase(sources.begin(), sources.upper_bound(first))
               : sources.erase(sources.lower_bound(first), sources.end());
  std::optional<ReplayRoute> route = route_from(sources, &run, first);
  if (!route) return std::nullopt;
  const auto is_on_the_way = [&](Step step) { return steps_between(from, step) < steps_between(from, route->from); };
  route->steps.clear();
  std::copy_if(wrong.rbegin(), wrong.rend(), std::back_inserter(route->steps), is_on_the_way);
  return route;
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
