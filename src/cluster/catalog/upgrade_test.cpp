#include "cluster/catalog/upgrade.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "cluster/catalog/holds.h"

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

TEST(Upgrade, TurnsPinsNoticeAndOwedStepsIntoLeases) {
  pb::ClusterConfig config;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(R"(
      runs { id: 1 suspended_at: 101 }
      retention {
        lease_ms: 45000
        holds { reason: LEASE run: 1 first: 10 last: 10 owner: "ada" expires_ms: 9 }
        holds { reason: LEGACY_UNPINNED run: 1 first: 20 last: 20 expires_ms: 9 }
        holds { reason: LEGACY_UNPINNED run: 1 first: 25 last: 25 charged_to: "ada" expires_ms: 9 }
        holds { reason: RECENT run: 1 first: 90 last: 100 expires_ms: 9 }
        legacy_owed { reason: LEASE run: 1 first: 30 last: 30 charged_to: "ada" expires_ms: 9 }
        legacy_owed { reason: KEPT run: 1 first: 40 last: 48 stride: 4 expires_ms: 9 }
        legacy_owed { reason: RECENT run: 1 first: 80 last: 89 expires_ms: 9 }
      })",
                                                            &config));
  config = upgrade_config(upgrade_config(config, {}), {});
  for (uint64_t step = 1; step <= 100; ++step) {
    const bool was_held = step == 10 || step == 20 || step == 25 || step >= 90;
    const bool was_owed = step == 30 || step == 40 || step == 44 || step == 48 || step >= 80;
    EXPECT_EQ(is_held(config, 1, {step}), was_held) << step;
    EXPECT_EQ(is_leased(config.retention(), 1, {step}), was_held || was_owed) << step;
  }
  EXPECT_EQ(std::ranges::count(config.retention().holds(), Rank::pinned, rank_of), 2);
  EXPECT_EQ(oldest_recent_step(config, 1), Step{90});
}

}  // namespace
}  // namespace driftwell
