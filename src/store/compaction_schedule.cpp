#include "store/compaction_schedule.h"

#include <algorithm>

namespace driftwell {
namespace {

constexpr uint64_t kPackedParticleBytes = 40;  // Roughly.
// The arrivals in a log may add up to this many times the slice. Its 96 coded kicks take the room of about eight.
constexpr uint64_t kMaxTurnovers = 4;
// On a very tight disk a slice may take this much for each particle, which is one and a half bases. The room that
// `submit` demands for a run depends on it (kMinStepsOfRoomToAdvance).
constexpr uint64_t kMaxTightBytesPerParticle = 60;
// Slices share their log files, and a file is deleted whole. So a slice with small changes keeps the changes of all the
// others on the disk, and its log must be as short as theirs. This many usual changes take about half a base.
constexpr uint64_t kMaxTightChanges = 6;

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

std::vector<SliceInfo> CompactionSchedule::next(const Catalog& catalog, const Retention& retention,
                                                DiskRoom room) const {
  for (const auto& [version, slices] : catalog.versions()) {
    const auto is_held = [&, run = version.run](Step step) { return retention.holds(run, step); };
    if (!is_held(version.step) || !retention.runs.at(version.run).physics) continue;

    // The longest log that this version may be rebuilt from.
    uint64_t max_depth = UINT64_MAX;
    if (version == retention.committed) max_depth = compaction_steps_ * 3 / 2 - 1;  // It missed its owner's base.
    bool spares_backups = false;
    bool must_be_small = false;
    if (version.step == Step{} || !is_held(version.step - 1)) {
      // The log before it is stored for its sake alone. If the next step is held too, the hold will soon move on.
      must_be_small = room >= DiskRoom::very_tight;
      if (must_be_small) max_depth = std::min(max_depth, kMaxTightChanges);
      if (!is_held(version.step + 1)) max_depth = 0;
      spares_backups = version != retention.committed && retention.is_only_served(version.run, version.step);
    }
    if (max_depth == UINT64_MAX) continue;

    std::vector<SliceInfo> due;
    for (const auto& [slice, entry] : slices) {
      if (spares_backups && !entry.made_here) {
        const uint64_t limit = kMaxServedLogBytesPerParticle * entry.info.tally.count;
        if (room == DiskRoom::ample || catalog.bytes_freed_by_a_base(entry, retention) <= limit) continue;
      }
      const uint64_t most_per_particle = room == DiskRoom::full ? kPackedParticleBytes : kMaxTightBytesPerParticle;
      const uint64_t most_bytes = most_per_particle * entry.info.tally.count + Disk::kBlockBytes;
      const bool is_too_large = must_be_small && catalog.bytes_freed_by_a_base(entry, retention) > most_bytes;
      if (is_too_large || catalog.depth(entry) > max_depth) due.push_back(entry.info);
    }
    if (!due.empty()) return one_file_of(std::move(due));
  }
  return {};
}

}  // namespace driftwell
