#include "cluster/retention/pins.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/config_size.h"
#include "cluster/catalog/replays.h"
#include "cluster/retention/room.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

constexpr const char* kNoRoomForReaders =
    "the pool's disks have no room to keep another step for readers; ask for `latest`";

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
  const uint64_t in_all = std::max(most, kMaxBriefPinsOfALargeRun);
  return pinned.size() > in_all ? fmt::format("{} steps are pinned already, which is the most", in_all) : "";
}

// `retention` includes the pin. When the room has shrunk, the newest steps that fit in it can still be renewed.
std::string check_room_for_pin(const PoolRoom& room, const Hold& pin, bool is_renewal) {
  const double taken = room.taken_by_pins([&](const Hold& hold) {
    return !is_renewal || (hold.reason() == Hold::PIN && (hold.run() != pin.run() || hold.first() >= pin.first()));
  });
  if (taken > room.for_pins(pin.run())) return "the pool's disks have no room for another pinned step";
  return !is_renewal && room.is_overdrawn(pin.run()) ? "the pool is making room for pins; ask again in a minute" : "";
}

// A pin is never taken back, so the oldest steps must be without one before `latest` needs their room.
std::string check_renewal_of_visit(const pb::Retention& retention, const PoolRoom& room, const Hold& pin) {
  const auto is_older = [&](const Hold* hold) { return is_brief(*hold) && hold->first() < pin.first(); };
  const auto older = static_cast<double>(std::ranges::count_if(holds_of(retention, pin.run(), Hold::PIN), is_older));
  const auto is_newer = [&](const Hold& hold) {
    return hold.reason() == Hold::PIN && is_brief(hold) && (hold.run() != pin.run() || hold.first() > pin.first());
  };
  const size_t fixed = std::min(room.slots_for_latest(pin.run()), kStepsForLatestToMove);
  const double needed = is_pin_for_latest(pin) ? 0 : kStepsForLatest;
  const bool fits = room.free_slots(pin.run()) + older >= needed ||
                    std::cmp_less(std::ranges::count_if(retention.holds(), is_newer), fixed);
  return fits ? "" : kNoRoomForReaders;
}

// For a step that had no brief pin. `retention` includes the new one.
std::string check_slot_for_visit(const pb::Retention& retention, const PoolRoom& room, const Hold& pin) {
  size_t visited = 0;
  size_t by_token = 0;
  for (const Hold& hold : retention.holds()) {
    if (hold.reason() != Hold::PIN || !is_brief(hold) || room.stays_anyway(hold)) continue;
    ++visited;
    by_token += hold.charged_to() == pin.charged_to() ? 1 : 0;
  }
  const size_t fixed = room.slots_for_latest(pin.run());
  const bool is_for_latest = is_pin_for_latest(pin);  // Tokens must not be able to hold it back.
  const bool has_free_slot = room.free_slots(pin.run()) >= 1 && fixed == kStepsForLatest;
  if (!has_free_slot && (is_for_latest ? by_token > fixed : visited >= fixed || visited > kStepsForLatestToMove)) {
    return kNoRoomForReaders;
  }
  const bool takes_half = !is_for_latest && by_token > room.slots_for_a_token(pin.run());
  return takes_half ? "this token's queries take half of the room for readers; wait" : "";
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

uint64_t places_taken(const pb::Retention& retention, const pb::ClusterConfig& config, const std::string& owner) {
  std::set<std::pair<RunId, uint64_t>> steps;  // A step takes one place, through however many runs it is pinned.
  for (const Hold& hold : retention.holds()) {
    if (hold.owner() == owner && !hold.is_unvouched()) steps.emplace(hold.run(), hold.first());
  }
  const auto is_awaited = [&](const pb::Run& run) { return is_awaited_by(run.replay(), owner); };
  return steps.size() + std::ranges::count_if(config.runs(), is_awaited);
}

std::string no_place() {
  return fmt::format("this token has pinned {} steps, which is the most; release one first", kMaxPinsOfAnOwner);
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
    // The token has now asked for it, so it needs a place again.
    if (hold->is_unvouched() && places_taken(draft, inputs.config, pin.owner()) >= kMaxPinsOfAnOwner) return no_place();
    hold->clear_is_unvouched();
    if (pin.through() != 0) hold->set_through(pin.through());
    hold->set_follows_default(pin.follows_default() && (is_new || hold->follows_default()));
    hold->set_requests(hold->requests() + 1);
    hold->set_copies(copies_for_clients(inputs.config, run));
    term += kLongestWaitForCopies;  // The client counts from the confirmation.
  }
  hold->set_expires_ms(std::max(hold->expires_ms(), expiry_after(term, inputs)));

  const bool is_renewal = std::ranges::any_of(retention.holds(), [&](const Hold& other) {
    return other.run() == run.id() && other.first() == step.value && rank_of(other) == rank_of(*hold) &&
           (other.reason() == Hold::PIN || !is_brief(other));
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
    if (!why_not.empty()) continue;
    const PoolRoom room(draft, inputs);
    if (room.stays_anyway(wanted)) continue;
    why_not = !is_brief(wanted) ? check_room_for_pin(room, wanted, is_renewal)
              : is_renewal      ? check_renewal_of_visit(draft, room, wanted)
                                : check_slot_for_visit(draft, room, wanted);
  } while (!why_not.empty() && pin.may_be_owed() && is_pin_for_latest(wanted) && give_up_step_of_latest(draft, wanted));
  if (why_not.empty()) retention = std::move(draft);
  return why_not;
}

}  // namespace

