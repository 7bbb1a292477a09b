#include "cluster/retention/hold_restoration.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/catalog/replays.h"
#include "cluster/catalog/standing.h"
#include "cluster/retention/floor.h"
#include "cluster/retention/room.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// How long the operator has to branch from an older checkpoint. Giving the revocation again starts this anew.
constexpr std::chrono::days kOlderCheckpointsStay(7);

// A replay that has finished keeps only its results. The others are about to end (`restart_replays`).
bool is_for_a_replays_result(const Hold& hold, const pb::Run& replay) {
  if (is_restoring(replay)) return hold.reason() == Hold::RESTORING;
  const bool has_its_reason =
      hold.reason() == Hold::PIN || hold.reason() == Hold::UNPINNED || hold.reason() == Hold::BRANCH;
  return has_its_reason && hold.first() == replay.last_step() && hold.last() == replay.last_step();
}

// A run waits for as long as such a hold names it.
bool is_for_a_branch(const Hold& hold, const pb::ClusterConfig& config) {
  const pb::Run* branch = find_run(config, hold.branch());
  if (!branch || branch->id() == hold.run()) return false;
  return branch->has_replay() || (branch->parent() != 0 && branch->first_step() == hold.first());
}

bool is_senseless(const Hold& hold, const RetentionInputs& inputs) {
  const pb::Run* run = find_run(inputs.config, hold.run());
  if (!run) return hold.reason() != Hold::UPLOAD;
  if (run->replay().stage() == pb::Replay::FINISHED && !is_for_a_replays_result(hold, *run)) return true;
  const History& history = history_of(inputs.histories, run->id());
  const bool is_on_one_step = range_of(hold).last == Step{hold.first()} && range_of(hold).stride == 1;
  const bool is_on_later_steps = range_of(hold).last > newest_or_first(*run, history);
  switch (hold.reason()) {
    case Hold::CHECKPOINT:
      return !is_on_one_step || !history.find({hold.first()});
    case Hold::BRANCH:
      return !is_on_one_step || !is_for_a_branch(hold, inputs.config);
    case Hold::PIN:
    case Hold::TRUSTED:
      return !is_on_one_step || is_on_later_steps;
    case Hold::RECENT:
    case Hold::UNPINNED:
      return is_on_later_steps;
    case Hold::RESTORING:
      return !run->has_replay() && !run->hidden();
    default:
      return true;
  }
}

// Each of these counts against the disks' room or the number of pins, even if another holds the same step.
void drop_repeated_holds(pb::Retention& retention) {
  std::set<std::tuple<RunId, Hold::Reason, uint64_t, std::string, RunId>> seen;
  erase_holds(retention, [&](const Hold& hold) {
    const bool counts = rank_of(hold) == Rank::recovery && hold.reason() != Hold::BRANCH && !hold.has_expires_ms();
    const bool is_pin = hold.reason() == Hold::PIN;
    return (counts || is_pin) && !seen.insert({hold.run(), hold.reason(), hold.first(), is_pin ? hold.owner() : "",
                                               is_clients_pin(hold) ? hold.through() : 0})
                                      .second;
  });
}

// A client may just have been told of the step.
void end_with_notice(Hold& hold, const RetentionInputs& inputs) {
  hold = hold_on_step(Hold::UNPINNED, hold.run(), {hold.first()}, hold.copies());
  hold.set_expires_ms(expiry_after(inputs.timing.retention, inputs));
}

bool is_lasting(const Hold& hold, Hold::Reason reason) { return hold.reason() == reason && !hold.has_expires_ms(); }

