#include "cluster/catalog/physics_support.h"

#include <gtest/gtest.h>

#include "gravity/force_pass.h"

namespace driftwell {
namespace {

pb::NodeStatus server_with(std::initializer_list<uint32_t> versions) {
  pb::NodeStatus node_status;
  node_status.mutable_server()->set_name("a");
  for (const uint32_t version : versions)
    (*node_status.mutable_known_answers())[version] =
        known_answers().contains(version) ? known_answers().at(version) : 1;
  return node_status;
}

pb::ClusterConfig pool_with_runs_of(std::initializer_list<uint32_t> versions) {
  pb::ClusterConfig config;
  for (const uint32_t version : versions) config.add_runs()->mutable_physics()->set_version(version);
  return config;
}

TEST(PhysicsSupport, AServerNeedsTheVersionOfEveryRunAndNoOther) {
  EXPECT_EQ(physics_mismatch(pool_with_runs_of({4}), server_with({4})), "");
  EXPECT_EQ(physics_mismatch(pool_with_runs_of({4, 5}), server_with({4, 5, 99})), "");
  EXPECT_NE(physics_mismatch(pool_with_runs_of({4, 5}), server_with({4})), "");
  EXPECT_NE(physics_mismatch(pool_with_runs_of({4, 5}), server_with({5})), "");
  EXPECT_NE(physics_mismatch(pool_with_runs_of({99}), server_with({4, 5})), "");
}

TEST(PhysicsSupport, AWrongAnswerForAnyVersionKeepsAServerOut) {
  for (const uint32_t version : {4, 5}) {
    pb::NodeStatus node_status = server_with({4, 5});
    node_status.mutable_known_answers()->at(version) ^= 1;
    EXPECT_NE(physics_mismatch(pool_with_runs_of({5}), node_status), "");
  }
}

TEST(PhysicsSupport, ANewRunNeedsAVersionThatEveryServerHas) {
  const Participants participants{{1, server_with({4, 5})}, {2, server_with({4})}};
  EXPECT_EQ(lack_of_physics(participants, pool_with_runs_of({4}).runs(0)), "");
  EXPECT_NE(lack_of_physics(participants, pool_with_runs_of({5}).runs(0)), "");
}

// The leader and the server agree with each other here, as after an upgrade of the whole pool.
TEST(PhysicsSupport, ARunNeedsTheAnswerThatItHasRecorded) {
  const pb::NodeStatus server = server_with({kPhysicsVersion});
  for (const uint64_t difference : {0, 1}) {
    pb::ClusterConfig config = pool_with_runs_of({kPhysicsVersion});
    record_known_answer(*config.mutable_runs(0), known_answer(kPhysicsVersion) ^ difference);
    EXPECT_EQ(physics_mismatch(config, server).starts_with(kOtherPhysics), difference != 0);
    EXPECT_EQ(lack_of_physics({{1, server}}, config.runs(0)).empty(), difference == 0);
  }
}

TEST(PhysicsSupport, ARunOfAnOlderReleaseNeedsTheAnswerOfThatRelease) {
  for (uint32_t version = kOldestPhysicsVersion; version <= 12; ++version) {
    const pb::Run run = pool_with_runs_of({version}).runs(0);
    pb::NodeStatus server = server_with({version});
    EXPECT_EQ(lack_of_physics({{1, server}}, run), "");
    server.mutable_known_answers()->at(version) ^= 1;
    EXPECT_NE(lack_of_physics({{1, server}}, run), "");
  }
}

}  // namespace
}  // namespace driftwell
