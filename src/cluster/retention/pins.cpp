#include "cluster/retention/pins.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/config_size.h"
#include "cluster/catalog/replays.h"
#include "cluster/retention/leases.h"
#include "cluster/retention/room.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// These leave room for all other holds in the part of the list that survives a rebuilding (config_rebuild.cpp).
static_assert(kMaxClientsPins + kMaxVisits + kMaxStoredLeftOvers + kMaxEvictedLeftOvers < kMaxHolds / 3 - 1000);

// `retention` includes the pin. When the room has shrunk, the newest steps that fit in it can still be renewed.
std::string check_room_for_pin(const PoolRoom& room, const Hold& pin, bool is_renewal) {
  const double taken = room.taken_by_pins([&](const Hold& hold) {
    return !is_renewal || (is_clients_pin(hold) && (hold.run() != pin.run() || hold.first() >= pin.first()));
  });
  return taken > room.for_pins(pin.run()) ? "the pool's disks have no room for another pinned step" : "";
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

// The owner of a pin that was yet to come from a replay may count on the step, too.
void lease_awaited_step(pb::Retention& retention, const RetentionInputs& inputs, RunId run,
                        const pb::Command::Unpin& unpin) {
  const pb::Run* holder = find_run(inputs.config, run);
  if (!holder) return;
  const Step step{unpin.step()};
  for (const pb::Replay::AwaitedPin& pin : holder->replay().awaited_pins()) {
    if (pin.owner() != unpin.owner() || !is_released_by(unpin, pin.through(), pin.asked_ms())) continue;
    const uint64_t expires_ms = expiry_after(std::chrono::seconds(pin.seconds()), inputs);
    add_evicted_lease(retention, holder->replay().run(), {step, step}, expires_ms).set_may_lack_commits(true);
  }
}

// Only the lease that lasts longest stays for each step, so that pinning and unpinning cannot swell the list.
void drop_repeated_leases(pb::Retention& retention) {
  const auto is_left = [](const Hold& hold) { return hold.cause() == Hold::LEFT && hold.first() == hold.last(); };
  const auto key_of = [](const Hold& hold) {
    return std::tuple(hold.run(), hold.first(), rank_of(hold), hold.state(), hold.may_lack_commits());
  };
  std::map<decltype(key_of(Hold())), uint64_t> last_expiry;
  for (const Hold& hold : retention.holds()) {
    if (is_left(hold)) last_expiry[key_of(hold)] = std::max(last_expiry[key_of(hold)], hold.expires_ms());
  }
  erase_holds(retention, [&](const Hold& hold) {
    if (!is_left(hold)) return false;
    const auto last = last_expiry.find(key_of(hold));
    if (last == last_expiry.end() || hold.expires_ms() < last->second) return true;
    last_expiry.erase(last);
    return false;
  });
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

// For a step that is held, and a time within the limit. Returns why it cannot be pinned, or nothing.
std::string pin_step(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                     const pb::Command::Pin& request) {
  const Step step{request.step()};
  const std::string& owner = request.owner();
  pb::Retention draft = retention;
  if (request.follows_default()) pass_pin_to_default_run(draft, run.id(), request);
  std::vector<Hold*> owned = holds_of(draft, run.id(), Hold::LEASE);
  std::erase_if(owned, [&](const Hold* other) { return other->first() != step.value || other->owner() != owner; });
  Hold* pin = nullptr;
  for (Hold* other : owned) {
    if (pin ? other->through() == request.through() : is_same_pin(inputs.config, other->through(), request.through()))
      pin = other;
  }
  const bool is_new = pin == nullptr;
  if (is_new) {
    // If the token has pinned the step through another run, it has a place for it, and only the pool's limit counts.
    if (std::string why = check_one_more_pin(retention, inputs.config, owned.empty() ? owner : "@nobody"); !why.empty())
      return why;
    *(pin = draft.add_holds()) = hold_on_step(Hold::LEASE, run.id(), step, 0);
    pin->set_owner(owner);
  }
  // Pins through two runs may be asked for in the same millisecond, and each needs a number of its own.
  uint64_t number = inputs.clock_ms;
  for (const Hold* other : owned) number = std::max(number, other->asked_ms() + (other == pin ? 0 : 1));
  pin->set_asked_ms(number);
  // The token has now asked for it, so it needs a place again.
  if (pin->is_unvouched() && places_taken(draft, inputs.config, owner) >= kMaxPinsOfAnOwner) return no_place();
  pin->clear_is_unvouched();
  if (request.through() != 0) pin->set_through(request.through());
  pin->set_follows_default(request.follows_default() && (is_new || pin->follows_default()));
  pin->set_requests(pin->requests() + 1);
  pin->set_copies(copies_for_clients(inputs.config, run));
  // The client counts from the confirmation.
  const Duration term = std::chrono::seconds(request.seconds()) + kLongestWaitForCopies;
  pin->set_expires_ms(std::max(pin->expires_ms(), expiry_after(term, inputs)));

  const bool is_renewal = std::ranges::any_of(retention.holds(), [&](const Hold& other) {
    return other.run() == run.id() && other.first() == step.value && rank_of(other) == Rank::pinned;
  });
  const PoolRoom room(draft, inputs);
  std::string why_not = room.bytes_of(*pin) == 0 ? "" : check_room_for_pin(room, *pin, is_renewal);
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

  if (pin.owner().empty()) return lease_step(retention, inputs, run, pin);
  if (!covers(wanted(retention, run), step)) return fmt::format("step {} is no longer kept", step.value);
  return pin_step(retention, inputs, run, pin);
}

pb::Reply reply_to_pin(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                       const pb::Command::Pin& pin) {
  pb::Reply reply;
  reply.set_message(add_pin(retention, inputs, run, pin));
  if (!reply.message().empty()) {
    reply.set_outcome(pb::Reply::REFUSED);
  } else if (!pin.owner().empty()) {
    for (const Hold* hold : holds_of(retention, run.id(), Hold::LEASE)) {
      if (hold->first() != pin.step() || hold->owner() != pin.owner()) continue;
      reply.set_pin_asked_ms(std::max(reply.pin_asked_ms(), hold->asked_ms()));
    }
  }
  return reply;
}

std::string check_one_more_pin(const pb::Retention& retention, const pb::ClusterConfig& config,
                               const std::string& owner) {
  if (places_taken(retention, config, owner) >= kMaxPinsOfAnOwner) return no_place();
  uint64_t pins = std::ranges::count(retention.holds(), Rank::pinned, rank_of);
  for (const pb::Run& run : config.runs()) pins += run.replay().awaited_pins_size();
  return pins >= kMaxClientsPins ? "the pool has as many pins as it can keep; ask again when some have ended" : "";
}

void remove_pins(pb::Retention& retention, const RetentionInputs& inputs, RunId run, const pb::Command::Unpin& unpin) {
  if (unpin.owner().empty()) return;  // A lease without an owner stands for promises to many clients.
  const bool may_be_late = unpin.has_step() && unpin.may_be_late();
  if (may_be_late) lease_awaited_step(retention, inputs, run, unpin);
  for (Hold& hold : *retention.mutable_holds()) {
    if (!is_lease(hold) || hold.owner() != unpin.owner()) continue;
    const bool is_named =
        hold.run() == run && hold.first() == unpin.step() && is_released_by(unpin, hold.through(), hold.asked_ms());
    if (unpin.has_step() && !is_named) continue;
    uint64_t expires_ms = may_be_late ? UINT64_MAX : inputs.clock_ms + milliseconds_in(inputs.timing.retention);
    if (unpin.is_ending()) expires_ms = inputs.clock_ms + longest_stay_after_release_ms(retention);
    // Another program with this token may be about to renew it, so nobody else gets its room. A replayed step is spared
    // that if no second program can have asked, or a script could read only one roomful of them in that time.
    const pb::Run* holder = find_run(inputs.config, hold.run());
    const bool keeps_room = unpin.is_ending() && holder && (!holder->has_replay() || hold.requests() > 1);
    hold = lease_left_on(hold.run(), range_of(hold), hold.copies(), std::min(hold.expires_ms(), expires_ms));
    if (keeps_room) hold.set_charged_to(unpin.owner());
  }
  drop_repeated_leases(retention);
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
