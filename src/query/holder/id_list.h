// A list of IDs against which all of a slice's IDs are tested.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace driftwell {

class IdList {
 public:
  explicit IdList(std::span<const uint64_t> ids)
      : sorted_(ids.begin(), ids.end()),
        shift_(std::countl_zero(kBitsPerId * (ids.size() + 1))),
        may_be_listed_((UINT64_MAX >> shift_) / 64 + 1) {
    std::ranges::sort(sorted_);
    for (const uint64_t id : ids) may_be_listed_[bit_of(id, shift_) / 64] |= uint64_t{1} << bit_of(id, shift_) % 64;
  }

  // Gives `visit` the place of each of these IDs that is listed.
  template <class Visit>
  void find_among(std::span<const uint64_t> ids, const Visit& visit) const {
    // These are copies, so that the compiler knows that `visit` does not change them.
    const uint64_t* const words = may_be_listed_.data();
    const int shift = shift_;
    for (size_t i = 0; i < ids.size(); ++i) {
      const uint64_t bit = bit_of(ids[i], shift);
      if ((words[bit / 64] >> bit % 64 & 1) == 0) [[likely]]
        continue;
      if (std::ranges::binary_search(sorted_, ids[i])) visit(i);
    }
  }

 private:
  // A binary search costs as much as testing fifty bits.
  static constexpr uint64_t kBitsPerId = 256;

  static uint64_t bit_of(uint64_t id, int shift) { return id * 0x9e3779b97f4a7c15 >> shift; }

  std::vector<uint64_t> sorted_;
  int shift_;
  std::vector<uint64_t> may_be_listed_;  // Its bits rule out nearly all of the IDs that are not listed.
};

}  // namespace driftwell
