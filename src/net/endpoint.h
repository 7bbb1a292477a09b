// One server's whole network layer. All traffic between servers passes through it, so that steps, elections and queries
// share one budget of links and one view of who is healthy. docs/internals/network.md explains it.
#pragma once

#include "net/overlay.h"
#include "net/rpc.h"
#include "net/tree_reduce.h"

namespace driftwell::net {

// Used on the loop. Destroy it only once the loop has stopped, and after all that use it.
struct Endpoint {
  Endpoint(Clock& clock, Network& network, OverlayOptions options) : overlay(clock, network, std::move(options)) {}

  Overlay overlay;
  Rpc rpc{overlay};
  TreeReduce tree{overlay, rpc};
};

}  // namespace driftwell::net
