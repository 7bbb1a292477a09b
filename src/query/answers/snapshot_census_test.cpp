#include "query/answers/snapshot_census.h"

#include <gtest/gtest.h>

#include "cluster/catalog/snapshot_debts.h"

namespace driftwell {
namespace {

TEST(SnapshotCensus, AnUncountedSnapshotOfOneRunHidesNoLossOfADeletedOnes) {
  constexpr RunId kLiving = 7, kDeleted = 8;
  pb::ClusterConfig config;
  config.add_runs()->set_id(kLiving);
  (*config.mutable_notes())[kSnapshotCensusNote] = SnapshotCensus{.snapshots = {{kLiving, 5}, {kDeleted, 2}}}.note();
  const SnapshotCensus noted = SnapshotCensus::noted_in(config);

  SnapshotCensus all{.snapshots = {{kLiving, 6}, {0, 2}}}, fewer{.snapshots = {{kLiving, 6}, {0, 1}}};
  EXPECT_FALSE(all.add_those_missed(noted));
  EXPECT_TRUE(fewer.add_those_missed(noted));
  EXPECT_EQ(fewer, all);
}

}  // namespace
}  // namespace driftwell
