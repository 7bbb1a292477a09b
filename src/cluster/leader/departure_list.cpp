#include "cluster/leader/departure_list.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/common/log_text.h"
#include "cluster/leader/run_list.h"

namespace driftwell {

bool are_enough(const pb::ClusterConfig& config, const Participants& participants, const std::set<ServerId>& without) {
  std::set<ServerId> rest;
  std::set<std::string> machines;
  for (const auto& [id, node_status] : participants) {
    if (without.contains(id)) continue;
    rest.insert(id);
    machines.insert(node_status.server().machine());
  }
  return is_majority(config, rest) && (machines.size() >= 2 || config.runs().empty());
}

pb::Reply DepartureList::begin(const pb::Command& order, const pb::ClusterConfig& config,
                               const Participants& participants) {
  const bool for_good = order.has_remove();
  const bool force = for_good && order.force();
  const std::string& name = for_good ? order.remove() : order.drain();
  const ServerId id = server_id(name);
  refused_.erase(id);
  const auto depart = [&] {
    Departure& departure = departing_[id];
    // The order that is kept must be enough for all that has been asked.
    const bool is_as_strong = order.has_signed_request() || !departure.order.has_signed_request();
    if (for_good || (is_as_strong && !departure.for_good)) departure.order = order;
    departure.copied &= departure.for_good || !for_good;
    departure.for_good |= for_good;
    departure.force |= force;
  };
  const auto present = participants.find(id);
  if (present == participants.end()) {
    if (!find_member(config, id) && !departing_.contains(id)) return refuse(fmt::format("no server is named {}", name));
    depart();
    return accept();
  }
  Participants staying = participants;
  for (const auto& entry : departing_) staying.erase(entry.first);
  // Removals are carried out one after another, and the earlier ones make the pool smaller, and its majority too.
  pb::ClusterConfig then = config;
  const auto goes_earlier = [&](const pb::MemberEntry& member) {
    const auto other = departing_.find(id_of(member.server()));
    return for_good && other != departing_.end() && other->first != id && other->second.for_good;
  };
  auto& members = *then.mutable_members();
  members.erase(std::remove_if(members.begin(), members.end(), goes_earlier), members.end());
  if (!are_enough(then, staying, {id})) {
    departing_.erase(id);  // It may have been granted in an epoch that had more servers.
    return refuse(fmt::format("without {} the pool would lack a majority, or a second machine", name));
  }
  departing_[id].incarnation = present->second.incarnation();
  depart();
  return accept();
}

std::optional<pb::Reply> DepartureList::outcome(const pb::Command& order) const {
  const std::string& name = order.has_drain() ? order.drain() : order.remove();
  const ServerId id = server_id(name);
  if (contains(id)) return std::nullopt;
  if (refused_.contains(id)) return refuse(refused_.at(id));
  if (!was_dismissed(id) || dismissed_.at(id).given_up.empty()) return accept();
  return accept(fmt::format("the copies of {} are given up, although {}", name, dismissed_.at(id).given_up));
}

void DepartureList::sight(ServerId server, uint64_t incarnation) {
  const auto departure = departing_.find(server);
  if (departure == departing_.end() || std::exchange(departure->second.incarnation, incarnation) == incarnation) return;
  if (!departure->second.for_good) departing_.erase(departure);
}

bool DepartureList::take_join_request(ServerId from, const pb::JoinRequest& request, const pb::ClusterConfig& config) {
  // A drain that no operator has signed is the server's own wish, but a forwarder can make that up.
  const auto is_unwanted = [&](const auto& entry) {
    return entry.first == from && !request.asked_to_leave() && context_.options.is_signed &&
           !entry.second.order.has_signed_request();
  };
  if (std::erase_if(departing_, is_unwanted) + std::erase_if(dismissed_, is_unwanted) > 0) {
    spdlog::warn("{} did not ask to be drained, and returns", name_and_lab(config, from));
    context_.event("drain cancelled");
    refused_[from] = "the server does not want to leave";
  }
  const uint64_t incarnation = request.node_status().incarnation();
  if (was_dismissed(from) && dismissed_.at(from).incarnation == incarnation) {
    send_order(from, dismissed_.at(from));
    return false;
  }
  dismissed_.erase(from);
  sight(from, incarnation);
  return true;
}

// A departing server stays in the epoch until others have copies of all that it stores.
void DepartureList::review(StorageManager& storage, const std::function<bool(ServerId)>& takes_part,
                           const std::function<bool(ServerId)>& has_work) {
  std::map<ServerId, StorageManager::Leaving> leaving;
  for (auto& [id, departure] : departing_) {
    leaving[id] = {.for_good = departure.for_good, .takes_part = takes_part(id), .has_work = has_work(id)};
    departure.copied &= !has_work(id);
  }
  storage.set_leaving(leaving);

  for (const auto& [id, state] : leaving) {
    using Kind = StorageManager::Verdict::Kind;
    Departure& departure = departing_.at(id);
    const StorageManager::Verdict& verdict = storage.verdict_on(id);
    const bool is_gone_for_now = !state.for_good && !state.takes_part;
    if (departure.copied || (verdict.kind == Kind::wait && !is_gone_for_now)) continue;
    // A server that will return takes nothing away for good.
    if (verdict.kind == Kind::needed && state.for_good && !departure.force) {
      refused_[id] = fmt::format(
          "the server's copies may still be needed, since {}. Bring absent servers back, "
          "free some disk space, or give up its copies with --force",
          verdict.why_needed);
      departing_.erase(id);
      continue;
    }
    departure.copied = true;
    departure.given_up = state.for_good ? verdict.why_needed : "";
  }
}

void DepartureList::dismiss(ServerId server) {
  context_.event("server dismissed");
  send_order(server, dismissed_[server] = std::move(departing_.extract(server).mapped()));
}

void DepartureList::send_order(ServerId server, const Departure& departure) {
  pb::Datagram datagram;
  pb::Decommission& order = *datagram.mutable_decommission();
  order.set_incarnation(departure.incarnation);
  order.set_why(departure.for_good ? "it was removed" : "its work is handed over");
  *order.mutable_command() = departure.order;
  context_.notify(server, datagram);
}

}  // namespace driftwell
