#include "net/peer_health.h"

#include <algorithm>
#include <utility>

namespace driftwell::net {

Duration PeerHealth::silence(ServerId peer) const {
  const auto wait = waits_.find(peer);
  if (wait == waits_.end()) return {};
  // If the next tick is overdue, this server has stood still, and the answer may be waiting in its own queue.
  const Instant now = std::min(clock_.now(), last_tick_ + 2 * kTick);
  return std::max(now - wait->second.silent_since - expected_stall(peer), Duration{});
}

Duration PeerHealth::expected_stall(ServerId peer) const {
  const auto found = expected_stalls_.find(peer);
  return found == expected_stalls_.end() ? Duration{} : found->second;
}

bool PeerHealth::is_suspect(ServerId peer) const { return is_gone(peer) || silence(peer) >= kSuspectAfter; }

bool PeerHealth::is_gone(ServerId peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && clock_.now() < found->second.gone_until;
}

bool PeerHealth::is_warm(ServerId peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && clock_.now() < found->second.warm_until;
}

Instant PeerHealth::last_answer(ServerId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? Instant{} : found->second.answered;
}

Instant PeerHealth::last_direct_answer(ServerId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? Instant{} : found->second.answered_directly;
}

void PeerHealth::stamp(ServerId to, pb::Frame& frame) {
  const Peer& peer = peers_[to];
  frame.set_stamp(++last_stamp_);
  frame.set_echo(peer.their_stamp);
  frame.set_direct_echo(peer.their_direct_stamp);
}

void PeerHealth::await(ServerId peer) {
  const Instant now = clock_.now();
  Wait& wait = waits_.try_emplace(peer, Wait{.silent_since = now, .probed = now}).first->second;
  wait.stamp = last_stamp_;
  wait.asked = now;
}

bool PeerHealth::take(ServerId from, bool came_directly, const pb::Frame& frame) {
  const Instant now = clock_.now();
  Peer& peer = peers_[from];
  peer.gone_until = {};
  if (frame.stamp() == 0) return false;
  peer.their_stamp = frame.stamp();
  if (came_directly) peer.their_direct_stamp = frame.stamp();

  const auto advance = [&](uint64_t& known, uint64_t echo) {
    if (echo <= std::max(known, first_stamp_) || echo > last_stamp_) return false;
    known = echo;
    return true;
  };
  if (came_directly && advance(peer.echoed_directly, frame.direct_echo())) {
    peer.answered_directly = now;
    peer.warm_until = now + kWarmFor;
  }
  if (!advance(peer.echoed, frame.echo())) return false;

  peer.answered = now;
  if (const auto wait = waits_.find(from); wait != waits_.end()) {
    wait->second.silent_since = now;
    if (peer.echoed >= wait->second.stamp) waits_.erase(wait);
  }
  return true;
}

void PeerHealth::take_hangup(ServerId peer) {
  Peer& gone = peers_[peer];
  gone.gone_until = clock_.now() + kKeepProbingFor;
  gone.warm_until = {};
}

void PeerHealth::restart_silence(ServerId peer) {
  peers_[peer].answered = clock_.now();
  if (const auto wait = waits_.find(peer); wait != waits_.end()) wait->second.silent_since = clock_.now();
}

std::vector<ServerId> PeerHealth::tick() {
  const Instant now = clock_.now();
  const Duration stood_still = std::max(now - std::exchange(last_tick_, now) - 2 * kTick, Duration{});
  std::vector<ServerId> due;
  for (auto entry = waits_.begin(); entry != waits_.end();) {
    auto& [server, wait] = *entry;
    wait.silent_since = std::min(wait.silent_since + stood_still, now);
    if (now - wait.asked > kKeepProbingFor) {
      peers_[server].warm_until = {};
      entry = waits_.erase(entry);
      continue;
    }
    if (now - std::max(wait.probed, wait.silent_since) >= kProbeEvery) {
      wait.probed = now;
      due.push_back(server);
    }
    ++entry;
  }
  return due;
}

}  // namespace driftwell::net
