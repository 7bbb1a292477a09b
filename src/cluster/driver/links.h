// One epoch's messages between servers, on a net::Channel that bears the epoch's number. This adds the messages' type,
// counts their bytes, and decides when a peer that keeps this server waiting is reported to the leader.
#pragma once

#include <map>
#include <set>
#include <span>

#include "cluster/consensus/context.h"
#include "net/channel.h"

namespace driftwell {

class Links {
 public:
  using Handler = std::function<void(ServerId from, pb::Message, SharedBytes payload)>;
  // How much of a peer's silence does not count. Without that it would be reported after `time_left`.
  using Grace = std::function<Duration(ServerId peer, Duration time_left)>;
  Links(Context& context, Epoch epoch, uint32_t term, Handler handler, Grace grace);
  Links(const Links&) = delete;

  // A `payload` travels beside the message, and is never copied.
  void send(std::span<const ServerId> to, Lane lane, const pb::Message& message, SharedBytes payload = nullptr);
  void send(ServerId to, Lane lane, const pb::Message& message) { send({&to, 1}, lane, message); }
  // Throws DataError.
  void receive(const net::Arrival& arrival) { channel_.receive(arrival); }

  // These are pinged all the time, and are reported after one suspicion timeout.
  void watch(const std::set<ServerId>& servers) { channel_.watch(servers); }
  // These have been dropped from the epoch. The silence of others may have been their fault, and counts anew.
  void forget(const std::set<ServerId>& servers);
  void meet(const pb::Contact& contact) { channel_.meet(contact.server(), contact.term()); }
  // Returns the peers that keep this server waiting. While `steps_are_late`, it spends more pings on finding them.
  pb::Delays tick(bool was_paused, bool steps_are_late);
  // The peer's process may be gone. Returns whether the next tick will report it as silent.
  bool hangup(ServerId server);
  Instant last_heard(ServerId server) const { return channel_.last_answer(server); }

  // What was sent since the last call.
  struct Traffic {
    std::set<ServerId> peers;  // Direct ones.
    std::map<pb::Message::KindCase, uint64_t> bytes;
    uint64_t bytes_to_other_labs = 0;
    uint64_t forwarded_bytes = 0;
    uint32_t messages = 0;  // Received ones too.
  };
  Traffic take_traffic();

 private:
  void deliver(ServerId from, const net::Channel::Message& message);

  Context& context_;
  Handler handler_;
  Grace grace_;
  net::Channel channel_;
  std::set<ServerId> gone_;
  // These links were dead before the epoch opened, and the leader has taken both ends all the same.
  std::vector<ServerId> known_as_broken_;
  Traffic traffic_;
};

}  // namespace driftwell
