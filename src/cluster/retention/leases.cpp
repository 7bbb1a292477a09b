#include "cluster/retention/leases.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/replays.h"
#include "cluster/catalog/view.h"
#include "cluster/retention/room.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

bool is_visit(const Hold& hold) { return is_requested(hold) && is_brief(hold); }
bool is_left_over(const Hold& hold) { return is_brief(hold) && !is_requested(hold); }
bool takes_room(const Hold& hold) { return is_brief(hold) && !is_evicted(hold); }

// A step has at most one such lease, which all of its visitors and `latest` share.
Hold* find_visit(pb::Retention& retention, RunId run, Step step) {
  auto& holds = *retention.mutable_holds();
  const auto found = std::ranges::find_if(
      holds, [&](const Hold& hold) { return is_visit(hold) && hold.run() == run && hold.first() == step.value; });
  return found == holds.end() ? nullptr : &*found;
}

// An evicted lease is always on the run that first computed the step, so that a replay can end.
void evict(Hold& lease, const pb::Run* run) {
  DW_CHECK(is_brief(lease));
  if (run && run->has_replay()) {
    lease = lease_left_on(run->replay().run(), {{run->last_step()}, {run->last_step()}}, 0, lease.expires_ms());
    lease.set_may_lack_commits(true);
  }
  lease.set_state(Hold::EVICTED);
  lease.clear_asked_ms();
}

// Those that can be evicted, the last to go first: the pool's own work, `latest`, visitors, and then the rest. Among
// equals the oldest step goes first, since it has the fewest queries to come (journal/slots-and-leases.md).
std::vector<Hold*> in_order_of_rank(pb::Retention& retention, const RetentionInputs& inputs) {
  std::multimap<std::pair<int, uint64_t>, Hold*> ranked;
  for (Hold& lease : *retention.mutable_holds()) {
    if (!takes_room(lease)) continue;
    const pb::Run* run = find_run(inputs.config, lease.run());
    const uint64_t end =
        history_of(inputs.histories, run && run->has_replay() ? run->replay().run() : lease.run()).end().value;
    // Names with an @ are the pool's own.
    const int kind = !is_requested(lease) ? 3 : lease.charged_to().empty() ? 1 : lease.charged_to()[0] == '@' ? 0 : 2;
    ranked.emplace(std::pair(kind, end - std::min(end, lease.last())), &lease);
  }
  std::vector<Hold*> leases;
  for (const auto& entry : ranked) leases.push_back(entry.second);
  return leases;
}

// Evicts leases until so many bytes are freed. It spares the first few, for which the runs' claims have room, and the
// steps that are coming back or have just done so, which have the room of the replay.
void make_room(pb::Retention& retention, const RetentionInputs& inputs, const PoolRoom& room, double bytes) {
  std::vector<std::pair<Hold*, double>> unclaimed;
  std::map<RunId, double> claimed;
  double taken = 0;
  for (Hold* lease : in_order_of_rank(retention, inputs)) {
    const bool is_just_back = is_requested(*lease) && lease->asked_ms() != 0 &&
                              inputs.clock_ms < lease->asked_ms() + milliseconds_in(kRecomputedStepStays);
    const double own = lease->state() == Hold::STORED && !is_just_back ? room.bytes_of(*lease) : 0;
    if (own == 0) continue;
    const auto [of_run, is_new] = claimed.try_emplace(lease->run());
    if (is_new)
      of_run->second = static_cast<double>(room.slots_for_latest(lease->run())) * room.step_bytes(lease->run());
    if ((taken += own) > of_run->second) unclaimed.emplace_back(lease, own);
  }
  for (; bytes > 0 && !unclaimed.empty(); unclaimed.pop_back()) {
    Hold& lease = *unclaimed.back().first;
    evict(lease, find_run(inputs.config, lease.run()));
    bytes -= unclaimed.back().second;
    retention.set_evicted_ms(inputs.clock_ms);
  }
}

