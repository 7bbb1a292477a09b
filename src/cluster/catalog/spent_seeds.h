// A submitter's run gets its ID from a seed in the order (id_from_seed), so a seed that comes twice would give a new
// run the stored answers and the snapshots of a deleted one. Seeds begin with a date. The pool lists the highest seeds
// of each submitter's deleted runs, and once that list is full, it refuses all lower ones too.
#pragma once

#include <string>

#include "cluster/consensus/signatures.h"

namespace driftwell {

// A submission is refused if its submitter has begun and deleted this many other runs during its upload.
constexpr size_t kSpentSeedsListed = 128;

constexpr uint64_t dated_seed(int64_t seconds_since_1970, uint32_t random) {
  return static_cast<uint64_t>(seconds_since_1970) << 32 | random;
}

// For the order that submitted a run which is now being deleted.
void note_spent_seed(pb::ClusterConfig& config, const Order& submission);
// Why the order's seed cannot be used. Nothing if it can, or if the order has none.
std::string objection_to_seed(const pb::ClusterConfig& config, const Order& order);

}  // namespace driftwell
