#include "cluster/driver/reservations.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

pb::ClusterConfig with_a_suite_of(RunId runs) {
  pb::ClusterConfig config;
  for (RunId id = 1; id <= runs; ++id) {
    pb::Run& run = *config.add_runs();
    run.set_id(id);
    run.set_share(1);
    run.set_submitter("ada");
  }
  return config;
}

size_t part_among(RunId runs, size_t able, size_t present = 0) {
  const pb::ClusterConfig config = with_a_suite_of(runs);
  return part_of_servers(config, config.runs(0), able, present);
}

TEST(ReservationsTest, TheRunsOfASuiteDivideTheServers) {
  EXPECT_EQ(part_among(1, 24), 24U);
  EXPECT_EQ(part_among(12, 24), 2U);
  EXPECT_EQ(part_among(12, 4), 1U);
}

TEST(ReservationsTest, ARunUnderWayChangesItsPartOnlyByAFactorOfTwo) {
  EXPECT_EQ(part_among(5, 24, 4), 4U);
  EXPECT_EQ(part_among(3, 24, 4), 8U);
  EXPECT_EQ(part_among(12, 24, 4), 2U);
}

}  // namespace
}  // namespace driftwell