std::string add_pin(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                    const pb::Command::Pin& pin) {
  const Step step{pin.step()};
  const History& history = history_of(inputs.histories, run.id());
  if (step >= history.end()) return fmt::format("step {} is not committed yet", step.value);
  if (std::chrono::seconds(pin.seconds()) > kLongestPin)
    return fmt::format("a pin lasts at most {} s", kLongestPin.count());

  const bool is_stored = covers(wanted(retention, run), step);
  std::string why_not =
      is_stored ? hold_step(retention, inputs, run, pin) : fmt::format("step {} is no longer kept", step.value);
  if (why_not.empty() || !pin.may_be_owed() || !pin.owner().empty()) return why_not;
  const RunId origin = run.has_replay() ? run.replay().run() : run.id();
  return is_stored || is_owed(retention, origin, step) ? owe_step(retention, inputs, origin, pin) : why_not;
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

std::string check_one_more_pin(const pb::Retention& retention, const pb::ClusterConfig& config,
                               const std::string& owner) {
  // These leave room for all other holds in the part of the list that survives a rebuilding (config_rebuild.cpp).
  constexpr int kMaxClientsPins = 200 * kMaxPinsOfAnOwner;
  constexpr int kMaxBriefHolds = 2560;
  constexpr int kUncountedReleases = 500;
  static_assert(kMaxClientsPins + kMaxBriefHolds + kUncountedReleases < kMaxHolds / 3 - 1000);
  const char* const too_many = "the pool has as many pins as it can keep; ask again when some have ended";
  if (owner.empty()) return std::ranges::count_if(retention.holds(), is_brief) >= kMaxBriefHolds ? too_many : "";

  if (places_taken(retention, config, owner) >= kMaxPinsOfAnOwner) return no_place();
  int64_t of_clients = std::ranges::count_if(retention.holds(), is_clients_pin);
  for (const pb::Run& run : config.runs()) of_clients += run.replay().awaited_pins_size();
  // A pin that is released stays in the list for a while.
  const int64_t released = std::ranges::count(retention.holds(), Hold::UNPINNED, &Hold::reason);
  return of_clients + std::max<int64_t>(released - kUncountedReleases, 0) >= kMaxClientsPins ? too_many : "";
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
  // Each change goes to every server, so it is made to serve the requests of the next moments too.
  const uint64_t expires_ms = expiry_after(std::chrono::seconds(pin.seconds()), inputs);
  if (owed.expires_ms() >= expires_ms) return "";
  owed.set_charged_to(pin.charged_to());
  owed.set_expires_ms(expires_ms + milliseconds_in(kRecomputedStepStays));
  return "";
}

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

void expire_holds(pb::Retention& retention, const RetentionInputs& inputs) {
  const auto has_expired = [&](const Hold& hold) {
    return hold.has_expires_ms() && hold.expires_ms() <= inputs.clock_ms;
  };
  std::map<std::pair<RunId, uint64_t>, Hold*> lingering;  // With their entries in the list of owed steps.
  std::map<std::pair<RunId, uint64_t>, bool> have_visits_ended;
  for (const Hold& hold : retention.holds()) {
    if (hold.reason() != Hold::PIN || !is_brief(hold)) continue;
    have_visits_ended.try_emplace({hold.run(), hold.first()}, true).first->second &= has_expired(hold);
  }
  bool is_room_being_freed = false;
  for (Hold& owed : *retention.mutable_owed()) {
    if (owed.reason() != Hold::PIN || owed.charged_to().empty() || has_expired(owed)) continue;
    is_room_being_freed |= owed.asked_ms() != 0 && inputs.clock_ms - owed.asked_ms() < milliseconds_in(kTimeToFreeRoom);
    const std::pair step(owed.run(), owed.first());
    if (have_visits_ended[step] && !inputs.disks.crowded) lingering[step] = &owed;
  }
  if (!lingering.empty() && !is_room_being_freed) {
    // The oldest step has the fewest visitors left.
    double free = PoolRoom(retention, inputs).free_slots(lingering.begin()->first.first);
    for (; free < 0 && !lingering.empty(); lingering.erase(lingering.begin())) {
      lingering.begin()->second->set_asked_ms(inputs.clock_ms);
      ++free;
    }
  }
  erase_holds(retention, [&](const Hold& hold) {
    const bool lingers = hold.reason() == Hold::PIN && is_brief(hold) && lingering.contains({hold.run(), hold.first()});
    return (has_expired(hold) && !lingers) || belongs_in_slots(hold);
  });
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

void mark_unvouched(pb::Retention& retention, const pb::Command::UnvouchedPins& unvouched) {
  const auto key_of = [](const Hold& pin) { return std::tuple(pin.run(), pin.first(), pin.asked_ms(), pin.owner()); };
  std::set<std::tuple<RunId, uint64_t, uint64_t, std::string>> named;
  for (const Hold& pin : unvouched.pins()) named.insert(key_of(pin));
  for (Hold& hold : *retention.mutable_holds()) {
    if (is_clients_pin(hold) && named.contains(key_of(hold))) hold.set_is_unvouched(true);
  }
}

}  // namespace driftwell