// An honest leader holds a trusted step for good only as the last one before a step that it marks, and has one complete
// checkpoint and the next.
void end_holds_without_a_cause(pb::Retention& retention, const RetentionInputs& inputs) {
  using Place = std::pair<RunId, uint64_t>;
  std::set<Place> trusted;
  std::set<Place> checkpoints;
  std::set<Place> complete;
  for (const Hold& hold : retention.holds()) {
    if (is_lasting(hold, Hold::TRUSTED)) trusted.emplace(hold.run(), hold.first());
    if (is_lasting(hold, Hold::CHECKPOINT)) checkpoints.emplace(hold.run(), hold.first());
    if (is_lasting(hold, Hold::CHECKPOINT) && hold.complete()) complete.emplace(hold.run(), hold.first());
  }
  std::map<Hold::Reason, std::set<Place>> needed;
  const auto need_last_before = [&](Hold::Reason reason, const std::set<Place>& places, Place end) {
    const auto after = places.lower_bound(end);
    if (after == places.begin() || std::prev(after)->first != end.first) return end;
    return *needed[reason].insert(*std::prev(after)).first;
  };
  for (const pb::Run& run : inputs.config.runs()) {
    const Place end{run.id(), UINT64_MAX};
    need_last_before(Hold::CHECKPOINT, complete, end);
    need_last_before(Hold::CHECKPOINT, checkpoints, need_last_before(Hold::CHECKPOINT, checkpoints, end));
    const uint64_t first_in_doubt = run.has_doubt() ? span_of(run.doubt()).first : 0;
    for (const uint64_t marked :
         {first_in_doubt, run.findings().first_wrong(), run.accuracy_marks().paused_by().step()}) {
      if (marked == 0) continue;
      need_last_before(Hold::TRUSTED, trusted, {run.id(), marked});
      need_last_before(Hold::TRUSTED, trusted, {run_with_step(inputs.config, run, {marked - 1}).id(), marked});
    }
  }
  for (Hold& hold : *retention.mutable_holds()) {
    if (!is_lasting(hold, Hold::TRUSTED) && !is_lasting(hold, Hold::CHECKPOINT)) continue;
    if (needed[hold.reason()].contains({hold.run(), hold.first()})) continue;
    if (hold.reason() == Hold::TRUSTED && is_advised_by_an_alert(inputs.config, {hold.first()})) continue;
    end_with_notice(hold, inputs);
  }
}

// None for a hold that may last for ever.
std::optional<Duration> longest_term(const Hold& hold) {
  if (hold.reason() == Hold::UPLOAD) return kLongestSilenceOfAnUpload;
  if (hold.reason() == Hold::TRUSTED && hold.has_expires_ms()) return kOlderCheckpointsStay;
  const bool expires = hold.reason() == Hold::PIN || hold.reason() == Hold::UNPINNED || hold.has_expires_ms();
  // Older versions allowed pins of a day.
  return expires ? std::optional<Duration>(std::chrono::days(1)) : std::nullopt;
}

void cut_back(Hold& hold, const RetentionInputs& inputs) {
  if (const std::optional<Duration> longest = longest_term(hold)) {
    hold.set_expires_ms(
        std::min(hold.has_expires_ms() ? hold.expires_ms() : UINT64_MAX, expiry_after(*longest, inputs)));
  }
  const auto retention_ms = static_cast<uint32_t>(inputs.timing.retention / std::chrono::milliseconds(1));
  hold.set_notice_ms(std::min(hold.notice_ms(), retention_ms));
  if (hold.reason() != Hold::BRANCH) hold.clear_branch();  // Or the hold would end with the run that this names.
  const pb::Run* run = find_run(inputs.config, hold.run());
  if (!run) return;
  const uint32_t most_copies = std::max(copies_for_clients(inputs.config, *run), kCheckpointCopies);
  hold.set_copies(hold.reason() == Hold::CHECKPOINT ? most_copies : std::min(hold.copies(), most_copies));
  if (hold.reason() != Hold::CHECKPOINT) hold.clear_complete();
}

// Thins the run's schedules afresh, until their steps before `end` are few enough, and each has its commit. A step
// without one could be neither read nor restored.
pb::Slots thinned_to_fit(pb::Slots slots, const pb::Run& run, const History& history, Step end, uint64_t most) {
  slots.clear_thinning();
  for (;;) {
    const std::vector<StepRange> kept = kept_ranges(run, slots);
    std::optional<StepRange> too_dense;
    if (count_kept_steps(kept, end) > most) too_dense = std::ranges::min(kept, {}, &StepRange::stride);
    for (auto range = kept.begin(); range != kept.end() && !too_dense; ++range) {
      for (const Step step : steps_of(*range, end)) {
        if (!history.find(step)) too_dense = {range->first, step};
      }
    }
    if (!too_dense) return slots;
    thin_out(slots, too_dense->first, too_dense->last);
  }
}

