#include "cluster/catalog/snapshot_schedule.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

namespace driftwell {
namespace {

// A run has this label if its snapshots before that step had another period.
constexpr const char* kPeriodBeginsLabel = "snapshot_period_begins";
// Has "FIRST END PERIOD " for each of the earlier periods.
constexpr const char* kEarlierPeriodsLabel = "snapshot_earlier_periods";
constexpr Step kNever{INT64_MAX};

Step first_multiple_from(Step step, uint64_t period) {
  const uint64_t short_by = (period - step.value % period) % period;
  return step < kNever && short_by < kNever.value - step.value ? step + short_by : kNever;
}

}  // namespace

uint64_t snapshot_period(const pb::Run& run) {
  const auto label = run.labels().find(kSnapshotEveryLabel);
  return label == run.labels().end() ? 0 : std::strtoull(label->second.c_str(), nullptr, 10);
}

bool has_snapshots(const pb::Run& run) { return snapshot_period(run) > 0 || start_of_period(run) > run.first_step(); }

// A submitter can give its run any labels, so the list ends where it stops making sense.
std::vector<SnapshotSteps> snapshot_periods(const pb::Run& run) {
  const auto label = run.labels().find(kEarlierPeriodsLabel);
  const Step present{start_of_period(run)};
  std::vector<SnapshotSteps> periods;
  if (label != run.labels().end()) {
    std::istringstream words(label->second);
    for (SnapshotSteps steps; words >> steps.first.value >> steps.end.value >> steps.period; periods.push_back(steps)) {
      const Step earliest = periods.empty() ? Step{run.first_step()} : periods.back().end;
      if (steps.period == 0 || steps.first < earliest || steps.end <= steps.first || steps.end > present) break;
    }
  }
  if (snapshot_period(run) > 0) periods.push_back({present, kNever, snapshot_period(run)});
  return periods;
}

uint64_t shortest_snapshot_period(const pb::Run& run) {
  const std::vector<SnapshotSteps> periods = snapshot_periods(run);
  return periods.empty() ? 0 : std::ranges::min(periods, {}, &SnapshotSteps::period).period;
}

uint64_t start_of_period(const pb::Run& run) {
  const auto label = run.labels().find(kPeriodBeginsLabel);
  const uint64_t noted = label == run.labels().end() ? 0 : std::strtoull(label->second.c_str(), nullptr, 10);
  return std::max(noted, run.first_step());
}

void close_snapshot_period(const pb::ClusterConfig& config, const History& history, const pb::Run& before,
                           pb::Run& run) {
  auto& labels = *run.mutable_labels();
  const uint64_t first = start_of_period(before);
  uint64_t end = std::max(noted_end(config, run), first);
  if (const uint64_t period = snapshot_period(before); period > 0 && first_due_from(before, end) < history.end()) {
    end = history.newest().step() / period * period + 1;
  }
  if (snapshot_period(before) > 0 && first < end) {
    labels[kEarlierPeriodsLabel] += fmt::format("{} {} {} ", first, end, snapshot_period(before));
  }
  labels[kPeriodBeginsLabel] = std::to_string(end);
}

void forget_earlier_snapshot_periods(pb::Run& branch) {
  for (const char* label : {kPeriodBeginsLabel, kEarlierPeriodsLabel}) branch.mutable_labels()->erase(label);
}

uint64_t noted_end(const pb::ClusterConfig& config, const pb::Run& run) {
  uint64_t next = run.first_step();
  if (const auto note = config.notes().find(kNextSnapshotNote); note != config.notes().end()) {
    const std::string start = run_id_text(run.id()) + " ";
    const size_t line = note->second.find(start);
    if (line != std::string::npos) next = std::strtoull(note->second.c_str() + line + start.size(), nullptr, 10);
  }
  return next;
}

Step first_due_from(const pb::Run& run, uint64_t step) {
  for (const SnapshotSteps& steps : snapshot_periods(run)) {
    const Step due = first_multiple_from(std::max(Step{step}, steps.first), steps.period);
    if (due < steps.end) return due;
  }
  return kNever;
}

Step next_due(const pb::ClusterConfig& config, const pb::Run& run) {
  return first_due_from(run, noted_end(config, run));
}

}  // namespace driftwell
