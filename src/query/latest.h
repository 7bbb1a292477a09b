// What `latest` means. Rebuilding every slice at every step would slow a large run, so one step stays the latest for a
// few seconds. A step becomes the latest only when a majority accepts it, and a server accepts neither an earlier step
// than before, nor another while one is held. So it never goes backward, and a minority soon has none to offer.
#pragma once

#include <mutex>

#include "proto/query_tasks.pb.h"
#include "query/watch.h"

namespace driftwell {

// How long the newest step should stay the latest.
Duration hold_for(const PoolView& view);
// A hold that a peer names, cut to the longest there can be.
Duration hold_from_wire(uint64_t hold_us);

// One server's vote. Any thread.
class LatestVoter {
 public:
  pb::PartialResult::Vote vote(const pb::Version& proposed, const pb::Inventory::Proposal& proposal, Instant now);

 private:
  std::mutex mutex_;
  RunId run_ = 0;
  uint64_t step_ = 0;
  Instant held_until_{};
  uint64_t held_for_ = 0;  // This proposer may move on early, as it knows when its own hold ended. 0 if none may.
};

}  // namespace driftwell
