// Who has lately spoken to whom. As on a large network, first contact is slow, and a quiet path is forgotten.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <unordered_map>

#include "base/ids.h"
#include "tests/sim/timeline.h"

namespace driftwell::sim {

constexpr size_t kMaxPeers = 128;  // As promised for a pool of any size.

class Contacts {
 public:
  // A first contact is mostly quick, and takes `slowest` at worst.
  Contacts(Timeline& timeline, Duration slowest) : timeline_(timeline), slowest_(slowest) {}

  // Notes a packet, and returns when it can leave. One that cannot arrive costs only its sender a peer.
  Instant send(ServerId from, ServerId to, bool arrives);

  struct Load {
    size_t peers = 0;    // In the last 40 s, which is how long a server keeps an unused link.
    size_t packets = 0;  // Sent and received since the last call.
  };
  std::map<ServerId, Load> take_loads();

 private:
  struct Path {
    Instant used{};
    std::optional<Instant> passed;
    Instant opens{};
  };
  struct Site {
    absl::flat_hash_map<ServerId, Path> paths;
    size_t packets = 0;
  };

  Timeline& timeline_;
  Duration slowest_;
  std::unordered_map<ServerId, Site> sites_;
};

}  // namespace driftwell::sim
