// A reliable channel between all the servers that open one with the same number. Each message is delivered exactly once
// and in order on its lane, for as long as both processes live.
//
// Small packets cost a server as much CPU as its large ones, so acknowledgements are lazy: they ride on messages that
// go the other way. A peer is pinged for one only when it is overdue, and later still if the transport has seen no
// trouble. A message is sent again only once it is known to be lost. The channel never gives up on a peer. It reports
// who keeps it waiting, and its owner decides what to do.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>

#include "net/overlay.h"

namespace driftwell::net {

// Used on the loop. The owner passes it the frames that bear its number, and calls `tick` every kTick.
class Channel {
 public:
  struct Message {
    Bytes head;        // Small, and may be empty.
    SharedBytes body;  // Not null. It is never copied.
  };
  // It may send, but must not destroy the channel.
  using Handler = std::function<void(ServerId from, const Message&)>;

  // A peer that owes an acknowledgement, or that is watched.
  struct Wait {
    ServerId peer = 0;
    bool watched = false;
    bool established = false;  // The route to it needed no new link, or it has been heard since.
    Duration silence{};        // Since it last answered within this channel, less what a full queue explains.
    // For how long its oldest message has been overdue. That counts from the first ping for the message, and allows for
    // its size. Background messages are never overdue.
    Duration overdue{};
  };

  // A server that has been forgotten can open the channel again with a later `term`.
  Channel(Overlay& overlay, uint64_t number, Handler handler, uint32_t term = 0);

  void send(ServerId to, Lane lane, Message message);
  // Throws DataError, and passes on what the handler throws.
  void receive(const Arrival& arrival);

  // These peers are pinged all the time, so that their failure is noticed even if nothing is sent to them.
  void watch(const std::set<ServerId>& peers);
  // Drops all that is owed to the peer. Nothing passes between the two any more, until the peer has a later term.
  void forget(ServerId peer);
  // The peer has opened the channel in this term.
  void meet(ServerId peer, uint32_t term);
  // How long a message may stay unacknowledged before its receiver is pinged.
  void set_ack_delay(Duration delay) { ack_delay_ = delay; }
  std::vector<Wait> tick();
  // This server has stood still, so its peers are not to blame for their silence.
  void restart_silences();
  // Its messages have not left it yet, so its peers are not to blame for leaving them unacknowledged.
  void restart_delays();

  // When the peer last answered within this channel, or 0.
  Instant last_answer(ServerId peer) const;
  bool is_watched_and_heard(ServerId peer) const;

 private:
  struct Sent {
    Message message;
    Instant at{};
    Instant due{};  // When it should have arrived, even on a slow link.
    Passage passage;
    bool pinged = false;
  };
  // One lane between this server and one peer, in both directions.
  struct Stream {
    uint64_t acknowledged = 0;
    std::deque<Sent> unacknowledged;
    Instant all_due{};
    uint64_t sent_at_ping = 0;
    uint64_t checks = 0;
    uint64_t checks_at_resend = 0;
    uint64_t received = 0;
    std::map<uint64_t, Message> early;

    uint64_t sent() const { return acknowledged + unacknowledged.size(); }
    bool is_behind() const { return acknowledged < sent_at_ping; }
  };
  struct Peer {
    uint32_t term = 0;  // If it is forgotten, the least that it can return with.
    bool is_forgotten = false;
    uint64_t incarnation = 0;  // 0 until it has been heard.
    bool watched = false;
    bool established = false;
    size_t unacknowledged_bytes = 0;
    bool is_delivered = false;  // The transport's word is taken for those, as of the last tick.
    Instant delivered_until{};
    Instant forwarded{};  // When a message last went through another server, for which the transport cannot speak.
    Instant silent_since{};
    // The longest stall that a full queue has explained since `excused_since`, which follows `silent_since`.
    Duration excused{};
    Instant excused_since{};
    Instant pinged{};
    Instant answered{};
    // These two follow from the streams, which a tick then need not read.
    bool is_behind = false;
    std::optional<Instant> owing_since;  // When the oldest message that it has not acknowledged was sent.
    std::array<Stream, kLanes> streams;

    void review_streams();
    bool is_awaited() const { return watched || owing_since; }
    Duration overdue(Instant now) const;
  };

  Peer& await(ServerId server);
  pb::Frame frame(pb::ChannelFrame::Kind kind, const Peer& peer, uint64_t number = 0) const;
  pb::Frame frame_with_counts(pb::ChannelFrame::Kind kind, const Peer& peer) const;
  Passage transmit(ServerId to, Peer& peer, Lane lane, uint64_t number, const Message& message);
  void ask_transport(ServerId server, Peer& peer) const;
  bool needs_ping(const Peer& peer) const;
  void ping(ServerId server, Peer& peer);
  void take_counts(Peer& peer, const pb::ChannelFrame& frame);
  void take_message(ServerId from, Stream& stream, uint64_t number, Message message);
  void resend(ServerId to, Peer& peer, const pb::ChannelFrame& request);

  Overlay& overlay_;
  const Clock& clock_;
  const uint64_t number_;
  const Handler handler_;
  const uint32_t term_;
  Duration ack_delay_ = kMaxAckDelay;
  std::map<ServerId, Peer> peers_;
};

}  // namespace driftwell::net
