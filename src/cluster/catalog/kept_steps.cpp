#include "cluster/catalog/kept_steps.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <map>
#include <set>
#include <sstream>

#include "cluster/catalog/holds.h"

namespace driftwell {
namespace {

constexpr Step kNoEnd{UINT64_MAX};
constexpr int kMaxEntries = 512;  // Of each list. A hostile leader may have made up any number.

// From each of these steps on, the stride has been doubled so many times.
using Halvings = std::map<Step, uint32_t>;

Halvings halvings_of(const pb::Slots& slots) {
  Halvings all{{Step{}, 0}};
  for (int i = 0; i < std::min(slots.thinning_size(), kMaxEntries); ++i) {
    all[{slots.thinning(i).first()}] = std::min(slots.thinning(i).halvings(), kAllHalvings);
  }
  return all;
}

uint32_t halvings_at(const Halvings& all, Step step) { return std::prev(all.upper_bound(step))->second; }

void set_halvings(pb::Slots& slots, const Halvings& all) {
  slots.clear_thinning();
  uint32_t before = 0;
  for (const auto& [first, halvings] : all) {
    if (std::exchange(before, halvings) == halvings) continue;
    pb::Slots::Thinning& entry = *slots.add_thinning();
    entry.set_first(first.value);
    entry.set_halvings(halvings);
  }
}

// Gives each end of these ranges an entry.
void divide_at(Halvings& all, const std::vector<StepRange>& ranges) {
  for (const StepRange& range : ranges) {
    all.emplace(range.first, halvings_at(all, range.first));
    if (range.last != kNoEnd) all.emplace(range.last + 1, halvings_at(all, range.last + 1));
  }
}

// Those of the ranges that reach over the step, without any that is a multiple of another.
std::vector<uint64_t> strides_at(const std::vector<StepRange>& ranges, Step step) {
  std::set<uint64_t> all;
  for (const StepRange& range : ranges) {
    if (range.first <= step && step <= range.last) all.insert(range.stride);
  }
  std::vector<uint64_t> strides;
  for (const uint64_t stride : all) {
    if (std::ranges::none_of(strides, [&](uint64_t finer) { return stride % finer == 0; })) strides.push_back(stride);
  }
  return strides;
}

}  // namespace

uint64_t count_steps_of(const StepRange& range, Step end) {
  if (range.first >= end || range.first > range.last) return 0;
  const uint64_t last = std::min(range.last, end - 1).value;
  return last / range.stride - range.first.value / range.stride + (range.first.value % range.stride == 0 ? 1 : 0);
}

std::vector<Step> steps_of(const StepRange& range, Step end) {
  const uint64_t most = kMaxKeptSteps + kMaxKeptSteps / 4;  // No range has more, unless it came from a faulty peer.
  std::vector<Step> steps(std::min(count_steps_of(range, end), most));
  Step next = range.first + (range.stride - range.first.value % range.stride) % range.stride;
  for (Step& step : steps) step = std::exchange(next, next + range.stride);
  return steps;
}

std::vector<StepRange> schedules_of(const pb::Run& run, const pb::Slots& slots) {
  std::vector<StepRange> schedules;
  for (int i = 0; i < std::min(slots.unsigned_schedules_size(), kMaxEntries); ++i) {
    schedules.push_back(range_of(slots.unsigned_schedules(i)));
  }
  if (!schedules.empty()) return schedules;
  const auto& labels = run.labels();
  if (run.keep_every() > 0) {
    const auto label = labels.empty() ? labels.end() : labels.find(kKeepingBeginsLabel);
    const Step first{label == labels.end() ? run.first_step() : std::strtoull(label->second.c_str(), nullptr, 10)};
    schedules.push_back({.first = first, .stride = run.keep_every()});
  }
  if (labels.empty() || !labels.contains(kKeptEarlierLabel)) return schedules;
  // It has three numbers for each: the first step, the last, and the stride.
  std::istringstream text(labels.at(kKeptEarlierLabel));
  for (StepRange range; text >> range.first.value >> range.last.value >> range.stride && range.stride > 0;) {
    schedules.push_back(range);
  }
  return schedules;
}

void begin_new_schedule(pb::Retention& retention, const pb::Run& before, pb::Run& run, Step next) {
  if (before.keep_every() > 0 && schedules_of(before).front().first < next) {
    std::string& label = (*run.mutable_labels())[kKeptEarlierLabel];
    label += fmt::format("{}{} {} {}", label.empty() ? "" : " ", schedules_of(before).front().first.value,
                         next.value - 1, before.keep_every());
  }
  (*run.mutable_labels())[kKeepingBeginsLabel] = std::to_string(next.value);

  std::vector<StepRange> ranges = kept_ranges(retention, before);
  std::erase_if(ranges, [&](const StepRange& range) { return range.first >= next; });
  for (StepRange& range : ranges) range.last = std::min(range.last, next - 1);
  if (run.keep_every() > 0) ranges.push_back({.first = next, .stride = run.keep_every()});
  keep_exactly(slots_of(retention, run), run, ranges);
}

std::vector<StepRange> kept_ranges(const pb::Run& run, const pb::Slots& slots) {
  std::vector<StepRange> schedules = schedules_of(run, slots);
  if (schedules.size() <= 1 && slots.thinning().empty()) return schedules;
  Halvings parts = halvings_of(slots);
  divide_at(parts, schedules);
  std::vector<StepRange> kept;
  for (auto part = parts.begin(); part != parts.end();) {
    const auto [first, halvings] = *part++;
    for (const uint64_t stride : strides_at(schedules, first)) {
      if (std::cmp_less(std::countl_zero(stride), halvings)) continue;
      kept.push_back({first, part == parts.end() ? kNoEnd : part->first - 1, stride << halvings});
    }
  }
  return kept;
}

std::vector<StepRange> kept_ranges(const pb::Retention& retention, const pb::Run& run) {
  const pb::Slots* slots = find_slots(retention, run.id());
  return kept_ranges(run, slots ? *slots : pb::Slots::default_instance());
}

uint64_t count_kept_steps(const std::vector<StepRange>& kept, Step end) {
  uint64_t count = 0;
  for (const StepRange& range : kept) count += count_steps_of(range, end);
  return count;
}

std::optional<Step> newest_kept_step(const std::vector<StepRange>& kept, Step end) {
  std::optional<Step> newest;
  for (const StepRange& range : kept) {
    if (count_steps_of(range, end) == 0) continue;
    newest = std::max(newest, std::optional(Step{std::min(range.last, end - 1).value / range.stride * range.stride}));
  }
  return newest;
}

void thin_out(pb::Slots& slots, Step first, Step last, uint32_t halvings) {
  Halvings parts = halvings_of(slots);
  divide_at(parts, {{first, last}});
  for (auto& [begin, so_far] : parts) {
    if (first <= begin && begin <= last) so_far = std::min(so_far + halvings, kAllHalvings);
  }
  set_halvings(slots, parts);
}

void keep_again(pb::Slots& slots, const pb::Slots& other) {
  const Halvings ours = halvings_of(slots);
  const Halvings theirs = halvings_of(other);
  Halvings fewer = ours;
  fewer.insert(theirs.begin(), theirs.end());
  for (auto& [first, halvings] : fewer) halvings = std::min(halvings_at(ours, first), halvings_at(theirs, first));
  set_halvings(slots, fewer);
}

void keep_exactly(pb::Slots& slots, const pb::Run& run, const std::vector<StepRange>& ranges) {
  slots.clear_thinning();
  slots.clear_unsigned_schedules();
  const std::vector<StepRange> schedules = schedules_of(run);
  Halvings parts = halvings_of(slots);
  divide_at(parts, schedules);
  divide_at(parts, ranges);
  for (auto& [first, halvings] : parts) {
    const std::vector<uint64_t> asked = strides_at(schedules, first);
    const std::vector<uint64_t> kept = strides_at(ranges, first);
    if (!asked.empty()) halvings = kept.empty() ? kAllHalvings : std::countr_zero(kept[0] / asked[0]);
  }
  set_halvings(slots, parts);

  const std::vector<StepRange> thinned = kept_ranges(run, slots);
  const auto agrees = [&](const auto& part) {
    return strides_at(thinned, part.first) == strides_at(ranges, part.first);
  };
  if (std::ranges::all_of(parts, agrees)) return;
  slots.clear_thinning();
  for (const StepRange& range : ranges) *slots.add_unsigned_schedules() = hold_on_steps(pb::Hold::KEPT, 0, range, 0);
}

}  // namespace driftwell
