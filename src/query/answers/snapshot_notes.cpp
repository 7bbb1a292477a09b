#include "query/answers/snapshot_notes.h"

#include <fmt/format.h>
#include <algorithm>
#include <sstream>

namespace driftwell {
namespace {

// It bounds a note. The snapshots of an older stretch count as lost, so they are written if that is possible.
constexpr size_t kMaxStretches = 1024;

struct Stretch {
  RunId run = 0;
  Step first;
  Step last;
};

// Of the runs that still exist. The oldest come first.
std::vector<Stretch> stretches_in(const pb::ClusterConfig& config, const char* key) {
  const auto note = config.notes().find(key);
  if (note == config.notes().end()) return {};
  std::istringstream lines(note->second);
  std::vector<Stretch> stretches;
  for (Stretch next; lines >> next.run >> next.first.value >> next.last.value;) {
    if (find_run(config, next.run)) stretches.push_back(next);
  }
  return stretches;
}

std::string note_of_stretches(std::span<const Stretch> stretches) {
  std::string note;
  for (const Stretch& stretch : stretches.last(std::min(stretches.size(), kMaxStretches))) {
    note += fmt::format("{} {} {}\n", stretch.run, stretch.first.value, stretch.last.value);
  }
  return note;
}

// Once the operator has withdrawn a run's alert, the steps of its present period are owed again.
std::vector<Stretch> skipped_stretches(const pb::ClusterConfig& config) {
  std::vector<Stretch> stretches = stretches_in(config, kSkippedStepsNote);
  if (stretches.empty()) return {};
  const std::map<RunId, std::string> alerts = alerts_by_run(config, kSkippedSnapshotsNote);
  std::erase_if(stretches, [&](const Stretch& stretch) {
    return !alerts.contains(stretch.run) && stretch.last.value >= start_of_period(*find_run(config, stretch.run));
  });
  return stretches;
}

// Rising.
std::vector<Step> steps_dealt_with(const PoolView& view, const pb::Run& run) {
  const Step end = std::min(Step{noted_end(*view.config, run)}, end_of_snapshots(view, run));
  std::vector<Step> steps;
  for (const SnapshotSteps& each : snapshot_periods(run)) {
    for (Step step = first_due_from(run, each.first.value); step < std::min(each.end, end);
         step = step + std::min(each.period, end.value))
      steps.push_back(step);
  }
  return steps;
}

}  // namespace

bool has_refused_copies(const pb::ClusterConfig& config) {
  const auto note = config.notes().find(kRefusedCopiesNote);
  return note != config.notes().end() && !note->second.empty();
}

std::string final_loss_alert(const pb::ClusterConfig& config) {
  const auto note = config.notes().find(kFinalLossNote);
  return note == config.notes().end() ? "" : note->second;
}

bool snapshots_pending(const PoolView& view) {
  return std::ranges::any_of(lineage_of(*view.config, view.run()), [&](const pb::Run* run) {
    const bool is_shared = run == &view.run() || &writer_of(view, next_due(*view.config, *run)) == run;
    return (is_shared && is_pending(view, *run)) || is_mending_snapshots(*view.config, run->id());
  });
}

bool any_snapshots_pending(const PoolView& view) {
  return std::ranges::any_of(view.config->runs(), [&](const pb::Run& run) {
    return is_pending(view, run) || is_mending_snapshots(*view.config, run.id());
  });
}

std::vector<std::string> skipped_snapshot_alerts(const pb::ClusterConfig& config) {
  std::vector<std::string> alerts;
  for (auto& [run, alert] : alerts_by_run(config, kSkippedSnapshotsNote)) alerts.push_back(std::move(alert));
  return alerts;
}

std::vector<std::string> snapshot_alerts(const pb::ClusterConfig& config, RunId selected) {
  std::vector<std::string> alerts;
  for (auto& [id, alert] : alerts_by_run(config, kSkippedSnapshotsNote)) {
    const pb::Run* run = find_run(config, id);
    if (!run || run->submitter().empty() || id == selected) alerts.push_back(std::move(alert));
  }
  for (auto& [run, alert] : alerts_by_run(config, kLostSnapshotsNote)) alerts.push_back(std::move(alert));
  if (std::string alert = final_loss_alert(config); !alert.empty()) alerts.push_back(std::move(alert));
  if (has_refused_copies(config)) {
    alerts.emplace_back(
        "Some files of snapshots have no copy in another lab, probably for lack of room. Add a server, or take "
        "snapshots away.");
  }
  return alerts;
}

void forget_skipped_snapshots(pb::ClusterConfig& config, RunId run) {
  std::map<RunId, std::string> alerts = alerts_by_run(config, kSkippedSnapshotsNote);
  if (alerts.erase(run) == 0) return;
  (*config.mutable_notes())[kSkippedSnapshotsNote] = note_of_alerts(alerts);
}

void begin_new_snapshot_period(pb::ClusterConfig& config, const History& history, const pb::Run& before, pb::Run& run) {
  forget_skipped_snapshots(config, run.id());
  close_snapshot_period(config, history, before, run);
}

std::map<RunId, std::string> alerts_by_run(const pb::ClusterConfig& config, const char* key) {
  std::map<RunId, std::string> alerts;
  const auto note = config.notes().find(key);
  std::istringstream lines(note == config.notes().end() ? "" : note->second);
  RunId id = 0;
  for (std::string alert; lines >> id >> std::ws && std::getline(lines, alert);) {
    const pb::Run* run = find_run(config, id);
    if (run && is_in_use(config, *run, {run->first_step()})) alerts[id] = alert;
  }
  return alerts;
}

std::string note_of_alerts(const std::map<RunId, std::string>& alerts) {
  std::string note;
  for (const auto& [id, alert] : alerts) note += fmt::format("{} {}\n", id, alert);
  return note;
}

std::string note_with(const pb::ClusterConfig& config, RunId changed, Step end) {
  std::string note;
  for (const pb::Run& run : config.runs()) {
    const Step next = run.id() == changed ? end : Step{noted_end(config, run)};
    if (has_snapshots(run) || next.value > run.first_step())
      note += fmt::format("{} {}\n", run_id_text(run.id()), next.value);
  }
  return note;
}

std::string note_with_skipped_step(const pb::ClusterConfig& config, const pb::Run& run, Step step) {
  std::vector<Stretch> stretches = skipped_stretches(config);
  const auto before = std::ranges::find_if(stretches, [&](const Stretch& stretch) {
    return stretch.run == run.id() && first_due_from(run, stretch.last.value + 1) == step;
  });
  if (before == stretches.end()) {
    stretches.push_back({run.id(), step, step});
  } else {
    before->last = step;
  }
  return note_of_stretches(stretches);
}

std::string note_of_taken_steps(const PoolView& view, const std::map<RunId, std::set<Step>>& steps) {
  std::vector<Stretch> stretches;
  for (const pb::Run& run : view.config->runs()) {
    if (!steps.contains(run.id())) continue;
    const std::set<Step>& taken = steps.at(run.id());
    bool follows_one = false;
    for (const Step step : steps_dealt_with(view, run)) {
      if (taken.contains(step) && !follows_one) stretches.push_back({run.id(), step, step});
      follows_one = taken.contains(step);
      if (follows_one) stretches.back().last = step;
    }
  }
  return note_of_stretches(stretches);
}

std::set<Step> noted_as_taken_away(const PoolView& view) {
  const std::vector<Stretch> stretches = stretches_in(*view.config, kTakenStepsNote);
  if (stretches.empty()) return {};
  std::set<Step> taken;
  for (const pb::Run* run : lineage_of(*view.config, view.run())) {
    if (std::ranges::count(stretches, run->id(), &Stretch::run) == 0) continue;
    std::vector<Step> steps = steps_dealt_with(view, *run);
    std::erase_if(steps, [&](Step step) { return &writer_of(view, step) != run; });
    for (const Stretch& stretch : stretches) {
      if (stretch.run == run->id())
        taken.insert(std::ranges::lower_bound(steps, stretch.first),
                     std::ranges::upper_bound(steps, std::max(stretch.first, stretch.last)));
    }
  }
  return taken;
}

Step first_uncommitted_snapshot(const PoolView& view, const pb::Run& run) {
  return first_due_from(run, std::max(history_of(view.histories, run.id()).end().value, run.first_step()));
}

bool is_note_false(const PoolView& view, const pb::Run& run) {
  return view.caught_up && has_snapshots(run) &&
         Step{noted_end(*view.config, run)} > first_uncommitted_snapshot(view, run);
}

const pb::Run& writer_of(const PoolView& view, Step step) { return run_with_step(*view.config, view.run(), step); }

// A hidden run needs only the snapshots that its branches list.
Step end_of_snapshots(const PoolView& view, const pb::Run& run) {
  const Step end = history_of(view.histories, run.id()).end();
  return run.hidden() ? std::min(end, shared_ends(*view.config)[run.id()]) : end;
}

bool is_pending(const PoolView& view, const pb::Run& run) {
  return has_snapshots(run) && next_due(*view.config, run) < end_of_snapshots(view, run);
}

bool was_scheduled(const PoolView& view, const pb::Run& run, Step step) {
  const bool is_of_this_period = snapshot_period(run) > 0 && step.value % snapshot_period(run) == 0;
  return step.value >= run.first_step() && (is_of_this_period || step.value < start_of_period(run)) &&
         step < std::min(next_due(*view.config, run), end_of_snapshots(view, run));
}

std::vector<Step> written_steps(const PoolView& view, const pb::Run& run) {
  std::vector<Step> steps = steps_dealt_with(view, run);
  for (const Stretch& skipped : skipped_stretches(*view.config)) {
    if (skipped.run != run.id()) continue;
    std::erase_if(steps, [&](Step step) { return skipped.first <= step && step <= skipped.last; });
  }
  return steps;
}

std::vector<uint64_t> missing_steps(const PoolView& view, const std::set<Step>& whole) {
  std::vector<uint64_t> missing;
  for (const pb::Run* run : lineage_of(*view.config, view.run())) {
    for (const Step step : steps_dealt_with(view, *run)) {
      if (&writer_of(view, step) != run) break;
      if (!whole.contains(step)) missing.push_back(step.value);
    }
  }
  return missing;
}

}  // namespace driftwell
