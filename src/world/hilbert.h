// The Hilbert curve as a state machine, which turns one level of a position into three bits of its index. The tables
// follow Hamilton, "Compact Hilbert Indices" (2006). Children come in Gray-code order, so each single bit of the index
// halves a box along one axis.
#pragma once

#include <array>
#include <cstdint>

#include "world/particles.h"

namespace driftwell::hilbert {

constexpr int kLevels = 64;
constexpr int kStates = 24;  // A corner to enter by, and an axis to leave along.
constexpr uint8_t kRootState = 0;

// A coordinate as the curve sees it: unsigned, in the same order.
constexpr uint64_t unsigned_coordinate(int64_t coordinate) { return static_cast<uint64_t>(coordinate) ^ (1ULL << 63); }

// Which child of its cell at `level` (0 is the root) a position lies in. Bit a is set for the upper half of axis a.
constexpr unsigned octant(const GridVector& position, int level) {
  unsigned bits = 0;
  for (int axis = 0; axis < 3; ++axis) bits |= (unsigned_coordinate(position[axis]) >> (63 - level) & 1) << axis;
  return bits;
}

struct Child {
  uint8_t rank;  // Its place among its siblings along the curve, 0 to 7.
  uint8_t state;
};

namespace detail {

constexpr unsigned rotate_left(unsigned bits, unsigned by) { return (bits << by % 3 | bits >> (3 - by % 3)) & 7; }

constexpr Child make_child(unsigned state, unsigned octant) {
  constexpr std::array<unsigned, 8> kEntryCorner{0, 0, 0, 3, 3, 6, 6, 5};
  constexpr std::array<unsigned, 8> kExitAxis{0, 1, 1, 2, 2, 1, 1, 0};
  const unsigned corner = state / 3, axis = state % 3;
  const unsigned gray = rotate_left(octant ^ corner, 2 - axis);
  const unsigned rank = gray ^ gray >> 1 ^ gray >> 2;
  const unsigned next = (corner ^ rotate_left(kEntryCorner[rank], axis + 1)) * 3 + (axis + kExitAxis[rank] + 1) % 3;
  return {static_cast<uint8_t>(rank), static_cast<uint8_t>(next)};
}

}  // namespace detail

// kChild[state][octant].
inline constexpr auto kChild = [] {
  std::array<std::array<Child, 8>, kStates> table{};
  for (unsigned state = 0; state < kStates; ++state) {
    for (unsigned octant = 0; octant < 8; ++octant) table[state][octant] = detail::make_child(state, octant);
  }
  return table;
}();

// kOctant[state][rank], the inverse.
inline constexpr auto kOctant = [] {
  std::array<std::array<uint8_t, 8>, kStates> table{};
  for (unsigned state = 0; state < kStates; ++state) {
    for (uint8_t octant = 0; octant < 8; ++octant) table[state][kChild[state][octant].rank] = octant;
  }
  return table;
}();

}  // namespace driftwell::hilbert
