#include "run/reach.h"

#include <gmock/gmock.h>

#include <set>

#include "world/random_particles.h"

namespace driftwell {
namespace {

Cuts cuts_at(const Particles& particles) {
  std::set<Key> starts{Key{}};
  for (size_t i = 0; i < particles.size(); ++i) starts.insert(key_of(particles.get(i).position, 0));
  return Cuts({starts.begin(), starts.end()});
}

// The boxes are so small that every place in them can be tried.
TEST(Reach, FindsExactlyTheRangesOfThePlacesInTheBoxes) {
  constexpr int kCloudBits = 5;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Cuts cuts = cuts_at(random_particles(200, seed, kCloudBits));
    const Particles centres = random_particles(3, seed + 100, kCloudBits);
    std::vector<GridBox> boxes;
    std::set<uint32_t> expected;
    for (size_t i = 0; i < centres.size(); ++i) {
      const GridBox box = widened({centres.get(i).position, centres.get(i).position}, {4, 0, 7});
      boxes.push_back(box);
      for (int64_t x = box.low[0]; x <= box.high[0]; ++x) {
        for (int64_t z = box.low[2]; z <= box.high[2]; ++z) {
          expected.insert(cuts.range_of(key_of({x, box.low[1], z}, 1)));
        }
      }
    }
    EXPECT_THAT(ranges_touching(cuts, boxes), testing::ElementsAreArray(expected));
  }
}

TEST(Reach, StopsAtTheEdgeOfTheGrid) {
  const Cuts cuts = cuts_at(random_particles(10, 1));
  const GridBox everything = widened({{0, 0, 0}, {0, 0, 0}}, {1e30, 1e30, INFINITY});
  EXPECT_EQ(everything, (GridBox{{INT64_MIN, INT64_MIN, INT64_MIN}, {INT64_MAX, INT64_MAX, INT64_MAX}}));
  EXPECT_EQ(ranges_touching(cuts, {&everything, 1}).size(), cuts.starts().size());
  EXPECT_TRUE(ranges_touching(cuts, {}).empty());
}

}  // namespace
}  // namespace driftwell
