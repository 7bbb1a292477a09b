#include "world/curve.h"

#include <gtest/gtest.h>

#include <set>

#include "world/random_particles.h"

namespace driftwell {
namespace {

TEST(Curve, NeighboursOnTheCurveAreNeighboursInSpace) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 20000; ++trial) {
    // Trailing ones make the next index cross the border of a large cell.
    Key key{{random(), random(), random(), 0}};
    for (size_t bit = 0, ones = random() % 180; bit < ones; ++bit) key.words[2 - bit / 64] |= 1ULL << bit % 64;
    Key next = key;
    for (int word = 2; word >= 0 && ++next.words[word] == 0;) --word;
    const GridVector a = position_of(key), b = position_of(next);
    ASSERT_EQ(key_of(a, 0), key);
    ASSERT_EQ(std::abs(a[0] - b[0]) + std::abs(a[1] - b[1]) + std::abs(a[2] - b[2]), 1);
  }
}

TEST(Cuts, MustRiseFromZero) {
  EXPECT_THROW(Cuts({}), DataError);
  EXPECT_THROW(Cuts({Key{{1}}}), DataError);
  EXPECT_THROW(Cuts({Key{}, Key{{1}}, Key{{1}}}), DataError);
}

void expect_strays_agree_with_keys(const Particles& particles, size_t ranges) {
  std::vector<Key> keys;
  for (size_t i = 0; i < particles.size(); ++i) keys.push_back(key_of(particles.get(i).position, particles.id[i]));
  std::set<Key> starts{Key{}};
  for (size_t i = 1; i < ranges; ++i) starts.insert(keys[i * 7919 % keys.size()]);
  const Cuts cuts({starts.begin(), starts.end()});
  for (const size_t home : {size_t{0}, starts.size() / 2, starts.size() - 1, SIZE_MAX}) {
    std::vector<std::pair<size_t, size_t>> expected, found;
    for (size_t i = 0; i < keys.size(); ++i) {
      if (cuts.range_of(keys[i]) != home) expected.emplace_back(i, cuts.range_of(keys[i]));
    }
    for (const Cuts::Stray stray : cuts.strays(particles, home)) found.emplace_back(stray.index, stray.range);
    ASSERT_EQ(found, expected);
  }
}

TEST(Cuts, StraysAgreeWithKeys) {
  for (const size_t count : {10, 300, 30000}) {
    for (const int bits : {0, 3, 30, 62}) {
      for (const size_t ranges : {1, 2, 9, 3000}) {
        expect_strays_agree_with_keys(random_particles(count, count + bits, bits), ranges);
      }
    }
  }
}

TEST(Cuts, StraysAgreeWithKeysForCuspsOutliersAndCoincidentParticles) {
  Particles particles;
  for (const int bits : {0, 10, 20, 40, 60}) particles.append(random_particles(3000, bits, bits));
  for (uint64_t i = 0; i < 1000; ++i) particles.push_back({.position = {INT64_MAX, INT64_MIN, INT64_MAX}});
  for (size_t i = 0; i < particles.size(); ++i) particles.id[i] = i;
  expect_strays_agree_with_keys(particles, 40);
}

TEST(Grid, MapsTheWholeRange) {
  const Grid grid{.position_origin = {1, 0, 0}, .position_unit = 0.5};
  EXPECT_EQ(grid.position(0, Grid::kPositionCentre - 4), -1);
  EXPECT_DOUBLE_EQ(grid.position(1, INT64_MIN), -0.5 * (0x1p63 + static_cast<double>(Grid::kPositionCentre)));
}

}  // namespace
}  // namespace driftwell
