#include "cluster/epoch/links.h"

#include <algorithm>

#include "store/wire.h"

namespace driftwell {
namespace {

// A dead server is found by its neighbours in the relay tree. Between others only a broken route is left to find, and
// first contact can be slow, so both get more time.
constexpr int kDistantSuspicionTimeout = 3;
constexpr int kStrangerSuspicionTimeout = 6;
constexpr int kRoutesTried = 3;  // Within the suspicion timeout.
// More than this is worth a ping, to free the memory.
constexpr size_t kBulkyBytes = 1 << 20;
constexpr uint64_t kMaxEarlyMessages = 4096;

}  // namespace

bool Links::Peer::awaited() const {
  return watched || std::any_of(streams.begin(), streams.end(), [](auto& s) { return !s.unacknowledged.empty(); });
}

size_t Links::Peer::unacknowledged_bytes() const {
  size_t bytes = 0;
  for (const Stream& stream : streams) {
    for (const PendingMessage& pending_message : stream.unacknowledged) bytes += pending_message.body->size();
  }
  return bytes;
}

Links::Links(Context& context, Epoch epoch, Handlers handlers)
    : context_(context), epoch_(epoch), handlers_(std::move(handlers)), awake_since_(context.now()) {}

pb::Frame Links::frame(pb::Frame::Kind kind, uint64_t number) const {
  pb::Frame frame;
  frame.set_kind(kind);
  frame.set_epoch(epoch_.value);
  frame.set_number(number);
  return frame;
}

pb::Frame Links::with_counts(pb::Frame frame, const Peer& peer) const {
  for (const Stream& stream : peer.streams) frame.add_received(stream.received);
  return frame;
}

bool Links::is_within_reach(ServerId server) const {
  return context_.in_touch(server) || context_.routes.is_reliable(server);
}

Links::Peer& Links::await(ServerId server) {
  Peer& peer = peers_[server];
  if (peer.awaited()) return peer;
  peer.silent_since = peer.pinged = context_.now();
  peer.familiar = is_within_reach(server);
  return peer;
}

ServerId Links::transmit(ServerId to, Lane lane, pb::Frame frame, SharedBytes body) {
  const auto detour = context_.detours.find(to);
  frame.set_detour(detour != context_.detours.end());
  const ServerId hop = frame.detour() ? detour->second : context_.routes.next_hop(to);
  if (hop != to) frame.set_destination(to);
  context_.send(hop, lane, std::move(frame), std::move(body));
  return hop;
}

ServerId Links::transmit(ServerId to, Lane lane, pb::Frame frame, const PendingMessage& pending_message) {
  frame.set_cover(pending_message.cover);
  return transmit(to, lane, std::move(frame), pending_message.body);
}

void Links::try_another_route(ServerId server) {
  std::vector<ServerId> go_betweens;
  for (const auto& [id, peer] : peers_) {
    const bool is_direct = !context_.detours.contains(id) && context_.routes.next_hop(id) == id;
    if (id != server && peer.incarnation != 0 && is_direct) go_betweens.push_back(id);
  }
  if (go_betweens.empty()) return void(context_.detours.erase(server));
  context_.event("detour tried");
  context_.detours[server] = go_betweens[context_.random() % go_betweens.size()];
}

// Packets that were on their way when the direct link proved sound must not bring the detour back, or the two ends
// would keep it going for ever.
void Links::follow_detour(ServerId server, ServerId go_between) {
  const auto peer = peers_.find(server);
  if (peer != peers_.end() && context_.now() < peer->second.sound_until) return;
  context_.detours[server] = go_between;
}

void Links::send(std::span<const ServerId> to, Lane lane, const pb::Message& message, SharedBytes payload) {
  if (to.empty()) return;
  const PendingMessage pending_message = payload ? PendingMessage{message.SerializeAsString(), std::move(payload)}
                                                 : PendingMessage{.body = share(message.SerializeAsString())};
  const size_t bytes = pending_message.cover.size() + pending_message.body->size();
  for (const ServerId server : to) {
    Peer& peer = await(server);
    Stream& stream = peer.streams[static_cast<size_t>(lane)];
    traffic_.peers.insert(
        transmit(server, lane, with_counts(frame(pb::Frame::MESSAGE, stream.sent()), peer), pending_message));
    stream.unacknowledged.push_back(pending_message);
    context_.routes.note(server, bytes);
    traffic_.bytes[message.kind_case()] += bytes;
    if (!context_.routes.shares_lab(server)) traffic_.bytes_to_other_labs += bytes;
    ++traffic_.messages;
  }
}

void Links::count_forwarded(ServerId to, size_t bytes) {
  traffic_.peers.insert(to);
  traffic_.forwarded_bytes += bytes;
  traffic_.messages += 2;
}

void Links::receive(ServerId from, Lane lane, const pb::Frame& head, const SharedBytes& body) {
  Peer& peer = peers_[from];
  if (peer.incarnation == 0) peer.incarnation = head.incarnation();
  if (peer.incarnation != head.incarnation()) return;  // It restarted, and has no part in this epoch.
  peer.familiar |= head.origin() == 0;
  Stream& stream = peer.streams[static_cast<size_t>(lane)];
  // An answer goes the way that its question came, and so proves that route in both directions.
  const auto answer = [&](pb::Frame reply) {
    head.origin() == 0 ? context_.send(from, Lane::control, reply) : void(transmit(from, Lane::control, reply));
  };

  if (head.kind() == pb::Frame::MESSAGE && body) {
    take_counts(peer, head);
    take_message(from, stream, head.number(), {head.cover(), body});
  } else if (head.kind() == pb::Frame::PING) {
    answer(with_counts(frame(pb::Frame::ACK), peer));
  } else if (head.kind() == pb::Frame::ACK) {
    if (head.origin() == 0) {
      if (context_.detours.erase(from) > 0) context_.event("detour ended");
      peer.sound_until = context_.now() + context_.suspicion_timeout / kRoutesTried;
      context_.routes.confirm(from);
    }
    take_counts(peer, head);
    peer.silent_since = peer.heard = context_.now();
  } else if (head.kind() == pb::Frame::PROBE && stream.received < head.number()) {
    pb::Frame request = frame(pb::Frame::RESEND, head.number());
    request.set_lane(static_cast<uint32_t>(lane));
    request.set_missing(stream.received);
    request.set_probe(head.probe());
    answer(std::move(request));
  } else if (head.kind() == pb::Frame::RESEND) {
    resend(from, peer, head);
  }
}

void Links::take_message(ServerId from, Stream& stream, uint64_t number, PendingMessage pending_message) {
  if (number < stream.received || number - stream.received > kMaxEarlyMessages) return;
  stream.early.emplace(number, std::move(pending_message));
  while (auto next = stream.early.extract(stream.received)) {
    ++stream.received;
    ++traffic_.messages;
    const auto& [cover, body] = next.mapped();
    handlers_.message(from, parse<pb::Message>(cover.empty() ? *body : cover), cover.empty() ? nullptr : body);
  }
}

void Links::take_counts(Peer& peer, const pb::Frame& head) {
  for (int lane = 0; lane < std::min(head.received_size(), static_cast<int>(kLanes)); ++lane) {
    Stream& stream = peer.streams[lane];
    for (; stream.acknowledged < std::min(head.received(lane), stream.sent()); ++stream.acknowledged) {
      stream.unacknowledged.pop_front();
      peer.silent_since = context_.now();
    }
  }
}

void Links::resend(ServerId to, Peer& peer, const pb::Frame& request) {
  if (request.lane() >= kLanes) throw DataError("a bad request to resend");
  Stream& stream = peer.streams[request.lane()];
  // Probes that left before the last resend cannot know of it.
  if (request.probe() <= stream.probes_at_resend) return;
  stream.probes_at_resend = stream.probes;
  context_.event("messages resent");
  const uint64_t end = std::min(request.number(), stream.sent());
  for (uint64_t number = std::max(request.missing(), stream.acknowledged); number < end; ++number) {
    transmit(to, static_cast<Lane>(request.lane()), frame(pb::Frame::MESSAGE, number),
             stream.unacknowledged[number - stream.acknowledged]);
  }
}

void Links::watch(const std::set<ServerId>& servers) {
  for (auto& [server, peer] : peers_) peer.watched &= servers.contains(server);
  for (const ServerId server : servers) {
    Peer& peer = await(server);
    if (std::exchange(peer.watched, true)) continue;
    peer.familiar = is_within_reach(server);
    peer.silent_since = context_.now();  // It may owe an acknowledgement that nobody has asked for yet.
  }
}

void Links::ping_directly(ServerId server, Peer& peer) {
  peer.tried_directly = context_.now();
  context_.send(server, Lane::control, frame(pb::Frame::PING));
}

void Links::ping(ServerId server, Peer& peer) {
  const Instant now = peer.pinged = context_.now();
  if (peer.route_tried <= peer.silent_since) {
    peer.route_tried = now;
  } else if (now - peer.route_tried > context_.suspicion_timeout / kRoutesTried) {
    peer.route_tried = now;
    try_another_route(server);
  }
  // A peer is never blamed for its go-between: one that is watched, or in doubt, is also pinged directly.
  const bool indirect = transmit(server, Lane::control, frame(pb::Frame::PING)) != server;
  if (indirect && (peer.watched || context_.detours.contains(server))) ping_directly(server, peer);
  for (size_t lane = 0; lane < kLanes; ++lane) {
    Stream& stream = peer.streams[lane];
    if (stream.acknowledged < stream.sent_at_ping) {
      pb::Frame probe = frame(pb::Frame::PROBE, stream.sent());
      probe.set_probe(++stream.probes);
      transmit(server, static_cast<Lane>(lane), std::move(probe));
    }
    stream.sent_at_ping = stream.sent();
  }
}

void Links::tick() {
  const Instant now = context_.now();
  std::vector<std::pair<ServerId, bool>> silent;
  for (auto& [server, peer] : peers_) {
    if (context_.detours.contains(server) && now - peer.tried_directly >= context_.repeat_every()) {
      ping_directly(server, peer);
    }
    if (!peer.awaited()) continue;
    const bool is_stranger = peer.incarnation == 0 && !peer.familiar;
    const int suspicion_timeout = is_stranger                     ? kStrangerSuspicionTimeout
                                  : peer.watched && peer.familiar ? 1
                                                                  : kDistantSuspicionTimeout;
    if (now - peer.silent_since > context_.suspicion_timeout * suspicion_timeout)
      silent.emplace_back(server, suspicion_timeout > 1);
    if (now - peer.pinged < context_.repeat_every()) continue;
    // Once pinged, a peer is pinged until it owes nothing from before, so that a loss is soon repaired.
    const auto is_behind = [](const Stream& stream) { return stream.acknowledged < stream.sent_at_ping; };
    const bool untried = peer.incarnation == 0 || context_.detours.contains(server);
    if (peer.watched || now - peer.silent_since > context_.suspicion_timeout * (untried ? 1 : 6) / 4 ||
        std::any_of(peer.streams.begin(), peer.streams.end(), is_behind) || peer.unacknowledged_bytes() > kBulkyBytes) {
      ping(server, peer);
    }
  }
  if (now - awake_since_ >
      context_.suspicion_timeout * 3 / 2) {  // Time for one more keepalive, after whatever went before.
    for (const ServerId group_peer :
         context_.routes.lost_group_peers(kDistantSuspicionTimeout * context_.suspicion_timeout))
      silent.emplace_back(group_peer, true);
  }
  for (const auto& [server, for_long] : silent) handlers_.silent(server, for_long);
}

void Links::hangup(ServerId server) {
  const auto peer = peers_.find(server);
  if (peer != peers_.end() && peer->second.watched && peer->second.incarnation != 0) handlers_.silent(server, false);
}

void Links::forgive() {
  awake_since_ = context_.now();
  for (auto& entry : peers_) entry.second.silent_since = context_.now();
}

Instant Links::last_heard(ServerId server) const {
  const auto peer = peers_.find(server);
  return peer == peers_.end() ? Instant{} : peer->second.heard;
}

}  // namespace driftwell
