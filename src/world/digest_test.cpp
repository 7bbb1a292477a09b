#include "world/digest.h"

#include <gtest/gtest.h>

#include <bit>

#include "world/random_particles.h"

namespace driftwell {
namespace {

TEST(Digest, IgnoresOrderAndSplit) {
  const Particles all = random_particles(30000, 1);
  std::array<Particles, 2> parts;
  for (size_t i = all.size(); i-- > 0;) parts[i % 3 == 0].push_back(all.get(i));
  EXPECT_EQ(tally(parts[0]) += tally(parts[1]), tally(all));
  EXPECT_EQ(bounds(parts[0]) += bounds(parts[1]), bounds(all));
  EXPECT_EQ(bounds(Particles{}), GridBox{});
}

TEST(Digest, IsTheSameForParticlesOneByOne) {
  const Particles all = random_particles(1003, 4);
  Tally sum;
  for (size_t i = 0; i < all.size(); ++i) sum += tally(all, i, i + 1);
  EXPECT_EQ(sum, tally(all));
}

TEST(Digest, OneBitOfMotionFlipsHalfOfItsBitsAndLeavesTheIdentity) {
  const Particles original = random_particles(1, 2);
  const Tally before = tally(original);
  for (int column = 0; column < 6; ++column) {
    for (int bit = 0; bit < 64; ++bit) {
      Particles changed = original;
      (column < 3 ? changed.position : changed.velocity)[column % 3][0] ^= int64_t{1} << bit;
      const Tally after = tally(changed);
      EXPECT_NEAR(std::popcount(before.state.low ^ after.state.low), 32, 18);
      EXPECT_NEAR(std::popcount(before.state.high ^ after.state.high), 32, 18);
      EXPECT_EQ(after.identity, before.identity);
    }
  }
}

TEST(Digest, SeesAFieldSwappedBetweenTwoParticles) {
  Particles particles = random_particles(2, 3);
  particles.type = {1, 2};
  particles.mass = {1, 2};
  const Tally before = tally(particles);
  Particles::for_columns(
      [&](auto& column) {
        std::swap(column[0], column[1]);
        EXPECT_NE(tally(particles).state, before.state);
        std::swap(column[0], column[1]);
      },
      particles);
  std::swap(particles.type[0], particles.type[1]);
  EXPECT_NE(tally(particles).identity, before.identity);
}

}  // namespace
}  // namespace driftwell
