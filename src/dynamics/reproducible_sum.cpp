#include "dynamics/reproducible_sum.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "world/vectorized.h"

namespace driftwell {
namespace {

constexpr int kPlaceBits = 42;         // Leaves 21 bits of an int64 for the number of terms.
constexpr int kLowestExponent = -840;  // Of the unit of place 0.
constexpr int kHighestPlace = 40;
constexpr int kMantissaBits = 52, kExponentBias = 1023;

constexpr int unit_exponent(int place) { return kLowestExponent + place * kPlaceBits; }

// Adding this to a term rounds it to a multiple of the place's unit, and leaves that multiple in the low bits.
double rounder(int place) {
  const uint64_t exponent = unit_exponent(place) + kMantissaBits + kExponentBias;
  return std::bit_cast<double>(exponent << kMantissaBits | 1ULL << (kMantissaBits - 1));
}

// The lowest place above which every term rounds to nothing.
int top_place(std::span<const double> terms) {
  int32_t largest = 0;  // Of the high halves, since AVX2 has no instruction for the greater of 64 bits.
  for (const double term : terms)
    largest = std::max(largest, static_cast<int32_t>(std::bit_cast<uint64_t>(term) >> 32) & INT32_MAX);
  const int exponent = (largest >> (kMantissaBits - 32)) - kExponentBias;
  return std::clamp((exponent + 1 - kLowestExponent) / kPlaceBits, 0, kHighestPlace);
}

}  // namespace

ReproducibleSum ReproducibleSum::of(std::span<const double> terms) {
  DW_CHECK(terms.size() <= kMaxTerms);
  return vectorized([terms] {
    ReproducibleSum sum;
    sum.top_ = top_place(terms);
    std::array<double, kPlaces> rounders;
    for (int k = 0; k < kPlaces; ++k) rounders[k] = rounder(sum.top_ - k);
    std::array<uint64_t, kPlaces> pieces{};
    for (double rest : terms) {
      for (int k = 0; k < kPlaces; ++k) {
        const double rounded = rest + rounders[k];
        pieces[k] += std::bit_cast<uint64_t>(rounded);
        rest -= rounded - rounders[k];
      }
    }
    for (int k = 0; k < kPlaces; ++k) {
      sum.sums_[k] = static_cast<int64_t>(pieces[k] - terms.size() * std::bit_cast<uint64_t>(rounders[k]));
    }
    return sum;
  });
}

ReproducibleSum& ReproducibleSum::operator+=(const ReproducibleSum& other) {
  ReproducibleSum lower = other;
  if (lower.top_ > top_) std::swap(*this, lower);
  for (int k = top_ - lower.top_, from = 0; k < kPlaces; ++k, ++from) sums_[k] += lower.sums_[from];
  return *this;
}

double ReproducibleSum::value() const {
  double total = 0;
  for (int k = 0; k < kPlaces; ++k) {
    total += std::ldexp(static_cast<double>(static_cast<__int128_t>(sums_[k])), unit_exponent(top_ - k));
  }
  return total;
}

void ReproducibleSum::encode(ByteWriter& out) const {
  out.put<uint8_t>(top_);
  out.put(sums_);
}

ReproducibleSum ReproducibleSum::decode(ByteReader& in) {
  ReproducibleSum sum;
  sum.top_ = in.get<uint8_t>();
  sum.sums_ = in.get<decltype(sums_)>();
  if (sum.top_ > kHighestPlace) throw DataError("a sum is out of range");
  return sum;
}

}  // namespace driftwell