// The disks' reports are of no use until they show the last eviction.
void make_room_by_reports(pb::Retention& retention, const RetentionInputs& inputs) {
  if (inputs.clock_ms - retention.evicted_ms() >= milliseconds_in(kTimeToFreeRoom)) retention.clear_evicted_ms();
  std::set<RunId> runs;
  for (const Hold& hold : retention.holds()) {
    if (takes_room(hold)) runs.insert(hold.run());
  }
  if (runs.empty() || inputs.disks.usable_bytes == 0 || (retention.has_evicted_ms() && !inputs.disks.crowded)) return;
  const PoolRoom room(retention, inputs);
  const RunId largest = std::ranges::max(runs, {}, [&](RunId run) { return room.step_bytes(run); });
  const double lacking = -room.free_slots(largest) * room.step_bytes(largest);
  if (lacking > 0) make_room(retention, inputs, room, lacking);
}

// Every server is sent the list. Two evicted leases can become one that covers both, which only promises more.
void shorten_list(pb::Retention& retention, const RetentionInputs& inputs) {
  std::vector<Hold*> stored;
  std::vector<Hold*> evicted;
  for (Hold& hold : *retention.mutable_holds()) {
    if (is_left_over(hold)) (is_evicted(hold) ? evicted : stored).push_back(&hold);
  }
  for (size_t i = 0; i + kMaxStoredLeftOvers < stored.size(); ++i) {
    evict(*evicted.emplace_back(stored[i]), find_run(inputs.config, stored[i]->run()));
  }
  if (evicted.size() <= kMaxEvictedLeftOvers) return;
  std::ranges::stable_sort(evicted, {}, [](const Hold* hold) { return std::pair(hold->run(), hold->first()); });
  std::vector<std::pair<uint64_t, size_t>> gaps;  // Each with the place of the lease that follows it.
  for (size_t i = 1; i < evicted.size(); ++i) {
    if (evicted[i - 1]->run() == evicted[i]->run()) gaps.emplace_back(evicted[i]->first() - evicted[i - 1]->first(), i);
  }
  std::ranges::sort(gaps);
  gaps.resize(std::min(gaps.size(), evicted.size() - kMaxEvictedLeftOvers));
  std::ranges::sort(gaps, std::greater(), &std::pair<uint64_t, size_t>::second);
  std::set<const Hold*> merged;
  for (const auto& [gap, i] : gaps) {
    const Hold& later = **merged.insert(evicted[i]).first;
    Hold& earlier = *evicted[i - 1];
    const StepRange both{{earlier.first()}, std::max(range_of(earlier).last, range_of(later).last)};
    earlier = lease_left_on(earlier.run(), both, 0, std::max(earlier.expires_ms(), later.expires_ms()));
    earlier.set_state(Hold::EVICTED);
    earlier.set_may_lack_commits(true);
  }
  auto& holds = *retention.mutable_holds();
  const auto stays = [&](const Hold* hold) { return !merged.contains(hold); };
  const auto kept = std::stable_partition(holds.pointer_begin(), holds.pointer_end(), stays) - holds.pointer_begin();
  holds.DeleteSubrange(static_cast<int>(kept), holds.size() - static_cast<int>(kept));
}

