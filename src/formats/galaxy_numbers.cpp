#include "formats/galaxy_numbers.h"

#include <fmt/format.h>

#include <algorithm>

namespace driftwell {

void GalaxyCensus::add(std::span<const uint64_t> ids) {
  for (const uint64_t id : ids) {
    const uint64_t number = galaxy_of(id);
    if (number < numbers_.size()) numbers_.set(number);
    highest_number_ = std::max(highest_number_, number);
    highest_low_bits_ = std::max(highest_low_bits_, id - galaxy_id_base(number));
  }
  count_ += ids.size();
}

// The high bits count galaxies and the low ones particles. The file may be a part that was cut from a larger encounter.
bool GalaxyCensus::follow_the_rule() const {
  return highest_number_ <= std::max<uint64_t>(kMaxGalaxiesInAnEncounter, numbers_.count()) &&
         highest_number_ <= kHighestGalaxyNumber && highest_low_bits_ <= std::max<uint64_t>(count_, UINT32_MAX);
}

uint64_t GalaxyCensus::last_galaxy(const std::string& file, const SnapshotHeader& header,
                                   std::vector<std::string>& notes) const {
  // An ID beyond the recorded galaxies shows that the IDs have been replaced since.
  if (highest_number_ <= header.last_galaxy.value_or(0)) return highest_number_;
  // An older release recorded nothing, and its encounters kept the low bits of their files' IDs too.
  const bool may_be_an_older_encounter = header.provenance && !header.last_galaxy &&
                                         highest_number_ <= kMaxGalaxiesInAnEncounter &&
                                         highest_low_bits_ <= kHighestLowBitsWithoutARecord;
  if (follow_the_rule() || may_be_an_older_encounter) {
    notes.push_back(fmt::format("the IDs of {} are taken to number galaxies up to {}, as id >> {}", file,
                                highest_number_, kGalaxyIdShift));
    return highest_number_;
  }
  if (!header.last_galaxy || *header.last_galaxy > 0) {
    notes.push_back(
        fmt::format("the IDs of {} are not taken to number galaxies, since id >> {} does not count galaxies from 1, "
                    "or the lower bits do not count particles",
                    file, kGalaxyIdShift));
  }
  return 0;
}

}  // namespace driftwell
