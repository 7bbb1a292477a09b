#include "cluster/heartbeat_chain.h"

#include "net/params.h"

namespace driftwell {

void HeartbeatChain::promised() {
  heard_ = context_.now();
  broken_at_.reset();
  barrier_.reset();
}

void HeartbeatChain::review() {
  const Session* session = roles_.session();
  if (!session || session->closed()) return;
  // There are no heartbeats before the first plan, but this server must not stand still meanwhile.
  const Instant heard = session->open() ? session->last_heard() : context_.now();
  // The others begin to count a silence up to one heartbeat before it does, and wait for a whole timeout.
  if (heard - heard_ > net::kProbeEvery + context_.suspicion_timeout / 2) broken_at_ = context_.now();
  heard_ = std::max(heard_, heard);
  if (!roles_.in_open_epoch() || !session->confirmed()) return;

  if (barrier_ && barrier_->append && publisher_.draft().last_append >= *barrier_->append) {
    current_at_ = std::max(current_at_, barrier_->asked);
    if (broken_at_ <= barrier_->asked) broken_at_.reset();
    barrier_.reset();
  }
  if (!broken_at_) current_at_ = std::max(current_at_, heard_);
  if (broken_at_ && !barrier_) ask_for_barrier(session->leader());
}

void HeartbeatChain::ask_for_barrier(ServerId leader) {
  context_.event("view checked after a gap");
  barrier_ = {.asked = context_.now()};
  pb::Command command;
  command.set_read_barrier(true);
  leader_client_.submit(std::move(command), leader, [this, asked = barrier_->asked](const pb::Reply& reply) {
    if (!barrier_ || barrier_->asked != asked) return;
    if (reply.outcome() != pb::Reply::DONE) return barrier_.reset();
    barrier_->append = {reply.epoch(), reply.append()};
  });
}

}  // namespace driftwell
