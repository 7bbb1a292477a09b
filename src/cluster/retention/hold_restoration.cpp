#include "cluster/retention/hold_restoration.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/catalog/replays.h"
#include "cluster/retention/floor.h"
#include "cluster/retention/room.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// How long the operator has to branch from an older checkpoint. Giving the revocation again starts this anew.
constexpr std::chrono::days kOlderCheckpointsStay(7);

bool is_lasting(const Hold& hold, RunId run, Hold::Reason reason) {
  return hold.run() == run && hold.reason() == reason && !hold.has_expires_ms();
}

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
    case Hold::INITIAL:
      return !is_on_one_step || hold.first() != run->first_step() || hold.has_expires_ms();
    case Hold::CHECKPOINT:
      return !is_on_one_step || !history.find({hold.first()});
    case Hold::BRANCH:
      return !is_on_one_step || !is_for_a_branch(hold, inputs.config);
    case Hold::PIN:
    case Hold::TRUSTED:
      return !is_on_one_step || is_on_later_steps;
    case Hold::UNPINNED:
      return is_on_later_steps;
    case Hold::KEPT:
      return hold.has_expires_ms();
    case Hold::RESTORING:
      return !run->has_replay() && !run->hidden();
    case Hold::UPLOAD:
      return true;  // The run has been submitted.
    default:
      return !Hold::Reason_IsValid(hold.reason());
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
  hold.set_copies(std::min(hold.copies(), most_copies));
  if (hold.reason() == Hold::CHECKPOINT || (hold.reason() == Hold::INITIAL && run->model().empty())) {
    hold.set_copies(most_copies);
  } else if (hold.reason() == Hold::KEPT || hold.reason() == Hold::INITIAL) {
    hold.set_copies(copies_of(*run));
  }
  if (hold.reason() != Hold::INITIAL && hold.reason() != Hold::CHECKPOINT) hold.clear_complete();
}

void restore_first_step(pb::Retention& retention, const pb::Run& run) {
  const auto is_it = [&](const Hold& hold) { return is_lasting(hold, run.id(), Hold::INITIAL); };
  const bool is_from_version_0_1 = run.number() == 0 && !run.has_submission();  // That let the first step go.
  if (std::ranges::any_of(retention.holds(), is_it) || is_from_version_0_1) return;
  *retention.add_holds() = hold_on_step(Hold::INITIAL, run.id(), {run.first_step()}, 0);
}

void restore_recent_steps(pb::Retention& retention, const pb::Run& run, const History& history) {
  const Step newest = newest_or_first(run, history);
  const auto is_window = [&](const Hold& hold) { return is_lasting(hold, run.id(), Hold::RECENT); };
  const auto window = std::ranges::find_if(retention.holds(), is_window);
  if (std::ranges::count_if(retention.holds(), is_window) == 1 && Step{window->first()} <= newest &&
      range_of(*window).stride == 1) {
    return;
  }
  erase_holds(retention, is_window);
  (*retention.add_holds() = hold_on_step(Hold::RECENT, run.id(), newest, 0)).clear_last();
}

// The holds that the run's schedules ask for, thinned to the room that there is. An open one is for the coming steps.
pb::Retention scheduled_holds(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                              Step end, Step end_of_use, uint64_t limit) {
  pb::Retention wanted;
  for (const StepRange& range : schedules_of(run)) {
    if (range.first >= end_of_use) continue;
    Hold& hold = *wanted.add_holds() = hold_on_step(Hold::KEPT, run.id(), range.first, 0);
    const bool is_open = !run.hidden() && range.last == Step{UINT64_MAX};
    is_open ? hold.clear_last() : hold.set_last(std::min(range.last, end_of_use - 1).value);
    hold.set_stride(range.stride);
    hold.set_reviewed_end(end.value);
  }

  const History& history = history_of(inputs.histories, run.id());
  const uint64_t fit =
      history.empty() ? 1 : kept_steps_that_fit(retention, inputs, run, history.newest().tally().count());
  while (count_kept_steps(wanted, run.id(), end) > std::min(fit, limit)) {
    Hold& finest = *std::ranges::min_element(*wanted.mutable_holds(), {}, &Hold::stride);
    if (finest.stride() > UINT64_MAX / 2) break;
    finest.set_stride(2 * finest.stride());
  }
  return wanted;
}

