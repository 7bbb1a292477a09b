// Prefixes of keys, which name the nodes of the global binary tree and never depend on who owns what.
#pragma once

#include <algorithm>
#include <bit>
#include <span>

#include "world/curve.h"

namespace driftwell::fmm {

constexpr int kKeyBits = 256;

inline bool bit_of(const Key& key, int bit) { return (key.words[bit / 64] >> (63 - bit % 64) & 1) != 0; }

inline int shared_bits(const Key& a, const Key& b) {
  for (int word = 0; word < 4; ++word) {
    if (a.words[word] != b.words[word]) return 64 * word + std::countl_zero(a.words[word] ^ b.words[word]);
  }
  return kKeyBits;
}

struct Prefix {
  Key first;  // Zero after `length` bits.
  int length = 0;

  static Prefix of(Key key, int length) {
    for (int word = 0; word < 4; ++word) key.words[word] &= ~free_bits(length, word);
    return {key, length};
  }

  Key last() const {
    Key key = first;
    for (int word = 0; word < 4; ++word) key.words[word] |= free_bits(length, word);
    return key;
  }

  Prefix child(bool upper) const {
    Prefix child{first, length + 1};
    child.first.words[length / 64] |= uint64_t{upper} << (63 - length % 64);
    return child;
  }

  bool contains(const Prefix& other) const {
    return length <= other.length && shared_bits(first, other.first) >= length;
  }
  auto operator<=>(const Prefix&) const = default;

 private:
  static uint64_t free_bits(int length, int word) {
    const int fixed = std::max(length - 64 * word, 0);
    return fixed >= 64 ? 0 : UINT64_MAX >> fixed;
  }
};

// The functions below take things with a `name`: disjoint nodes, in the order of the curve.

// The smallest node that holds them all.
template <class Named>
Prefix common_prefix(std::span<Named> nodes) {
  const Prefix& front = nodes.front().name;
  return Prefix::of(front.first, std::min(front.length, shared_bits(front.first, nodes.back().name.first)));
}

// How many lie in the lower child of a node that holds them all.
template <class Named>
size_t count_in_lower(std::span<Named> nodes, const Prefix& parent) {
  const auto is_lower = [&](const Named& node) { return !bit_of(node.name.first, parent.length); };
  return std::partition_point(nodes.begin(), nodes.end(), is_lower) - nodes.begin();
}

// Throws DataError unless they are as the functions above need them.
template <class Named>
void check_disjoint(const std::vector<Named>& nodes) {
  for (size_t i = 1; i < nodes.size(); ++i) {
    if (nodes[i].name.first <= nodes[i - 1].name.last()) throw DataError("two parts of the tree overlap");
  }
}

}  // namespace driftwell::fmm
