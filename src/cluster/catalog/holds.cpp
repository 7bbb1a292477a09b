#include "cluster/catalog/holds.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "cluster/catalog/runs.h"
#include "store/wire.h"

namespace driftwell {
namespace {

bool is_pin_on(const pb::Hold& hold, RunId run, Step step, const std::string& owner) {
  return hold.reason() == pb::Hold::PIN && hold.run() == run && hold.first() == step.value && hold.owner() == owner;
}

// The label has three numbers for each: the first step, the last, and the stride.
std::vector<StepRange> earlier_schedules(const pb::Run& run) {
  const auto label = run.labels().find(kKeptEarlierLabel);
  if (label == run.labels().end()) return {};
  std::vector<StepRange> schedules;
  std::istringstream text(label->second);
  for (StepRange range; text >> range.first.value >> range.last.value >> range.stride && range.stride > 0;) {
    schedules.push_back(range);
  }
  return schedules;
}

}  // namespace

pb::Hold& add_open_hold(pb::ClusterConfig& config, pb::Hold::Reason reason, RunId run, uint64_t first) {
  pb::Hold& hold = *config.mutable_retention()->add_holds();
  hold.set_reason(reason);
  hold.set_run(run);
  hold.set_first(first);
  return hold;
}

void add_kept_hold(pb::ClusterConfig& config, const pb::Run& run, uint64_t first) {
  if (run.keep_every() == 0) return;
  pb::Hold& kept = add_open_hold(config, pb::Hold::KEPT, run.id(), first);
  kept.set_stride(run.keep_every());
  kept.set_copies(copies_of(run));
}

const uint64_t kMaxKeptSteps = 10'000;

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
  pb::Hold hold;
  hold.set_reason(reason);
  hold.set_run(run);
  hold.set_first(step.value);
  hold.set_last(step.value);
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

std::vector<Step> steps_of(const pb::Hold& hold, Step end) {
  const size_t most = kMaxKeptSteps + kMaxKeptSteps / 4;  // No hold covers more, unless it came from a faulty peer.
  const StepRange range = range_of(hold);
  std::vector<Step> steps;
  Step step = range.first + (range.stride - range.first.value % range.stride) % range.stride;
  for (; step < end && range.contains(step) && steps.size() < most; step = step + range.stride) {
    steps.push_back(step);
  }
  return steps;
}

std::set<Step> steps_held_for(const pb::Retention& retention, RunId run,
                              std::initializer_list<pb::Hold::Reason> reasons, Step end) {
  std::set<Step> steps;
  for (const pb::Hold& hold : retention.holds()) {
    if (hold.run() != run || std::ranges::find(reasons, hold.reason()) == reasons.end()) continue;
    for (const Step step : steps_of(hold, end)) steps.insert(step);
  }
  return steps;
}

uint64_t count_steps_of(const pb::Hold& hold, Step end) {
  const StepRange range = range_of(hold);
  if (range.first >= end || range.first > range.last) return 0;
  const uint64_t last = std::min(range.last, end - 1).value;
  return last / range.stride - range.first.value / range.stride + (range.first.value % range.stride == 0 ? 1 : 0);
}

// Thinning leaves holds that overlap, and the stride of one is then a multiple of the other's.
uint64_t count_kept_steps(const pb::Retention& retention, RunId run, Step end) {
  std::vector<StepRange> ranges;
  std::set<Step> borders{end};
  for (const pb::Hold& hold : retention.holds()) {
    if (hold.run() != run || hold.reason() != pb::Hold::KEPT || count_steps_of(hold, end) == 0) continue;
    const StepRange& range = ranges.emplace_back(range_of(hold));
    borders.insert({range.first, std::min(range.last, end - 1) + 1});
  }
  std::ranges::sort(ranges, {}, &StepRange::stride);
  uint64_t count = 0;
  for (auto from = borders.begin(); *from != end; ++from) {
    pb::Hold finest;
    for (const StepRange& range : ranges) {
      if (*from < range.first || *from > range.last) continue;
      if (finest.stride() == 0) finest.set_stride(range.stride);
      if (range.stride % finest.stride() != 0) return steps_held_for(retention, run, {pb::Hold::KEPT}, end).size();
    }
    finest.set_first(from->value);
    if (finest.stride() > 0) count += count_steps_of(finest, *std::next(from));
  }
  return count;
}

std::optional<Step> newest_kept_step(const pb::Retention& retention, RunId run, Step end) {
  std::optional<Step> newest;
  for (const pb::Hold& hold : retention.holds()) {
    if (hold.run() != run || hold.reason() != pb::Hold::KEPT || count_steps_of(hold, end) == 0) continue;
    const StepRange range = range_of(hold);
    newest = std::max(newest, std::optional(Step{std::min(range.last, end - 1).value / range.stride * range.stride}));
  }
  return newest;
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
  for (const pb::Hold& hold : config.retention().holds()) {
    if (hold.run() == run && hold.reason() == pb::Hold::RECENT) ranges.push_back(range_of(hold));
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
  for (const pb::Hold& hold : config.retention().holds()) {
    if (hold.run() == run && hold.complete()) newest = std::max(newest, std::optional(Step{hold.first()}));
  }
  return newest;
}

Retention store_retention(const pb::ClusterConfig& config, const Version& committed) {
  Retention retention{.committed = committed};
  for (const pb::Run& run : config.runs()) retention.runs[run.id()].physics = from_wire(run.physics());
  for (const pb::Hold& hold : config.retention().holds()) {
    Retention::OfRun& run = retention.runs[hold.run()];
    const StepRange range = range_of(hold);
    if (hold.reason() == pb::Hold::PIN && is_brief(hold) && range.first == range.last && range.contains(range.first)) {
      run.visited.insert(range.first);
    } else {
      run.held.push_back(range);
    }
  }
  return retention;
}

uint32_t copies_of_first_step(const pb::Run& run) {
  return std::max(copies_of(run), run.model().empty() ? kCheckpointCopies : 0);
}

void add_first_holds(pb::ClusterConfig& config, const pb::Run& run, uint64_t particles) {
  pb::Hold& first = *config.mutable_retention()->add_holds() =
      hold_on_step(pb::Hold::INITIAL, run.id(), {run.first_step()}, copies_of_first_step(run));
  first.set_particles(particles);
  add_open_hold(config, pb::Hold::RECENT, run.id(), run.first_step());
  add_kept_hold(config, run, run.first_step());
}

void change_holds(pb::ClusterConfig& config, const pb::Run& before, const pb::Run& run, Step next) {
  const bool new_schedule = run.keep_every() != before.keep_every();
  auto& holds = *config.mutable_retention()->mutable_holds();
  const auto is_kept = [&](const pb::Hold& hold) { return hold.run() == run.id() && hold.reason() == pb::Hold::KEPT; };
  const auto is_obsolete = [&](const pb::Hold& hold) {
    return new_schedule && is_kept(hold) && hold.first() >= next.value;
  };
  holds.erase(std::remove_if(holds.begin(), holds.end(), is_obsolete), holds.end());
  for (pb::Hold& hold : holds) {
    if (!is_kept(hold)) continue;
    hold.set_copies(copies_of(run));
    if (new_schedule && !hold.has_last()) hold.set_last(next.value - 1);
  }
  if (new_schedule) add_kept_hold(config, run, next.value);
}

std::vector<StepRange> schedules_of(const pb::Run& run) {
  std::vector<StepRange> schedules = earlier_schedules(run);
  if (run.keep_every() == 0) return schedules;
  const auto label = run.labels().find(kKeepingBeginsLabel);
  const Step first{label == run.labels().end() ? run.first_step() : std::strtoull(label->second.c_str(), nullptr, 10)};
  schedules.insert(schedules.begin(), {.first = first, .stride = run.keep_every()});
  return schedules;
}

void note_earlier_schedules(const pb::Retention& retention, pb::Run& run) {
  constexpr size_t kMaxSchedules = 256;  // A hostile leader may have made up any number of holds.
  std::vector<StepRange> schedules = earlier_schedules(run);
  for (const pb::Hold& hold : retention.holds()) {
    if (hold.run() != run.id() || hold.reason() != pb::Hold::KEPT || !hold.has_last()) continue;
    const StepRange range = range_of(hold);
    const auto covers_it = [&](const StepRange& known) {
      return known.first <= range.first && range.last <= known.last && range.stride % known.stride == 0;
    };
    if (schedules.size() >= kMaxSchedules || std::ranges::any_of(schedules, covers_it)) continue;
    schedules.push_back(range);
    std::string& label = (*run.mutable_labels())[kKeptEarlierLabel];
    label += fmt::format("{}{} {} {}", label.empty() ? "" : " ", range.first.value, range.last.value, range.stride);
  }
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

bool covers(const pb::Retention& retention, RunId run, Step step) {
  return std::ranges::any_of(retention.holds(), [&](const pb::Hold& hold) {
    return hold.run() == run && is_readable(hold) && range_of(hold).contains(step);
  });
}

bool is_held(const pb::ClusterConfig& config, RunId run, Step step) { return covers(config.retention(), run, step); }

}  // namespace driftwell
