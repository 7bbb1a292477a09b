#include "net/channel.h"

#include <algorithm>
#include <utility>

namespace driftwell::net {

using Kind = pb::ChannelFrame;

void Channel::Peer::review_streams() {
  is_behind = false;
  owing_since.reset();
  for (const Stream& stream : streams) {
    if (stream.unacknowledged.empty()) continue;
    is_behind |= stream.is_behind();
    owing_since = std::min(owing_since.value_or(Instant::max()), stream.unacknowledged.front().at);
  }
}

Duration Channel::Peer::overdue(Instant now) const {
  if (!is_behind) return {};
  Duration longest{};
  for (size_t lane = 0; lane < static_cast<size_t>(Lane::background); ++lane) {
    const std::deque<Sent>& waiting = streams[lane].unacknowledged;
    if (!waiting.empty() && waiting.front().pinged) longest = std::max(longest, now - waiting.front().due);
  }
  return longest;
}

Channel::Channel(Overlay& overlay, uint64_t number, Handler handler, uint32_t term)
    : overlay_(overlay), clock_(overlay.clock()), number_(number), handler_(std::move(handler)), term_(term) {}

pb::Frame Channel::frame(pb::ChannelFrame::Kind kind, const Peer& peer, uint64_t number) const {
  pb::Frame frame;
  frame.mutable_channel()->set_kind(kind);
  frame.mutable_channel()->set_channel(number_);
  frame.mutable_channel()->set_number(number);
  frame.mutable_channel()->set_senders_term(term_);
  frame.mutable_channel()->set_receivers_term(peer.term);
  return frame;
}

pb::Frame Channel::frame_with_counts(pb::ChannelFrame::Kind kind, const Peer& peer) const {
  pb::Frame counts = frame(kind, peer);
  for (const Stream& stream : peer.streams) counts.mutable_channel()->add_received(stream.received);
  return counts;
}

Channel::Peer& Channel::await(ServerId server) {
  Peer& peer = peers_[server];
  if (peer.is_awaited()) return peer;
  peer.silent_since = peer.pinged = clock_.now();
  peer.established = overlay_.is_established(server);
  return peer;
}

void Channel::send(ServerId to, Lane lane, Message message) {
  DW_CHECK(message.body != nullptr);
  if (peers_[to].is_forgotten) return;
  Peer& peer = await(to);
  Stream& stream = peer.streams[static_cast<size_t>(lane)];
  const Passage passage = transmit(to, peer, lane, stream.sent(), message);
  if (!peer.owing_since) peer.owing_since = clock_.now();
  peer.unacknowledged_bytes += message.body->size();
  const std::chrono::duration<double> transfer(static_cast<double>(message.body->size()) / kMinBytesPerSecond);
  stream.all_due = std::max(stream.all_due, clock_.now()) + std::chrono::duration_cast<Duration>(transfer);
  stream.unacknowledged.push_back({std::move(message), clock_.now(), stream.all_due, passage});
}

Passage Channel::transmit(ServerId to, Peer& peer, Lane lane, uint64_t number, const Message& message) {
  pb::Frame head = frame_with_counts(Kind::MESSAGE, peer);
  head.mutable_channel()->set_number(number);
  head.mutable_channel()->set_head(message.head);
  const Passage passage = overlay_.send(to, lane, std::move(head), message.body);
  if (passage.is_forwarded) peer.forwarded = clock_.now();
  return passage;
}

void Channel::receive(const Arrival& arrival) {
  const pb::ChannelFrame& head = arrival.frame.channel();
  DW_CHECK(head.channel() == number_);
  if (head.receivers_term() != term_) return;
  if (!peers_.contains(arrival.from) || peers_.at(arrival.from).is_forgotten) meet(arrival.from, head.senders_term());
  Peer& peer = peers_.at(arrival.from);
  if (peer.is_forgotten || peer.term != head.senders_term()) return;
  if (peer.incarnation == 0) peer.incarnation = arrival.frame.incarnation();
  if (peer.incarnation != arrival.frame.incarnation()) return;  // It has restarted, and has lost its streams.
  peer.established = true;
  if (arrival.is_answer || head.kind() == Kind::ACK) peer.silent_since = peer.answered = clock_.now();
  take_counts(peer, head);

  Stream& stream = peer.streams[static_cast<size_t>(arrival.lane)];
  if (head.kind() == Kind::MESSAGE && arrival.body) {
    take_message(arrival.from, stream, head.number(), {head.head(), arrival.body});
  } else if (head.kind() == Kind::PING) {
    overlay_.send(arrival.from, Lane::control, frame_with_counts(Kind::ACK, peer));
  } else if (head.kind() == Kind::CHECK && stream.received < head.number()) {
    pb::Frame request = frame(Kind::RESEND, peer, head.number());
    request.mutable_channel()->set_lane(static_cast<uint32_t>(arrival.lane));
    request.mutable_channel()->set_missing(stream.received);
    request.mutable_channel()->set_check(head.check());
    overlay_.send(arrival.from, Lane::control, std::move(request));
  } else if (head.kind() == Kind::RESEND) {
    resend(arrival.from, peer, head);
  }
}

void Channel::take_counts(Peer& peer, const pb::ChannelFrame& frame) {
  if (!peer.owing_since) return;
  for (int lane = 0; lane < std::min(frame.received_size(), static_cast<int>(kLanes)); ++lane) {
    Stream& stream = peer.streams[lane];
    for (; stream.acknowledged < std::min(frame.received(lane), stream.sent()); ++stream.acknowledged) {
      peer.unacknowledged_bytes -= stream.unacknowledged.front().message.body->size();
      stream.unacknowledged.pop_front();
      peer.silent_since = clock_.now();
    }
    if (stream.unacknowledged.empty()) stream.all_due = {};
  }
  peer.review_streams();
}

void Channel::take_message(ServerId from, Stream& stream, uint64_t number, Message message) {
  if (number < stream.received || number - stream.received > kMaxEarlyMessages) return;
  stream.early.emplace(number, std::move(message));
  while (const auto next = stream.early.extract(stream.received)) {
    ++stream.received;
    handler_(from, next.mapped());
  }
}

void Channel::resend(ServerId to, Peer& peer, const pb::ChannelFrame& request) {
  if (request.lane() >= kLanes) throw DataError("a request to resend names no lane");
  Stream& stream = peer.streams[request.lane()];
  // A check that left before the last resend says nothing about that resend.
  if (request.check() <= stream.checks_at_resend) return;
  const uint64_t end = std::min(request.number(), stream.sent());
  for (uint64_t number = std::max(request.missing(), stream.acknowledged); number < end; ++number) {
    Sent& sent = stream.unacknowledged[number - stream.acknowledged];
    if (overlay_.may_still_arrive(sent.passage)) return;
    if (std::exchange(stream.checks_at_resend, stream.checks) != stream.checks) overlay_.event("messages resent");
    sent.passage = transmit(to, peer, static_cast<Lane>(request.lane()), number, sent.message);
  }
}

void Channel::forget(ServerId server) {
  Peer& peer = peers_[server];
  if (!peer.is_forgotten) peer = {.term = peer.term + 1, .is_forgotten = true};
}

void Channel::meet(ServerId server, uint32_t term) {
  Peer& peer = peers_[server];
  if (term > peer.term || (term == peer.term && peer.is_forgotten)) peer = {.term = term};
}

void Channel::watch(const std::set<ServerId>& peers) {
  for (auto& [server, peer] : peers_) peer.watched &= peers.contains(server);
  for (const ServerId server : peers) {
    Peer& peer = await(server);
    if (std::exchange(peer.watched, true)) continue;
    peer.established = overlay_.is_established(server);
    peer.silent_since = clock_.now();  // It may owe an acknowledgement that nobody has asked for yet.
  }
}

// A stalled link shows in the transport, and a process that hangs is found by those who watch it.
void Channel::ask_transport(ServerId server, Peer& peer) const {
  const Instant now = clock_.now();
  const Instant oldest = peer.owing_since.value_or(now);
  peer.is_delivered = peer.incarnation != 0 && !peer.watched && !peer.is_behind && peer.forwarded < oldest &&
                      now - oldest < kMaxAckDelayIfDelivered && overlay_.has_delivered(server);
  if (!peer.is_delivered) return;
  peer.delivered_until = now - kLossNoticedWithin;
  peer.silent_since = std::max(peer.silent_since, peer.delivered_until);
}

bool Channel::needs_ping(const Peer& peer) const {
  const Instant now = clock_.now();
  if (now - peer.pinged < kProbeEvery) return false;
  // Once pinged, a peer is pinged until it owes nothing from before, so that a loss is soon repaired.
  if (peer.is_behind) return true;
  if (peer.is_delivered) return peer.unacknowledged_bytes > kBulkyBytesIfDelivered;
  if (peer.unacknowledged_bytes > kBulkyBytes) return true;
  // A watched peer's own pings count as answers, so only one end of a link needs to ping.
  if (peer.watched && now - peer.answered >= kProbeEvery) return true;
  const bool acks_lazily = peer.incarnation != 0 && !peer.watched;
  const Instant in_doubt_since = std::max(peer.owing_since.value_or(now), peer.delivered_until);
  return now - in_doubt_since >= (acks_lazily ? ack_delay_ : kProbeEvery);
}

void Channel::ping(ServerId server, Peer& peer) {
  peer.pinged = clock_.now();
  overlay_.send(server, Lane::control, frame_with_counts(Kind::PING, peer), nullptr, {.awaits_answer = true});
  for (size_t lane = 0; lane < kLanes; ++lane) {
    Stream& stream = peer.streams[lane];
    if (stream.is_behind()) {
      pb::Frame check = frame(Kind::CHECK, peer, stream.sent());
      check.mutable_channel()->set_check(++stream.checks);
      const Passage passage = overlay_.send(server, static_cast<Lane>(lane), std::move(check));
      for (Sent& sent : stream.unacknowledged) sent.passage.note_check(passage);
    }
    stream.sent_at_ping = stream.sent();
    for (Sent& sent : stream.unacknowledged) {
      if (!std::exchange(sent.pinged, true)) sent.due = std::max(sent.due, peer.pinged);
    }
  }
  peer.review_streams();
}

std::vector<Channel::Wait> Channel::tick() {
  std::vector<Wait> waits;
  for (auto& [server, peer] : peers_) {
    if (!peer.is_awaited()) continue;
    ask_transport(server, peer);
    if (std::exchange(peer.excused_since, peer.silent_since) != peer.silent_since) peer.excused = {};
    peer.excused = std::max(peer.excused, overlay_.health().expected_stall(server));
    const Duration silence = clock_.now() - peer.silent_since - peer.excused;
    waits.push_back(
        {server, peer.watched, peer.established, std::max(silence, Duration{}), peer.overdue(clock_.now())});
    if (needs_ping(peer)) ping(server, peer);
  }
  return waits;
}

void Channel::restart_silences() {
  for (auto& [server, peer] : peers_) peer.silent_since = clock_.now();
  restart_delays();
}

void Channel::restart_delays() {
  for (auto& [server, peer] : peers_) {
    for (Stream& stream : peer.streams) {
      for (Sent& sent : stream.unacknowledged) sent.due = std::max(sent.due, clock_.now());
    }
  }
}

Instant Channel::last_answer(ServerId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? Instant{} : found->second.answered;
}

bool Channel::is_watched_and_heard(ServerId peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && found->second.watched && found->second.incarnation != 0;
}

}  // namespace driftwell::net
