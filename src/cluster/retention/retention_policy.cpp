#include "cluster/retention/retention_policy.h"

#include <algorithm>

#include "cluster/catalog/replays.h"
#include "cluster/consensus/quorum.h"
#include "cluster/retention/leases.h"
#include "cluster/retention/room.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

constexpr int kMaxDropsAtOnce = 2000;

// The oldest step for which a query's request for a lease may still be on its way.
Step oldest_step_to_pin(const History& history, Step newest) {
  double age_s = 0;
  Step step = newest;
  for (; step > Step{} && age_s < seconds(kTimeToPin) && history.find(step - 1) && history.find(step);
       step = step - 1) {
    age_s += history.find(step)->interval_s();
  }
  return step;
}

// A step stays leased for Timing::retention after the next one is shown, so that servers can name any new step to a
// client without asking the leader. Those from `oldest_that_fits` on are also stored. A run that is suspended no longer
// moves its recent steps along, so they get leases of their own.
void review_recent_steps(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                         Step oldest_that_fits) {
  pb::Slots& slots = slots_of(retention, run);
  const History& history = history_of(inputs.histories, run.id());
  const Step newest = newest_or_first(run, history);
  const Step stored = slots.has_oldest_recent() ? Step{slots.oldest_recent()} : newest;
  const Step shown = slots.has_oldest_shown() ? std::min(Step{slots.oldest_shown()}, stored) : stored;
  if (slots.has_end() && stored.value >= slots.end()) return slots.clear_oldest_shown();
  if (run.replay().has_first_frame()) {
    return slots.set_oldest_recent(std::min(newest, step_in_replay(run, {run.replay().first_frame()})).value);
  }
  if (run.has_replay()) return slots.set_oldest_recent(newest.value);  // No client can ask for its earlier steps.

  slots.clear_oldest_shown();
  if (run.has_suspended_at()) {
    const uint64_t expires_ms = inputs.clock_ms + retention.lease_ms();
    if (shown < stored) add_evicted_lease(retention, run.id(), {shown, stored - 1}, expires_ms);
    if (stored < newest)
      (*retention.add_holds() = lease_left_on(run.id(), {stored, newest}, 0, expires_ms)).set_cause(Hold::SHOWN);
    slots.set_oldest_recent(std::max(stored, newest).value);
    slots.set_newest_recent(newest.value);
    return slots.clear_lacks_recent_steps();
  }
  const Step floor = std::min(inputs.of(run).oldest_shown, newest);
  const bool can_spare_a_second =
      wants_steps(run, history) && !inputs.disks.crowded && inputs.disks.fullest_share <= kReadersShare;
  if (can_spare_a_second && oldest_that_fits > floor)
    oldest_that_fits = std::min(oldest_that_fits, oldest_step_to_pin(history, newest));
  slots.set_oldest_recent(std::max({stored, floor, oldest_that_fits}).value);
  slots.clear_newest_recent();
  if (std::max(shown, floor).value < slots.oldest_recent()) slots.set_oldest_shown(std::max(shown, floor).value);
  slots.set_lacks_recent_steps(slots.has_oldest_shown() || inputs.disks.tight);
  if (slots.lacks_recent_steps()) retention.set_lacks_recent_steps(true);
}

void review_recovery(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const std::optional<Step> whole = inputs.of(run).recovery_step;
  if (!whole) return;
  const bool is_behind = *whole < newest_or_first(run, history_of(inputs.histories, run.id()));
  pb::Slots& slots = slots_of(retention, run);
  is_behind ? slots.set_recovering_from(whole->value) : slots.clear_recovering_from();
}

