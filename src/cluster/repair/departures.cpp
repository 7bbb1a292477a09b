#include "cluster/repair/departures.h"

#include <algorithm>

#include "base/errors.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {
namespace {

using Presence = Leaving::Presence;

// A server that an epoch has left out waits one suspicion timeout for a plan, and then for its turn to ask.
constexpr int kTimeoutsToAskToJoin = 3;

// An order is enough for all that a weaker one asks.
auto strength_of(const pb::Command& order) {
  return std::tuple(order.has_remove(), order.has_remove() && order.force(), order.has_signed_request(),
                    order.wants_all_copies());
}

std::optional<pb::Command> order_of(const pb::Departure& record, const std::string& name, Signatures& signatures) try {
  pb::Command order;
  order.set_drain(name);
  order.set_wants_all_copies(record.wants_all_copies());
  if (record.has_order()) {
    order = signatures.read_order(record.order()).command;
    *order.mutable_signed_request() = record.order();
  }
  if (!is_departure(order) || name_to_depart(order) != name) return std::nullopt;
  return order;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

bool is_departure(const pb::Command& command) { return command.has_drain() || command.has_remove(); }

const std::string& name_to_depart(const pb::Command& order) {
  return order.has_remove() ? order.remove() : order.drain();
}

const DepartureList::Entry* DepartureList::find(ServerId server) const {
  const auto found = entries_.find(server);
  return found == entries_.end() ? nullptr : &found->second;
}

void DepartureList::read(const pb::ClusterConfig& config, Signatures& signatures) {
  std::map<ServerId, Entry> known = std::exchange(entries_, {});
  for (const pb::MemberEntry& member : config.members()) {
    const std::string& name = member.server().name();
    auto before = known.extract(server_id(name));
    // Some leader has found that nothing depends on such a member, and the next append takes it off the list.
    const bool is_struck = member.state() == pb::MemberEntry::LEAVING && config.removals().contains(name);
    if (!is_struck && !member.has_departure()) continue;
    pb::Departure record = member.departure();
    if (is_struck) *record.mutable_order() = config.removals().at(name);
    std::optional<pb::Command> order = order_of(record, name, signatures);
    if (!order) continue;
    if (order->has_remove()) record.clear_has_ended();

    Entry& entry = entries_[server_id(name)];
    if (before && strength_of(before.mapped().order) == strength_of(*order)) entry = std::move(before.mapped());
    entry.is_free |= is_struck || record.has_ended();
    entry.record = std::move(record);
    entry.order = std::move(*order);
  }
  // These are no members any more, but have yet to be dismissed.
  std::erase_if(known, [](const auto& entry) { return !entry.second.for_good(); });
  entries_.merge(known);
}

bool DepartureList::differs_from(const pb::ClusterConfig& config) const {
  if (entries_.empty()) return std::ranges::any_of(config.members(), &pb::MemberEntry::has_departure);
  return std::ranges::any_of(config.members(), [&](const pb::MemberEntry& member) {
    const Entry* entry = find(server_id(member.server().name()));
    if (!entry || !member.has_departure()) return entry != nullptr || member.has_departure();
    return entry->record.SerializeAsString() != member.departure().SerializeAsString();
  });
}

void DepartureList::write(pb::ClusterConfig& config) const {
  for (pb::MemberEntry& member : *config.mutable_members()) {
    member.clear_departure();
    if (const Entry* entry = find(server_id(member.server().name()))) *member.mutable_departure() = entry->record;
  }
}

void DepartureList::order(const pb::Command& order, uint64_t incarnation) {
  DW_CHECK(is_departure(order));
  Entry& entry = entries_[server_id(name_to_depart(order))];
  if (incarnation != 0) entry.record.set_incarnation(incarnation);
  if (strength_of(order) < strength_of(entry.order)) return;
  if (!entry.for_good() && strength_of(order) > strength_of(entry.order)) {  // More must be waited for.
    entry.is_free = false;
    entry.given_up.clear();
    entry.record.clear_has_ended();
  }
  entry.order = order;
  entry.record.set_wants_all_copies(order.wants_all_copies());
  if (order.has_signed_request()) *entry.record.mutable_order() = order.signed_request();
}

void DepartureList::end_drain(ServerId server) {
  Entry& entry = entries_.at(server);
  DW_CHECK(entry.is_free && !entry.for_good());
  entry.record.set_has_ended(true);
  entry.newest_stored.reset();
}

void DepartureList::note_process(const pb::NodeStatus& status) {
  const auto found = entries_.find(server_id(status.server().name()));
  if (found == entries_.end()) return;
  pb::Departure& record = found->second.record;
  // If the server was silent when the order came, only a process that has taken part can be from before that.
  const bool has_restarted = record.incarnation() == 0 ? !status.caught_up() && !status.asked_to_leave()
                                                       : record.incarnation() != status.incarnation();
  record.set_incarnation(status.incarnation());
  if (has_restarted && !found->second.for_good()) entries_.erase(found);
}

void DepartureList::note_join_request(const pb::NodeStatus& status, Instant now) {
  const ServerId server = server_id(status.server().name());
  last_join_requests_[server] = {now, status.incarnation()};
  note_process(status);
  const auto found = entries_.find(server);
  if (found == entries_.end() || found->second.record.has_ended()) return;
  found->second.newest_stored.emplace(status.newest_stored().begin(), status.newest_stored().end());
}

bool DepartureList::is_unwanted(const pb::NodeStatus& status) const {
  const Entry* entry = find(server_id(status.server().name()));
  if (!entry || status.asked_to_leave()) return false;
  return !entry->record.has_order() || (entry->record.has_ended() && status.declines_to_leave());
}

uint64_t DepartureList::process_outside(ServerId server, Instant now, Duration suspicion_timeout) const {
  const auto last = last_join_requests_.find(server);
  if (last == last_join_requests_.end()) return 0;
  const auto& [heard, incarnation] = last->second;
  return now - heard < kTimeoutsToAskToJoin * suspicion_timeout ? incarnation : 0;
}

void DepartureList::note_absences(const pb::ClusterConfig& config, const std::function<bool(ServerId)>& takes_part,
                                  Instant now) {
  // An earlier leader may have removed a server just now.
  constexpr ServerId kUnknownServer = 0;
  if (!std::exchange(has_noted_absences_, true) && !config.removals().empty()) absent_since_[kUnknownServer] = now;
  std::erase_if(absent_since_, [&](const auto& entry) {
    return takes_part(entry.first) || (now >= entry.second + timing_.retention && !find_member(config, entry.first));
  });
  for (const pb::MemberEntry& member : config.members()) {
    const ServerId id = server_id(member.server().name());
    const bool has_outlasted_its_steps = is_removal(id) && is_free(id);
    if (!takes_part(id) && !has_outlasted_its_steps) absent_since_.try_emplace(id, now);
  }
}

// No inventory covers the recent steps. Each has two copies, so only two absent servers can have taken one with them,
// and only one from before the first of them went.
bool DepartureList::may_have_last_recent_copy(ServerId server, Instant now) const {
  const auto had_recent_steps = [&](const auto& entry) { return now < entry.second + timing_.retention; };
  const auto own = absent_since_.find(server);
  return own != absent_since_.end() && had_recent_steps(*own) &&
         std::ranges::count_if(absent_since_, had_recent_steps) > 1;
}

// A server that is outside the epoch may well be running. It counts as down only once it has had time to ask to join.
Leaving DepartureList::observe(ServerId server, const Observation& seen) {
  Entry& entry = entries_.at(server);
  entry.is_free &= !seen.has_work;
  Leaving state{.for_good = entry.for_good(),
                .is_own_wish = !entry.record.has_order(),
                .wants_all_copies = entry.record.wants_all_copies(),
                .has_work = seen.has_work};
  if (seen.takes_part) {
    entry.record.clear_has_ended();  // It has missed its dismissal, and the pool needs it now.
    entry.outside_since.reset();
    entry.newest_stored.reset();
    state.presence = Presence::takes_part;
    return state;
  }
  if (!entry.outside_since) entry.outside_since = seen.now;
  const Duration patience = std::max(kTimeoutsToAskToJoin * seen.suspicion_timeout,
                                     seen.is_relieved && entry.for_good() ? timing_.retention : Duration{});
  if (entry.is_forced() || (!entry.newest_stored && seen.now >= *entry.outside_since + patience)) {
    state.presence = Presence::down;
  } else if (entry.newest_stored) {
    state.presence = Presence::left_out;
    if (entry.for_good()) state.newest_stored = *entry.newest_stored;
  }
  return state;
}

std::string DepartureList::weigh(ServerId server, const Leaving& state, const Dependence& dependence, Instant now) {
  Entry& entry = entries_.at(server);
  const bool has_stopped = state.is_own_wish && state.presence == Presence::down;
  if (dependence.is_being_copied) entry.lacks_room_since.reset();
  if (entry.is_free || (dependence.kind == Dependence::Kind::wait && !has_stopped)) return "";
  // Nobody can keep a server whose owner stops it. An order that would leave too few copies is refused.
  if (dependence.kind == Dependence::Kind::needed && !state.is_own_wish && !entry.is_forced()) {
    if (!dependence.lacks_only_room) return dependence.why_needed;
    // Logs and promised steps fill the disks for a while, so a departure waits for room as long as a run would.
    if (!entry.lacks_room_since) entry.lacks_room_since = now;
    return now < *entry.lacks_room_since + 2 * timing_.retention ? "" : dependence.why_needed;
  }
  const bool gives_up_recent_steps = state.for_good && state.presence == Presence::down && !entry.is_forced();
  if (gives_up_recent_steps && may_have_last_recent_copy(server, now)) return "";
  entry.is_free = true;
  entry.given_up = dependence.why_needed;
  return "";
}

}  // namespace driftwell
