#include "cluster/server/petitioner.h"

namespace driftwell {
namespace {

// In units of the patience. A status is soon stale, a change should outlast an election, and a departure takes steps.
int time_allowed(const pb::Command& command) {
  if (command.has_status()) return 1;
  return command.has_drain() || command.has_remove() ? 128 : 16;
}

}  // namespace

void Petitioner::submit(pb::Command command, ServerId leader, std::function<void(pb::Reply)> done) {
  const uint64_t id = context_.random();
  Petition& petition = petitions_[id];
  petition.done = std::move(done);
  petition.sent = context_.now();
  petition.expires = context_.now() + time_allowed(command) * context_.patience;
  pb::Request& request = *petition.notice.mutable_request();
  request.set_id(id);
  *request.mutable_from() = context_.contact();
  *request.mutable_command() = std::move(command);
  if (leader != 0) send(leader, petition.notice);
}

// Every server may be asked for the status at once, and the leader must not have to meet them all.
void Petitioner::send(ServerId leader, const pb::Notice& notice) {
  notice.request().command().has_status() ? context_.notify_by_route(leader, notice) : context_.notify(leader, notice);
}

void Petitioner::receive(const pb::Response& response) {
  if (auto petition = petitions_.extract(response.id())) petition.mapped().done(response.reply());
}

void Petitioner::tick(ServerId leader) {
  const Instant now = context_.now();
  std::vector<pb::Response> expired;
  for (auto& [id, petition] : petitions_) {
    if (now >= petition.expires) {
      pb::Response& response = expired.emplace_back();
      response.set_id(id);
      response.mutable_reply()->set_outcome(pb::Reply::UNAVAILABLE);
      response.mutable_reply()->set_message("no leader has answered");
    } else if (leader != 0 && now - petition.sent >= 2 * context_.repeat_every()) {
      petition.sent = now;
      send(leader, petition.notice);
    }
  }
  for (const pb::Response& response : expired) receive(response);
}

}  // namespace driftwell
