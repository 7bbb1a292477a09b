// All copies of a step are made from one record in its owner's memory, so a bit that flipped there would be in them
// all. A *seal* is a sum that goes with the record from its making to each holder's disk.
#pragma once

#include "store/store.h"

namespace driftwell {

// A payload, and its checksum from when it was made.
struct SummedPayload {
  SharedBytes bytes;
  uint64_t sum = 0;

  bool is_intact() const { return checksum(*bytes) == sum; }
};

// Gives the record this payload, and seals it.
void seal_with(const SummedPayload& payload, SliceRecord& record);
// The checksum that the payload had when it was sealed, or else its present one.
uint64_t checksum_of_payload(const SliceRecord& record);
// True also without a seal.
bool fits_its_seal(const SliceRecord& record);

}  // namespace driftwell
