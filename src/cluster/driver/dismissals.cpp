#include "cluster/driver/dismissals.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/catalog/bars.h"
#include "cluster/catalog/capacity.h"
#include "cluster/catalog/enrolments.h"
#include "cluster/catalog/guests.h"
#include "cluster/catalog/member_check.h"
#include "cluster/catalog/own_membership.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/replies.h"
#include "cluster/driver/order_outcomes.h"

namespace driftwell {

pb::Reply Dismissals::send_away(const pb::Command& order) {
  if (const std::string why = why_spent(order); !why.empty()) return refuse(why);
  const std::string& name = name_to_depart(order);
  const ServerId id = server_id(name);
  const pb::MemberEntry* member = find_member(lead_.config(), id);
  const auto present = lead_.participants().find(id);
  const uint64_t process = present != lead_.participants().end()
                               ? present->second.incarnation()
                               : departures_.process_outside(id, context_.now(), context_.suspicion_timeout);
  if (process != 0 && !is_for_process(order, process)) return refuse(fmt::format("{} {}", name, kHasStartedAgain));
  if (present == lead_.participants().end()) {
    if (!member && !departures_.contains(id)) return strike_off(order);
    departures_.order(order, process != 0 ? process : process_named_by(order));
    commit_departures();
    return accept();
  }
  const bool is_new_removal = order.has_remove() && order.has_signed_request() && !departures_.is_removal(id);
  if (is_new_removal && !context_.signatures.read_order(order.signed_request()).lab.empty())
    return refuse(fmt::format("{} is running, and a lab can remove only a server that it has stopped", name));
  Participants staying = lead_.participants();
  for (const auto& entry : departures_.all()) staying.erase(entry.first);
  // Removals are carried out one after another, and the earlier ones make the pool smaller, and its majority too.
  pb::ClusterConfig then = lead_.config();
  const auto goes_earlier = [&](const pb::MemberEntry& other) {
    return order.has_remove() && id_of(other.server()) != id && departures_.is_removal(id_of(other.server()));
  };
  auto& members = *then.mutable_members();
  members.erase(std::remove_if(members.begin(), members.end(), goes_earlier), members.end());
  if (!are_enough(then, staying, {id})) {
    std::string why = fmt::format("without {} the pool would lack a majority, or a second machine", name);
    // The same order may have been granted in an epoch that had more servers. A refused drain leaves a removal alone.
    if (departures_.contains(id) && departures_.is_removal(id) == order.has_remove()) {
      why += kSinceOthersAreAway;
      call_off(id, why);
    }
    return refuse(why);
  }
  departures_.order(order, process);
  commit_departures();
  return accept();
}

// A seed that is neither listed nor removed holds up every cold start. Only an operator can say that it is no member.
pb::Reply Dismissals::strike_off(const pb::Command& order) {
  const std::string& name = name_to_depart(order);
  if (!order.has_remove() || !order.force() || is_listed_or_removed(lead_.config(), name))
    return refuse(fmt::format("no server is named {}", name));
  const std::string why = check_removal(lead_.config(), name, order.signed_request(), context_.signatures);
  if (!why.empty()) return refuse(why);
  (*lead_.replicator().amend().mutable_removals())[name] = order.signed_request();
  return accept();
}

void Dismissals::cancel_unwanted_drain(const pb::NodeStatus& node_status) {
  if (!departures_.is_unwanted(node_status)) return;
  context_.event("drain cancelled");
  call_off(id_of(node_status.server()), "the server did not ask to be drained");
}

void Dismissals::forget_unawaited_drains() {
  for (const ServerId id : ids_of(departures_.all())) {
    if (!departures_.is_removal(id) && pending_.requests_to_depart(id).empty()) departures_.forget(id);
  }
  commit_departures();
}

void Dismissals::review_departures() {
  drop_absent_guests();
  departures_.note_absences(
      lead_.config(), [this](ServerId id) { return lead_.participant(id); }, context_.now());
  std::map<ServerId, Leaving> leaving;
  for (const ServerId id : ids_of(departures_.all())) {
    const DepartureList::Entry& departure = *departures_.find(id);
    if (const std::string why = why_spent(departure.order); !why.empty()) {
      call_off(id, why);
    } else if (!departure.record.has_ended() || lead_.participant(id)) {
      const Eligibility::Entry* obstacle = health_.eligibility().obstacle(id);
      const bool is_relieved = obstacle && (obstacle->state == Eligibility::State::relieved ||
                                            obstacle->state == Eligibility::State::probation);
      leaving[id] =
          departures_.observe(id, {.now = context_.now(),
                                   .suspicion_timeout = context_.suspicion_timeout,
                                   .takes_part = lead_.participant(id) != nullptr,
                                   .has_work = (lead_.steps_under_way() && lead_.epoch()->session.has_slices_for(id)) ||
                                               lead_.has_side_work(id),
                                   .is_relieved = is_relieved});
    }
  }
  if (!leaving.empty()) last_departure_ = context_.now();
  lead_.epoch()->storage->set_leaving(leaving);
  for (const auto& [id, state] : leaving) {
    const std::string why = departures_.weigh(id, state, dependence_on(id, state), context_.now());
    if (why.empty()) continue;
    call_off(id, fmt::format(
                     "the server's copies may still be needed, since {}. Bring absent servers back, "
                     "free some disk space, or {}",
                     why, state.for_good ? "give up its copies with --force" : "stop it without them, with SIGTERM"));
  }
  commit_departures();
}

// A guest that is cut off goes on answering for kViewLasts, and the revocation of a token must know of it meanwhile.
void Dismissals::drop_absent_guests() {
  constexpr Duration kGuestsEntryLasts = 2 * kViewLasts;
  std::map<ServerId, Instant> known = std::exchange(guests_absent_since_, {});
  std::set<ServerId> gone;
  for (const pb::MemberEntry& member : lead_.config().members()) {
    if (has_vote(member)) continue;
    const ServerId id = id_of(member.server());
    if (lead_.participant(id) || lead_.replicator().reaches(id) || departures_.is_removal(id)) continue;
    const bool has_left = member.departure().has_ended() && !member.departure().has_order();
    if (!has_left && departures_.process_outside(id, context_.now(), context_.suspicion_timeout) != 0) continue;
    const Instant since = guests_absent_since_[id] = known.try_emplace(id, context_.now()).first->second;
    if (has_left || context_.now() >= since + kGuestsEntryLasts) gone.insert(id);
  }
  if (gone.empty()) return;
  context_.event("guest dropped");
  pb::ClusterConfig& draft = lead_.replicator().amend();
  drop_members(draft, [&](const pb::MemberEntry& member) { return gone.contains(id_of(member.server())); });
  drop_unused_certificates(draft);
  for (const ServerId id : gone) departures_.forget(id);
}

bool Dismissals::may_go(ServerId server) const {
  const LogReplicator& replicator = lead_.replicator();
  const Plan* plan = replicator.committed_plan();
  if (!departures_.is_free(server) || lead_.participant(server) || !plan || plan->parents.contains(server))
    return false;
  // Its copies are not needed once a step has been stored without it. But while the newest step of any run is being
  // recomputed, it may have one of the two.
  if (lead_.coordinator() && !replicator.committed_version()) return false;
  const auto recomputes_newest = [&](const auto& entry) {
    const pb::Run* run = find_run(lead_.config(), entry.first);
    const StepCoordinator* coordinator = lead_.coordinator_of(entry.first);
    return coordinator && coordinator->replaying() && (coordinator == lead_.coordinator() || (run && !run->hidden()));
  };
  const bool may_have_newest =
      departures_.is_removal(server) && std::ranges::any_of(lead_.epoch()->stints, recomputes_newest);
  return !may_have_newest || departures_.is_forced(server);
}

void Dismissals::dismiss_departed() {
  LogReplicator& replicator = lead_.replicator();
  if (!lead_.in_epoch() || !replicator.committed_plan()) return;
  if (lead_.coordinator() && !replicator.committed_version()) return;
  for (const ServerId id : ids_of(departures_.all())) {
    const DepartureList::Entry& departure = *departures_.find(id);
    if (departure.record.has_ended() || !may_go(id)) continue;
    if (departure.for_good() && !replicator.is_settled()) continue;
    if (departure.for_good() && find_member(lead_.config(), id)) {
      // The next two appends take it off the list.
      if (why_spent(departure.order).empty()) replicator.when_committed([] {});
      continue;
    }
    context_.event("server dismissed");
    pb::Reply reply;
    if (!departure.given_up.empty()) {
      reply.set_message(fmt::format("the copies of {} are {}, although {}", name_to_depart(departure.order),
                                    departure.for_good() ? "given up" : "out of reach until it returns",
                                    departure.given_up));
    }
    answer_orders(id, reply);
    if (!departure.for_good()) departures_.end_drain(id);
    commit_departures();
    dismiss(id);
    if (departure.for_good()) departures_.forget(id);
    commit_departures();
  }
  for (const auto& entry : pending_.all()) {
    if (is_departure(entry.second.command())) confirm(entry.second);
  }
  if (departures_.is_free(context_.self)) hand_over();
}

void Dismissals::dismiss(ServerId server) {
  const DepartureList::Entry& departure = *departures_.find(server);
  pb::Datagram datagram;
  pb::Decommission& order = *datagram.mutable_decommission();
  order.set_incarnation(departure.record.incarnation());
  order.set_why(departure.for_good() ? "it was removed" : "its work is handed over");
  order.set_lacking(departure.given_up);
  *order.mutable_command() = departure.order;
  // A server that has left may be started again at once, so the next leader must know that the order is spent.
  const pb::MemberEntry* committed = find_member(metadata_.committed_config(), server);
  const bool may_be_repeated =
      departure.order.has_drain() && departure.record.has_order() && committed && !committed->departure().has_ended();
  if (!may_be_repeated || !lead_.is_running()) return context_.notify(server, datagram);
  lead_.replicator().when_committed([this, server, datagram] { context_.notify(server, datagram); });
}

void Dismissals::commit_departures() {
  if (lead_.is_running() && departures_.differs_from(lead_.config())) {
    departures_.write(lead_.replicator().amend());
  }
}

// Why this order can remove nobody any more, or nothing. A client that has missed the answer signs its command again,
// but keeps the serial number that it chose to go above the last removal.
std::string Dismissals::why_spent(const pb::Command& order) const {
  const pb::MemberEntry* member = order.has_remove() ? find_member(lead_.config(), server_id(order.remove())) : nullptr;
  if (!member || member->state() == pb::MemberEntry::LEAVING) return "";
  if (order.serial() != 0 && order.serial() <= last_removal_of(lead_.config(), order.remove(), context_.signatures)) {
    return fmt::format("{} was removed after this command was given, and has joined again since", order.remove());
  }
  return check_removal(lead_.config(), order.remove(), order.signed_request(), context_.signatures);
}

void Dismissals::call_off(ServerId server, const std::string& why) {
  spdlog::warn("The departure of {} is called off: {}", name_and_lab(lead_.config(), server), why);
  departures_.forget(server);
  commit_departures();
  answer_orders(server, refuse(why));
}

// A client may be between two attempts, so the outcome is also kept for its next one.
void Dismissals::answer_orders(ServerId server, const pb::Reply& reply) {
  const auto answer = [this, reply, requests = pending_.requests_to_depart(server)] {
    for (const pb::Request& request : requests) pending_.respond(request, reply);
  };
  if (!lead_.is_running() || !std::ranges::count(lead_.config().order_outcomes(), server, &pb::OrderOutcome::departing))
    return answer();
  record_end_of_departure(lead_.replicator().amend(), server, reply);
  lead_.replicator().when_committed(answer);
}

Dependence Dismissals::dependence_on(ServerId server, const Leaving& state) const {
  // It would go on getting the second copies of new steps, so no inventory could ever judge it.
  if (state.for_good && state.has_work && !departures_.is_forced(server)) {
    std::set<ServerId> unable = faulty_servers(lead_.config());
    for (const ServerId id : ids_of(lead_.participants())) {
      if (departures_.contains(id) || disks_.is_relieved(id)) unable.insert(id);
    }
    if (permanent_machines(lead_.participants(), unable).size() < 2) {
      return {.kind = Dependence::Kind::needed,
              .why_needed = "no second machine has room for new steps",
              .lacks_only_room = true};
    }
  }
  Dependence dependence = lead_.epoch()->storage->dependence_on(server);
  if (state.has_work || state.presence == Leaving::Presence::unknown || is_guest(lead_.config(), server))
    return dependence;
  // The question starts the copying, which goes on beside that of the steps.
  const Handover rest = context_.options.handover(
      {server, state.for_good, state.is_restart(), state.presence == Leaving::Presence::down});
  if (rest.is_safe() || dependence.kind == Dependence::Kind::wait) return dependence;
  if (rest.is_copying()) return {};
  return {.kind = Dependence::Kind::needed,
          .why_needed = dependence.why_needed + (dependence.why_needed.empty() ? "" : "; ") + rest.why};
}

// Answers a request for a departure that is over. A removal has succeeded only if the server is no member any more, and
// a drain only if it has ended with a dismissal.
void Dismissals::confirm(const pb::Request& request) {
  // That is the answer, and goes out once it is committed.
  if (outcome_of(lead_.config(), pending_.verdict_on(request, lead_.config()).order)) return;
  const std::string& name = name_to_depart(request.command());
  const DepartureList::Entry* departure = departures_.find(server_id(name));
  if (departure && !departure->record.has_ended()) return;
  if (lead_.config().removals().contains(name) && !metadata_.committed_config().removals().contains(name)) return;
  if (request.command().has_remove() && find_member(*metadata_.config(), server_id(name))) {
    return pending_.respond(request,
                            refuse(fmt::format("the removal of {} was called off; give the command again", name)));
  }
  if (request.command().has_drain() && !departure && find_member(*metadata_.config(), server_id(name))) {
    // The new process obeys only an order that was given after its start.
    return pending_.respond(
        request, reply_of(pb::Reply::UNAVAILABLE, fmt::format("{} has started again before it had left", name)));
  }
  pending_.respond(request, accept());
}

// A departing leader gives its slices away like any server, and waits for the copies of what it stores, since the next
// leader may leave it out. Then it lets the steps under way settle, and steps down.
void Dismissals::hand_over() {
  LeaderEpoch& leader_epoch = *lead_.epoch();
  if (StepCoordinator* coordinator = lead_.coordinator()) {
    const std::vector<SlicePlan>& slices = coordinator->latest().plan->slices;
    const auto is_mine = [&](const SlicePlan& slice) { return holds(slice, context_.self); };
    if (lead_.stepping() && std::any_of(slices.begin(), slices.end(), is_mine)) return;
    if (!coordinator->held()) context_.event("leader began to hand over");
    coordinator->hold();
    leader_epoch.winding_down = true;  // If the departure is called off after all, only a new epoch takes steps again.
    if (!coordinator->quiet()) return;
  }
  if (!leader_epoch.replicator->is_settled()) return;
  context_.event("leader handed over");
  lead_.retire();
}

}  // namespace driftwell
