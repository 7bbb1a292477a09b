#include "query/holder/census.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace driftwell {
namespace {

class CensusTest : public testing::Test {
 protected:
  // The cloud lies about the middle of the grid, so that it has particles in all the root's children.
  CensusTest() {
    std::normal_distribution<double> offset(0, 1e6);
    for (uint32_t i = 0; i < 5000; ++i) {
      Particle particle{.id = i, .mass = 1.0 + i % 3};
      std::ranges::generate(particle.position, [&] { return static_cast<int64_t>(offset(random)); });
      particles.push_back(particle);
      if (i % 8 == 0) sample.push_back(particle);
      order.push_back(i);
    }
    census.set_mean_mass(2);
    census.set_tree(plan_census(sample, 6, 1));
  }

  Sums take(size_t slices) const {
    Sums sums;
    for (size_t slice = 0; slice < slices; ++slice) {
      CensusTaker taker(census);
      taker.take(0, particles, IndexSpan(order).subspan(slice * order.size() / slices, order.size() / slices));
      sums.add(taker.encode_sums());
    }
    return sums;
  }

  std::mt19937_64 random{1};
  Particles particles, sample;
  std::vector<uint32_t> order;
  pb::Census census;
};

TEST_F(CensusTest, HasTheSameBitsInAnyOrderAndSplit) {
  const Sums whole = take(1);
  std::ranges::shuffle(order, random);
  EXPECT_EQ(take(10).words, whole.words);
}

TEST_F(CensusTest, KeepsTheCountTheMassAndTheSpread) {
  const Grid grid{.position_origin = {}};
  const Vector middle{grid.position(0, 0), grid.position(1, 0), grid.position(2, 0)};
  double count = 0, mass = 0, spread = 0, expected_spread = 0;
  for (const Parcel& parcel : parcels_of(census, take(1), grid)) {
    count += parcel.count;
    mass += parcel.mass;
    spread += parcel.mass * (parcel.variance + squared_distance(parcel.centre, middle));
  }
  for (size_t i = 0; i < particles.size(); ++i) {
    expected_spread += particles.mass[i] * squared_distance(position_of(grid, particles, i), middle);
  }
  EXPECT_EQ(count, 5000);
  EXPECT_EQ(mass, std::accumulate(particles.mass.begin(), particles.mass.end(), 0.0));
  EXPECT_NEAR(spread / expected_spread, 1, 1e-3);
}

TEST_F(CensusTest, RefusesAMalformedTree) {
  for (const Bytes& tree : {Bytes(), Bytes(3, 1), Bytes(100, 1) + '\0'}) {
    census.set_tree(tree);
    EXPECT_THROW(CensusTaker{census}, DataError);
  }
}

}  // namespace
}  // namespace driftwell
