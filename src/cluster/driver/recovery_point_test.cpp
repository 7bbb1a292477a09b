#include "cluster/driver/recovery_point.h"

#include <gmock/gmock.h>

namespace driftwell {
namespace {

TEST(RecoveryPoint, WaitsForASecondMachineAndNamesWhoCouldBeOne) {
  pb::ClusterConfig config;
  config.add_runs()->set_id(1);
  Participants present;
  for (const char* name : {"a", "b", "away"}) config.add_members()->mutable_server()->set_name(name);
  for (const char* name : {"a", "b"}) present[server_id(name)].mutable_server()->set_machine("shared");

  const RecoveryPoint point = choose_recovery_point(config, config.runs(0), {}, present, {}, {}, {}, {});
  EXPECT_FALSE(point.steps);
  EXPECT_THAT(point.blocked_reason.why, testing::HasSubstr("two machines"));
  EXPECT_THAT(point.blocked_reason.servers, testing::ElementsAre("away"));
}

}  // namespace
}  // namespace driftwell
