#include "query/groups/labels.h"

#include <gtest/gtest.h>

#include "dynamics/galaxy_ids.h"

namespace driftwell {
namespace {

TEST(Labels, NamedRangesAreCutOutOfTheGalaxies) {
  const uint64_t second = galaxy_id_base(2);
  const std::vector<IdRange> named{{0, 5}, {second - 1, second + 9}, {second + 100, UINT64_MAX}};
  const Labels labels(named, std::vector<uint64_t>{1, 2});
  EXPECT_EQ(labels.size(), 5);
  for (size_t label = 0; label < named.size(); ++label) EXPECT_EQ(labels.ranges_of(label), std::vector{named[label]});
  EXPECT_EQ(labels.ranges_of(3), (std::vector<IdRange>{{6, second - 2}}));
  EXPECT_EQ(labels.ranges_of(4), (std::vector<IdRange>{{second + 10, second + 99}}));
  EXPECT_EQ(labels.of(UINT64_MAX), 2);
  EXPECT_EQ(labels.of(6), 3);
}

TEST(Labels, HighBitsThatAreAHashOrAPlaceNameNoGalaxies) {
  EXPECT_EQ(galaxies_among(std::vector{galaxy_id_base(3) + 1, uint64_t{7}}), (std::vector<uint64_t>{0, 3}));
  EXPECT_TRUE(galaxies_among(std::vector{galaxy_id_base(1) + 1, galaxy_id_base(2) - 1000}).empty());
  EXPECT_TRUE(galaxies_among(std::vector{galaxy_id_base(1) + 1, galaxy_id_base(99'999) + 1}).empty());
}

TEST(Labels, WhatARunHasRecordedCountsAndNotTheBits) {
  EXPECT_EQ(galaxies_among(std::vector{galaxy_id_base(1) + 1, galaxy_id_base(3) - 1}, 2),
            (std::vector<uint64_t>{1, 2}));
  EXPECT_TRUE(galaxies_among(std::vector{galaxy_id_base(1) + 1, galaxy_id_base(2) + 2}, 0).empty());
}

}  // namespace
}  // namespace driftwell
