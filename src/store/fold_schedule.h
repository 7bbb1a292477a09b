// Chooses which slices a holder must rebuild from its own log, to give them a new base. Owners send new bases in good
// time, so this is left with the kept steps, and with slices that missed their turn by changing hands.
#pragma once

#include <vector>

#include "store/catalog.h"

namespace driftwell {

// Bases smaller than this share a file and a sync. A sync costs about as much as writing this many bytes.
constexpr uint64_t kSharedFileBytes = 1 << 20;

// How often an owner sends a slice as a new base, if `arrivals` of its `count` particles are new in each step. A change
// holds every arrival whole, so a slice that churns needs a shorter log to take the same room. The result divides
// `fold_steps`, so that no turn is missed when the rate changes.
uint32_t steps_between_bases(uint32_t fold_steps, uint64_t count, uint64_t arrivals);

class FoldSchedule {
 public:
  explicit FoldSchedule(uint32_t fold_steps) : fold_steps_(fold_steps) {}

  // One large slice, or several small ones, or none if no fold is due.
  std::vector<SliceInfo> next(const Catalog& catalog, const Retention& retention);

 private:
  std::vector<SliceInfo> next_kept(const Catalog& catalog, const Retention& retention);
  std::vector<SliceInfo> next_settled(const Catalog& catalog, const Version& settled) const;

  uint64_t fold_steps_;
  Step last_kept_fold_;  // The settled step at that time.
};

}  // namespace driftwell
