#include "cluster/retention/retention_policy.h"

#include <algorithm>

#include "cluster/catalog/replays.h"
#include "cluster/catalog/view.h"
#include "cluster/consensus/quorum.h"
#include "cluster/retention/pins.h"
#include "cluster/retention/room.h"
#include "cluster/retention/storage_params.h"
#include "cluster/retention/waypoints.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

constexpr int kMaxDropsAtOnce = 2000;

// The steps from `first` to before `end` leave the disks, although a status may have shown them a moment ago.
void owe_recent_steps(pb::Retention& retention, const RetentionInputs& inputs, RunId run, Step first, Step end) {
  if (first >= end) return;
  auto& all = *retention.mutable_owed();
  const auto found =
      std::ranges::find_if(all, [&](const Hold& owed) { return owed.run() == run && owed.reason() == Hold::RECENT; });
  Hold& owed = found != all.end() ? *found : (*all.Add() = hold_on_step(Hold::RECENT, run, first, 0));
  owed.set_last(end.value - 1);
  owed.set_expires_ms(expiry_after(inputs.timing.retention, inputs));
}

void review_owed_steps(pb::Retention& retention, const RetentionInputs& inputs) {
  auto& all = *retention.mutable_owed();
  for (Hold& owed : all) {
    const pb::Run* run = owed.reason() == Hold::RECENT ? find_run(inputs.config, owed.run()) : nullptr;
    if (run && !run->has_suspended_at()) owed.set_first(std::max(owed.first(), inputs.of(*run).oldest_owed.value));
  }
  const auto has_ended = [&](const Hold& owed) {
    return owed.expires_ms() <= inputs.clock_ms || owed.first() > owed.last();
  };
  all.erase(std::remove_if(all.begin(), all.end(), has_ended), all.end());
}

// The oldest step for which a query's request for a pin may still be on its way.
Step oldest_step_to_pin(const History& history, Step newest) {
  double age_s = 0;
  Step step = newest;
  for (; step > Step{} && age_s < seconds(kTimeToPin) && history.find(step - 1) && history.find(step);
       step = step - 1) {
    age_s += history.find(step)->interval_s();
  }
  return step;
}

// Whether the changes of its recent steps alone take more than the reserved waypoints. That needs no count of the room.
bool is_fast(const History& history, const Timing& timing) {
  return seconds(timing.retention) * kChangeBytesPerParticle >
         kReservedWaypoints * kPackedBytesPerParticle * history.typical_step_s();
}

// While there is room, a step stays for Timing::retention after the next one is shown, so that servers can name any
// new step to a client without asking the leader. When there is not, the steps that were promised so far get a hold
// of their own that runs out, and from then on only the newest few stay, unless they are few anyway. The others
// are owed.
void review_recent_steps(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, bool has_room) {
  pb::Slots& slots = slots_of(retention, run);
  const bool is_active = !run.has_suspended_at();
  const History& history = history_of(inputs.histories, run.id());
  const Step newest = newest_or_first(run, history);
  const Step oldest = slots.has_oldest_recent() ? Step{slots.oldest_recent()} : newest;
  if (slots.has_end() && oldest.value >= slots.end()) return;

  if (run.replay().has_first_frame()) {
    return slots.set_oldest_recent(std::min(newest, step_in_replay(run, {run.replay().first_frame()})).value);
  }
  if (run.has_replay()) return slots.set_oldest_recent(newest.value);  // No client can ask for its earlier steps.
  const bool had_notice = !slots.recent_lack_notice();
  if (had_notice && (is_active ? !has_room : oldest < newest)) {
    const Step first = is_active ? std::max(oldest, std::min(inputs.of(run).oldest_owed, newest)) : oldest;
    Hold& promised = *retention.add_holds() = hold_on_steps(Hold::RECENT, run.id(), {first, newest}, 0);
    promised.set_notice_ms(retention.notice_ms());
    promised.set_expires_ms(inputs.clock_ms + promised.notice_ms());
    slots.set_recent_lack_notice(true);
  }
  Step first = is_active ? inputs.of(run).oldest_owed : newest;
  if (slots.recent_lack_notice()) {
    const bool is_crowded = inputs.disks.crowded || inputs.disks.fullest_share > kReadersShare;
    if (!wants_steps(run, history) || is_crowded) {
      first = newest;
    } else if (is_fast(history, inputs.timing) || !PoolRoom(retention, inputs).do_recent_steps_fit_as_waypoints(run)) {
      first = std::max(first, oldest_step_to_pin(history, newest));
    }
    const Step oldest_owed = std::max(oldest, is_active ? inputs.of(run).oldest_owed : Step{});
    if (!had_notice) owe_recent_steps(retention, inputs, run.id(), oldest_owed, std::min(first, newest));
  }
  slots.set_oldest_recent(std::max(oldest, std::min(first, newest)).value);
  // The promised steps go one by one, as they would have. The pool's clock alone is not enough: it stops in an outage.
  for (Hold* promised : holds_of(retention, run.id(), Hold::RECENT)) {
    if (!promised->has_expires_ms()) continue;
    // While a run is suspended, servers promise these steps until the hold expires. That binds after it resumes, too.
    if (!is_active) promised->clear_notice_ms();
    if (promised->notice_ms() == 0) continue;
    promised->set_first(std::max(promised->first(), std::min(inputs.of(run).oldest_owed, newest).value));
    if (promised->first() > promised->last()) promised->set_expires_ms(0);
  }
  // Waiting for the earlier promises to run out keeps the list short when disks hover about the limit.
  const bool has_promises = std::ranges::count(holds_of(retention, run.id(), Hold::RECENT), true,
                                               [](const Hold* hold) { return hold->has_expires_ms(); }) > 0;
  if (!is_active || (has_room && !has_promises)) slots.clear_recent_lack_notice();
  is_active ? slots.clear_newest_recent() : slots.set_newest_recent(newest.value);
  if (slots.recent_lack_notice()) retention.set_lacks_recent_steps(true);
}

