// Checks that repair sends each copy once. It watches the packets, so it needs no word from the servers.
#pragma once

#include <map>
#include <set>

#include "tests/sim/host.h"

namespace driftwell::sim {

// Faults are good reasons to send a copy again, so it judges only between `begin` and `end`. The end of the process at
// either end is one too, and the operator's drains and removals end processes at any time.
class CopyReferee {
 public:
  explicit CopyReferee(World& world) : world_(world) {}

  // The faults have ended. What they delayed is given time to arrive first.
  void begin();
  void end() { since_.reset(); }

 private:
  using Route = std::pair<ServerId, ServerId>;  // The first of two forwarders, or 0, and the last hop.

  using CopyName = std::tuple<ServerId, Version, SliceId>;  // With its receiver.

  struct KnownHolds {
    std::shared_ptr<const pb::ClusterConfig> last_seen;
    std::set<std::pair<RunId, uint64_t>> steps;  // That have ever had a hold of their own.
  };
  struct Process {
    ServerId server = 0;
    uint64_t incarnation = 0;
  };
  struct Copy {
    Process source;
    Process receiver;
    uint64_t bytes = 0;
    bool source_had_ended = false;
    bool was_held = false;  // Its receiver has known of a hold on its step.
  };

  void note_holds(ServerId receiver);
  void note_orders(ServerId leader, ServerId receiver, const Packet& packet);
  void observe(ServerId hop, ServerId to, Lane lane, const Packet& packet);
  void forget_released_copies(ServerId receiver);
  bool has_ended(Process process) const;

  World& world_;
  std::optional<Instant> since_;
  std::map<ServerId, std::vector<uint64_t>> incarnations_;  // In the order in which they were first heard.
  std::map<std::pair<ServerId, uint64_t>, Process> callers_;
  std::map<CopyName, Copy> copies_;
  std::set<CopyName> ordered_under_a_hold_;  // And not sent yet.
  std::set<CopyName> ever_sent_;
  std::map<ServerId, KnownHolds> known_holds_;
  std::map<std::pair<ServerId, uint64_t>, Route> first_routes_;  // By which each call's response first came.
};

}  // namespace driftwell::sim
