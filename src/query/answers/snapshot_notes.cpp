#include "query/answers/snapshot_notes.h"

#include <fmt/format.h>
#include <algorithm>
#include <sstream>

#include "cluster/catalog/snapshot_catalogue.h"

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
std::vector<Step> steps_dealt_with(const PoolView& view, const pb::Run& run, std::optional<Step> limit = {}) {
  const Step end = std::min(Step{noted_end(*view.config, run)}, limit ? *limit : end_of_snapshots(view, run));
  std::vector<Step> steps;
  for (const SnapshotSteps& each : snapshot_periods(run)) {
    for (Step step = first_due_from(run, each.first.value); step < std::min(each.end, end);
         step = step + std::min(each.period, end.value))
      steps.push_back(step);
  }
  return steps;
}

std::string like_more(uint64_t count) { return count > 1 ? fmt::format(", like {} more", count - 1) : ""; }

// One for each run whose snapshots are written again, and one for all runs of each other kind.
void add_alerts_of_losses(const pb::ClusterConfig& config, std::vector<std::string>& alerts) {
  const SnapshotSummary summary = SnapshotSummary::noted_in(config);
  std::map<SnapshotFate, std::pair<std::string, uint64_t>> others;  // The first of each fate, and how many have it.
  for (const auto& [id, by_fate] : summary.unreadable) {
    const pb::Run* run = find_run(config, id);
    for (const auto& [fate, some] : by_fate) {
      if (fate != SnapshotFate::to_be_written) {
        const std::string first = fmt::format("step {} in run-{}", some.first.value, run_id_text(id));
        others.try_emplace(fate, first, 0).first->second.second += some.count;
      } else if (run != nullptr) {
        alerts.push_back(fmt::format("The snapshot of step {} of run {} has lost a file{}. {}", some.first.value,
                                     run->name(), like_more(some.count),
                                     summary.obstacles.contains(id)
                                         ? "The last try to write one again failed: " + summary.obstacles.at(id)
                                         : "It is being written again."));
      }
    }
  }
  for (const auto& [fate, some] : others) {
    const auto& [first, count] = some;
    if (fate == SnapshotFate::away) {
      alerts.push_back(
          fmt::format("The snapshot of {} is not whole{}: absent servers may have the rest. Bring them back, and "
                      "keep their disks until then.",
                      first, like_more(count)));
    } else if (fate == SnapshotFate::lost) {
      alerts.push_back(fmt::format(
          "A snapshot of a deleted or replaced run has lost a file, and cannot be written again. That of {} is not "
          "whole{}. Put the file back, or remove the other files of each such snapshot with their receipts.",
          first, like_more(count)));
    } else {
      alerts.push_back(fmt::format(
          "A snapshot of a deleted or replaced run has lost all of its files, and cannot be written again. That of {} "
          "is gone{}. Put the files back with their receipts, or end this alert with `driftwell pardon --all`.",
          first, like_more(count)));
    }
  }
}

}  // namespace

bool has_refused_copies(const pb::ClusterConfig& config) {
  const auto note = config.notes().find(kRefusedCopiesNote);
  return note != config.notes().end() && !note->second.empty();
}

bool has_note(const pb::ClusterConfig& config, const char* key) { return config.notes().contains(key); }

// Its note has a mark and whether it is complete, two lists of servers' marks, and the count of each run.
std::optional<uint64_t> counted_before_the_catalogue(const pb::ClusterConfig& config) {
  if (!has_note(config, kSnapshotCensusNote)) return std::nullopt;
  std::istringstream words(config.notes().at(kSnapshotCensusNote));
  uint64_t ignored = 0, sum = 0;
  bool is_complete = false;
  words >> ignored >> is_complete;
  for (int list = 0; list < 2; ++list) {
    uint64_t left = 0;
    for (words >> left; left > 0 && words >> ignored >> ignored;) --left;
  }
  for (uint64_t run = 0, count = 0; words >> run >> count;) sum += find_run(config, run) != nullptr ? 0 : count;
  return is_complete ? std::optional(sum) : std::nullopt;
}

bool snapshots_pending(const PoolView& view) {
  const SnapshotSummary summary = SnapshotSummary::noted_in(*view.config);
  return std::ranges::any_of(lineage_of(*view.config, view.run()), [&](const pb::Run* run) {
    const bool is_shared = run == &view.run() || &writer_of(view, next_due(*view.config, *run)) == run;
    return (is_shared && is_pending(view, *run)) || summary.is_mending(run->id());
  });
}

bool any_snapshots_pending(const PoolView& view) {
  const SnapshotSummary summary = SnapshotSummary::noted_in(*view.config);
  return std::ranges::any_of(view.config->runs(),
                             [&](const pb::Run& run) { return is_pending(view, run) || summary.is_mending(run.id()); });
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
  add_alerts_of_losses(config, alerts);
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
  return is_scheduled_before(run, step, std::min(next_due(*view.config, run), end_of_snapshots(view, run)));
}

bool is_scheduled_before(const pb::Run& run, Step step, Step end) {
  const bool is_of_this_period = snapshot_period(run) > 0 && step.value % snapshot_period(run) == 0;
  return step.value >= run.first_step() && (is_of_this_period || step.value < start_of_period(run)) && step < end;
}

std::vector<Step> written_steps(const PoolView& view, const pb::Run& run, std::optional<Step> end) {
  std::vector<Step> steps = steps_dealt_with(view, run, end);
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
