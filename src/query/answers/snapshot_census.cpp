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
  if (note != config.notes().end())
    std::istringstream(note->second) >> census.snapshots >> census.taken_away >> census.is_complete;
  return census;
}

std::string SnapshotCensus::note() const { return fmt::format("{} {} {:d}", snapshots, taken_away, is_complete); }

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
  snapshots += steps.size();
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
