// A floating-point sum that gives the same bits in any order and grouping (after Demmel and Nguyen, 2015). Each term
// is cut into pieces at fixed binary places, the pieces are summed as integers, and only the highest places are kept.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/bytes.h"

namespace driftwell {

// Each term counts to within 2^-84 of the largest.
class ReproducibleSum {
 public:
  static constexpr size_t kMaxTerms = 1 << 20;  // In one call of `of`.

  // The terms must be below 2^800 in size.
  static ReproducibleSum of(std::span<const double> terms);

  ReproducibleSum& operator+=(const ReproducibleSum& other);
  double value() const;
  bool operator==(const ReproducibleSum&) const = default;

  void encode(ByteWriter& out) const;
  static ReproducibleSum decode(ByteReader& in);  // Throws DataError.

 private:
  static constexpr int kPlaces = 3;

  int top_ = 0;                              // The place of sums_[0]. The others follow downward.
  std::array<__uint128_t, kPlaces> sums_{};  // Two's complement.
};

}  // namespace driftwell
