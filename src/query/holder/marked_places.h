// Lists the places of the bytes that have some value, eight at a time and without a branch, since which of them have it
// is as good as random.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

namespace driftwell {
namespace detail {

struct SetBits {
  std::array<uint32_t, 8> places{};
  uint32_t count = 0;
};

inline constexpr auto kSetBitsOfByte = [] {
  std::array<SetBits, 256> table{};
  for (uint32_t byte = 0; byte < table.size(); ++byte) {
    for (uint32_t bit = 0; bit < 8; ++bit) {
      if ((byte >> bit & 1) != 0) table[byte].places[table[byte].count++] = bit;
    }
  }
  return table;
}();

// A bit for each of the word's bytes that is zero.
constexpr uint8_t zero_bytes(uint64_t word) {
  constexpr uint64_t kLowSeven = 0x7f7f7f7f7f7f7f7f;
  constexpr uint64_t kGather = 0x0102040810204080;  // Multiplying gathers the bytes' lowest bits in the highest byte.
  return (~(((word & kLowSeven) + kLowSeven) | word | kLowSeven) >> 7) * kGather >> 56;
}

}  // namespace detail

// Returns the number of places. It may write as many as there are marks.
inline uint32_t list_marked(std::span<const uint8_t> marks, uint8_t wanted, uint32_t* places) {
  static_assert(std::endian::native == std::endian::little);
  constexpr uint64_t kEachByte = 0x0101010101010101;
  uint32_t count = 0, first = 0;
  for (; first + sizeof(uint64_t) <= marks.size(); first += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, &marks[first], sizeof word);
    const detail::SetBits& found = detail::kSetBitsOfByte[detail::zero_bytes(word ^ wanted * kEachByte)];
    std::array<uint32_t, 8> shifted;
    for (size_t k = 0; k < shifted.size(); ++k) shifted[k] = first + found.places[k];
    std::memcpy(places + count, shifted.data(), sizeof shifted);
    count += found.count;
  }
  for (; first < marks.size(); ++first) {
    if (marks[first] == wanted) places[count++] = first;
  }
  return count;
}

}  // namespace driftwell
