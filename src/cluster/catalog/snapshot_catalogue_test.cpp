#include "cluster/catalog/snapshot_catalogue.h"

#include <gtest/gtest.h>

#include <random>

namespace driftwell {
namespace {

pb::ClusterConfig config_with(const std::string& note) {
  pb::ClusterConfig config;
  (*config.mutable_notes())[kSnapshotCatalogueNote] = note;
  return config;
}

TEST(SnapshotCatalogue, AnyRecordsAreReadBackAndSummedUp) {
  std::mt19937_64 random(1);
  SnapshotCatalogue catalogue{.obstacles = {{2, "no room"}},
                              .count = {9, 8, 7},
                              .is_complete = false,
                              .silent_since_ms = {{5, 6}},
                              .marks = {{3, 4}}};
  for (int i = 0; i < 3000; ++i) {
    SnapshotRecord& record = catalogue.runs[1 + random() % 3][{random() % 2000}];
    record = {static_cast<SnapshotFate>(random() % 7)};
    if (random() % 10 == 0) record.gone_files = {0, static_cast<uint32_t>(random() % 3)};
  }
  const pb::ClusterConfig config = config_with(catalogue.note());
  EXPECT_EQ(SnapshotCatalogue::noted_in(config), catalogue);

  const SnapshotSummary summary = SnapshotSummary::noted_in(config);
  const auto is_away = [](const auto& entry) { return entry.second.fate == SnapshotFate::away; };
  const SnapshotSummary::Some away = summary.unreadable.at(1).at(SnapshotFate::away);
  EXPECT_EQ(away.count, static_cast<uint64_t>(std::ranges::count_if(catalogue.runs[1], is_away)));
  EXPECT_EQ(away.first, std::ranges::find_if(catalogue.runs[1], is_away)->first);
  EXPECT_EQ(summary.unreadable.at(1).size(), 4U);
  EXPECT_TRUE(summary.is_mending(1) && !summary.is_mending(2));
}

TEST(SnapshotCatalogue, ALongScheduleTakesLittleRoomEvenIfEveryOtherIsTakenAway) {
  SnapshotCatalogue catalogue;
  for (uint64_t i = 0; i < 100'000; ++i)
    catalogue.runs[1][{5 * i}] = {i % 2 == 0 ? SnapshotFate::whole : SnapshotFate::taken_away};
  EXPECT_LT(catalogue.note().size(), 100U);
}

TEST(SnapshotCatalogue, AForgedCountIsNotExpanded) {
  EXPECT_TRUE(SnapshotCatalogue::noted_in(config_with("0 0 0 1\n-\nwhole 1 0 1 999999999999\n")).runs.empty());
}

}  // namespace
}  // namespace driftwell