// A new checkpoint is begun when the last is old. The last goes only when the new one has all the copies that
// the disks have room for.
void review_checkpoints(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  uint64_t last_complete = run.first_step();
  bool under_way = false;
  for (const Hold* hold : holds_of(retention, run.id(), Hold::CHECKPOINT)) {
    if (hold->complete()) last_complete = std::max(last_complete, hold->first());
    under_way |= !hold->complete();
  }
  erase_holds(retention, [&](const Hold& hold) {
    return hold.run() == run.id() && hold.reason() == Hold::CHECKPOINT && hold.first() < last_complete;
  });

  const History& history = history_of(inputs.histories, run.id());
  if (under_way || history.empty() || inputs.of(run).recovery_step < Step{history.newest().step()}) return;
  if (!has_room_for_checkpoint(retention, inputs, run)) return;
  const std::vector<const pb::Commit*> since = history.since({last_complete + 1});
  double work_s = 0;
  for (const pb::Commit* commit : since) work_s += commit->interval_s();
  if (work_s < seconds(inputs.timing.checkpoint_every) && since.size() < inputs.timing.checkpoint_every_steps) return;
  *retention.add_holds() =
      hold_on_step(Hold::CHECKPOINT, run.id(), {history.newest().step()}, std::max(copies_of(run), kCheckpointCopies));
}

// A status may have listed the step a moment ago. Steps that are evicted within a few seconds share a lease.
void lease_thinned_step(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, Step step,
                        uint64_t stride, bool has_room) {
  const uint64_t expires_ms = expiry_after(inputs.timing.retention, inputs);
  if (has_room) {
    *retention.add_holds() =
        lease_left_on(run.id(), {step, step}, copies_of(run), inputs.clock_ms + retention.lease_ms());
    return;
  }
  for (Hold& lease : *retention.mutable_holds()) {
    const bool is_alike = is_evicted(lease) && lease.run() == run.id() && lease.stride() == stride;
    if (is_alike && lease.expires_ms() >= expires_ms && range_of(lease).last < step) return lease.set_last(step.value);
  }
  add_evicted_lease(retention, run.id(), {step, step}, expires_ms + milliseconds_in(kRecomputedStepStays))
      .set_stride(stride);
}

// Drops one kept step: the oldest odd one where they lie densest. When none is left there, the stride has doubled.
void drop_one_kept_step(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, Step end,
                        bool has_room) {
  pb::Slots& slots = slots_of(retention, run);
  const StepRange fine = std::ranges::min(kept_ranges(run, slots), {}, &StepRange::stride);
  const uint64_t multiples_before = fine.first.value / fine.stride + (fine.first.value % fine.stride == 0 ? 0 : 1);
  const Step odd{(multiples_before | 1) * fine.stride};
  if (odd >= end || !fine.contains(odd)) return thin_out(slots, fine.first, fine.last);
  thin_out(slots, fine.first, odd);
  lease_thinned_step(retention, inputs, run, odd, fine.stride, has_room);
}

// Drops as few kept steps as will let a waiting run go on, and none if even all of them would not. What a drop frees is
// an estimate, so there is no second drop until the run has shown with a commit that the first one helped.
void drop_kept_steps_for_room(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const Step end = end_of_stored_steps(inputs, run);
  if (slots_of(retention, run).dropped_at_end() == end.value) return;
  const double goal = least_bytes_of_lasting_steps(retention, inputs, run) - inputs.disks.excess_bytes;
  if (inputs.disks.excess_bytes <= 0 || goal < 0) return;
  pb::Retention draft = retention;
  for (int i = 0; least_bytes_of_lasting_steps(draft, inputs, run) > goal; ++i) {
    if (i == kMaxDropsAtOnce || count_kept_steps(kept_ranges(draft, run), end) <= 1) return;
    drop_one_kept_step(draft, inputs, run, end, /*has_room=*/false);
  }
  slots_of(draft, run).set_dropped_at_end(end.value);
  retention = std::move(draft);
}