// Returns why the step, which has no stored lease of a visitor yet, cannot get one, or nothing.
std::string check_room_for_visit(const pb::Retention& retention, const RetentionInputs& inputs, const PoolRoom& room,
                                 const Hold& lease) {
  uint64_t in_pool = 0, in_run = 0, of_token = 0;  // Leases.
  size_t slots = 0, slots_of_token = 0;
  for (const Hold& hold : retention.holds()) {
    if (!is_visit(hold) || is_evicted(hold)) continue;
    const bool is_tokens = hold.charged_to() == lease.charged_to();
    const bool takes_a_slot = room.bytes_of(hold) > 0;
    ++in_pool;
    in_run += hold.run() == lease.run() ? 1 : 0;
    of_token += hold.run() == lease.run() && is_tokens ? 1 : 0;
    slots += takes_a_slot ? 1 : 0;
    slots_of_token += takes_a_slot && is_tokens ? 1 : 0;
  }
  const uint64_t particles = history_of(inputs.histories, lease.run()).newest().tally().count();
  const uint64_t most =
      std::clamp(kMaxPinnedParticles / std::max<uint64_t>(particles, 1), kMaxPinsOfALargeRun, kMaxPinsOfASmallRun);
  const bool is_for_latest = lease.charged_to().empty();  // Tokens must not be able to hold it back.
  if (!is_for_latest && of_token >= most / kVisitsPerTokensShare) {
    return fmt::format("this token is reading {} recent steps, which is the most; wait, or pin the step", of_token);
  }
  if (!is_for_latest && (in_run >= std::max(most, kMaxVisitsOfALargeRun) || in_pool >= kMaxPinsOfASmallRun)) {
    return fmt::format("{} steps are being read already, which is the most", in_run);
  }
  if (room.bytes_of(lease) == 0) return "";
  const size_t claimed = room.slots_for_latest(lease.run());
  const bool has_free_slot = room.free_slots(lease.run()) >= 1 && claimed == kStepsForLatest;
  if (!has_free_slot && (is_for_latest ? claimed == 0 : slots + 1 >= claimed || slots >= kStepsForLatestToMove)) {
    return "the pool's disks have no room to keep another step for readers; ask for `latest`";
  }
  const bool takes_half = !is_for_latest && slots_of_token >= room.slots_for_a_token(lease.run());
  return takes_half ? "this token's queries take half of the room for readers; wait" : "";
}

// For a step that is held.
std::string grant_stored_lease(pb::Retention& retention, const RetentionInputs& inputs, Hold lease) {
  Hold* present = find_visit(retention, lease.run(), {lease.first()});
  if (present) lease.set_expires_ms(std::max(lease.expires_ms(), present->expires_ms()));
  if (present && present->state() == Hold::STORED) {
    lease.set_asked_ms(present->asked_ms());
    *present = std::move(lease);
    return "";
  }
  const PoolRoom room(retention, inputs);
  if (std::string why = check_room_for_visit(retention, inputs, room, lease); !why.empty()) return why;
  const RunId run = lease.run();
  const bool has_free_slot = room.free_slots(run) >= 1 && room.slots_for_latest(run) == kStepsForLatest;
  const double lacking = has_free_slot ? 0 : room.bytes_of(lease);
  *(present ? present : retention.add_holds()) = std::move(lease);
  if (lacking > 0) make_room(retention, inputs, room, lacking);
  return "";
}

// Whether every server is sure to have the commit of a step that is held or leased.
bool is_commit_kept(const pb::Retention& retention, const pb::Run& run, Step step) {
  const auto has_it = [&](const StepRange& range) { return range.contains(step); };
  const auto holds_it = [&](const Hold& hold) { return has_it(range_of(hold)); };
  return std::ranges::any_of(wanted(retention, run), holds_it) ||
         std::ranges::any_of(evicted_steps(retention, run.id()), has_it);
}

std::string grant_evicted_lease(pb::Retention& retention, const pb::Run& run, Hold lease) {
  Hold* present = find_visit(retention, run.id(), {lease.first()});
  // Each change goes to every server, so it is made to serve the requests of the next moments too.
  if (present && present->expires_ms() >= lease.expires_ms()) return "";
  lease.set_expires_ms(lease.expires_ms() + milliseconds_in(kRecomputedStepStays));
  if (present) {
    present->set_expires_ms(lease.expires_ms());
    present->set_charged_to(lease.charged_to());
    return "";
  }
  uint64_t in_pool = 0, of_token = 0;
  for (const Hold& hold : retention.holds()) {
    in_pool += is_visit(hold) ? 1 : 0;
    of_token += is_visit(hold) && is_evicted(hold) && hold.charged_to() == lease.charged_to() ? 1 : 0;
  }
  if (!lease.charged_to().empty() && (of_token >= kMaxEvictedVisitsOfAToken || in_pool >= kMaxVisits)) {
    return "too many steps are being read at once; wait, or pin the step";
  }
  lease.set_run(run.id());
  lease.set_state(Hold::EVICTED);
  lease.set_may_lack_commits(!is_commit_kept(retention, run, {lease.first()}));
  *retention.add_holds() = std::move(lease);
  return "";
}

}  // namespace

