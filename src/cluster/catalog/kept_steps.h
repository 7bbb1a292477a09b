// Which of a run's steps are kept: those of its schedules, less those that were thinned out. A schedule is signed, and
// thinning can only take steps away from it.
#pragma once

#include <optional>
#include <vector>

#include "proto/pool.pb.h"
#include "store/store.h"

namespace driftwell {

// The number of steps before `end` in the range, and the steps themselves.
uint64_t count_steps_of(const StepRange& range, Step end);
std::vector<Step> steps_of(const StepRange& range, Step end);

// A run has this label if its `keep_every` applies only from that step on.
constexpr const char* kKeepingBeginsLabel = "keep_every_begins";
// This one lists what its earlier schedules kept.
constexpr const char* kKeptEarlierLabel = "kept_earlier";
// The steps that the run is to keep if there is room: by its present schedule, if it has one, and by the earlier ones.
std::vector<StepRange> schedules_of(const pb::Run& run, const pb::Slots& slots = {});
// For a run that has a new `keep_every`. Steps before `next` that are kept stay kept.
void begin_new_schedule(pb::Retention& retention, const pb::Run& before, pb::Run& run, Step next);

// Rising. A step is in two of them only if the schedules of an older release overlap.
std::vector<StepRange> kept_ranges(const pb::Run& run, const pb::Slots& slots);
std::vector<StepRange> kept_ranges(const pb::Retention& retention, const pb::Run& run);
// How many of their steps lie before `end`, and the last of them. Neither lists the steps.
uint64_t count_kept_steps(const std::vector<StepRange>& kept, Step end);
std::optional<Step> newest_kept_step(const std::vector<StepRange>& kept, Step end);

// So many halvings leave no step.
constexpr uint32_t kAllHalvings = 64;
// Doubles the stride from `first` to `last` this many times.
void thin_out(pb::Slots& slots, Step first, Step last, uint32_t halvings = 1);
// Also keeps the steps that `other` keeps.
void keep_again(pb::Slots& slots, const pb::Slots& other);
// Makes the run keep exactly these steps, which an older release has listed.
void keep_exactly(pb::Slots& slots, const pb::Run& run, const std::vector<StepRange>& ranges);

}  // namespace driftwell