// The disks of a part of the pool may be smaller or fuller than the rest. So while servers are away, the room that was
// found with them still counts. Once the others lack room, it counts for as long as a run would wait for room before it
// gave up a kept step.
pb::Slots::Allowance next_allowance(pb::Slots::Allowance last, uint64_t steps_that_fit, uint64_t kept,
                                    const RetentionInputs& inputs) {
  const bool fits = kept <= steps_that_fit;
  const bool have_left_for_good = count_voting(inputs.config) < last.servers();
  if (inputs.disks.servers < last.servers() && !(fits && have_left_for_good)) {
    if (fits) {
      last.clear_fewer_since_ms();
      return last;
    }
    if (!last.has_fewer_since_ms()) last.set_fewer_since_ms(inputs.clock_ms);
    if (inputs.clock_ms < last.fewer_since_ms() + 2 * milliseconds_in(inputs.timing.retention)) return last;
  }
  pb::Slots::Allowance allowance;
  allowance.set_steps(steps_that_fit);
  allowance.set_servers(inputs.disks.servers);
  return allowance;
}

// An old step goes only to make room for a new one, so disks that something else fills for a while cost few steps.
// It never goes for room that a lower rank takes.
void review_kept_steps(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const History& history = history_of(inputs.histories, run.id());
  pb::Slots& slots = slots_of(retention, run);
  const Step reviewed_end{slots.reviewed_end()};
  const Step end = std::min(std::max(end_of_stored_steps(inputs, run), reviewed_end), history.end());
  const size_t kept = count_kept_steps(kept_ranges(retention, run), end);
  const size_t reviewed = count_kept_steps(kept_ranges(retention, run), reviewed_end);
  if (kept <= reviewed) return;
  const DiskOutlook& disks = inputs.disks;
  const PoolRoom room(retention, inputs);
  const double passing_share = room.taken_for_a_while() / std::max(static_cast<double>(disks.usable_bytes), 1.0);
  const bool is_crowded = disks.pooled_share() - passing_share > kCrowdedShare;
  size_t allowed = is_crowded ? 0 : kept_steps_that_fit(retention, inputs, run, history.newest().tally().count());
  const pb::Slots::Allowance allowance = next_allowance(slots.allowance(), allowed, kept, inputs);
  allowed = std::max<size_t>({allowed, allowance.steps(), reviewed, 1});

  const double spare_slots = kept > allowed ? room.slots_for_thinned_steps(run.id()) : 0;
  for (int i = 0; i < kMaxDropsAtOnce && count_kept_steps(kept_ranges(retention, run), end) > allowed; ++i) {
    drop_one_kept_step(retention, inputs, run, end, i + 1 <= spare_slots);
  }
  slots.set_reviewed_end(end.value);
  *slots.mutable_allowance() = allowance;
}

// Uploads go first, since nothing has been promised about them. Pins cannot be renewed while the disks are full, so the
// run then waits for them to end. Kept steps go last.
void make_room_for_waiting_run(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  if (std::ranges::any_of(retention.holds(), is_upload)) return erase_holds(retention, is_upload);
  if (PoolRoom(retention, inputs).taken_by_pins() == 0) drop_kept_steps_for_room(retention, inputs, run);
}

struct RunToReview {
  const pb::Run* run;
  Step oldest_that_fits;
};

// Whether a review would change nothing. A pool may have thousands of runs that have come to rest or wait to begin.
bool is_settled(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  if (!run.has_suspended_at()) return false;
  const History& history = history_of(inputs.histories, run.id());
  const pb::Slots* slots = find_slots(retention, run.id());
  if (!slots) return run.suspended_at() == history.end().value;
  const uint64_t newest = newest_or_first(run, history).value;
  return slots->has_newest_recent() && slots->newest_recent() == newest && slots->oldest_recent() == newest &&
         !slots->lacks_recent_steps() && !slots->has_oldest_shown();
}

