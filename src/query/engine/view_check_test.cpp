#include <gtest/gtest.h>

#include "query/engine/test_engines.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr size_t kParticles = 1000;

TEST(ViewCheck, NeedsAMajorityAndNoLeader) {
  for (const size_t servers : {5, 100}) {
    TestEngines pool(servers, kParticles);
    pool.cut_off({0, servers - 1});
    const Instant asked = pool.now() + query_params::kLeaderIsHeardWithin;
    EXPECT_EQ(pool.check_view(1), Currency::steps);
    EXPECT_LT(pool.now() - asked, 200ms);
  }
  TestEngines pool(5, kParticles);
  pool.cut_off({0, 3, 4});
  EXPECT_EQ(pool.check_view(1), Currency::unknown);
}

// A leader that has since died may have confirmed it to a client.
TEST(ViewCheck, NoticesADoubtThatAMajorityHasLoggedButNobodyShows) {
  TestEngines pool(5, kParticles);
  pb::ClusterConfig doubting = *pool.config;
  doubting.mutable_runs(0)->mutable_doubt()->set_last_step(1);
  pool.log(0, 2, doubting);
  EXPECT_EQ(pool.check_view(4), Currency::steps);
  pool.log(2, 3, doubting);
  EXPECT_EQ(pool.check_view(4), Currency::unknown);
}

TEST(ViewCheck, IgnoresWhatEveryEpochAndPinChanges) {
  TestEngines pool(5, kParticles);
  pb::ClusterConfig next = *pool.config;
  next.set_epoch(next.epoch() + 1);
  next.mutable_retention()->add_holds();
  next.mutable_members(1)->set_taken_in_epoch(next.epoch());
  pool.log(0, 5, next);
  EXPECT_EQ(pool.check_view(4), Currency::steps);
}

TEST(ViewCheck, AServerThatLacksAStepIsSureOnlyOfTheCatalog) {
  TestEngines pool(5, kParticles);
  pool.step();
  EXPECT_EQ(pool.check_view(4), Currency::catalog);
  pool.show(0, 4);
  EXPECT_EQ(pool.check_view(4), Currency::catalog);
  EXPECT_EQ(pool.check_view(3), Currency::steps);
}

TEST(ViewCheck, AServerThatHasNotCaughtUpHasNoVote) {
  TestEngines pool(5, kParticles);
  for (size_t server = 0; server < 3; ++server) {
    pool.hosts[server].engine.update(std::make_shared<PoolView>(PoolView{.self = pool.id(server),
                                                                         .config = pool.config,
                                                                         .logged_config = pool.config,
                                                                         .plan = std::make_shared<Plan>()}));
  }
  EXPECT_EQ(pool.check_view(4), Currency::unknown);
}

}  // namespace
}  // namespace driftwell
