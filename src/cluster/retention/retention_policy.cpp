#include "cluster/retention/retention_policy.h"

#include <algorithm>
#include <cmath>

#include "cluster/catalog/config_size.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/view.h"
#include "cluster/retention/disk_budget.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

constexpr double kAlmostOne = 0.999;  // Sizes are rounded, so a whole number of steps may come out a little short.
constexpr int kMaxDropsAtOnce = 2000;

uint64_t milliseconds_in(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

template <class Retention>
auto holds_of(Retention& retention, RunId run, Hold::Reason reason) {
  std::vector<std::conditional_t<std::is_const_v<Retention>, const Hold*, Hold*>> found;
  for (int i = 0; i < retention.holds_size(); ++i) {
    if (retention.holds(i).run() != run || retention.holds(i).reason() != reason) continue;
    if constexpr (std::is_const_v<Retention>) {
      found.push_back(&retention.holds(i));
    } else {
      found.push_back(retention.mutable_holds(i));
    }
  }
  return found;
}

bool is_upload(const Hold& hold) { return hold.reason() == Hold::UPLOAD; }

bool covers(const pb::Retention& retention, RunId run, Step step) {
  return std::ranges::any_of(retention.holds(), [&](const Hold& hold) {
    return hold.run() == run && is_readable(hold) && range_of(hold).contains(step);
  });
}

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
    if (owed.reason() != Hold::RECENT || owed.run() != active_run(inputs.config).id()) continue;
    owed.set_first(std::max(owed.first(), inputs.oldest_owed.value));
  }
  const auto has_ended = [&](const Hold& owed) {
    return owed.expires_ms() <= inputs.clock_ms || owed.first() > owed.last();
  };
  all.erase(std::remove_if(all.begin(), all.end(), has_ended), all.end());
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

  if (run.has_replay()) return window.set_first(newest.value);  // No client can ask for its earlier steps.
  const bool had_notice = window.notice_ms() > 0;
  if (had_notice && (is_active ? !has_room : window.first() < newest.value)) {
    Hold& promised = *retention.add_holds() = window;
    if (is_active) promised.set_first(std::max(window.first(), std::min(inputs.oldest_owed, newest).value));
    promised.set_last(newest.value);
    promised.set_expires_ms(inputs.clock_ms + window.notice_ms());
    window.clear_notice_ms();
  }
  Step first = is_active ? inputs.oldest_owed : newest;
  if (window.notice_ms() == 0) {
    const double step_s = sustained_step_s(history);
    const bool advances = step_s > 0 && wants_steps(run, history) && !inputs.disks.crowded;
    const uint64_t steps_to_pin = advances ? static_cast<uint64_t>(std::ceil(seconds(kTimeToPin) / step_s)) : 0;
    first = std::max(first, newest - std::min(newest.value, steps_to_pin));
    const Step oldest_owed = std::max(Step{window.first()}, is_active ? inputs.oldest_owed : Step{});
    if (!had_notice) owe_recent_steps(retention, inputs, run.id(), oldest_owed, std::min(first, newest));
  }
  window.set_first(std::max(window.first(), std::min(first, newest).value));
  // The promised steps go one by one, as they would have. The pool's clock alone is not enough: it stops in an outage.
  for (Hold* promised : holds_of(retention, run.id(), Hold::RECENT)) {
    if (!promised->has_expires_ms()) continue;
    // While a run is suspended, servers promise these steps until the hold expires. That binds after it resumes, too.
    if (!is_active) promised->clear_notice_ms();
    if (promised->notice_ms() == 0) continue;
    promised->set_first(std::max(promised->first(), std::min(inputs.oldest_owed, newest).value));
    if (promised->first() > promised->last()) promised->set_expires_ms(0);
  }
  // Waiting for the earlier promises to run out keeps the list short when disks hover about the limit.
  const bool has_promises = std::ranges::count(holds_of(retention, run.id(), Hold::RECENT), true,
                                               [](const Hold* hold) { return hold->has_expires_ms(); }) > 0;
  // A run without room gets no notice while a replay interrupts it, or every turn would leave a whole step behind.
  const bool is_interrupted = inputs.config.turn().interrupted() == run.id();
  const bool gets_notice = is_active ? has_room && !has_promises : had_notice || !is_interrupted;
  if (gets_notice) window.set_notice_ms(milliseconds_in(inputs.timing.retention));
  is_active ? window.clear_last() : window.set_last(newest.value);
  if (is_active) retention.set_lacks_recent_steps(window.notice_ms() == 0);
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
  if (!inputs.recovery_step) return;
  erase_holds(retention, [&](const Hold& hold) { return hold.run() == run.id() && hold.reason() == Hold::RECOVERY; });
  if (*inputs.recovery_step >= newest_or_first(run, history_of(inputs.histories, run.id()))) return;
  Hold& hold = *retention.add_holds() = hold_on_step(Hold::RECOVERY, run.id(), *inputs.recovery_step, 0);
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
  if (under_way || history.empty() || inputs.recovery_step < Step{history.newest().step()}) return;
  if (!has_room_for_checkpoint(retention, inputs, run)) return;
  const std::vector<const pb::Commit*> since = history.since({last_complete + 1});
  double work_s = 0;
  for (const pb::Commit* commit : since) work_s += commit->interval_s();
  if (work_s < seconds(inputs.timing.checkpoint_every) && since.size() < inputs.timing.checkpoint_every_steps) return;
  *retention.add_holds() =
      hold_on_step(Hold::CHECKPOINT, run.id(), {history.newest().step()}, std::max(copies_of(run), kCheckpointCopies));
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
  if (fine.notice_ms() == 0) return;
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
  const bool have_left_for_good = std::cmp_less(inputs.config.members_size(), last.servers());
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
void review_kept_steps(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                       const DiskBudget& budget) {
  const History& history = history_of(inputs.histories, run.id());
  const std::vector<Hold*> holds = holds_of(retention, run.id(), Hold::KEPT);
  if (holds.empty() || history.empty()) return;
  const Hold& last_reviewed = *std::ranges::max(holds, {}, &Hold::reviewed_end);
  const Step reviewed_end{last_reviewed.reviewed_end()};
  const Step end = std::min(std::max(end_of_stored_steps(inputs, run), reviewed_end), history.end());
  const size_t kept = count_kept_steps(retention, run.id(), end);
  const size_t reviewed = count_kept_steps(retention, run.id(), reviewed_end);
  const DiskOutlook& disks = inputs.disks;
  double passing = budget.taken_by_readers() + budget.taken_by_uploads();
  for (const pb::Run& other : inputs.config.runs()) {
    if (!other.has_replay() || other.replay().stage() != pb::Replay::COMPUTING) continue;
    passing += (1 + kMinStepsOfRoomToAdvance) * budget.step_bytes(other.replay().run());
  }
  const double passing_share = passing / std::max(static_cast<double>(disks.usable_bytes), 1.0);
  const bool is_crowded = disks.pooled_share() - passing_share > kCrowdedShare;
  size_t allowed = is_crowded ? 0 : kept_steps_that_fit(retention, inputs, run, history.newest().tally().count());
  const Hold::Allowance allowance = next_allowance(last_reviewed.allowance(), allowed, kept, inputs);
  allowed = std::max<size_t>({allowed, allowance.steps(), reviewed, 1});

  for (int i = 0; i < kMaxDropsAtOnce && count_kept_steps(retention, run.id(), end) > allowed; ++i) {
    drop_one_kept_step(retention, inputs, run, end);
  }
  for (Hold* hold : holds_of(retention, run.id(), Hold::KEPT)) {
    if (kept <= reviewed) break;
    hold->set_reviewed_end(end.value);
    *hold->mutable_allowance() = allowance;
  }
}