// Those of a run that is only paused stay, since they remember how many kept steps had room.
void forget_needless_slots(pb::Retention& retention, const RetentionInputs& inputs) {
  auto& all = *retention.mutable_slots();
  const auto is_needless = [&](const pb::Slots& slots) {
    const pb::Run* run = find_run(inputs.config, slots.run());
    if (!run) return true;
    const bool has_ended = run->has_last_step() && run->suspended_at() > run->last_step();
    return has_ended && !may_advance(*run, history_of(inputs.histories, run->id())) && says_nothing(slots, *run);
  };
  all.erase(std::remove_if(all.begin(), all.end(), is_needless), all.end());
}

std::vector<RunToReview> runs_to_review(const pb::Retention& retention, const RetentionInputs& inputs) {
  const PoolRoom room(retention, inputs);
  std::vector<RunToReview> runs;
  for (const pb::Run& run : inputs.config.runs()) {
    if (is_settled(retention, inputs, run)) continue;
    const pb::Slots* slots = find_slots(retention, run.id());
    const Step oldest = std::max(inputs.of(run).oldest_shown, Step{slots ? slots->oldest_recent() : 0});
    const bool has_recent_steps = !run.has_suspended_at() && !run.has_replay();
    runs.push_back({&run, has_recent_steps ? std::min(room.oldest_recent_step_that_fits(run, oldest),
                                                      newest_or_first(run, history_of(inputs.histories, run.id())))
                                           : oldest});
  }
  return runs;
}

}  // namespace

void review_holds(pb::Retention& retention, const RetentionInputs& inputs) {
  retention.set_lease_ms(milliseconds_in(inputs.timing.retention));
  if (retention.for_refused_run().expires_ms() <= inputs.clock_ms) retention.clear_for_refused_run();
  retention.clear_lacks_recent_steps();
  review_claims(retention, inputs);
  for (const RunToReview& each : runs_to_review(retention, inputs)) {
    const pb::Run& run = *each.run;
    review_recent_steps(retention, inputs, run, each.oldest_that_fits);
    if (run.has_suspended_at()) continue;
    review_recovery(retention, inputs, run);
    review_checkpoints(retention, inputs, run);
    // The steps that were under way when a run was paused, stopped or deleted push out no old one. The operator has
    // been told which steps it has, and its branches may share them. Nor do those of a run that waits for room, which
    // gives the operator time to make some.
    const bool goes_on = !is_deleted(run) && run.state() == pb::Run::RUNNING && !inputs.disks.full;
    if (goes_on) review_kept_steps(retention, inputs, run);
    if (inputs.disks.stuck && wants_steps(run, history_of(inputs.histories, run.id()))) {
      make_room_for_waiting_run(retention, inputs, run);
    }
  }
  review_leases(retention, inputs);
  forget_needless_slots(retention, inputs);
}

std::string describe_thinning(const pb::Retention& retention, const pb::Run& run) {
  const pb::Slots* slots = find_slots(retention, run.id());
  if (!slots) return "";
  const std::vector<StepRange> kept = kept_ranges(run, *slots);
  uint64_t stride = 0;
  bool has_lost_earlier_steps = false;
  for (const StepRange& schedule : schedules_of(run, *slots)) {
    if (schedule.last != Step{UINT64_MAX}) {
      const Step end = schedule.last + 1;
      has_lost_earlier_steps |=
          count_kept_steps(kept, end) - count_kept_steps(kept, schedule.first) < count_steps_of(schedule, end);
      continue;
    }
    for (const StepRange& range : kept) {
      if (range.first >= schedule.first) stride = std::max(stride, range.stride);
    }
  }
  std::string outcome = fmt::format("one step in {} is sure to stay, and not one in {}", stride, run.keep_every());
  if (stride <= run.keep_every()) {
    if (!has_lost_earlier_steps) return "";
    outcome = "some that an earlier --keep-every kept are gone";
  }
  return fmt::format(
      "The kept steps of run {} outgrew their disk space, the servers' memory or the limit of {}, and are being "
      "thinned out evenly: {}",
      run.name(), kMaxKeptSteps, outcome);
}

}  // namespace driftwell
