// Spreads a task over servers and merges what they find. It goes by the ways of paths.h, and around silent relays.
#pragma once

#include <functional>

#include "proto/query_tasks.pb.h"
#include "query/budget.h"
#include "query/pool/peers.h"

namespace driftwell {

// Any thread.
class ScatterGather {
 public:
  // Does this server's share. Throws if it cannot: a 429 if it is too busy.
  using Worker = std::function<pb::PartialResult(const pb::QueryTask&, const pb::Share&, Instant deadline)>;

  ScatterGather(const ViewWatch& watch, Peers& peers, Budget& budget, Worker worker);

  // Blocks. Each of the sub-query's shares is either in the findings exactly once, or among their failures.
  pb::PartialResult gather(const pb::SubQuery& sub_query);

 private:
  class Round;

  const ViewWatch& watch_;
  Peers& peers_;
  Budget& budget_;
  const Worker worker_;
};

}  // namespace driftwell