// Uploads go first, since nothing has been promised about them. Pins cannot be renewed while the disks are full, so the
// run then waits for them to end. Kept steps go last.
void make_room_for_waiting_run(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                               const DiskBudget& budget) {
  if (std::ranges::any_of(retention.holds(), is_upload)) return erase_holds(retention, is_upload);
  if (budget.taken(Rank::pinned) == 0) drop_kept_steps_for_room(retention, inputs, run);
}

// What the pool's own pins, which are for `latest`, may take however much visitors have taken.
double allowance_for_latest(const DiskBudget& budget, RunId run) {
  const double least = std::min(budget.room(Rank::served, run), budget.least_for_latest(run));
  return std::max(budget.reserved_for_latest(run), least);
}

bool is_pin_for_latest(const Hold& hold) {
  return hold.reason() == Hold::PIN && hold.owner().empty() && hold.charged_to().empty();
}

// Whether the run, or the token's queries, have more brief pins than they may have. `retention` includes the pin.
std::string check_number_of_brief_pins(const pb::Retention& retention, const Hold& pin, uint64_t particles) {
  std::set<uint64_t> pinned;
  uint64_t of_token = 0;
  for (const Hold* hold : holds_of(retention, pin.run(), Hold::PIN)) {
    if (rank_of(*hold) != rank_of(pin)) continue;
    pinned.insert(hold->first());
    of_token += hold->owner() == pin.owner() && hold->charged_to() == pin.charged_to();
  }
  const uint64_t most =
      std::clamp(kMaxPinnedParticles / std::max<uint64_t>(particles, 1), kMaxPinsOfALargeRun, kMaxPinsOfASmallRun);
  if (!pin.charged_to().empty() && of_token > most / kBriefPinsPerTokensShare) {
    return fmt::format("this token is reading {} recent steps, which is the most; wait, or pin the step", of_token - 1);
  }
  return pinned.size() > most ? fmt::format("{} steps are pinned already, which is the most", most) : "";
}

