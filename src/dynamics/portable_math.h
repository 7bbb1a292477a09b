// Elementary functions made of IEEE additions, multiplications and divisions alone. Those of libm differ between
// versions and CPUs, and a built-in model must give the same bits on every server. Good to about 1e-14.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numbers>

namespace driftwell::portable {

// The coefficients start with that of x^0.
template <size_t kTerms>
constexpr double polynomial(const std::array<double, kTerms>& coefficients, double x) {
  double sum = coefficients[kTerms - 1];
#pragma GCC unroll 16
  for (size_t i = 2; i <= kTerms; ++i) sum = sum * x + coefficients[kTerms - i];
  return sum;
}

namespace detail {

// 1 / first!, 1 / (first + stride)!, and so on.
template <size_t kTerms>
constexpr std::array<double, kTerms> inverse_factorials(size_t first, size_t stride) {
  std::array<double, kTerms> terms{};
  for (size_t i = 0; i < kTerms; ++i) {
    double factorial = 1;
    for (size_t factor = 2; factor <= first + i * stride; ++factor) factorial *= static_cast<double>(factor);
    terms[i] = 1 / factorial;
  }
  return terms;
}

constexpr int kMantissaBits = 52;
constexpr int64_t kExponentBias = 1023;

inline int64_t nearest(double x) { return static_cast<int64_t>(x + std::copysign(0.5, x)); }

}  // namespace detail

// For a positive, normal x.
inline double log(double x) {
  // x = 2^exponent * mantissa, with the mantissa between sqrt(1/2) and sqrt(2).
  // Then log m = 2 atanh((m - 1) / (m + 1)).
  const auto bits = std::bit_cast<int64_t>(x);
  const int64_t exponent = (bits - std::bit_cast<int64_t>(std::numbers::sqrt2 / 2)) >> detail::kMantissaBits;
  const auto mantissa = std::bit_cast<double>(bits - exponent * (int64_t{1} << detail::kMantissaBits));
  const double s = (mantissa - 1) / (mantissa + 1);
  constexpr std::array kSeries{2., 2. / 3, 2. / 5, 2. / 7, 2. / 9, 2. / 11, 2. / 13, 2. / 15, 2. / 17};
  return static_cast<double>(exponent) * std::numbers::ln2 + s * polynomial(kSeries, s * s);
}

// For |x| < 700.
inline double exp(double x) {
  const int64_t twos = detail::nearest(x / std::numbers::ln2);
  constexpr auto kSeries = detail::inverse_factorials<13>(0, 1);
  const auto scale = std::bit_cast<double>((twos + detail::kExponentBias) << detail::kMantissaBits);
  return scale * polynomial(kSeries, x - static_cast<double>(twos) * std::numbers::ln2);
}

inline double cbrt(double x) { return exp(log(x) / 3); }

// The angle of the point (x, y), from -pi to pi. It is 0 at the origin.
inline double atan2(double y, double x) {
  using std::numbers::pi;
  const double a = std::abs(x), b = std::abs(y), larger = std::max(a, b);
  double tangent = larger > 0 ? std::min(a, b) / larger : 0;
  // Halving the angle twice leaves a tangent below 0.2, for which a short series is enough.
  tangent /= 1 + std::sqrt(1 + tangent * tangent);
  tangent /= 1 + std::sqrt(1 + tangent * tangent);
  constexpr std::array kSeries{1., 1. / 3, 1. / 5, 1. / 7, 1. / 9, 1. / 11, 1. / 13, 1. / 15, 1. / 17, 1. / 19};
  const double in_octant = 4 * tangent * polynomial(kSeries, -tangent * tangent);
  const double in_quadrant = b > a ? pi / 2 - in_octant : in_octant;
  return std::copysign(x < 0 ? pi - in_quadrant : in_quadrant, y);
}

struct Direction {
  double cos;
  double sin;
};

// Of an angle in whole turns.
inline Direction direction(double turns) {
  const int64_t quarters = detail::nearest(4 * turns);
  const double angle = (4 * turns - static_cast<double>(quarters)) * (std::numbers::pi / 2);
  constexpr auto kCosine = detail::inverse_factorials<8>(0, 2);
  constexpr auto kSine = detail::inverse_factorials<8>(1, 2);
  const double cos = polynomial(kCosine, -angle * angle);
  const double sin = angle * polynomial(kSine, -angle * angle);
  const std::array cycle{cos, sin, -cos, -sin};
  return {cycle[-quarters & 3], cycle[(1 - quarters) & 3]};
}

}  // namespace driftwell::portable
