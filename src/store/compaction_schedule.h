// Chooses which slices a holder must rebuild from its own log, to give them a new base. Owners send new bases in good
// time, so this is left with the kept steps, and with slices that missed their turn by changing hands.
//
// A visited step stays as a log, unless the disk is short and the log is clearly larger than bases would be.
#pragma once

#include <optional>
#include <vector>

#include "store/catalog.h"

namespace driftwell {

// A file is deleted whole, so a small disk needs small ones. Only a single base or batch may make one larger than this.
inline uint64_t largest_file_on(const Disk::Space& space) { return space.capacity / 64; }
// Bases share a file and a sync up to this size. A sync costs about as much as writing a megabyte.
inline uint64_t shared_file_bytes(const Disk::Space& space) {
  return std::min<uint64_t>(1 << 20, largest_file_on(space));
}

enum class DiskRoom {
  ample,
  tight,       // The logs of visited steps are worth compacting.
  very_tight,  // So is the log of the newest steps.
  full         // The run may be waiting for this disk, so even the shortest of those logs is compacted.
};

DiskRoom room_on(const Disk::Space& space);

// Whether bases for this server's own slices of that visited step take less room than cache files beside their logs.
bool own_bases_pay(const Catalog& catalog, const Retention& retention, const Version& version);

// How often an owner sends a slice as a new base, if `arrivals` of its `count` particles are new in each step. A change
// holds every arrival whole, so a slice that churns needs a shorter log to take the same room. The result divides
// `compaction_steps`, so that no turn is missed when the rate changes.
uint32_t steps_between_bases(uint32_t compaction_steps, uint64_t count, uint64_t arrivals);

class CompactionSchedule {
 public:
  explicit CompactionSchedule(uint32_t compaction_steps) : compaction_steps_(compaction_steps) {}

  // One large slice, or several small ones of one version, or none if no compaction is due from that version on.
  std::vector<SliceInfo> next(const Catalog& catalog, const Retention& retention, const Disk::Space& space,
                              const Version& from = {}) const;
  // As Store::kept_steps_renew_bases, for the run of `retention.committed`. They are compacted while still recent.
  std::optional<StepRange> steps_that_renew_bases(const Retention& retention) const;

 private:
  uint64_t compaction_steps_;
};

}  // namespace driftwell