// Whether the pin takes room that its rank, or its token, does not have. `retention` includes the pin.
std::string check_room_for_pin(const pb::Retention& retention, const RetentionInputs& inputs, const Hold& pin,
                               bool is_renewal) {
  const DiskBudget budget(retention, inputs);
  const Rank rank = rank_of(pin);
  const double step = budget.step_bytes(rank, pin.run());
  const double room = budget.room(rank, pin.run());
  const auto is_on_another_step = [&](const Hold& hold) {
    return hold.run() != pin.run() || hold.first() != pin.first();
  };
  if (budget.taken(rank) == budget.taken(rank, is_on_another_step)) return "";

  // When the room has shrunk, the newest steps that fit in it can still be renewed, and the older ones run out.
  const double taken = budget.taken(rank, [&](const Hold& hold) {
    return !is_renewal || (hold.reason() == Hold::PIN && (hold.run() != pin.run() || hold.first() >= pin.first()));
  });
  const double by_token = budget.taken(rank, [&](const Hold& hold) {
    return hold.reason() == Hold::PIN && hold.owner() == pin.owner() && hold.charged_to() == pin.charged_to();
  });
  if (rank == Rank::pinned) {
    if (taken > room) return "the pool's disks have no room for another pinned step";
    if (!is_renewal && budget.is_overdrawn(pin.run())) return "the pool is making room for pins; ask again in a minute";
    return "";
  }
  const char* const no_room = "the pool's disks have no room to keep another step for readers; ask for `latest`";
  // The pool's own pins are for `latest`, which tokens must not be able to hold back.
  if (pin.charged_to().empty()) {
    return taken > room && kAlmostOne * by_token > allowance_for_latest(budget, pin.run()) ? no_room : "";
  }
  const double for_visitors = budget.room_for_visitors(pin.run());
  const double to_spare = is_renewal ? 0 : std::max(step - budget.reserved_for_latest(pin.run()), 0.0);
  if (taken + to_spare > for_visitors) return no_room;
  return by_token > std::max(for_visitors / 2, step) ? "this token's queries take half of the room for readers; wait"
                                                     : "";
}

// Turns the oldest pin for `latest` before `next` into a step that is owed. Returns whether there was one.
bool give_up_step_of_latest(pb::Retention& retention, const Hold& next) {
  const auto step_of = [&](const Hold& hold) {
    return hold.run() == next.run() && is_pin_for_latest(hold) ? hold.first() : UINT64_MAX;
  };
  const auto oldest = std::ranges::min_element(retention.holds(), {}, step_of);
  if (step_of(*oldest) >= next.first()) return false;
  *retention.add_owed() = *oldest;
  retention.mutable_holds()->erase(oldest);
  return true;
}

