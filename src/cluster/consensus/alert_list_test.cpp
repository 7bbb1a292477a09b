#include "cluster/consensus/alert_list.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

TEST(AlertList, AFloodOfOneKindEvictsNeitherAnotherNorItself) {
  pb::ClusterConfig config;
  config.add_alerts()->set_key("full disks");
  for (int run = 0; run < 255; ++run) config.add_alerts()->set_key("unreadable " + std::to_string(run));
  EXPECT_EQ(alert_to_evict(config, "unreadable 300"), std::nullopt);
  EXPECT_EQ(alert_to_evict(config, "failed 7"), 1);
}

}  // namespace
}  // namespace driftwell
