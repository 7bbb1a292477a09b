#include "store/compaction_schedule.h"

#include <algorithm>

namespace driftwell {
namespace {

constexpr uint64_t kPackedParticleBytes = 40;  // Roughly.
// The arrivals in a log may add up to this many times the slice. Its 48 kicks take the room of about eight.
constexpr uint64_t kMaxTurnovers = 4;

// The first, and as many more as can share its file.
std::vector<SliceInfo> one_file_of(std::vector<SliceInfo> slices) {
  uint64_t particles = 0;
  size_t taken = 0;
  for (; taken < slices.size(); ++taken) {
    particles += slices[taken].tally.count;
    if (taken > 0 && particles > kSharedFileBytes / kPackedParticleBytes) break;
  }
  slices.resize(taken);
  return slices;
}

}  // namespace

uint32_t steps_between_bases(uint32_t compaction_steps, uint64_t count, uint64_t arrivals) {
  uint32_t steps = compaction_steps;
  while (steps > 1 && steps * arrivals > kMaxTurnovers * count) steps = steps % 2 == 0 ? steps / 2 : 1;
  return steps;
}

std::vector<SliceInfo> CompactionSchedule::next(const Catalog& catalog, const Retention& retention) {
  std::vector<SliceInfo> due = next_committed(catalog, retention.committed);
  return due.empty() ? next_kept(catalog, retention) : due;
}

std::vector<SliceInfo> CompactionSchedule::next_committed(const Catalog& catalog, const Version& committed) const {
  const auto held = catalog.versions().find(committed);
  if (held == catalog.versions().end()) return {};
  std::vector<SliceInfo> overdue;
  for (const auto& [slice, entry] : held->second) {
    if (!entry.base && catalog.depth(entry) >= compaction_steps_ * 3 / 2) overdue.push_back(entry.info);
  }
  return one_file_of(std::move(overdue));
}

// A kept step needs a base of its own only once the floor has passed it, when it alone holds on to a log. Most pins
// end before that. Then one is compacted each step, or all at once if that pace does not keep up.
std::vector<SliceInfo> CompactionSchedule::next_kept(const Catalog& catalog, const Retention& retention) {
  const RunId run = retention.committed.run;
  const Step floor = std::min(retention.floor, retention.committed.step);
  for (auto at = catalog.versions().lower_bound({run, Step{}, Epoch{}}); at != catalog.versions().end(); ++at) {
    const Version& version = at->first;
    if (version.run != run || version.step >= floor) break;
    if (!retention.kept.contains(version.step)) continue;
    std::vector<SliceInfo> unfolded;
    for (const auto& [slice, entry] : at->second) {
      if (!entry.base) unfolded.push_back(entry.info);
    }
    if (unfolded.empty()) continue;
    const bool overdue = version.step + compaction_steps_ / 2 < floor;
    if (!overdue && last_kept_compaction_ == retention.committed.step) break;
    last_kept_compaction_ = retention.committed.step;
    return one_file_of(std::move(unfolded));
  }
  return {};
}

}  // namespace driftwell
