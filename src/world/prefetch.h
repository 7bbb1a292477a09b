// Starts to fetch memory that will be wanted soon, for loops that the CPU's own prefetcher cannot foresee or keep ahead
// of.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace driftwell {

constexpr size_t kCacheLineBytes = 64;

// Those of the `count` items from `first` on that exist. Ask for a few KB at most, or the CPU waits for them.
template <class Items>
[[gnu::always_inline]] inline void prefetch(const Items& items, size_t first, size_t count) {
  const auto bytes = std::as_bytes(std::span(items));
  const size_t end = std::min(bytes.size(), (first + count) * sizeof items[0]);
  for (size_t at = first * sizeof items[0]; at < end; at += kCacheLineBytes) __builtin_prefetch(&bytes[at]);
}

template <class Items>
[[gnu::always_inline]] inline void prefetch(const Items& items) {
  prefetch(items, 0, std::size(items));
}

}  // namespace driftwell
