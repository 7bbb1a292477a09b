#include "query/answers/snapshot_census.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "cluster/catalog/snapshot_debts.h"
#include "query/answers/snapshot_listing.h"
#include "query/answers/snapshot_notes.h"

namespace driftwell {

SnapshotCensus SnapshotCensus::noted_in(const pb::ClusterConfig& config) {
  const auto note = config.notes().find(kSnapshotCensusNote);
  SnapshotCensus census;
  if (note == config.notes().end()) return census;
  std::istringstream lines(note->second);
  lines >> census.taken_away >> census.is_complete;
  for (uint64_t run = 0, count = 0; lines >> run >> count;) census.snapshots[find_run(config, run) ? run : 0] += count;
  return census;
}

std::string SnapshotCensus::note() const {
  std::string note = fmt::format("{} {:d}\n", taken_away, is_complete);
  for (const auto& entry : snapshots) note += fmt::format("{} {}\n", entry.first, entry.second);
  return note;
}

bool SnapshotCensus::add_those_missed(const SnapshotCensus& earlier) {
  bool has_missed = false;
  for (const auto& [run, count] : earlier.snapshots) {
    has_missed |= snapshots[run] < count;
    snapshots[run] = std::max(snapshots[run], count);
  }
  return has_missed;
}

void SnapshotCensus::add(const PoolView& view, const SnapshotListing& listing) {
  std::set<Step> steps = listing.taken_away;
  for (const auto& [step, files] : listing.files) {
    if (!whole_files(view, step, files).empty()) steps.insert(step);
  }
  if (view.run().id() != 0) {
    // One that is still being written is counted when it is done.
    if (is_pending(view, view.run())) steps.erase(next_due(*view.config, view.run()));
    for (const Step step : written_steps(view, view.run())) steps.insert(step);
  }
  if (!steps.empty()) snapshots[view.run().id()] += steps.size();
  is_complete = listing.silent.empty();
  for (const Step step : listing.taken_away) taken_away += checksum(fmt::format("{} {}", view.selected, step.value));
}

void LastSeenCopies::keep_only_lost(const SnapshotListing& listing, const std::set<ServerId>& expected,
                                    std::vector<ListedFile>& short_of_a_copy) {
  std::map<std::string, std::set<ServerId>> holders;
  for (const auto& [step, files] : listing.files) {
    for (const ListedFile& file : files) {
      if (!file.is_damaged()) holders[file.name()].insert(file.server());
    }
  }
  std::erase_if(short_of_a_copy, [&](const ListedFile& file) {
    const std::set<ServerId>& before = holders_[file.name()];
    std::set<ServerId>& now = holders[file.name()];
    const auto is_expected = [&](ServerId server) { return expected.contains(server); };
    const auto may_have_it = [&](ServerId server) { return is_expected(server) || now.contains(server); };
    const bool is_away = std::ranges::any_of(before, is_expected) && std::ranges::all_of(before, may_have_it);
    now = is_away ? before : std::set<ServerId>();
    return is_away;
  });
  holders_ = std::move(holders);
}

}  // namespace driftwell
