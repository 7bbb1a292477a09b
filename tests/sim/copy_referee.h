// Checks that repair sends each copy once. It watches the packets, so it needs no word from the servers.
#pragma once

#include <map>

#include "tests/sim/host.h"

namespace driftwell::sim {

// Faults are good reasons to send a copy again, so it judges only between `begin` and `end`.
class CopyReferee {
 public:
  explicit CopyReferee(World& world) : world_(world) {}

  // The faults have ended. What they delayed is given time to arrive first.
  void begin();
  void end() { since_.reset(); }

 private:
  using Route = std::pair<ServerId, ServerId>;  // The first of two forwarders, or 0, and the last hop.

  void observe(ServerId hop, ServerId to, const Packet& packet);

  World& world_;
  std::optional<Instant> since_;
  std::map<std::tuple<ServerId, Version, SliceId>, uint64_t> bytes_received_;
  std::map<std::pair<ServerId, uint64_t>, Route> first_routes_;  // By which each call's response first came.
};

}  // namespace driftwell::sim
