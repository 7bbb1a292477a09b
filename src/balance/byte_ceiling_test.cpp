#include <gtest/gtest.h>

#include "support/pool_model.h"

namespace driftwell::balance {
namespace {

ModelStep settled_step(size_t fast_servers, double speed) {
  PoolModel pool({.servers = 40, .labs = 5});
  for (size_t i = 1; i <= fast_servers; ++i) pool.servers()[i].speed = pool.servers()[i].unthrottled_speed = speed;
  for (int step = 0; step < 60; ++step) pool.step();
  return pool.step();
}

TEST(ByteCeiling, KeepsAFewFastServersNearTheMeanCount) { EXPECT_LT(settled_step(2, 2.5).most_owned, 1.5); }

TEST(ByteCeiling, LetsManyFastServersUseTheirSpeed) { EXPECT_GT(settled_step(8, 4).most_owned, 2.3); }

}  // namespace
}  // namespace driftwell::balance