// A step without a commit could be neither read nor restored. Where some lack theirs, only every second step of the
// hold is taken, or every fourth, as the history itself is thinned.
std::vector<Hold> with_commits_only(Hold hold, const History& history, Step end) {
  std::vector<Hold> parts;
  for (;; hold.set_stride(2 * hold.stride())) {
    std::vector<Step> lacking = steps_of(hold, end);
    std::erase_if(lacking, [&](Step step) { return history.find(step) != nullptr; });
    parts.push_back(hold);
    if (lacking.empty()) return parts;
    parts.back().set_first(lacking.back().value + 1);
    if (hold.stride() > UINT64_MAX / 2) return parts;
  }
}

// Thinning doubles the stride, so an honest leader's holds either cover those that fit now, or are a part of them.
void restore_schedule(pb::Retention& retention, const History& history, const pb::Run& run, const Hold& wanted,
                      Step end) {
  const std::vector<Hold> parts = with_commits_only(wanted, history, end);
  const auto is_wanted = [&](Step step) {
    return std::ranges::any_of(parts, [&](const Hold& part) { return range_of(part).contains(step); });
  };
  std::set<Step> held;
  bool holds_future_steps = wanted.has_last();
  for (Hold& hold : *retention.mutable_holds()) {
    if (!is_lasting(hold, run.id(), Hold::KEPT)) continue;
    hold.set_reviewed_end(std::min(hold.reviewed_end(), end.value));
    for (const Step step : steps_of(hold, end)) held.insert(step);
    holds_future_steps |= !hold.has_last() && hold.first() <= std::max(end.value, run.first_step()) &&
                          wanted.stride() % range_of(hold).stride == 0;
  }
  const auto is_held_already = [&](const Hold& part) { return std::ranges::includes(held, steps_of(part, end)); };
  if (holds_future_steps && std::ranges::all_of(parts, is_held_already)) return;
  // The new hold decides about the coming steps. An old one stays for the committed steps that it alone covers.
  const auto gives_way = [&](const Hold& hold) {
    return is_lasting(hold, run.id(), Hold::KEPT) && (hold.has_last() || !wanted.has_last() || run.hidden());
  };
  erase_holds(retention, [&](const Hold& hold) {
    return gives_way(hold) && std::ranges::all_of(steps_of(hold, history.end()), is_wanted);
  });
  for (Hold& hold : *retention.mutable_holds()) {
    if (gives_way(hold)) hold.set_last(std::min(range_of(hold).last, history.end() - 1).value);
  }
  for (const Hold& part : parts) *retention.add_holds() = part;
}

void note_kept_again(pb::Retention& retention, RunId run, Step step) {
  auto& all = *retention.mutable_kept_again();
  const auto found = std::ranges::find(all, run, &pb::Retention::KeptAgain::run);
  pb::Retention::KeptAgain& of_run = found != all.end() ? *found : *all.Add();
  of_run.set_run(run);
  of_run.add_steps(step.value);
}

void restore_kept_steps(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, Step end_of_use,
                        uint64_t limit) {
  const History& history = history_of(inputs.histories, run.id());
  const Step end = std::min(end_of_stored_steps(inputs, run), end_of_use);
  const pb::Retention scheduled = scheduled_holds(retention, inputs, run, end, end_of_use, limit);
  const std::set<Step> kept_before = steps_held_for(retention, run.id(), {Hold::KEPT, Hold::INITIAL}, end);
  for (const Hold& wanted : scheduled.holds()) restore_schedule(retention, history, run, wanted, end);
  for (const Step step : steps_held_for(retention, run.id(), {Hold::KEPT}, end)) {
    if (!kept_before.contains(step)) note_kept_again(retention, run.id(), step);
  }
}