// A request that names no run renews the pin that such requests took while another run was the default.
void pass_pin_to_default_run(pb::Retention& retention, RunId run, const pb::Command::Pin& pin) {
  const auto is_owners = [&](const Hold& hold) {
    return is_clients_pin(hold) && hold.run() == run && hold.first() == pin.step() && hold.owner() == pin.owner();
  };
  auto& holds = *retention.mutable_holds();
  const auto earlier = std::ranges::find_if(holds, [&](const Hold& hold) {
    return is_owners(hold) && hold.follows_default() && hold.through() != pin.through();
  });
  if (earlier == holds.end()) return;
  const auto present =
      std::ranges::find_if(holds, [&](const Hold& hold) { return is_owners(hold) && hold.through() == pin.through(); });
  if (present == holds.end()) return earlier->set_through(pin.through());
  present->set_expires_ms(std::max(present->expires_ms(), earlier->expires_ms()));
  holds.erase(earlier);
}

// Owes the step until then. A long list grows no further: the run's nearest entry is widened, which only owes more.
void owe_until(pb::Retention& retention, RunId run, Step step, uint64_t expires_ms) {
  const auto distance = [&](const Hold& owed) {
    if (owed.run() != run || owed.reason() != Hold::UNPINNED) return UINT64_MAX;
    return std::max(owed.first(), step.value) - std::min(owed.last(), step.value);
  };
  auto& all = *retention.mutable_owed();
  const bool is_long = std::ranges::count(all, Hold::UNPINNED, &Hold::reason) >= kMaxOwedAfterReleases;
  const auto nearest = std::ranges::min_element(all, {}, distance);
  const bool is_shared = nearest != all.end() && distance(*nearest) < (is_long ? UINT64_MAX : 1);
  Hold& owed = is_shared ? *nearest : (*all.Add() = hold_on_step(Hold::UNPINNED, run, step, 0));
  owed.set_first(std::min(owed.first(), step.value));
  owed.set_last(std::max(owed.last(), step.value));
  owed.set_expires_ms(std::max(owed.expires_ms(), expires_ms));
}

// A release that names no pin frees the pin's place and room. But a proxy may have held it up, so the pin's owner may
// still count on the step. It is therefore recomputed on demand until the pin would have ended.
void owe_released_step(pb::Retention& retention, const RetentionInputs& inputs, RunId run,
                       const pb::Command::Unpin& unpin) {
  const pb::Run* holder = find_run(inputs.config, run);
  if (!holder) return;
  const RunId origin = holder->has_replay() ? holder->replay().run() : run;
  const auto is_released = [&](const auto& pin) {
    return pin.owner() == unpin.owner() && is_released_by(unpin, pin.through(), pin.asked_ms());
  };
  const Step step{unpin.step()};
  for (const Hold* pin : holds_of(retention, run, Hold::PIN)) {
    if (pin->first() == step.value && is_released(*pin)) owe_until(retention, origin, step, pin->expires_ms());
  }
  for (const pb::Replay::AwaitedPin& pin : holder->replay().awaited_pins()) {
    if (is_released(pin)) owe_until(retention, origin, step, expiry_after(std::chrono::seconds(pin.seconds()), inputs));
  }
}