std::string lease_step(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                       const pb::Command::Pin& request) {
  const Step step{request.step()};
  Hold lease = hold_on_step(Hold::LEASE, run.id(), step, copies_of(run));
  lease.set_charged_to(request.charged_to());
  lease.set_expires_ms(expiry_after(std::chrono::seconds(request.seconds()), inputs));
  const bool is_stored = covers(wanted(retention, run), step);
  std::string why_not =
      is_stored ? grant_stored_lease(retention, inputs, lease) : fmt::format("step {} is no longer kept", step.value);
  const pb::Run* origin = run.has_replay() ? find_run(inputs.config, run.replay().run()) : &run;
  if (why_not.empty() || !request.may_be_evicted() || !origin) return why_not;
  return is_stored || is_leased(retention, origin->id(), step) ? grant_evicted_lease(retention, *origin, lease)
                                                               : why_not;
}

pb::Hold& add_evicted_lease(pb::Retention& retention, RunId run, const StepRange& steps, uint64_t expires_ms) {
  Hold& lease = *retention.add_holds() = lease_left_on(run, steps, 0, expires_ms);
  lease.set_state(Hold::EVICTED);
  return lease;
}

void review_leases(pb::Retention& retention, const RetentionInputs& inputs) {
  erase_holds(retention, [&](const Hold& hold) {
    return (hold.has_expires_ms() && hold.expires_ms() <= inputs.clock_ms) || belongs_in_slots(hold);
  });
  const bool evicts_all = does_a_run_wait(inputs);
  for (Hold& lease : *retention.mutable_holds()) {
    if (!takes_room(lease)) continue;
    const bool has_lost_its_replay =
        lease.state() != Hold::STORED && !find_restoring_replay(inputs.config, lease.run(), {lease.first()});
    if (evicts_all || has_lost_its_replay) evict(lease, find_run(inputs.config, lease.run()));
  }
  make_room_by_reports(retention, inputs);
  shorten_list(retention, inputs);
}

void evict_leases_of_replay(pb::Retention& retention, const pb::Run& replay) {
  for (Hold& lease : *retention.mutable_holds()) {
    if (lease.run() != replay.id() || !is_lease(lease) || is_clients_pin(lease)) continue;
    lease.clear_charged_to();  // It no longer keeps the room of a pin.
    evict(lease, &replay);
  }
}

void begin_return(pb::Retention& retention, RunId run, Step step) {
  Hold* lease = find_visit(retention, run, step);
  if (lease && lease->state() == Hold::EVICTED) lease->set_state(Hold::RETURNING);
}

void finish_return(pb::Retention& retention, RunId run, Step step, uint64_t clock_ms) {
  Hold* lease = find_visit(retention, run, step);
  if (!lease || lease->state() != Hold::RETURNING) return;
  lease->set_state(Hold::STORED);
  lease->set_asked_ms(clock_ms);
}

void lease_steps_that_absent_servers_show(pb::Retention& retention, const RetentionInputs& inputs, RunId id) {
  const History& history = history_of(inputs.histories, id);
  if (history.empty()) return;
  // The run may have gone on for a few timeouts before the cut was noticed.
  constexpr int kTimeoutsUnnoticed = 3;
  const pb::Run& run = *find_run(inputs.config, id);
  StepRange shown{history.end() - 1, history.end() - 1};
  for (double age_s = 0; age_s < seconds(kTimeoutsUnnoticed * inputs.timing.suspicion) && shown.first > Step{};) {
    const pb::Commit* commit = history.find(shown.first);
    if (!commit || !is_commit_kept(retention, run, shown.first - 1)) break;
    age_s += commit->interval_s();
    shown.first = shown.first - 1;
  }
  add_evicted_lease(retention, id, shown, inputs.clock_ms + milliseconds_in(kViewLasts + kLeaseAfterARequest));
}

}  // namespace driftwell
