// How many servers a side run is given.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace driftwell {

constexpr size_t kMinServersOfARun = 4;

// With more servers than this, a further one adds more waiting than it takes work away.
inline size_t useful_servers(uint64_t particles) {
  constexpr uint64_t kParticlesWorthAServer = 20'000;
  return std::max<size_t>(kMinServersOfARun, particles / kParticlesWorthAServer);
}

}  // namespace driftwell