// For a step that has been committed, and a time within the limit. Returns why it cannot be held, or nothing.
std::string hold_step(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                      const pb::Command::Pin& pin) {
  // The step at which a run waits for room takes none now, but it would as soon as the run went on.
  if (pin.may_be_owed() && inputs.disks.full && wants_steps(run, history_of(inputs.histories, run.id()))) {
    return "the run waits for room";
  }
  const Step step{pin.step()};
  pb::Retention draft = retention;
  if (pin.follows_default()) pass_pin_to_default_run(draft, run.id(), pin);
  Hold* hold = nullptr;
  for (Hold* other : holds_of(draft, run.id(), Hold::PIN)) {
    if (other->first() != step.value || other->owner() != pin.owner()) continue;
    const bool is_meant =
        hold ? other->through() == pin.through() : is_same_pin(inputs.config, other->through(), pin.through());
    if (is_meant) hold = other;
  }
  const bool is_new = hold == nullptr;
  if (is_new) *(hold = draft.add_holds()) = hold_on_step(Hold::PIN, run.id(), step, copies_of(run));
  hold->set_owner(pin.owner());
  Duration term = std::chrono::seconds(pin.seconds());
  if (pin.owner().empty()) {
    hold->set_charged_to(pin.charged_to());
  } else {
    hold->set_notice_ms(milliseconds_in(inputs.timing.retention));
    // Pins through two runs may be asked for in the same millisecond, and each needs a number of its own.
    uint64_t number = inputs.clock_ms;
    for (const Hold* other : holds_of(draft, run.id(), Hold::PIN)) {
      if (other->first() != step.value || other->owner() != pin.owner()) continue;
      number = std::max(number, other->asked_ms() + (other == hold ? 0 : 1));
    }
    hold->set_asked_ms(number);
    if (pin.through() != 0) hold->set_through(pin.through());
    hold->set_follows_default(pin.follows_default() && (is_new || hold->follows_default()));
    hold->set_requests(hold->requests() + 1);
    hold->set_copies(copies_for_clients(inputs.config, run));
    term += kLongestWaitForCopies;  // The client counts from the confirmation.
  }
  hold->set_expires_ms(std::max(hold->expires_ms(), expiry_after(term, inputs)));

  const bool is_renewal = std::ranges::any_of(retention.holds(), [&](const Hold& other) {
    return other.run() == run.id() && other.reason() != Hold::RECENT && rank_of(other) == rank_of(*hold) &&
           range_of(other).contains(step);
  });
  const Hold wanted = *hold;
  if (is_new && !is_pin_for_latest(wanted)) {
    // If the token has pinned the step through another run, it has a place for it, and only the pool's limit counts.
    const std::string nobody = "@nobody";
    const bool has_a_place = find_pin(retention, run.id(), step, pin.owner()) != nullptr;
    if (std::string why = check_one_more_pin(retention, inputs.config, has_a_place ? nobody : pin.owner());
        !why.empty())
      return why;
  }
  const uint64_t particles = history_of(inputs.histories, run.id()).newest().tally().count();
  std::string why_not;
  do {
    why_not = is_brief(wanted) ? check_number_of_brief_pins(draft, wanted, particles) : "";
    if (why_not.empty()) why_not = check_room_for_pin(draft, inputs, wanted, is_renewal);
  } while (!why_not.empty() && pin.may_be_owed() && is_pin_for_latest(wanted) && give_up_step_of_latest(draft, wanted));
  if (why_not.empty()) retention = std::move(draft);
  return why_not;
}

// Pins are never taken back. But they must not keep a run out for ever, so its room is closed to their renewal.
std::string refuse_for_pins(pb::Retention& retention, const RetentionInputs& inputs, double needed, double pinned) {
  uint64_t last_expiry = inputs.clock_ms;
  for (const Hold& hold : retention.holds()) {
    if (is_clients_pin(hold)) last_expiry = std::max(last_expiry, hold.expires_ms() + hold.notice_ms());
  }
  pb::Retention::Reservation& reservation = *retention.mutable_for_refused_run();
  reservation.set_bytes(std::max(reservation.bytes(), static_cast<uint64_t>(needed)));
  reservation.set_expires_ms(last_expiry + milliseconds_in(kTimeToSubmitAgain));
  return fmt::format(
      "the run needs {:.0f} MB of disk space, and does not fit beside the {:.0f} MB that researchers have pinned; the "
      "pins that are in its way can no longer be renewed, and end within {} min; submit it again then, or delete the "
      "pinned run",
      std::ceil(needed / 1e6), std::ceil(pinned / 1e6),
      std::chrono::ceil<std::chrono::minutes>(std::chrono::milliseconds(last_expiry - inputs.clock_ms)).count());
}

}  // namespace

Step end_of_stored_steps(const RetentionInputs& inputs, const pb::Run& run) {
  const Step end = history_of(inputs.histories, run.id()).end();
  return run.has_suspended_at() || !inputs.recovery_step ? end : std::min(end, *inputs.recovery_step + 1);
}