void note_kept_again(pb::Retention& retention, RunId run, Step step) {
  auto& all = *retention.mutable_kept_again();
  const auto found = std::ranges::find(all, run, &pb::Retention::KeptAgain::run);
  pb::Retention::KeptAgain& of_run = found != all.end() ? *found : *all.Add();
  of_run.set_run(run);
  of_run.add_steps(step.value);
}

// Gives the run its first step, its newest, and up to `limit` kept steps, as far as they lie before `end_of_use`.
void restore_slots(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, Step end_of_use,
                   uint64_t limit, double claims_of_others) {
  const History& history = history_of(inputs.histories, run.id());
  const Step end = std::min(end_of_stored_steps(inputs, run), end_of_use);
  const std::set<Step> before = steps_held_for(wanted(retention, run), {Hold::KEPT, Hold::INITIAL}, end);
  const Step last = newest_or_first(run, history);
  const auto has_last = [&] {
    return std::ranges::any_of(wanted(retention, run), [&](const Hold& hold) { return range_of(hold).contains(last); });
  };
  const bool had_last = has_last();
  pb::Slots& slots = slots_of(retention, run);
  const bool is_from_version_0_1 = run.number() == 0 && !run.has_submission();  // That let the first step go.
  const bool lacks_first_step = slots.lacks_first_step() || (slots.has_end() && slots.end() <= run.first_step());
  slots.set_lacks_first_step(lacks_first_step && is_from_version_0_1);
  if (lacks_first_step) slots.set_first_step_awaits_copies(true);

  if (slots.has_end() || slots.oldest_recent() > last.value) slots.set_oldest_recent(last.value);
  slots.clear_newest_recent();
  if (slots.has_end()) {
    thin_out(slots, {slots.end()}, {UINT64_MAX}, kAllHalvings);
    run.hidden() ? slots.set_end(std::max(slots.end(), end_of_use.value)) : slots.clear_end();
  }

  const uint64_t fit =
      history.empty() ? 1 : kept_steps_that_fit_beside(claims_of_others, inputs, run, history.newest().tally().count());
  pb::Slots fitting = thinned_to_fit(slots, run, history, end, std::min(fit, limit));
  if (run.hidden()) thin_out(fitting, end_of_use, {UINT64_MAX}, kAllHalvings);
  keep_again(slots, fitting);
  slots.set_reviewed_end(end.value);
  std::set<Step> again = steps_held_for(wanted(retention, run), {Hold::KEPT, Hold::INITIAL}, end);
  std::erase_if(again, [&](Step step) { return before.contains(step); });
  if (!had_last && has_last()) again.insert(last);
  // Nothing could bring an uploaded first step back, so its absence is a loss.
  if (run.model().empty()) again.erase({run.first_step()});
  for (const Step step : again) note_kept_again(retention, run.id(), step);
}

