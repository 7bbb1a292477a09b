// The Hilbert curve through the whole position grid, and cuts of it.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <vector>

#include "world/particles.h"

namespace driftwell {

// A place on the curve: 192 bits of Hilbert index, then the particle's ID, most significant word first. No two
// particles share a key, and each prefix of a key names one node of the global binary tree.
struct Key {
  std::array<uint64_t, 4> words{};

  auto operator<=>(const Key&) const = default;
};

Key key_of(const GridVector& position, uint64_t id);
// The position whose Hilbert index the key starts with.
GridVector position_of(const Key& key);

// A run of the curve, from `from` to the next piece or to the end of its slice, with what it holds and costs.
struct Piece {
  Key from;
  uint64_t count = 0;
  double cost = 0;
};

// Splits the curve into ranges: range i is [starts[i], starts[i + 1]), and the last runs to the end.
class Cuts {
 public:
  // Throws DataError unless `starts` rises strictly, from the zero key.
  explicit Cuts(std::vector<Key> starts);

  const std::vector<Key>& starts() const { return starts_; }
  size_t range_of(const Key& key) const;

  struct Stray {
    uint32_t index;
    uint32_t range;
  };
  // The particles that lie outside range `home`, by rising index. Much faster than a key for each.
  // If there is no such range, that is all of them.
  std::vector<Stray> strays(const Particles& particles, size_t home) const;

 private:
  std::vector<Key> starts_;
};

}  // namespace driftwell
