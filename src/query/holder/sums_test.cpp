#include "query/holder/sums.h"

#include <gtest/gtest.h>

#include <random>

namespace driftwell {
namespace {

constexpr uint64_t kParticleMass = 576'460'752'303;

TEST(Sums, AnyWordsSurviveTheirEncoding) {
  std::mt19937_64 random(3);
  Sums sums;
  while (sums.words.size() < 200'000) {
    const uint64_t unit = random() >> random() % 64, most = 1 + (random() >> (40 + random() % 24));
    for (uint64_t left = random() % 40; left > 0; --left) sums.words.push_back(unit * (random() % most));
    sums.words.resize(sums.words.size() + random() % 20);
  }
  Sums decoded;
  decoded.add(sums.encode());
  EXPECT_EQ(decoded.words, sums.words);
}

TEST(Sums, APixelOfAFewEqualParticlesTakesAByte) {
  std::mt19937_64 random(4);
  Sums sums;
  while (sums.words.size() < 10'000) sums.words.push_back(kParticleMass * (1 + random() % 5));
  EXPECT_LT(sums.encode().size(), 11'000U);
}

TEST(Sums, DamagedBytesGiveAnErrorOrSomeSums) {
  Sums sums{.words = {0, 1, 300, kParticleMass, 0, UINT64_MAX}};
  const Bytes good = sums.encode();
  for (size_t place = 0; place < good.size(); ++place) {
    Bytes bad = good;
    bad[place] = '\xff';
    try {
      Sums().add(bad);
    } catch (const DataError&) {
      continue;
    }
  }
  EXPECT_THROW(sums.add(ByteView(good).substr(0, good.size() - 1)), DataError);
}

}  // namespace
}  // namespace driftwell
