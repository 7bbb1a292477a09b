#include "cluster/driver/plan_mender.h"

#include <gtest/gtest.h>

#include "base/errors.h"

namespace driftwell {
namespace {

// Servers 1 to 6 have a machine each. The odd ones are in one lab, and the even ones in another.
class PlanMenderTest : public testing::Test {
 protected:
  PlanMenderTest() {
    for (ServerId id = 1; id <= 6; ++id)
      workers_.servers.push_back({.id = id, .lab = std::to_string(id % 2), .machine = std::to_string(id)});
  }

  // Slice i has the i-th list of holders, of which the first is its owner. Server 2 relays for 4, 5 and 6.
  static Plan plan_with(const std::vector<std::vector<ServerId>>& holders) {
    Plan plan{.parents = {{1, 0}, {2, 1}, {3, 1}, {4, 2}, {5, 2}, {6, 2}}};
    for (const std::vector<ServerId>& of_slice : holders) {
      SlicePlan slice{
          static_cast<SliceId>(plan.slices.size()), {}, of_slice[0], {of_slice.begin() + 1, of_slice.end()}};
      slice.from.words[0] = slice.id;
      plan.slices.push_back(slice);
    }
    return plan;
  }

  ServerTraits& server(ServerId id) { return workers_.servers[id - 1]; }

  WorkerSet workers_{.leader = 1};
};

TEST_F(PlanMenderTest, GivesASliceToItsBackupAndBothKindsOfSliceANewBackupInTheOtherLab) {
  const Plan plan = plan_with({{2, 3}, {5, 2}, {1, 4}});
  const Plan mended = PlanMender({2}, workers_).mend_stored(plan, plan, plan);
  EXPECT_EQ(mended.slices, plan_with({{3, 4}, {5, 6}, {1, 4}}).slices);
}

TEST_F(PlanMenderTest, PutsOneChildInThePlaceOfARelay) {
  const Plan plan = plan_with({{1, 4}});
  server(4).draining = true;
  const std::map<ServerId, ServerId> expected{{1, 0}, {3, 1}, {4, 5}, {5, 1}, {6, 5}};
  EXPECT_EQ(PlanMender({2}, workers_).mend_earlier(plan).parents, expected);
}

TEST_F(PlanMenderTest, DoesNotCountOnABackupThatAnEarlierTakeHasOnlyBegunToFill) {
  const Plan as_stored = plan_with({{2, 3}});
  const Plan once = PlanMender({2}, workers_).mend_stored(as_stored, as_stored, as_stored);
  EXPECT_THROW(PlanMender({3}, workers_).mend_stored(once, as_stored, once), Error);
}

TEST_F(PlanMenderTest, LeavesASliceWithTheOwnerThatWasToGiveItToTheDroppedServer) {
  const Plan before = plan_with({{3, 2}}), after = plan_with({{2, 5}});
  PlanMender mender({2}, workers_);
  EXPECT_EQ(mender.mend_later(after, mender.mend_stored(before, before, after)).slices, plan_with({{3, 5, 4}}).slices);
}

TEST_F(PlanMenderTest, BacksUpAGuestOnAPermanentServerOfAnotherMachine) {
  const Plan plan = plan_with({{2, 3}});
  for (const ServerId id : {3, 4}) server(id).is_guest = true;
  server(4).draining = true;
  server(6).machine = server(1).machine = server(3).machine;
  EXPECT_EQ(PlanMender({2}, workers_).mend_stored(plan, plan, plan).slices, plan_with({{3, 5}}).slices);
  server(5).is_guest = true;
  EXPECT_THROW(PlanMender({2}, workers_).mend_stored(plan, plan, plan), Error);
}

TEST_F(PlanMenderTest, MakesNoDistrustedServerAnHeir) {
  const Plan plan = plan_with({{2, 3}});
  server(3).is_distrusted = true;
  EXPECT_THROW(PlanMender({2}, workers_).mend_stored(plan, plan, plan), Error);
}

}  // namespace
}  // namespace driftwell