uint64_t expiry_after(Duration term, const RetentionInputs& inputs) {
  constexpr int kCommitTime = 4;  // In units of the suspicion timeout.
  return inputs.clock_ms + milliseconds_in(term + kCommitTime * inputs.timing.suspicion);
}

void review_holds(pb::Retention& retention, const RetentionInputs& inputs) {
  erase_holds(retention,
              [&](const Hold& hold) { return hold.has_expires_ms() && hold.expires_ms() <= inputs.clock_ms; });
  for (Hold& hold : *retention.mutable_holds()) {
    if (hold.reason() == Hold::INITIAL) hold.set_notice_ms(milliseconds_in(inputs.timing.retention));
  }
  if (retention.for_refused_run().expires_ms() <= inputs.clock_ms) retention.clear_for_refused_run();
  retention.clear_lacks_recent_steps();
  review_owed_steps(retention, inputs);
  const DiskBudget budget(retention, inputs);
  for (const pb::Run& run : inputs.config.runs()) {
    const bool is_active = !run.has_suspended_at();
    review_recent_steps(retention, inputs, run, is_active && budget.has_room_for_recent_steps(run.id()));
    review_notice(retention, inputs, run, budget.has_room_for_notice(run.id()));
    if (!is_active) continue;
    review_recovery(retention, inputs, run);
    review_checkpoints(retention, inputs, run);
    // The steps that were under way when a run was paused, stopped or deleted push out no old one. The operator has
    // been told which steps it has, and its branches may share them.
    if (!is_deleted(run) && run.state() == pb::Run::RUNNING) review_kept_steps(retention, inputs, run, budget);
    if (inputs.disks.stuck && wants_steps(run, history_of(inputs.histories, run.id()))) {
      make_room_for_waiting_run(retention, inputs, run, budget);
    }
  }
}

