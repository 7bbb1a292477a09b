// Finds who is at fault, from the links on which servers have been kept waiting.
//
// A stalled link has two ends, and a server with a bad uplink accuses the healthy just as they accuse it. But the sick
// party is the one that most stalled links have in common. That is one server, or a lab if several of its machines are
// involved. This file is pure: it has no clock and no state.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"

namespace driftwell {

struct Accusation {
  ServerId accuser = 0;
  ServerId accused = 0;

  auto operator<=>(const Accusation&) const = default;
};
// Each accusation with its weight, such as the time for which it has stood.
using Evidence = std::map<Accusation, double>;

struct ServerPlace {
  std::string name;
  std::string lab;
  std::string machine;
};
using ServerPlaces = std::map<ServerId, ServerPlace>;

// One server, or a lab.
struct Party {
  ServerId server = 0;  // 0 for a lab.
  std::string lab;      // Empty for a server.

  bool is_lab() const { return server == 0; }
  auto operator<=>(const Party&) const = default;
};

struct Culprit {
  Party party;
  std::set<ServerId> servers;  // Those of the party that the evidence names.
  double share = 0;            // Of all the evidence.
  double weight = 0;           // Of the evidence against it.
};

// The party that explains the most evidence, or nothing if there is none. If `to_explain` is given, the party includes
// one of its two servers. Accusations that name a server without a place are ignored.
//
// The leader is never blamed as a single server, since it cannot be left out. Its lab stands in for it.
std::optional<Culprit> blame(const Evidence& evidence, const ServerPlaces& places, ServerId leader,
                             std::optional<Accusation> to_explain = {});

// Whether so much of the evidence is against the culprit that the pool would do better without it.
bool is_clearly_at_fault(const Culprit& culprit, const ServerPlaces& places);

}  // namespace driftwell
