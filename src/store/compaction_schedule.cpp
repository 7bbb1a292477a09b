#include "store/compaction_schedule.h"

#include <algorithm>

namespace driftwell {
namespace {

// Beyond half of the usable space, visited steps take whichever form is smaller.
constexpr uint64_t kAmpleDivisor = 2;
// A base takes 33 bytes a particle, and a cache file 26. But only the cache file gives way when the disk is short.
constexpr uint64_t kBytesThatPayForABase = 16;
// Beyond this share of the usable space, the store spends CPU time to keep its logs short.
constexpr uint64_t kShortOfSpaceParts = 2, kShortOfSpaceDivisor = 3;
// A little below the share at which the leader gives a server no new steps (kFullShare).
constexpr uint64_t kFullParts = 5, kFullDivisor = 6;

constexpr uint64_t kPackedParticleBytes = 40;  // Roughly.
// The arrivals in a log may add up to this many times the slice. Its 96 coded kicks take the room of about eight.
constexpr uint64_t kMaxTurnovers = 4;
// On a very tight disk a slice may take this much for each particle, which is one and a half bases. The room that
// `submit` demands for a run depends on it (kMinStepsOfRoomToAdvance).
constexpr uint64_t kMaxTightBytesPerParticle = 60;
// Slices share their log files, and a file is deleted whole. So a slice with small changes keeps the changes of all the
// others on the disk, and its log must be as short as theirs. This many usual changes take about half a base.
constexpr uint64_t kMaxTightChanges = 6;
// A log that goes on from a visited step needs no base of its own, so this many changes take the same room.
constexpr uint64_t kMaxTightChangesAfterAVisit = 17;
// On a tight disk, a visited step gets bases only if they free three times what they take. With less, they would be
// written anew whenever the oldest visit ends.
constexpr uint64_t kMaxVisitedBytesPerParticle = 100;

// The first, and as many more as can share its file.
std::vector<SliceInfo> one_file_of(std::vector<SliceInfo> slices, const Disk::Space& space) {
  // A base takes its room before it frees any, and a full disk may have that only for a small one.
  if (room_on(space) == DiskRoom::full)
    std::ranges::stable_sort(slices, {}, [](const SliceInfo& slice) { return slice.tally.count; });
  uint64_t particles = 0;
  size_t taken = 0;
  for (; taken < slices.size(); ++taken) {
    particles += slices[taken].tally.count;
    if (taken > 0 && particles > shared_file_bytes(space) / kPackedParticleBytes) break;
  }
  slices.resize(taken);
  return slices;
}

// The slices whose logs take more than `limit` bytes a particle. Those that share log files are judged together, since
// a file is freed only when all of them have bases. The cheapest logs come first, so that the rest stay over the limit.
std::vector<SliceInfo> with_large_logs(const Catalog& catalog, const Retention& retention,
                                       const Catalog::Slices& slices, uint64_t limit) {
  for (const bool made_here : {true, false}) {
    std::multimap<int64_t, SliceInfo> by_excess;
    int64_t total = 0;
    for (const auto& [slice, entry] : slices) {
      if (entry.base || entry.made_here != made_here) continue;
      const auto excess = static_cast<int64_t>(catalog.bytes_freed_by_a_base(entry, retention)) -
                          static_cast<int64_t>(limit * entry.info.tally.count);
      by_excess.emplace(excess, entry.info);
      total += excess;
    }
    if (total <= 0) continue;
    std::vector<SliceInfo> due;
    for (const auto& entry : by_excess) due.push_back(entry.second);
    return due;
  }
  return {};
}

// For the oldest of the recent steps, on a very tight disk.
bool outgrows_tight_disk(const Catalog& catalog, const Retention& retention, const Catalog::Entry& entry,
                         DiskRoom room) {
  const uint64_t most_per_particle = room == DiskRoom::full ? kPackedParticleBytes : kMaxTightBytesPerParticle;
  const uint64_t most_bytes = most_per_particle * entry.info.tally.count + Disk::kBlockBytes;
  if (catalog.bytes_freed_by_a_base(entry, retention) > most_bytes) return true;
  const Version& version = entry.info.version;
  const uint64_t depth = catalog.depth(entry);
  if (depth <= (room == DiskRoom::full ? 0 : kMaxTightChanges)) return false;
  const std::set<Step>& visited = retention.runs.at(version.run).visited;
  const auto visit = visited.lower_bound(version.step - std::min(depth, kMaxTightChangesAfterAVisit));
  return visit == visited.end() || *visit >= version.step;
}

}  // namespace

DiskRoom room_on(const Disk::Space& space) {
  if (space.used > space.usable() / kFullDivisor * kFullParts) return DiskRoom::full;
  if (space.used > space.usable() / kShortOfSpaceDivisor * kShortOfSpaceParts) return DiskRoom::very_tight;
  return space.used > space.usable() / kAmpleDivisor ? DiskRoom::tight : DiskRoom::ample;
}

// The slices share their log files, so they are judged together. A base that is there already counts in favour.
bool own_bases_pay(const Catalog& catalog, const Retention& retention, const Version& version) {
  const auto run = retention.runs.find(version.run);
  const auto slices = catalog.versions().find(version);
  if (run == retention.runs.end() || slices == catalog.versions().end()) return false;
  // The steps before it may still be recent, but they will not stay so.
  Retention visits;
  visits.runs[run->first].visited = run->second.visited;
  uint64_t freed = 0, particles = 0;
  for (const auto& [slice, entry] : slices->second) {
    if (!entry.made_here) continue;
    freed += entry.base ? entry.base->size : catalog.bytes_freed_by_a_base(entry, visits);
    particles += entry.info.tally.count;
  }
  return visits.holds(version.run, version.step) && freed >= kBytesThatPayForABase * particles;
}

uint32_t steps_between_bases(uint32_t compaction_steps, uint64_t count, uint64_t arrivals) {
  uint32_t steps = compaction_steps;
  while (steps > 1 && steps * arrivals > kMaxTurnovers * count) steps = steps % 2 == 0 ? steps / 2 : 1;
  return steps;
}

std::optional<StepRange> CompactionSchedule::steps_that_renew_bases(const Retention& retention) const {
  const auto found = retention.runs.find(retention.committed.run);
  if (found == retention.runs.end()) return std::nullopt;
  for (const StepRange& range : found->second.held) {
    const bool is_about_as_often = compaction_steps_ / 2 < range.stride && range.stride <= compaction_steps_ * 9 / 8;
    if (range.last == Step{UINT64_MAX} && range.stride > 1 && is_about_as_often) return range;
  }
  return std::nullopt;
}

std::vector<SliceInfo> CompactionSchedule::next(const Catalog& catalog, const Retention& retention,
                                                const Disk::Space& space, const Version& from) const {
  const DiskRoom room = room_on(space);
  const std::optional<StepRange> renewing = steps_that_renew_bases(retention);
  for (auto at = catalog.versions().lower_bound(from); at != catalog.versions().end(); ++at) {
    const auto& [version, slices] = *at;
    const auto is_held = [&, run = version.run](Step step) { return retention.holds(run, step); };
    if (!is_held(version.step) || !retention.runs.at(version.run).physics) continue;

    // The longest log that this version may be rebuilt from.
    uint64_t max_depth = UINT64_MAX;
    if (version == retention.committed) max_depth = compaction_steps_ * 3 / 2 - 1;  // It missed its owner's base.
    // Its owner first gets the time to write it from memory.
    const bool is_due =
        version.run == retention.committed.run && version.step + compaction_steps_ / 6 <= retention.committed.step;
    if (is_due && renewing && renewing->contains(version.step)) max_depth = 0;
    // The log before it is stored for its sake alone. If the next step is held too, the hold will soon move on.
    const bool ends_a_log = version.step == Step{} || !is_held(version.step - 1);
    const bool must_be_small = ends_a_log && room >= DiskRoom::very_tight;
    if (ends_a_log && !is_held(version.step + 1)) max_depth = 0;

    std::vector<SliceInfo> due;
    if (version != retention.committed && retention.is_only_visited(version.run, version.step)) {
      const uint64_t limit = must_be_small ? kPackedParticleBytes : kMaxVisitedBytesPerParticle;
      if (ends_a_log && room != DiskRoom::ample) due = with_large_logs(catalog, retention, slices, limit);
    } else if (must_be_small || max_depth != UINT64_MAX) {
      for (const auto& [slice, entry] : slices) {
        const bool is_too_large = must_be_small && outgrows_tight_disk(catalog, retention, entry, room);
        if (is_too_large || catalog.depth(entry) > max_depth) due.push_back(entry.info);
      }
    }
    if (!due.empty()) return one_file_of(std::move(due), space);
  }
  return {};
}

}  // namespace driftwell
