// Best-effort messages between servers. A packet may be lost, late or repeated, but never altered or forged.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/ids.h"
#include "env/runtime.h"

namespace driftwell {

// In order of priority. A large packet on one lane does not hold up a lane before it.
enum class Lane : uint8_t { control, step, query, store, background };
constexpr size_t kLanes = 5;

struct Packet {
  Bytes head;        // Small.
  SharedBytes body;  // May be null, or hundreds of megabytes. Sent without a copy.
};

// A transport cannot tell at once that a packet is stuck or lost.
constexpr Duration kLossNoticedWithin = std::chrono::milliseconds(200);
constexpr Duration kLossDoubtedFor = std::chrono::seconds(3);

// May be called from any thread. Handlers run on the loop.
class Network {
 public:
  virtual ~Network() = default;

  virtual void set_address(ServerId server, const std::string& address) = 0;

  // Never blocks. Packets on one lane usually keep their order. They are dropped if the peer cannot be reached, or if
  // too much is queued for it.
  virtual void send(ServerId to, Lane lane, Packet packet) = 0;

  virtual void on_packet(Lane lane, std::function<void(ServerId from, Packet)> handler) = 0;
  // A hint that the peer's process is gone: it closed or refused a connection.
  virtual void on_hangup(std::function<void(ServerId peer)> handler) = 0;

  // Everything sent so far, framing included.
  virtual uint64_t bytes_sent() const = 0;
  // Whether packets to most of the peers that are being sent to wait long in some queue on their way.
  virtual bool is_congested() const { return false; }
  // Whether packets of the steps are waiting here, unsent, for the owner's limit on bandwidth.
  virtual bool is_held_back() const { return false; }
  // For each peer whose link has a full queue, how much longer than usual the link may stand still although both ends
  // are well. A full queue drops packets, and the longer it is, the later they are sent again.
  virtual std::map<ServerId, Duration> expected_stalls() const { return {}; }
  // A hint that the peer's machine has taken all packets for it that are older than kLossNoticedWithin, and that none
  // has been lost within kLossDoubtedFor. It says nothing about the peer's process.
  virtual bool has_delivered(ServerId /*peer*/) const { return false; }
};

}  // namespace driftwell
