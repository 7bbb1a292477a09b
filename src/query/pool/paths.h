// Whom a server may ask. In a small pool that is anyone. In a large one, requests keep to the relay tree, whose links
// the steps keep warm: a first contact can take seconds there, and a host may allow only so many connections.
#pragma once

#include <set>
#include <vector>

#include "proto/query_tasks.pb.h"
#include "query/pool/peers.h"

namespace driftwell {

// Whether there are so few servers that each may talk to all the others.
bool is_close_knit(const PoolView& view);

// The server's parent in the relay tree, then that one's, and so on to the root.
std::vector<ServerId> ancestors(const Plan& plan, ServerId server);

// Puts the request to this server's nearest ancestor that answers. Blocks. Null if none does.
SharedBytes ask_ancestors(Peers& peers, const PoolView& view, const pb::PeerRequest& request, Instant deadline);

// The ways out of this server for one sub-query. One thread.
class Paths {
 public:
  Paths(Peers& peers, ViewPtr view) : peers_(peers), view_(std::move(view)) {}

  // The server has failed this sub-query, so the ways go around it.
  void avoid(ServerId server) { avoided_.insert(server); }

  // The nearest ancestor that is not known to be silent, or 0.
  ServerId upward() const;
  // The next server on the way to `to`. It is 0 if there is no way but through yet another stranger.
  ServerId toward(ServerId to);
  // The same for a long transfer, which can wait for a first contact, and which would be expensive to relay.
  ServerId for_bulk(ServerId to);

 private:
  bool is_usable(ServerId hop) const;
  bool is_neighbour(ServerId server) const;

  Peers& peers_;
  const ViewPtr view_;
  std::set<ServerId> avoided_;
};

}  // namespace driftwell
