#include "dynamics/density_peaks.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace driftwell {
namespace {

void add_cloud(std::vector<Parcel>& parcels, std::mt19937_64& random, size_t count, double x, double width) {
  std::normal_distribution<double> offset(0, width);
  for (size_t i = 0; i < count; ++i) {
    const Vector centre{x + offset(random), offset(random), offset(random)};
    parcels.push_back({.centre = centre, .mass = 1, .squared_masses = 1, .count = 1});
  }
}

TEST(Neighbours, AreThoseOfAFullSortEvenWhereDistancesTie) {
  std::mt19937_64 random(1);
  for (const size_t count : {1, 2, 10, 700}) {
    std::vector<Vector> points(count);
    for (Vector& point : points) std::ranges::generate(point, [&] { return static_cast<double>(random() % 7); });
    const Neighbours neighbours(points, 16);
    for (uint32_t i = 0; i < count; ++i) {
      std::vector<uint32_t> expected(count);
      std::iota(expected.begin(), expected.end(), 0);
      std::erase(expected, i);
      std::ranges::stable_sort(expected, {}, [&](uint32_t k) { return squared_distance(points[i], points[k]); });
      expected.resize(std::min<size_t>(16, count - 1));
      ASSERT_TRUE(std::ranges::equal(neighbours.of(i), expected)) << i << " of " << count;
    }
  }
}

TEST(DensityPeaks, SmallClumpsAreSignificantAndNoiseIsNot) {
  std::mt19937_64 random(2);
  std::vector<Parcel> parcels;
  add_cloud(parcels, random, 20'000, 0, 1);
  add_cloud(parcels, random, 100, 2, 0.05);
  add_cloud(parcels, random, 100, 500, 1);
  std::vector<DensityPeak> peaks = find_density_peaks(parcels, 1e-3);
  std::erase_if(peaks, [](const DensityPeak& peak) { return !peak.is_significant(); });
  ASSERT_EQ(peaks.size(), 3);
  EXPECT_NEAR(peaks[0].centre[0], 2, 0.05);
  EXPECT_NEAR(peaks[1].centre[0], 0, 1);
  EXPECT_NEAR(peaks[2].centre[0], 500, 1);
}

TEST(DensityPeaks, MasslessParticlesMakeNone) {
  EXPECT_TRUE(find_density_peaks({}, 1).empty());
  EXPECT_TRUE(find_density_peaks({Parcel{.count = 1}}, 1).empty());
}

}  // namespace
}  // namespace driftwell