void owe_steps_that_absent_servers_show(pb::Retention& retention, const RetentionInputs& inputs) {
  const RunId interrupted = inputs.config.turn().interrupted();
  const RunId run = interrupted != 0 ? interrupted : active_run(inputs.config).id();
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

std::string check_one_more_pin(const pb::Retention& retention, const pb::ClusterConfig& config,
                               const std::string& owner) {
  // These leave room for all other holds in the part of the list that survives a rebuilding (config_rebuild.cpp).
  constexpr int kMaxClientsPins = 200 * kMaxPinsOfAnOwner;
  constexpr int kMaxBriefHolds = 2560;
  constexpr int kUncountedReleases = 500;
  static_assert(kMaxClientsPins + kMaxBriefHolds + kUncountedReleases < kMaxHolds / 3 - 1000);
  const char* const too_many = "the pool has as many pins as it can keep; ask again when some have ended";
  if (owner.empty()) return std::ranges::count_if(retention.holds(), is_brief) >= kMaxBriefHolds ? too_many : "";

  int64_t of_clients = std::ranges::count_if(retention.holds(), is_clients_pin);
  std::set<std::pair<RunId, uint64_t>> steps;  // A step takes one place, through however many runs it is pinned.
  for (const Hold& hold : retention.holds()) {
    if (hold.owner() == owner) steps.emplace(hold.run(), hold.first());
  }
  int64_t of_owner = std::ssize(steps);
  for (const pb::Run& run : config.runs()) {
    of_clients += run.replay().awaited_pins_size();
    of_owner += is_awaited_by(run.replay(), owner) ? 1 : 0;
  }
  if (std::cmp_greater_equal(of_owner, kMaxPinsOfAnOwner)) {
    return fmt::format("this token has pinned {} steps, which is the most; release one first", kMaxPinsOfAnOwner);
  }
  // A pin that is released stays in the list for a while.
  const int64_t released = std::ranges::count(retention.holds(), Hold::UNPINNED, &Hold::reason);
  return of_clients + std::max<int64_t>(released - kUncountedReleases, 0) >= kMaxClientsPins ? too_many : "";
}

std::string add_pin(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                    const pb::Command::Pin& pin) {
  const Step step{pin.step()};
  const History& history = history_of(inputs.histories, run.id());
  if (step >= history.end()) return fmt::format("step {} is not committed yet", step.value);
  if (std::chrono::seconds(pin.seconds()) > kLongestPin)
    return fmt::format("a pin lasts at most {} s", kLongestPin.count());

  const bool is_stored = covers(retention, run.id(), step);
  std::string why_not =
      is_stored ? hold_step(retention, inputs, run, pin) : fmt::format("step {} is no longer kept", step.value);
  if (why_not.empty() || !pin.may_be_owed() || !pin.owner().empty()) return why_not;
  const RunId origin = run.has_replay() ? run.replay().run() : run.id();
  return is_stored || is_owed(retention, origin, step) ? owe_step(retention, inputs, origin, pin) : why_not;
}

std::string owe_step(pb::Retention& retention, const RetentionInputs& inputs, RunId run, const pb::Command::Pin& pin) {
  auto& all = *retention.mutable_owed();
  const auto found = std::ranges::find_if(all, [&](const Hold& owed) {
    return owed.reason() == Hold::PIN && owed.run() == run && owed.first() == pin.step();
  });
  if (found == all.end() && !pin.charged_to().empty()) {
    const auto of_token = std::ranges::count(all, pin.charged_to(), &Hold::charged_to);
    if (std::cmp_greater_equal(of_token, kMaxOwedSteps / kBriefPinsPerTokensShare) ||
        std::cmp_greater_equal(all.size(), kMaxOwedSteps)) {
      return "too many steps are being read at once; wait, or pin the step";
    }
  }
  Hold& owed = found != all.end() ? *found : (*all.Add() = hold_on_step(Hold::PIN, run, {pin.step()}, 0));
  owed.set_charged_to(pin.charged_to());
  owed.set_expires_ms(std::max(owed.expires_ms(), expiry_after(std::chrono::seconds(pin.seconds()), inputs)));
  return "";
}

pb::Reply reply_to_pin(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                       const pb::Command::Pin& pin) {
  pb::Reply reply;
  reply.set_message(add_pin(retention, inputs, run, pin));
  if (!reply.message().empty()) {
    reply.set_outcome(pb::Reply::REFUSED);
  } else if (!pin.owner().empty()) {
    for (const Hold* hold : holds_of(retention, run.id(), Hold::PIN)) {
      if (hold->first() != pin.step() || hold->owner() != pin.owner()) continue;
      reply.set_pin_asked_ms(std::max(reply.pin_asked_ms(), hold->asked_ms()));
    }
  }
  return reply;
}

void remove_pins(pb::Retention& retention, const RetentionInputs& inputs, RunId run, const pb::Command::Unpin& unpin) {
  if (unpin.owner().empty()) return;  // The pool's own pins stand for promises to many clients.
  if (unpin.has_step() && unpin.may_be_late()) owe_released_step(retention, inputs, run, unpin);
  for (Hold& hold : *retention.mutable_holds()) {
    if (hold.reason() != Hold::PIN || hold.owner() != unpin.owner()) continue;
    const bool is_named =
        hold.run() == run && hold.first() == unpin.step() && is_released_by(unpin, hold.through(), hold.asked_ms());
    if (unpin.has_step() && !is_named) continue;
    hold.set_reason(Hold::UNPINNED);
    const uint64_t stay_ms = unpin.is_ending() ? longest_stay_after_release_ms(hold) : hold.notice_ms();
    hold.set_expires_ms(std::min(hold.expires_ms(), inputs.clock_ms + stay_ms));
    // Another program with this token may be about to renew it, so nobody else gets its room. A replayed step is spared
    // that if no second program can have asked, or a script could read only one roomful of them in that time.
    const pb::Run* holder = find_run(inputs.config, hold.run());
    if (unpin.is_ending() && holder && (!holder->has_replay() || hold.requests() > 1))
      hold.set_charged_to(hold.owner());
    hold.clear_owner();
  }
  // Only the hold that lasts longest stays for each step, so that pinning and unpinning cannot swell the list.
  const auto is_one_unpinned_step = [](const Hold& hold) {
    return hold.reason() == Hold::UNPINNED && hold.stride() == 0;
  };
  std::map<std::tuple<RunId, uint64_t, Rank>, uint64_t> last_expiry;
  for (const Hold& hold : retention.holds()) {
    if (!is_one_unpinned_step(hold)) continue;
    uint64_t& expiry = last_expiry[{hold.run(), hold.first(), rank_of(hold)}];
    expiry = std::max(expiry, hold.expires_ms());
  }
  erase_holds(retention, [&](const Hold& hold) {
    if (!is_one_unpinned_step(hold)) return false;
    const auto last = last_expiry.find({hold.run(), hold.first(), rank_of(hold)});
    if (last == last_expiry.end() || hold.expires_ms() < last->second) return true;
    last_expiry.erase(last);
    return false;
  });
}

std::string admit_run(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, uint64_t particles) {
  if (inputs.disks.usable_bytes == 0) return "";  // No disk has been reported yet.
  const auto& runs = inputs.config.runs();
  // A submission names the run that it `replaces` if its sender will delete the runs which that one replaced.
  pb::Retention then = retention;
  for (const pb::Run& old : runs) {
    const bool is_superseded = is_recoverable(old) && old.replaced_by() == run.replaces();
    if (!is_superseded || std::ranges::count(runs, old.id(), &pb::Run::parent) > 0) continue;
    erase_holds(then, [&](const Hold& hold) { return hold.run() == old.id(); });
  }
  const RoomForRun room = room_for_run(then, inputs, run, particles);
  if (room.needed > room.left) {
    const auto replaced = std::ranges::find_if(runs, [&](const pb::Run& old) {
      return is_recoverable(old) && old.model().empty() && std::ranges::count(then.holds(), old.id(), &Hold::run) > 0;
    });
    return fmt::format(
        "the run needs at least {:.0f} MB of disk space, and the pool has {:.0f} MB for it; add servers, raise their "
        "--disk, or delete a run{}",
        std::ceil(room.needed / 1e6), std::floor(std::max(room.left, 0.0) / 1e6),
        replaced == runs.end() ? ""
                               : fmt::format(". `driftwell delete {}` frees what is left of the replaced run {}",
                                             run_id_text(replaced->id()), replaced->name()));
  }
  const double pinned = DiskBudget(retention, inputs).taken(Rank::pinned);
  const double spare = room.left - room.needed - room.kept - pinned;
  if (pinned > 0 && spare < 0) return refuse_for_pins(retention, inputs, room.needed + room.kept, pinned);

  // The uploads whose clients have been silent for longest go first.
  while (room_for_run(retention, inputs, run, particles).uploads > std::max(spare, 0.0)) {
    const auto silent_since = [&](const Hold& hold) {
      return is_upload(hold) && hold.run() != run.id() ? hold.expires_ms() : UINT64_MAX;
    };
    retention.mutable_holds()->erase(std::ranges::min_element(retention.holds(), {}, silent_since));
  }
  return "";
}

std::string expect_upload(pb::Retention& retention, const RetentionInputs& inputs, const pb::Command& announcement) {
  pb::Run run = announcement.expected_settings();
  run.set_id(announcement.expect_run());
  if (holds_of(retention, run.id(), Hold::UPLOAD).empty()) {
    // A new hold would pass the slices that are left for the whole step.
    if (announcement.renews_upload()) {
      return "the pool has deleted this upload, since it had stalled or another run needed its room; submit again";
    }
    if (std::string why = admit_run(retention, inputs, run, announcement.particles()); !why.empty()) return why;
    auto surplus = std::ranges::count_if(retention.holds(), is_upload) + 1 - kMaxUploads;
    erase_holds(retention, [&](const Hold& hold) { return is_upload(hold) && surplus-- > 0; });
    Hold& hold = *retention.add_holds();
    hold.set_reason(Hold::UPLOAD);
    hold.set_run(run.id());
    hold.set_particles(announcement.particles());
  }
  holds_of(retention, run.id(), Hold::UPLOAD).front()->set_expires_ms(expiry_after(kLongestSilenceOfAnUpload, inputs));
  return "";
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
