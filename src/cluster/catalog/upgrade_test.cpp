#include "cluster/catalog/upgrade.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace driftwell {
namespace {

pb::ClusterConfig with_replay(const std::string& replay) {
  pb::ClusterConfig config;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
      "retention { lease_ms: 0 } runs { share: 1 replay {" + replay + "} }", &config));
  return config;
}

void expect_upgrade(const pb::ClusterConfig& stored, const pb::ClusterConfig& expected) {
  EXPECT_EQ(upgrade_config(stored, {}).DebugString(), expected.DebugString());
  EXPECT_EQ(upgrade_config(expected, {}).DebugString(), expected.DebugString());
}

TEST(Upgrade, TokensThatSharedOneDateStillWaitForTheirReplay) {
  expect_upgrade(with_replay("legacy_seconds_of {key: 'bob' value: 9} legacy_seconds_of {key: 'ada' value: 60} "
                             "legacy_asked_ms: 5"),
                 with_replay("awaited_pins {owner: 'ada' asked_ms: 5 seconds: 60} "
                             "awaited_pins {owner: 'bob' asked_ms: 5 seconds: 9}"));
}

TEST(Upgrade, ListedPinsStayAndThePoolsOwnJoinsThem) {
  const std::string listed =
      "awaited_pins {owner: 'ada' through: 1 asked_ms: 5 seconds: 9} "
      "awaited_pins {owner: 'ada' through: 2 asked_ms: 7 seconds: 60}";
  expect_upgrade(with_replay("legacy_seconds_of {key: '' value: 30} legacy_seconds_of {key: 'ada' value: 60} "
                             "legacy_asked_ms_of {key: 'ada' value: 7} " +
                             listed),
                 with_replay("awaited_pins {seconds: 30} " + listed));
}

TEST(Upgrade, AStaleListGivesWayToTheMaps) {
  expect_upgrade(with_replay("legacy_seconds_of {key: 'ada' value: 60} legacy_asked_ms_of {key: 'ada' value: 7} "
                             "awaited_pins {owner: 'ada' asked_ms: 5 seconds: 9} awaited_pins {owner: 'gone'}"),
                 with_replay("awaited_pins {owner: 'ada' asked_ms: 7 seconds: 60}"));
}

TEST(Upgrade, DeletedFieldsGoAndThoseOfALaterReleaseStay) {
  pb::ClusterConfig expected;
  pb::ClusterConfig::GetReflection()->MutableUnknownFields(&expected)->AddVarint(99999, 1);
  pb::ClusterConfig stored = expected;
  pb::ClusterConfig::GetReflection()->MutableUnknownFields(&stored)->AddVarint(410, 1);
  expect_upgrade(stored, expected);
}

TEST(Upgrade, TheAlertAboutEtcdGoes) {
  pb::ClusterConfig expected;
  expected.add_alerts()->set_key("full disks");
  pb::ClusterConfig stored = expected;
  stored.add_alerts()->set_key("etcd");
  expect_upgrade(stored, expected);
}

TEST(Upgrade, AReplayThatHadThePoolBecomesASideRun) {
  pb::ClusterConfig config;
  pb::Run& replay = *config.add_runs();
  replay.set_id(2);
  replay.mutable_replay()->set_run(1);
  config = upgrade_config(config, {});
  EXPECT_GT(config.runs(0).share(), 0);
}

}  // namespace
}  // namespace driftwell
