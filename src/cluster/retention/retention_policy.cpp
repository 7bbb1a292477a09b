#include "cluster/retention/retention_policy.h"

#include <algorithm>

#include "cluster/catalog/replays.h"
#include "cluster/catalog/view.h"
#include "cluster/consensus/quorum.h"
#include "cluster/retention/pins.h"
#include "cluster/retention/room.h"
#include "cluster/retention/storage_params.h"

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

// While there is room, a step stays for Timing::retention after the next one is shown, so that servers can name any
// new step to a client without asking the leader. When there is not, the steps that were promised so far get a hold
// of their own that runs out, and from then on only the newest few stay. The others are owed.
void review_recent_steps(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, bool has_room) {
  const std::vector<Hold*> holds = holds_of(retention, run.id(), Hold::RECENT);
  const auto moving = std::ranges::find_if(holds, [](const Hold* hold) { return !hold->has_expires_ms(); });
  if (moving == holds.end()) return;
  Hold& window = **moving;
  const bool is_active = !run.has_suspended_at();
  const History& history = history_of(inputs.histories, run.id());
  const Step newest = newest_or_first(run, history);

  if (run.replay().has_first_frame()) {
    return window.set_first(std::min(newest, step_in_replay(run, {run.replay().first_frame()})).value);
  }
  if (run.has_replay()) return window.set_first(newest.value);  // No client can ask for its earlier steps.
  const bool had_notice = window.notice_ms() > 0;
  if (had_notice && (is_active ? !has_room : window.first() < newest.value)) {
    Hold& promised = *retention.add_holds() = window;
    if (is_active) promised.set_first(std::max(window.first(), std::min(inputs.of(run).oldest_owed, newest).value));
    promised.set_last(newest.value);
    promised.set_expires_ms(inputs.clock_ms + window.notice_ms());
    window.clear_notice_ms();
  }
  Step first = is_active ? inputs.of(run).oldest_owed : newest;
  if (window.notice_ms() == 0) {
    const bool is_crowded = inputs.disks.crowded || inputs.disks.fullest_share > kReadersShare;
    first = std::max(first, wants_steps(run, history) && !is_crowded ? oldest_step_to_pin(history, newest) : newest);
    const Step oldest_owed = std::max(Step{window.first()}, is_active ? inputs.of(run).oldest_owed : Step{});
    if (!had_notice) owe_recent_steps(retention, inputs, run.id(), oldest_owed, std::min(first, newest));
  }
  window.set_first(std::max(window.first(), std::min(first, newest).value));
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
  const bool gets_notice = !is_active || (has_room && !has_promises);
  if (gets_notice) window.set_notice_ms(milliseconds_in(inputs.timing.retention));
  is_active ? window.clear_last() : window.set_last(newest.value);
  if (is_active && window.notice_ms() == 0) retention.set_lacks_recent_steps(true);
}

// The same goes for the kept steps. While there is room, one that is thinned out stays for Timing::retention more.
void review_notice(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, bool has_room) {
  const Step end = history_of(inputs.histories, run.id()).end();
  const std::vector<Hold*> unpinned = holds_of(retention, run.id(), Hold::UNPINNED);
  const bool has_promises = std::ranges::any_of(unpinned, [](const Hold* hold) { return hold->stride() > 0; });
  for (Hold* kept : holds_of(retention, run.id(), Hold::KEPT)) {
    if (has_room && !has_promises) kept->set_notice_ms(milliseconds_in(inputs.timing.retention));
    if (has_room || kept->notice_ms() == 0 || end == Step{}) continue;
    Hold& promised = *retention.add_holds() = *kept;
    promised.set_reason(Hold::UNPINNED);
    promised.set_last(std::min(range_of(*kept).last, end - 1).value);
    promised.set_expires_ms(inputs.clock_ms + kept->notice_ms());
    kept->clear_notice_ms();
  }
}

