// One epoch's messages between servers: each is delivered exactly once and in order on its lane, or else the peer is
// reported silent. Among thousands of links a few are always broken, so a peer that does not answer is first tried
// through a third server.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>
#include <span>

#include "cluster/common/context.h"

namespace driftwell {

class Links {
 public:
  struct Handlers {
    std::function<void(ServerId from, pb::Message, SharedBytes payload)> message;
    std::function<void(ServerId peer, bool for_long)> silent;
  };
  Links(Context& context, Epoch epoch, Handlers handlers);

  // A `payload` travels beside the message, and is never copied.
  void send(std::span<const ServerId> to, Lane lane, const pb::Message& message, SharedBytes payload = nullptr);
  void send(ServerId to, Lane lane, const pb::Message& message) { send({&to, 1}, lane, message); }
  // Throws DataError.
  void receive(ServerId from, Lane lane, const pb::Frame& frame, const SharedBytes& body);

  // These are pinged all the time. Others are pinged only when an acknowledgement is overdue: small packets cost a
  // server as much as its large ones, and most acknowledgements ride with the next step's messages.
  void watch(const std::set<ServerId>& servers);
  void tick();
  void hangup(ServerId server);
  // This server was paused, so nobody is to blame for the silence.
  void forgive();
  Instant last_heard(ServerId server) const;

  // What was sent since the last call.
  struct Traffic {
    std::set<ServerId> peers;  // Direct ones.
    std::map<pb::Message::KindCase, uint64_t> bytes;
    uint64_t bytes_to_other_labs = 0;
    uint64_t forwarded_bytes = 0;
    uint32_t messages = 0;  // Received ones too.
  };
  // A packet from `server` has come by a detour, so the answers should go back that way.
  void follow_detour(ServerId server, ServerId go_between);
  void count_forwarded(ServerId to, size_t bytes);
  Traffic take_traffic() { return std::exchange(traffic_, {}); }

 private:
  // See pb::Frame.cover.
  struct PendingMessage {
    Bytes cover;
    SharedBytes body;
  };
  struct Stream {
    uint64_t acknowledged = 0;
    std::deque<PendingMessage> unacknowledged;
    uint64_t sent_at_ping = 0;
    uint64_t probes = 0;
    uint64_t probes_at_resend = 0;
    uint64_t received = 0;
    std::map<uint64_t, PendingMessage> early;

    uint64_t sent() const { return acknowledged + unacknowledged.size(); }
  };
  struct Peer {
    std::array<Stream, kLanes> streams;
    uint64_t incarnation = 0;
    bool watched = false;
    bool familiar = false;  // The way to it is past the first contact.
    Instant silent_since{};
    Instant pinged{};
    Instant heard{};
    Instant tried_directly{};
    Instant sound_until{};  // It has answered directly, and cannot find that link broken before this.
    Instant route_tried{};  // When the first ping went on the present route, if after `silent_since`.

    bool awaited() const;
    size_t unacknowledged_bytes() const;
  };

  bool is_within_reach(ServerId server) const;
  Peer& await(ServerId server);
  pb::Frame frame(pb::Frame::Kind kind, uint64_t number = 0) const;
  pb::Frame with_counts(pb::Frame frame, const Peer& peer) const;
  // Returns whom it went to first.
  ServerId transmit(ServerId to, Lane lane, pb::Frame frame, SharedBytes body = nullptr);
  ServerId transmit(ServerId to, Lane lane, pb::Frame frame, const PendingMessage& pending_message);
  void try_another_route(ServerId server);
  void ping_directly(ServerId server, Peer& peer);
  void ping(ServerId server, Peer& peer);
  void take_message(ServerId from, Stream& stream, uint64_t number, PendingMessage pending_message);
  void take_counts(Peer& peer, const pb::Frame& head);
  void resend(ServerId to, Peer& peer, const pb::Frame& request);

  Context& context_;
  Epoch epoch_;
  Handlers handlers_;
  Instant awake_since_;
  std::map<ServerId, Peer> peers_;
  Traffic traffic_;
};

}  // namespace driftwell
