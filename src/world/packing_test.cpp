#include <gtest/gtest.h>

#include "world/random_particles.h"

namespace driftwell {
namespace {

TEST(Packing, KeepsEveryBitAtAnySizeAndWidth) {
  for (const size_t count : {0, 1, 2, 511, 512, 513, 8192, 20000}) {
    for (const int bits : {0, 7, 30, 55, 56, 62}) {
      const Particles particles = random_particles(count, count + bits, bits, bits + 1);
      EXPECT_EQ(unpack(pack(particles)), particles) << count << " " << bits;
    }
  }
}

TEST(Packing, KeepsExtremesAndDistinctMasses) {
  Particles particles = random_particles(1000, 1);
  for (size_t i = 0; i < particles.size(); ++i) particles.mass[i] = 1e-300 * static_cast<double>(i * i);
  particles.push_back({UINT64_MAX, 5, 1e300, {INT64_MIN, INT64_MAX, 0}, {INT64_MAX, INT64_MIN, -1}});
  EXPECT_EQ(unpack(pack(particles)), particles);
}

TEST(Packing, SpendsBitsOnlyOnWhatVaries) {
  Particles particles = random_particles(10000, 2, 31, 31);
  for (int64_t& x : particles.position[0]) x &= ~int64_t{0xffff};
  EXPECT_LT(pack(particles).size(), particles.size() * 24.1);
}

TEST(Packing, RefusesTruncationAndSurvivesDamage) {
  const Bytes bytes = pack(random_particles(300, 3));
  for (size_t at = 0; at < bytes.size(); ++at) {
    EXPECT_THROW(unpack(ByteView(bytes).substr(0, at)), DataError);
    Bytes damaged = bytes;
    damaged[at] = static_cast<char>(~damaged[at]);
    try {
      EXPECT_EQ(unpack(damaged).size(), 300);
    } catch (const DataError&) {
    }
  }
}

}  // namespace
}  // namespace driftwell
