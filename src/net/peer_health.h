// What this server knows about each peer's health. It is the only failure detector: every packet feeds it.
//
// To hear a peer is not enough, since a link can fail in one direction. So each packet carries a stamp, and echoes the
// last stamp that came from its receiver. A peer has answered when it echoes a stamp that it has not echoed before. A
// peer is silent from the moment that it is asked something until it answers. The table sends nothing itself: the
// overlay probes the peers that it lists as silent.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "net/params.h"
#include "proto/net.pb.h"

namespace driftwell::net {

// Used on the loop.
class PeerHealth {
 public:
  // Stamps begin at a random number, so that an echo which is meant for an earlier process is not mistaken.
  PeerHealth(const Clock& clock, uint32_t first_stamp) : clock_(clock), first_stamp_(first_stamp) {}

  // For how long the peer has owed an answer. Time in which this server itself stood still does not count,
  // and nor does the expected stall.
  Duration silence(ServerId peer) const;
  // For how long a full queue explains a silence of the direct link (Network::expected_stalls).
  Duration expected_stall(ServerId peer) const;
  // Whether the peer has been silent for a while, or its process is known to be gone. Prefer another, if there is one.
  bool is_suspect(ServerId peer) const;
  bool is_gone(ServerId peer) const;
  // Whether packets have lately passed both ways without a forwarder.
  bool is_warm(ServerId peer) const;
  // When the peer last answered, by any route or directly. These are 0 if it never has.
  Instant last_answer(ServerId peer) const;
  Instant last_direct_answer(ServerId peer) const;

  // ---- For the overlay ----

  // Fills in the stamps of a packet that is about to be sent.
  void stamp(ServerId to, pb::Frame& frame);
  // Somebody waits for the peer to answer the packet that was stamped last.
  void await(ServerId peer);
  // Returns whether the packet is an answer.
  bool take(ServerId from, bool came_directly, const pb::Frame& frame);
  void take_hangup(ServerId peer);
  // The peer has answered a probe that carried no stamp.
  void restart_silence(ServerId peer);
  void expect_stalls(std::map<ServerId, Duration> stalls) { expected_stalls_ = std::move(stalls); }
  // Call this at every tick. It returns the silent peers that are due for another probe.
  std::vector<ServerId> tick();

 private:
  struct Peer {
    uint64_t their_stamp = 0;  // The last that came, by any route and directly.
    uint64_t their_direct_stamp = 0;
    uint64_t echoed = 0;  // The highest of this server's stamps that came back, by any route and directly.
    uint64_t echoed_directly = 0;
    Instant answered{};
    Instant answered_directly{};
    Instant warm_until{};
    Instant gone_until{};
  };
  struct Wait {
    uint64_t stamp = 0;  // Of the last question.
    Instant asked{};
    Instant silent_since{};
    Instant probed{};
  };

  const Clock& clock_;
  const uint64_t first_stamp_;
  uint64_t last_stamp_ = first_stamp_;
  Instant last_tick_ = clock_.now();
  absl::flat_hash_map<ServerId, Peer> peers_;
  std::map<ServerId, Wait> waits_;
  std::map<ServerId, Duration> expected_stalls_;
};

}  // namespace driftwell::net
