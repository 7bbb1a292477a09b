#include "gravity/software_fma.h"

#include <gtest/gtest.h>

#include <random>

namespace driftwell {
namespace {

// Products of short numbers often lie halfway between two floats, where a tiny addend decides.
TEST(SoftwareFma, RoundsOnceEvenWhereDoublesWouldRoundTwice) {
  std::mt19937 random(1);
  const auto draw = [&](int least_exponent) {
    const auto odd = static_cast<float>(std::uniform_int_distribution(-8191, 8191)(random) | 1);
    return std::ldexp(odd, std::uniform_int_distribution(least_exponent, 20)(random));
  };
  int rounded_twice = 0;
  for (int i = 0; i < 1'000'000; ++i) {
    const float a = draw(-90), b = draw(-90), c = draw(-160);
    ASSERT_EQ(std::bit_cast<uint32_t>(fma_in_software(a, b, c)), std::bit_cast<uint32_t>(std::fma(a, b, c)));
    if (static_cast<float>(static_cast<double>(a) * b + c) != std::fma(a, b, c)) ++rounded_twice;
  }
  EXPECT_GT(rounded_twice, 1000);
}

}  // namespace
}  // namespace driftwell
