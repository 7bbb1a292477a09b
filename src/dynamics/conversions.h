// Arithmetic on the integers of the grid, and their conversions from and to doubles, for loops that the compiler
// vectorises.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>

#include "dynamics/motion.h"
#include "world/vectorized.h"

namespace driftwell {

constexpr double kLargestMove = 0x1p63;

// Only for values that fit.
inline int64_t nearest(double value) { return static_cast<int64_t>(value + std::copysign(0.5, value)); }

// The same conversions between integers and doubles, to the bit, for AVX2. It has no instructions for them, so each
// half of a word passes through the mantissa of a large double.
struct ByHalves {
  static double to_double(int64_t value) {
    const auto bits = static_cast<uint64_t>(value);
    const auto high = std::bit_cast<double>(bits >> 32 ^ std::bit_cast<uint64_t>(0x1p84 + 0x1p63));
    const auto low = std::bit_cast<double>((bits & UINT32_MAX) | std::bit_cast<uint64_t>(0x1p52));
    return (high - (0x1p84 + 0x1p63 + 0x1p52)) + low;
  }
  static int64_t to_nearest(double value) {
    constexpr double kLowCarrier = 0x1.8p52, kHighCarrier = 0x1.8p84;
    const double whole = std::trunc(value + std::copysign(0.5, value)), high = whole + kHighCarrier;
    const double low = (whole - (high - kHighCarrier)) + kLowCarrier;
    return static_cast<int64_t>((std::bit_cast<uint64_t>(high) << 32) + std::bit_cast<uint64_t>(low) -
                                std::bit_cast<uint64_t>(kLowCarrier));
  }
};

// A move of under 2^51 passes through a mantissa whole. Every drift is that short if its scale is below this limit.
struct ForShortMoves : ByHalves {
  static constexpr double kMaxScale = 0x1p-13;

  static int64_t to_nearest(double value) {
    constexpr double kCarrier = 0x1.8p52;
    const double whole = std::trunc(value + std::copysign(0.5, value));
    return std::bit_cast<int64_t>(whole + kCarrier) - std::bit_cast<int64_t>(kCarrier);
  }
};

struct Directly {
  static double to_double(int64_t value) { return static_cast<double>(value); }
  static int64_t to_nearest(double value) { return nearest(value); }
};

// For moves that may not fit, which only a damaged change can ask for.
struct ForAnyMoves : Directly {
  static int64_t to_nearest(double value) { return nearest(std::abs(value) < kLargestMove ? value : 0); }
};

// Adds with wrap-around, and returns a negative number if it wrapped.
inline int64_t add_to(int64_t& value, int64_t change) {
  const auto sum = static_cast<int64_t>(static_cast<uint64_t>(value) + static_cast<uint64_t>(change));
  const int64_t wrapped = (value ^ sum) & (change ^ sum);
  value = sum;
  return wrapped;
}

// Returns a negative number if the change or the sum does not fit.
template <class Convert>
int64_t add_rounded(int64_t& value, double change) {
  const bool fits = std::abs(change) < kLargestMove;
  return add_to(value, Convert::to_nearest(fits ? change : 0)) | (fits ? 0 : -1);
}

// To within one unit.
inline uint64_t greatest_size(std::span<const int64_t> values) {
  return vectorized([values] {
    int64_t greatest = 0;
    for (const int64_t value : values) greatest = std::max(greatest, value ^ value >> 63);
    return static_cast<uint64_t>(greatest);
  });
}

// Calls `move(i)`, which returns a negative number on failure, for each i in [begin, end).
template <class Move>
Motion::Offender move_each(size_t begin, size_t end, const Move& move) {
  constexpr size_t kRun = 512;
  return vectorized([&, begin, end]() -> Motion::Offender {
    const Move local = move;  // So that its captures cannot be among what it writes.
    Motion::Offender offender;
    for (size_t first = begin; first < end; first += kRun) {
      const size_t count = std::min(kRun, end - first);
      std::array<int64_t, kRun> results;
#pragma omp simd
      for (size_t k = 0; k < count; ++k) results[k] = local(first + k);
      const auto last = results.begin() + count;
      if (std::accumulate(results.begin(), last, int64_t{0}, std::bit_or{}) < 0) {
        offender = first + (std::min_element(results.begin(), last) - results.begin());
      }
    }
    return offender;
  });
}

}  // namespace driftwell