// Returns the steps that are held for the operator to branch from.
std::vector<uint64_t> restore_checkpoints(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                                          const pb::Floor& floor) {
  std::vector<uint64_t> steps;
  const std::set<Step> checkpoints = floor_checkpoints(floor, run.id());
  for (const Step step : checkpoints) {
    if (step.value == run.first_step() || !history_of(inputs.histories, run.id()).find(step)) continue;
    const auto is_as_new = [&](const Hold& hold) {
      return is_lasting(hold, run.id(), Hold::CHECKPOINT) && hold.complete() && Step{hold.first()} >= step;
    };
    if (step == *checkpoints.rbegin() && std::ranges::none_of(retention.holds(), is_as_new)) {
      (*retention.add_holds() = hold_on_step(Hold::CHECKPOINT, run.id(), step, 0)).set_complete(true);
    }
    if (inputs.disks.tight || inputs.disks.fullest_share > kTightShare) continue;  // Stores have given them up.
    erase_holds(retention, [&](const Hold& hold) {
      return hold.run() == run.id() && hold.reason() == Hold::TRUSTED && hold.has_expires_ms() &&
             hold.first() == step.value;
    });
    // It asks for no copies. Nobody has repaired an older checkpoint, so it may be gone, and that is no loss.
    Hold& hold = *retention.add_holds() = hold_on_step(Hold::TRUSTED, run.id(), step, 0);
    hold.set_expires_ms(expiry_after(kOlderCheckpointsStay, inputs));
    steps.push_back(step.value);
  }
  return steps;
}

}  // namespace

void restore_holds_of_lineage(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const std::map<RunId, Step> ends = ends_of_use(inputs.config);
  erase_holds(retention, [&](const Hold& hold) { return is_lasting(hold, run.id(), Hold::RECENT); });
  restore_recent_steps(retention, run, history_of(inputs.histories, run.id()));
  for (const pb::Run* source : lineage_of(inputs.config, run)) {
    const Step end_of_use = ends.at(source->id());
    if (end_of_use <= Step{source->first_step()} || (source != &run && !source->hidden())) continue;
    restore_first_step(retention, *source);
    restore_kept_steps(retention, inputs, *source, end_of_use, kMaxKeptSteps);
    for (Hold& hold : *retention.mutable_holds()) {
      if (hold.run() == source->id()) cut_back(hold, inputs);
    }
  }
}

std::string restore_holds(pb::Retention& retention, const RetentionInputs& inputs, pb::Floor floor) {
  // The stores may learn of a checkpoint that has just been completed before they get these holds, and let the last go.
  note_checkpoints(floor, inputs.config, inputs.histories, inputs.timing.checkpoint_every);
  erase_holds(retention, [&](const Hold& hold) { return is_senseless(hold, inputs); });
  drop_repeated_holds(retention);
  // Beyond this number, a step that lost its hold may have lost its commit too, or an older version may have thinned it
  // out and deleted it. Those that are still held stay.
  constexpr uint64_t kServerStepsOfOlderVersions = 200'000;
  const uint64_t most_kept =
      std::min(kKeptStepsOfAFloor, kServerStepsOfOlderVersions / std::max(inputs.config.members_size(), 1));
  std::vector<std::string> lists;
  for (const auto& [id, end_of_use] : ends_of_use(inputs.config)) {
    const pb::Run* run = find_run(inputs.config, id);
    if (!run || end_of_use <= Step{run->first_step()}) continue;
    restore_first_step(retention, *run);
    restore_kept_steps(retention, inputs, *run, end_of_use, most_kept);
    if (run->hidden()) continue;
    restore_recent_steps(retention, *run, history_of(inputs.histories, id));
    const std::vector<uint64_t> steps = restore_checkpoints(retention, inputs, *run, floor);
    if (!steps.empty()) lists.push_back(fmt::format("{} of run {}", fmt::join(steps, ", "), run->name()));
  }
  for (Hold& hold : *retention.mutable_holds()) cut_back(hold, inputs);
  if (lists.empty()) return "";
  return fmt::format("These checkpoints are held for {} days, in case later steps are spoiled: {}.",
                     kOlderCheckpointsStay.count(), fmt::join(lists, "; "));
}

}  // namespace driftwell
