#include "cluster/consensus/leader_client.h"

namespace driftwell {
namespace {

// In units of the suspicion timeout. A status is soon stale, and a change should outlast an election. A departure may
// take longer, but its order stands, and whoever gave it asks again.
int time_allowed(const pb::Command& command) {
  if (command.has_status()) return 1;
  return command.has_read_barrier() ? 4 : 16;
}

}  // namespace

void LeaderClient::submit(pb::Command command, ServerId leader, std::function<void(pb::Reply)> done) {
  const Instant expires = context_.now() + time_allowed(command) * context_.suspicion_timeout;
  pb::Request request;
  request.set_id(context_.random());
  *request.mutable_command() = std::move(command);
  pending_[request.id()] = {.request = share(request.SerializeAsString()), .done = std::move(done), .expires = expires};
  if (leader != 0) call(request.id(), leader);
}

// A silent leader is not given up here. If it is really gone, there will be another.
void LeaderClient::call(uint64_t id, ServerId leader) {
  PendingCommand& command = pending_.at(id);
  const Duration left = command.expires - context_.now();
  const auto take_result = [this, id](const net::CallResult& result) {
    pb::Reply reply;
    if (result.body && reply.ParseFromString(*result.body)) return finish(id, std::move(reply));
    pending_.at(id).callee = 0;
    pending_.at(id).retry_at = context_.now() + context_.repeat_every();
  };
  command.callee = leader;
  command.call = context_.net.rpc.call(leader, pb::METHOD_COMMAND, command.request,
                                       {.timeout = left, .max_silence = left}, take_result);
}

void LeaderClient::finish(uint64_t id, pb::Reply reply) { pending_.extract(id).mapped().done(std::move(reply)); }

void LeaderClient::tick(ServerId leader) {
  std::vector<uint64_t> expired;
  for (const auto& [id, command] : pending_) {
    if (context_.now() >= command.expires) {
      expired.push_back(id);
    } else if (leader != 0 && leader != command.callee && context_.now() >= command.retry_at) {
      call(id, leader);
    }
  }
  pb::Reply unavailable;
  unavailable.set_outcome(pb::Reply::UNAVAILABLE);
  unavailable.set_message("no leader has answered");
  for (const uint64_t id : expired) finish(id, unavailable);
}

}  // namespace driftwell
