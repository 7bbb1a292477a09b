// A fused multiply-add for CPUs that have none. The C library's takes about a hundred nanoseconds there.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>

namespace driftwell {

// Has the bits of std::fma. The product of two floats is exact as a double, so the sum is rounded just twice. That
// differs from rounding once only if the first lands halfway between two floats.
inline float fma_in_software(float a, float b, float c) {
  constexpr uint64_t kDroppedBits = (1 << 29) - 1, kHalfway = 1 << 28;
  const double sum = static_cast<double>(a) * b + c;
  const bool drops_more = sum != 0 && std::abs(sum) < std::numeric_limits<float>::min();
  if (drops_more || (std::bit_cast<uint64_t>(sum) & kDroppedBits) == kHalfway) [[unlikely]] {
    return std::fma(a, b, c);
  }
  return static_cast<float>(sum);
}

}  // namespace driftwell