void review_recovery(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const std::optional<Step> whole = inputs.of(run).recovery_step;
  if (!whole) return;
  erase_holds(retention, [&](const Hold& hold) { return hold.run() == run.id() && hold.reason() == Hold::RECOVERY; });
  if (*whole >= newest_or_first(run, history_of(inputs.histories, run.id()))) return;
  Hold& hold = *retention.add_holds() = hold_on_step(Hold::RECOVERY, run.id(), *whole, 0);
  hold.clear_last();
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
void owe_thinned_step(pb::Retention& retention, const RetentionInputs& inputs, const Hold& kept, Step step) {
  const uint64_t expires_ms = expiry_after(inputs.timing.retention, inputs);
  for (Hold& owed : *retention.mutable_owed()) {
    const bool is_alike = owed.reason() == Hold::KEPT && owed.run() == kept.run() && owed.stride() == kept.stride();
    if (is_alike && owed.expires_ms() >= expires_ms && owed.last() < step.value) return owed.set_last(step.value);
  }
  Hold& owed = *retention.add_owed() = hold_on_step(Hold::KEPT, kept.run(), step, 0);
  owed.set_stride(kept.stride());
  owed.set_expires_ms(expires_ms + milliseconds_in(kRecomputedStepStays));
}

// Drops one kept step. At first one hold covers every k-th step. Then one covers every 2k-th, and another every k-th
// from some step on, whose start moves forward. When it has passed the newest step, k doubles and this begins again.
void drop_one_kept_step(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, Step end) {
  const std::vector<Hold*> holds = holds_of(retention, run.id(), Hold::KEPT);
  Hold& fine = **std::ranges::min_element(holds, {}, &Hold::stride);
  fine.set_stride(range_of(fine).stride);  // A stride of 0 means 1.
  // Each change of the run's schedule has left a stretch of steps with holds of its own.
  const auto is_of_stretch = [last = range_of(fine).last](const Hold* hold) { return range_of(*hold).last == last; };
  if (std::ranges::count_if(holds, is_of_stretch) == 1) (*retention.add_holds() = fine).set_stride(2 * fine.stride());
  const std::vector<Step> steps = steps_of(fine, end);
  const auto odd = std::ranges::find_if(steps, [&](Step step) { return step.value % (2 * fine.stride()) != 0; });
  if (odd == steps.end()) {
    return erase_holds(retention, [&, stride = fine.stride()](const Hold& hold) {
      return hold.run() == run.id() && hold.reason() == Hold::KEPT && hold.stride() == stride && is_of_stretch(&hold);
    });
  }
  fine.set_first(odd->value + 1);
  if (fine.notice_ms() == 0) return owe_thinned_step(retention, inputs, fine, *odd);
  Hold& notice = *retention.add_holds() = hold_on_step(Hold::UNPINNED, run.id(), *odd, copies_of(run));
  notice.set_expires_ms(inputs.clock_ms + fine.notice_ms());
}

// Drops as few kept steps as will let a waiting run go on, and none if even all of them would not. What a drop frees is
// an estimate, so there is no second drop until the run has shown with a commit that the first one helped.
void drop_kept_steps_for_room(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const Step end = end_of_stored_steps(inputs, run);
  const auto has_dropped_in_vain = [&](const Hold* hold) { return hold->dropped_at_end() == end.value; };
  if (std::ranges::any_of(holds_of(retention, run.id(), Hold::KEPT), has_dropped_in_vain)) return;
  const double goal = least_bytes_of_lasting_steps(retention, inputs, run) - inputs.disks.excess_bytes;
  if (inputs.disks.excess_bytes <= 0 || goal < 0) return;
  pb::Retention draft = retention;
  for (int i = 0; least_bytes_of_lasting_steps(draft, inputs, run) > goal; ++i) {
    if (i == kMaxDropsAtOnce || count_kept_steps(draft, run.id(), end) <= 1) return;
    drop_one_kept_step(draft, inputs, run, end);
  }
  for (Hold* hold : holds_of(draft, run.id(), Hold::KEPT)) hold->set_dropped_at_end(end.value);
  retention = std::move(draft);
}

// The disks of a part of the pool may be smaller or fuller than the rest. So while servers are away, the room that was
// found with them still counts. Once the others lack room, it counts for as long as a run would wait for room before it
// gave up a kept step.
Hold::Allowance next_allowance(Hold::Allowance last, uint64_t steps_that_fit, uint64_t kept,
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
  Hold::Allowance allowance;
  allowance.set_steps(steps_that_fit);
  allowance.set_servers(inputs.disks.servers);
  return allowance;
}

// An old step goes only to make room for a new one, so disks that something else fills for a while cost few steps.
// It never goes for room that a lower rank takes.
void review_kept_steps(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const History& history = history_of(inputs.histories, run.id());
  const std::vector<Hold*> holds = holds_of(retention, run.id(), Hold::KEPT);
  if (holds.empty() || history.empty()) return;
  const Hold& last_reviewed = *std::ranges::max(holds, {}, &Hold::reviewed_end);
  const Step reviewed_end{last_reviewed.reviewed_end()};
  const Step end = std::min(std::max(end_of_stored_steps(inputs, run), reviewed_end), history.end());
  const size_t kept = count_kept_steps(retention, run.id(), end);
  const size_t reviewed = count_kept_steps(retention, run.id(), reviewed_end);
  if (kept <= reviewed) return;
  const DiskOutlook& disks = inputs.disks;
  const double passing_share =
      PoolRoom(retention, inputs).taken_for_a_while() / std::max(static_cast<double>(disks.usable_bytes), 1.0);
  const bool is_crowded = disks.pooled_share() - passing_share > kCrowdedShare;
  size_t allowed = is_crowded ? 0 : kept_steps_that_fit(retention, inputs, run, history.newest().tally().count());
  const Hold::Allowance allowance = next_allowance(last_reviewed.allowance(), allowed, kept, inputs);
  allowed = std::max<size_t>({allowed, allowance.steps(), reviewed, 1});

  for (int i = 0; i < kMaxDropsAtOnce && count_kept_steps(retention, run.id(), end) > allowed; ++i) {
    drop_one_kept_step(retention, inputs, run, end);
  }
  for (Hold* hold : holds_of(retention, run.id(), Hold::KEPT)) {
    hold->set_reviewed_end(end.value);
    *hold->mutable_allowance() = allowance;
  }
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

// Leaves out the runs that have come to rest or wait to begin, of which a pool may have thousands.
std::vector<RunToReview> runs_to_review(const pb::Retention& retention, const RetentionInputs& inputs) {
  std::set<RunId> unsettled;
  for (const Hold& hold : retention.holds()) {
    if (hold.reason() != Hold::RECENT && hold.reason() != Hold::KEPT) continue;
    const History& history = history_of(inputs.histories, hold.run());
    const uint64_t newest = history.empty() ? 0 : history.newest().step();
    const bool is_on_newest = hold.has_last() && hold.first() == newest && hold.last() == newest;
    const bool is_settled = hold.has_expires_ms()
                                ? hold.notice_ms() == 0  // It only has to run out.
                                : hold.notice_ms() > 0 && (hold.reason() == Hold::KEPT || is_on_newest);
    if (!is_settled) unsettled.insert(hold.run());
  }
  const PoolRoom room(retention, inputs);
  std::vector<RunToReview> runs;
  for (const pb::Run& run : inputs.config.runs()) {
    if (run.has_suspended_at() && !unsettled.contains(run.id())) continue;
    runs.push_back(
        {&run, !run.has_suspended_at() && room.has_room_for_recent_steps(run), room.has_room_for_notice(run)});
  }
  return runs;
}

}  // namespace

void review_holds(pb::Retention& retention, const RetentionInputs& inputs) {
  expire_holds(retention, inputs);
  for (Hold& hold : *retention.mutable_holds()) {
    if (hold.reason() == Hold::INITIAL) hold.set_notice_ms(milliseconds_in(inputs.timing.retention));
  }
  if (retention.for_refused_run().expires_ms() <= inputs.clock_ms) retention.clear_for_refused_run();
  retention.clear_lacks_recent_steps();
  review_owed_steps(retention, inputs);
  for (const RunToReview& each : runs_to_review(retention, inputs)) {
    const pb::Run& run = *each.run;
    review_recent_steps(retention, inputs, run, each.has_room_for_recent_steps);
    review_notice(retention, inputs, run, each.has_room_for_notice);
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
    if (!commit || !(covers(retention, run, before) || is_owed(retention, run, before))) break;
    age_s += commit->interval_s();
    owed.set_first(before.value);
  }
  owed.set_expires_ms(inputs.clock_ms + milliseconds_in(kViewLasts + kOwedAfterARequest));
  *retention.add_owed() = owed;
}

std::string describe_thinning(const pb::Retention& retention, const pb::Run& run) {
  uint64_t stride = 0;
  for (const Hold* hold : holds_of(retention, run.id(), Hold::KEPT)) {
    if (!hold->has_last()) stride = std::max(stride, hold->stride());
  }
  const auto was_thinned = [&](const StepRange& schedule) {
    if (schedule.last == Step{UINT64_MAX}) return false;
    Hold all = hold_on_step(Hold::KEPT, run.id(), schedule.first, 0);
    all.set_last(schedule.last.value);
    all.set_stride(schedule.stride);
    const Step end = schedule.last + 1;
    return count_kept_steps(retention, run.id(), end) - count_kept_steps(retention, run.id(), schedule.first) <
           count_steps_of(all, end);
  };
  std::string outcome = fmt::format("one step in {} is sure to stay, and not one in {}", stride, run.keep_every());
  if (stride <= run.keep_every()) {
    if (std::ranges::none_of(schedules_of(run), was_thinned)) return "";
    outcome = "some that an earlier --keep-every kept are gone";
  }
  return fmt::format(
      "The kept steps of run {} outgrew their disk space or the limit of {}, and are being thinned out evenly: {}",
      run.name(), kMaxKeptSteps, outcome);
}

}  // namespace driftwell