// Returns the steps that are held for the operator to branch from.
std::vector<uint64_t> restore_checkpoints(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                                          const pb::Floor& floor) {
  std::vector<uint64_t> steps;
  const std::set<Step> checkpoints = floor_checkpoints(floor, run.id());
  for (const Step step : checkpoints) {
    if (step.value == run.first_step() || !history_of(inputs.histories, run.id()).find(step)) continue;
    const auto is_as_new = [&](const Hold& hold) {
      return hold.run() == run.id() && hold.reason() == Hold::CHECKPOINT && !hold.has_expires_ms() && hold.complete() &&
             Step{hold.first()} >= step;
    };
    if (step == *checkpoints.rbegin() && std::ranges::none_of(retention.holds(), is_as_new)) {
      (*retention.add_holds() = hold_on_step(Hold::CHECKPOINT, run.id(), step, 0)).set_complete(true);
    }
    if (inputs.disks.tight || inputs.disks.fullest_share > kTightShare) continue;  // Stores have given them up.
    // Any store may have given it up earlier. It is then recomputed, and servers promise it only once it is back.
    if (!is_kept_again(retention, run.id(), step)) note_kept_again(retention, run.id(), step);
    erase_holds(retention, [&](const Hold& hold) {
      return hold.run() == run.id() && hold.reason() == Hold::TRUSTED && hold.has_expires_ms() &&
             hold.first() == step.value;
    });
    Hold& hold = *retention.add_holds() = hold_on_step(Hold::TRUSTED, run.id(), step, 0);
    hold.set_expires_ms(expiry_after(kOlderCheckpointsStay, inputs));
    steps.push_back(step.value);
  }
  return steps;
}

}  // namespace

void end_older_checkpoints(pb::Retention& retention, const RetentionInputs& inputs) {
  for (Hold& hold : *retention.mutable_holds()) {
    const bool may_be_one = hold.reason() == Hold::TRUSTED || hold.reason() == Hold::CHECKPOINT;
    if (may_be_one && hold.has_expires_ms()) end_with_notice(hold, inputs);
  }
}

void restore_holds_of_lineage(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const std::map<RunId, Step> ends = ends_of_use(inputs.config);
  for (const pb::Run* source : lineage_of(inputs.config, run)) {
    const Step end_of_use = ends.at(source->id());
    if (end_of_use <= Step{source->first_step()} || (source != &run && !source->hidden())) continue;
    restore_slots(retention, inputs, *source, end_of_use, kMaxKeptSteps,
                  lasting_claims(retention, inputs) - lasting_claims(retention, inputs, source));
  }
}

std::string restore_holds(pb::Retention& retention, const RetentionInputs& inputs, pb::Floor floor) {
  // The stores may learn of a checkpoint that has just been completed before they get these holds, and let the last go.
  note_checkpoints(floor, inputs.config, inputs.histories, inputs.timing.checkpoint_every);
  erase_holds(retention, [&](const Hold& hold) { return belongs_in_slots(hold) || is_senseless(hold, inputs); });
  for (const pb::Run& run : inputs.config.runs()) {
    if (run.replay().stage() == pb::Replay::FINISHED) slots_of(retention, run).set_end(0);
  }
  drop_repeated_holds(retention);
  end_holds_without_a_cause(retention, inputs);
  // Beyond this number, a step that lost its hold may have lost its commit too, or an older version may have thinned it
  // out and deleted it. Those that are still held stay.
  constexpr uint64_t kServerStepsOfOlderVersions = 200'000;
  const uint64_t most_kept =
      std::min(kKeptStepsOfAFloor, kServerStepsOfOlderVersions / std::max(inputs.config.members_size(), 1));
  std::vector<std::string> lists;
  double claims =
      lasting_claims(retention, inputs);  // Counting anew for each run would silence the leader for seconds.
  for (const auto& [id, end_of_use] : ends_of_use(inputs.config)) {
    const pb::Run* run = find_run(inputs.config, id);
    if (!run || end_of_use <= Step{run->first_step()}) continue;
    claims -= lasting_claims(retention, inputs, run);
    restore_slots(retention, inputs, *run, end_of_use, most_kept, claims);
    std::vector<uint64_t> steps;
    if (!run->hidden()) steps = restore_checkpoints(retention, inputs, *run, floor);
    claims += lasting_claims(retention, inputs, run);
    if (!steps.empty()) lists.push_back(fmt::format("{} of run {}", fmt::join(steps, ", "), run->name()));
  }
  for (Hold& hold : *retention.mutable_holds()) cut_back(hold, inputs);
  if (lists.empty()) return "";
  return fmt::format("These checkpoints are held for {} days, in case later steps are spoiled: {}.",
                     kOlderCheckpointsStay.count(), fmt::join(lists, "; "));
}

}  // namespace driftwell
