#include "cluster/server/leader_client.h"

namespace driftwell {
namespace {

// In units of the suspicion timeout. A status is soon stale, a change should outlast an election, and a departure takes
// steps.
int time_allowed(const pb::Command& command) {
  if (command.has_status()) return 1;
  return command.has_drain() || command.has_remove() ? 128 : 16;
}

}  // namespace

void LeaderClient::submit(pb::Command command, ServerId leader, std::function<void(pb::Reply)> done) {
  const uint64_t id = context_.random();
  PendingCommand& pending_command = pending_commands_[id];
  pending_command.done = std::move(done);
  pending_command.sent = context_.now();
  pending_command.expires = context_.now() + time_allowed(command) * context_.suspicion_timeout;
  pb::Request& request = *pending_command.datagram.mutable_request();
  request.set_id(id);
  *request.mutable_from() = context_.contact();
  *request.mutable_command() = std::move(command);
  if (leader != 0) send(leader, pending_command.datagram);
}

void LeaderClient::send(ServerId leader, const pb::Datagram& datagram) {
  context_.notify(leader, datagram, Lane::control, {.awaits_answer = true});
}

void LeaderClient::receive(const pb::Response& response) {
  if (auto pending_command = pending_commands_.extract(response.id())) pending_command.mapped().done(response.reply());
}

void LeaderClient::tick(ServerId leader) {
  const Instant now = context_.now();
  std::vector<pb::Response> expired;
  for (auto& [id, pending_command] : pending_commands_) {
    if (now >= pending_command.expires) {
      pb::Response& response = expired.emplace_back();
      response.set_id(id);
      response.mutable_reply()->set_outcome(pb::Reply::UNAVAILABLE);
      response.mutable_reply()->set_message("no leader has answered");
    } else if (leader != 0 && now - pending_command.sent >= 2 * context_.repeat_every()) {
      pending_command.sent = now;
      send(leader, pending_command.datagram);
    }
  }
  for (const pb::Response& response : expired) receive(response);
}

}  // namespace driftwell
