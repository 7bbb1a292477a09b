#include "cluster/driver/pending_commands.h"

#include <algorithm>

#include "cluster/consensus/caps.h"
#include "cluster/repair/departures.h"

namespace driftwell {

bool PendingCommands::has_place_for(const pb::Command& command, size_t members) const {
  const auto is_alike = [&](const auto& entry) {
    return is_departure(entry.second.command()) == is_departure(command);
  };
  const size_t places = caps.pending_commands + (is_departure(command) ? members : 0);
  return std::cmp_less(std::ranges::count_if(requests_, is_alike), places);
}

bool PendingCommands::add(const pb::Request& request, const net::Responder& responder) {
  responders_[request.id()] = responder;
  return requests_.try_emplace(request.id(), request).second;
}

const CommandVerdict& PendingCommands::verdict_on(const pb::Request& request, const pb::ClusterConfig& config) {
  const auto& authorize = context_.options.authorize;
  if (authorize && !verdicts_.contains(request.id())) {
    verdicts_[request.id()] = authorize(request.command(), request.from().server(), config);
  }
  return verdicts_[request.id()];
}

std::vector<pb::Request> PendingCommands::requests_to_depart(ServerId server) const {
  std::vector<pb::Request> requests;
  for (const auto& [id, request] : requests_) {
    const pb::Command& command = request.command();
    if (is_departure(command) && server_id(name_to_depart(command)) == server) requests.push_back(request);
  }
  return requests;
}

void PendingCommands::respond(const pb::Request& request, const pb::Reply& reply) {
  const auto responder = responders_.find(request.id());
  if (responder != responders_.end()) responder->second.respond(share(reply.SerializeAsString()));
  forget(request.id());
}

void PendingCommands::forget(uint64_t id) {
  responders_.erase(id);
  verdicts_.erase(id);
  requests_.erase(id);
}

void PendingCommands::refuse_all() {
  for (const auto& [id, responder] : std::exchange(responders_, {})) responder.refuse("it no longer leads");
}

}  // namespace driftwell
