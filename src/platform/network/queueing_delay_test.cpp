#include "platform/network/queueing_delay.h"

#include <gtest/gtest.h>

#include <vector>

namespace driftwell {
namespace {

LinkQueue full(std::string_view lab) { return {.lab = lab, .is_in_use = true, .is_full = true}; }
LinkQueue sound(std::string_view lab) { return {.lab = lab, .is_in_use = true}; }
LinkQueue idle(std::string_view lab) { return {.lab = lab}; }

bool is_congested(const std::vector<LinkQueue>& links) { return is_own_end_congested(links, "own"); }

TEST(QueueingDelay, QueuesOnMostLinksInUseAreAtTheOwnEnd) {
  EXPECT_TRUE(is_congested({full("a"), full("b"), sound("c"), idle("d"), idle("d")}));
  EXPECT_TRUE(is_congested({full("own"), full("own"), idle("a")}));
  EXPECT_FALSE(is_congested({full("a"), full("b"), sound("c"), sound("d")}));
  EXPECT_FALSE(is_congested({full("a")}));
}

TEST(QueueingDelay, QueuesTowardOneLabAreAtItsEndIfTheWayToAnotherIsFree) {
  EXPECT_FALSE(is_congested({full("a"), full("a"), sound("b")}));
  EXPECT_FALSE(is_congested({full("a"), full("a"), idle("b")}));
  EXPECT_TRUE(is_congested({full("a"), full("a"), sound("own")}));
}

}  // namespace
}  // namespace driftwell
