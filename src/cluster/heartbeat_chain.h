// Says up to when this server's view of the pool is known to be current. Used on the loop.
//
// A heartbeat proves nothing by itself, since it may have waited in a buffer while the pool went on without this
// server, or may come from a neighbour that has stood still too. So heartbeats only extend a *chain* that begins with a
// round trip through a majority, and has had no gap since for which the pool could have left this server out:
//
//  - A promise begins a chain, since the first append that this server gets is sent only after it has been counted.
//  - A gap breaks it, whoever has stood still: this process, its machine, its neighbours or the link.
//  - A read barrier that is asked for after the gap begins a new one, once the view has the barrier's append.
#pragma once

#include <optional>

#include "cluster/consensus/leader_client.h"
#include "cluster/roles.h"

namespace driftwell {

class HeartbeatChain {
 public:
  HeartbeatChain(Context& context, const Roles& roles, const ViewPublisher& publisher, LeaderClient& leader_client)
      : context_(context), roles_(roles), publisher_(publisher), leader_client_(leader_client) {}

  // A new session has begun.
  void promised();
  // Call it at every tick, and before each view is published.
  void review();
  // It never falls.
  Instant current_at() const { return current_at_; }

 private:
  struct Barrier {
    Instant asked{};
    std::optional<std::pair<uint64_t, uint64_t>> append;  // As in PoolView::last_append, once the leader has answered.
  };

  void ask_for_barrier(ServerId leader);

  Context& context_;
  const Roles& roles_;
  const ViewPublisher& publisher_;
  LeaderClient& leader_client_;
  Instant heard_{};
  std::optional<Instant> broken_at_;
  std::optional<Barrier> barrier_;
  Instant current_at_{};
};

}  // namespace driftwell
