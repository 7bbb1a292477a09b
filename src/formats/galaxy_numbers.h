// Decides once, when an input is checked, whether its IDs carry the numbers of galaxies (dynamics/galaxy_ids.h). The
// run and its snapshots then record the highest of those numbers, which is 0 if the IDs carry none.
#pragma once

#include <bitset>
#include <span>
#include <string>
#include <vector>

#include "dynamics/galaxy_ids.h"
#include "formats/snapshot_file.h"

namespace driftwell {

// A run's label with that number. Runs from before release 0.9 have none, and nor have their branches.
constexpr const char* kLastGalaxyLabel = "last_galaxy";

class GalaxyCensus {
 public:
  void add(std::span<const uint64_t> ids);
  // Once all IDs have been added. It gives a note if they have high bits, and the header does not say what those are.
  uint64_t last_galaxy(const std::string& file, const SnapshotHeader& header, std::vector<std::string>& notes) const;

 private:
  bool follow_the_rule() const;

  std::bitset<kHighestGalaxyNumber + 1> numbers_;
  uint64_t highest_number_ = 0;
  uint64_t highest_low_bits_ = 0;
  uint64_t count_ = 0;
};

}  // namespace driftwell
