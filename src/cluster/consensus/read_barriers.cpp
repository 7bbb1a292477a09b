#include "cluster/consensus/read_barriers.h"

#include "cluster/consensus/caps.h"

namespace driftwell {
namespace {

// Each costs every server a small write, so clients that ask for missing steps must not be able to cause many.
constexpr std::chrono::milliseconds kReadBarrierEvery(250);

}  // namespace

bool ReadBarriers::add(uint64_t id, const net::Responder& responder) {
  if (waiting_.size() >= caps.read_barriers) {
    responder.refuse("it is busy");
    return false;
  }
  waiting_[id] = responder;
  return true;
}

void ReadBarriers::issue(LogReplicator& replicator, Epoch epoch) {
  // Like researchers' commands, they must leave the leader a moment between two appends.
  if (waiting_.empty() || context_.now() < next_ || replicator.is_appending()) return;
  next_ = context_.now() + kReadBarrierEvery;
  std::vector<uint64_t> ids;
  for (const auto& entry : waiting_) ids.push_back(entry.first);
  const auto answer = [this, &replicator, epoch, ids = std::move(ids)] {
    pb::Reply reply;
    reply.set_epoch(epoch.value);
    reply.set_append(replicator.committed_number());
    const SharedBytes body = share(reply.SerializeAsString());
    for (const uint64_t id : ids) {
      if (const auto waiting = waiting_.extract(id)) waiting.mapped().respond(body);
    }
  };
  replicator.when_committed(answer);
}

void ReadBarriers::refuse_all() {
  for (const auto& [id, responder] : std::exchange(waiting_, {})) responder.refuse("it no longer leads");
}

}  // namespace driftwell