// The same goes for the kept steps. While there is room, one that is thinned out stays for Timing::retention more.
void review_notice(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, bool has_room) {
  const Step end = history_of(inputs.histories, run.id()).end();
  const std::vector<Hold*> unpinned = holds_of(retention, run.id(), Hold::UNPINNED);
  const bool has_promises = std::ranges::any_of(unpinned, [](const Hold* hold) { return hold->stride() > 0; });
  pb::Slots& slots = slots_of(retention, run);
  if (has_room && !has_promises) slots.clear_kept_lack_notice();
  if (has_room || slots.kept_lack_notice() || end == Step{}) return;
  for (const Hold& kept : holds_in_slots(retention, run)) {
    if (kept.reason() != Hold::KEPT || kept.first() >= end.value) continue;
    Hold& promised = *retention.add_holds() = kept;
    promised.set_reason(Hold::UNPINNED);
    promised.set_last(std::min(range_of(kept).last, end - 1).value);
    promised.set_expires_ms(inputs.clock_ms + kept.notice_ms());
  }
  slots.set_kept_lack_notice(true);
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

// A status may have listed the step a moment ago. Steps that go within a few seconds share an entry.
void owe_thinned_step(pb::Retention& retention, const RetentionInputs& inputs, RunId run, Step step, uint64_t stride) {
  const uint64_t expires_ms = expiry_after(inputs.timing.retention, inputs);
  for (Hold& owed : *retention.mutable_owed()) {
    const bool is_alike = owed.reason() == Hold::KEPT && owed.run() == run && owed.stride() == stride;
    if (is_alike && owed.expires_ms() >= expires_ms && owed.last() < step.value) return owed.set_last(step.value);
  }
  Hold& owed = *retention.add_owed() = hold_on_step(Hold::KEPT, run, step, 0);
  owed.set_stride(stride);
  owed.set_expires_ms(expires_ms + milliseconds_in(kRecomputedStepStays));
}

// Drops one kept step: the oldest odd one where they lie densest. When none is left there, the stride has doubled.
void drop_one_kept_step(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, Step end) {
  pb::Slots& slots = slots_of(retention, run);
  const StepRange fine = std::ranges::min(kept_ranges(run, slots), {}, &StepRange::stride);
  const uint64_t multiples_before = fine.first.value / fine.stride + (fine.first.value % fine.stride == 0 ? 0 : 1);
  const Step odd{(multiples_before | 1) * fine.stride};
  if (odd >= end || !fine.contains(odd)) return thin_out(slots, fine.first, fine.last);
  thin_out(slots, fine.first, odd);
  if (slots.kept_lack_notice()) return owe_thinned_step(retention, inputs, run.id(), odd, fine.stride);
  Hold& notice = *retention.add_holds() = hold_on_step(Hold::UNPINNED, run.id(), odd, copies_of(run));
  notice.set_expires_ms(inputs.clock_ms + retention.notice_ms());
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
    drop_one_kept_step(draft, inputs, run, end);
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
  const double passing_share =
      PoolRoom(retention, inputs).taken_for_a_while() / std::max(static_cast<double>(disks.usable_bytes), 1.0);
  const bool is_crowded = disks.pooled_share() - passing_share > kCrowdedShare;
  size_t allowed = is_crowded ? 0 : kept_steps_that_fit(retention, inputs, run, history.newest().tally().count());
  const pb::Slots::Allowance allowance = next_allowance(slots.allowance(), allowed, kept, inputs);
  allowed = std::max<size_t>({allowed, allowance.steps(), reviewed, 1});

  for (int i = 0; i < kMaxDropsAtOnce && count_kept_steps(kept_ranges(retention, run), end) > allowed; ++i) {
    drop_one_kept_step(retention, inputs, run, end);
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
  bool has_room_for_recent_steps;
  bool has_room_for_notice;
};

// Whether a review would change nothing. A pool may have thousands of runs that have come to rest or wait to begin.
bool is_settled(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  if (!run.has_suspended_at()) return false;
  const History& history = history_of(inputs.histories, run.id());
  const pb::Slots* slots = find_slots(retention, run.id());
  if (!slots) return run.suspended_at() == history.end().value;
  const uint64_t newest = newest_or_first(run, history).value;
  return slots->has_newest_recent() && slots->newest_recent() == newest && slots->oldest_recent() == newest &&
         !slots->recent_lack_notice() && !slots->kept_lack_notice();
}

// Those of a run that is only paused stay, since they remember how many kept steps had room.
void forget_needless_slots(pb::Retention& retention, const RetentionInputs& inputs) {
  auto& all = *retention.mutable_slots();
  const auto is_needless = [&](const pb::Slots& slots) {
    const pb::Run* run = find_run(inputs.config, slots.run());
    return !run || (run->has_last_step() && run->suspended_at() > run->last_step() && says_nothing(slots, *run));
  };
  all.erase(std::remove_if(all.begin(), all.end(), is_needless), all.end());
}

std::vector<RunToReview> runs_to_review(const pb::Retention& retention, const RetentionInputs& inputs) {
  const PoolRoom room(retention, inputs);
  std::vector<RunToReview> runs;
  for (const pb::Run& run : inputs.config.runs()) {
    if (is_settled(retention, inputs, run)) continue;
    runs.push_back(
        {&run, !run.has_suspended_at() && room.has_room_for_recent_steps(run), room.has_room_for_notice(run)});
  }
  return runs;
}

}  // namespace

void review_holds(pb::Retention& retention, const RetentionInputs& inputs) {
  expire_holds(retention, inputs);
  retention.set_notice_ms(milliseconds_in(inputs.timing.retention));
  if (retention.for_refused_run().expires_ms() <= inputs.clock_ms) retention.clear_for_refused_run();
  retention.clear_lacks_recent_steps();
  review_owed_steps(retention, inputs);
  for (const RunToReview& each : runs_to_review(retention, inputs)) {
    const pb::Run& run = *each.run;
    review_recent_steps(retention, inputs, run, each.has_room_for_recent_steps);
    review_notice(retention, inputs, run, each.has_room_for_notice);
    if (run.has_suspended_at()) continue;
    review_waypoints(retention, inputs, run);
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
  forget_needless_slots(retention, inputs);
}

void owe_steps_that_absent_servers_show(pb::Retention& retention, const RetentionInputs& inputs, RunId run) {
  const History& history = history_of(inputs.histories, run);
  if (history.empty() || std::cmp_greater_equal(retention.owed_size(), kMaxOwedSteps)) return;
  // The run may have gone on for a few timeouts before the cut was noticed.
  constexpr int kTimeoutsUnnoticed = 3;
  Hold owed = hold_on_step(Hold::UNPINNED, run, history.end() - 1, 0);
  for (double age_s = 0; age_s < seconds(kTimeoutsUnnoticed * inputs.timing.suspicion) && owed.first() > 0;) {
    const pb::Commit* commit = history.find({owed.first()});
    const Step before{owed.first() - 1};
    if (!commit || !(is_held(inputs.config, run, before) || is_owed(retention, run, before))) break;
    age_s += commit->interval_s();
    owed.set_first(before.value);
  }
  owed.set_expires_ms(inputs.clock_ms + milliseconds_in(kViewLasts + kOwedAfterARequest));
  *retention.add_owed() = owed;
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
