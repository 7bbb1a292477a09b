// Remembers which of this server's direct links have lately stalled. The server names them when it answers an election
// or asks to join, so that the leader can tell a failing lab from a sound one without giving it work.
#pragma once

#include <map>
#include <vector>

#include "cluster/health/params.h"
#include "net/overlay.h"

namespace driftwell {

class LinkWatch {
 public:
  // Call this at every tick.
  void observe(const net::Overlay& overlay, Duration suspicion_timeout) {
    const Instant now = overlay.clock().now();
    for (const ServerId peer : overlay.broken_links(times(health::kReportDelayAfter, suspicion_timeout))) {
      remembered_until_[peer] = now + health::kTroubleRemembered * suspicion_timeout;
    }
    std::erase_if(remembered_until_, [&](const auto& entry) { return now >= entry.second; });
  }

  std::vector<ServerId> stalled_links() const {
    std::vector<ServerId> peers;
    for (const auto& [peer, until] : remembered_until_) peers.push_back(peer);
    return peers;
  }

 private:
  std::map<ServerId, Instant> remembered_until_;
};

}  // namespace driftwell
