#include "cluster/catalog/holds.h"

#include <algorithm>

#include "cluster/catalog/runs.h"
#include "cluster/catalog/series_pins.h"
#include "store/wire.h"

namespace driftwell {
namespace {

bool is_pin_on(const pb::Hold& hold, RunId run, Step step, const std::string& owner) {
  return hold.reason() == pb::Hold::PIN && hold.run() == run && hold.first() == step.value && hold.owner() == owner;
}

}  // namespace

const uint64_t kMaxKeptSteps = 100'000;

Rank rank_of(const pb::Hold& hold) {
  switch (hold.reason()) {
    case pb::Hold::KEPT:
      return Rank::kept;
    case pb::Hold::PIN:
      return is_clients_pin(hold) ? Rank::pinned : Rank::served;
    case pb::Hold::UNPINNED:  // See `remove_pins`.
      return hold.charged_to().empty() ? Rank::served : Rank::pinned;
    case pb::Hold::RECENT:
      return hold.has_expires_ms() ? Rank::served : Rank::recovery;
    default:
      return Rank::recovery;
  }
}

pb::Hold hold_on_step(pb::Hold::Reason reason, RunId run, Step step, uint32_t copies) {
  return hold_on_steps(reason, run, {step, step}, copies);
}

pb::Hold hold_on_steps(pb::Hold::Reason reason, RunId run, const StepRange& range, uint32_t copies) {
  pb::Hold hold;
  hold.set_reason(reason);
  hold.set_run(run);
  hold.set_first(range.first.value);
  if (range.last != Step{UINT64_MAX}) hold.set_last(range.last.value);
  if (range.stride > 1) hold.set_stride(range.stride);
  hold.set_copies(copies);
  return hold;
}

StepRange range_of(const pb::Hold& hold) {
  return {{hold.first()}, {hold.has_last() ? hold.last() : UINT64_MAX}, std::max<uint64_t>(hold.stride(), 1)};
}

const pb::Hold* find_pin(const pb::Retention& retention, RunId run, Step step, const std::string& owner) {
  const pb::Hold* longest = nullptr;
  for (const pb::Hold& hold : retention.holds()) {
    if (is_pin_on(hold, run, step, owner) && (!longest || hold.expires_ms() > longest->expires_ms())) longest = &hold;
  }
  return longest;
}

bool is_same_pin(const pb::ClusterConfig& config, RunId taken, RunId asked) {
  if (taken == kThroughSeries || asked == kThroughSeries) return taken == asked;
  const pb::Run* named = find_run(config, taken);
  return taken == asked || asked == 0 || !named || named->hidden();
}

bool is_released_by(const pb::Command::Unpin& unpin, RunId through, uint64_t asked_ms) {
  return through == unpin.through() ||
         (unpin.through() == 0 && unpin.has_asked_until_ms() && asked_ms == unpin.asked_until_ms());
}

bool is_pin_confirmed(const pb::ClusterConfig& config, RunId run, Step step, const std::string& owner,
                      uint64_t asked_ms) {
  return std::ranges::any_of(config.retention().holds(), [&](const pb::Hold& hold) {
    return is_pin_on(hold, run, step, owner) && hold.copies_seen_ms() > asked_ms;
  });
}

bool is_readable(const pb::Hold& hold) {
  return hold.reason() != pb::Hold::RECOVERY && hold.reason() != pb::Hold::UPLOAD;
}

bool is_owed(const pb::Retention& retention, RunId run, Step step) {
  return std::ranges::any_of(retention.owed(),
                             [&](const pb::Hold& owed) { return owed.run() == run && range_of(owed).contains(step); });
}

bool is_being_branched(const pb::ClusterConfig& config, RunId run) {
  return std::ranges::any_of(config.retention().holds(), [&](const pb::Hold& hold) {
    return hold.reason() == pb::Hold::BRANCH && hold.branch() == run;
  });
}

bool is_promised(const pb::ClusterConfig& config, const History& history, const pb::Run& run, const pb::Hold& hold) {
  // A pin counts once it has been confirmed. Older releases confirmed pins at once, and noted neither time.
  if (is_clients_pin(hold)) return hold.copies_seen_ms() > 0 || hold.asked_ms() == 0;
  if (hold.reason() == pb::Hold::BRANCH) {
    const pb::Run* branch = find_run(config, hold.branch());
    return branch && !branch->has_replay();  // A replay can start from another step.
  }
  // A branch's first step can be made again from its source.
  const bool has_nothing_yet =
      history.empty() && (is_being_branched(config, run.id()) || run.state() == pb::Run::FAILED);
  if (run.has_replay() || has_nothing_yet || !is_readable(hold) || hold.reason() == pb::Hold::RESTORING) return false;
  return hold.reason() == pb::Hold::CHECKPOINT ? hold.complete() : !is_brief(hold);
}

bool is_kept_again(const pb::Retention& retention, RunId run, Step step) {
  const auto of_run = std::ranges::find(retention.kept_again(), run, &pb::Retention::KeptAgain::run);
  return of_run != retention.kept_again().end() && std::ranges::count(of_run->steps(), step.value) > 0;
}

std::set<Step> steps_held_for(const Wanted& holds, std::initializer_list<pb::Hold::Reason> reasons, Step end) {
  std::set<Step> steps;
  for (const pb::Hold& hold : holds) {
    if (std::ranges::find(reasons, hold.reason()) == reasons.end()) continue;
    for (const Step step : steps_of(hold, end)) steps.insert(steps.end(), step);
  }
  return steps;
}

std::set<Step> lasting_steps(const pb::ClusterConfig& config, RunId run, Step end) {
  using Hold = pb::Hold;
  return steps_held_for(config, run,
                        {Hold::INITIAL, Hold::CHECKPOINT, Hold::KEPT, Hold::PIN, Hold::BRANCH, Hold::TRUSTED}, end);
}

std::vector<uint64_t> kept_step_numbers(const pb::ClusterConfig& config, const pb::Run& run,
                                        const Histories& histories) {
  std::vector<uint64_t> numbers;
  for (const pb::Run* source : lineage_of(config, run)) {
    for (const Step step :
         steps_held_for(config, source->id(), {pb::Hold::KEPT}, history_of(histories, source->id()).end())) {
      if (&run_with_step(config, run, step) == source) numbers.push_back(step.value);
    }
  }
  return numbers;
}

Step oldest_recent_step(const pb::ClusterConfig& config, RunId run) {
  std::vector<StepRange> ranges;
  for (const pb::Hold& hold : wanted(config, run)) {
    if (hold.reason() == pb::Hold::RECENT) ranges.push_back(range_of(hold));
  }
  if (ranges.empty()) return {};
  std::ranges::sort(ranges, std::greater(), &StepRange::last);
  Step oldest = ranges.front().first;
  for (const StepRange& range : ranges) {
    if (range.first < oldest && range.last >= oldest - 1) oldest = range.first;
  }
  return oldest;
}

std::optional<Step> newest_checkpoint(const pb::ClusterConfig& config, RunId run) {
  std::optional<Step> newest;
  for (const pb::Hold& hold : wanted(config, run)) {
    if (hold.complete()) newest = std::max(newest, std::optional(Step{hold.first()}));
  }
  return newest;
}

Retention store_retention(const pb::ClusterConfig& config, const Version& committed) {
  Retention retention{.committed = committed};
  for (const pb::Run& run : config.runs()) retention.runs[run.id()].physics = from_wire(run.physics());
  for (const pb::Hold& hold : wanted(config)) {
    Retention::OfRun& run = retention.runs[hold.run()];
    const StepRange range = range_of(hold);
    const bool is_one_step = range.first == range.last && range.contains(range.first);
    if (is_one_step && hold.reason() == pb::Hold::PIN && is_brief(hold)) {
      run.visited.insert(range.first);
    } else if (is_one_step && hold.has_expires_ms()) {
      run.pinned.insert(range.first);
    } else {
      run.held.push_back(range);
    }
  }
  return retention;
}

std::vector<AskedPin> asked_pins(const pb::ClusterConfig& config, RunId run, Step step, const std::string& owner) {
  std::vector<AskedPin> pins;
  for (const pb::Hold& hold : config.retention().holds()) {
    if (!is_pin_on(hold, run, step, owner)) continue;
    const bool is_ending = hold.expires_ms() <= config.retention().clock_ms() + longest_stay_after_release_ms(hold);
    pins.push_back({run, hold.through(), hold.asked_ms(), hold.follows_default(), is_ending});
  }
  if (const pb::Run* replay = find_run(config, run)) {
    for (const pb::Replay::AwaitedPin& pin : replay->replay().awaited_pins()) {
      if (pin.owner() == owner) pins.push_back({run, pin.through(), pin.asked_ms(), pin.follows_default()});
    }
  }
  return pins;
}

bool is_late_release(const pb::ClusterConfig& config, const pb::Command& command) {
  const pb::Command::Unpin& unpin = command.unpin();
  const auto is_newer = [&](const AskedPin& pin) {
    return pin.through == unpin.through() && pin.asked_ms > unpin.asked_until_ms();
  };
  return unpin.has_asked_until_ms() &&
         std::ranges::any_of(asked_pins(config, command.run(), {unpin.step()}, unpin.owner()), is_newer);
}

const pb::Run* waiting_branch(const pb::ClusterConfig& config, const pb::Hold& hold) {
  const pb::Run* branch = hold.reason() == pb::Hold::BRANCH ? find_run(config, hold.branch()) : nullptr;
  return branch && !branch->hidden() ? branch : nullptr;
}

bool covers(const Wanted& holds, Step step) {
  return std::ranges::any_of(holds,
                             [&](const pb::Hold& hold) { return is_readable(hold) && range_of(hold).contains(step); });
}

bool is_held(const pb::ClusterConfig& config, RunId run, Step step) { return covers(wanted(config, run), step); }

}  // namespace driftwell
