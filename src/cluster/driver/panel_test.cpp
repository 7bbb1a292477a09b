#include "cluster/driver/panel.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace driftwell {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<ServerTraits> two_labs() {
  return {{1, "b", "b1"}, {2, "c", "c1"}, {3, "b", "b2"}, {4, "c", "c2"}, {.id = 5, .lab = "a", .is_distrusted = true}};
}

auto at_least(size_t count) {
  return [count](const std::set<ServerId>& panel) { return panel.size() >= count; };
}

TEST(Panel, ASecondOpinionComesFromOtherServers) {
  pb::Run::Recheck recheck;
  add_workers(recheck, choose_panel(two_labs(), recheck, at_least(1)));
  EXPECT_THAT(recheck.workers(), ElementsAre(1, 3));
  recheck.mutable_dissenters()->Swap(recheck.mutable_workers());
  EXPECT_THAT(choose_panel(two_labs(), recheck, at_least(1)), ElementsAre(2, 4));
  EXPECT_THAT(choose_panel(two_labs(), recheck, at_least(3)), IsEmpty());
}

TEST(Panel, TheFirstReplayKeepsItsServersAndGetsAsManyAsItNeeds) {
  pb::Run::Recheck recheck;
  add_workers(recheck, {2, 4});
  EXPECT_THAT(choose_panel(two_labs(), recheck, at_least(1)), ElementsAre(2, 4));
  EXPECT_THAT(choose_panel(two_labs(), recheck, at_least(3)), ElementsAre(1, 2, 4));
  EXPECT_THAT(choose_panel(two_labs(), recheck, at_least(9)), ElementsAre(1, 2, 3, 4));
}

}  // namespace
}  // namespace driftwell
